package httpapi

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// countdownContext reports a cancellation after remainingCheckCount calls of Err, whatever the machine's speed.
type countdownContext struct {
	context.Context
	remainingCheckCount atomic.Int64
}

func (c *countdownContext) Err() error {
	if c.remainingCheckCount.Add(-1) < 0 {
		return context.Canceled
	}
	return nil
}

func TestCancellationInterruptsTheConditionOfAGrant(t *testing.T) {
	runAPICluster(t, 0, func(c *apiCluster) {
		c.requireCalls(newStatementCall("CREATE TABLE requests (bytes bigint)"))
		ctx := &countdownContext{Context: c.t.Context()}
		ctx.remainingCheckCount.Store(10)
		grant := auth.TableGrant{Name: "requests", Condition: "bytes > regexp_count(repeat('a', 1000), 'a|a*b')"}
		_, err := c.Coordinators[c.waitForLeader()].BindGrants(ctx, auth.Restriction{grant})
		if err == nil {
			err = errors.New("the condition's constant is folded without a check of the request's context")
		} else {
			require.ErrorIs(c.t, err, context.Canceled)
			err = nil
		}
		knownbug.ExpectFailure(c.t, "without a check", err)
	})
}
