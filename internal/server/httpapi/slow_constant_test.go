package httpapi

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/server/coordinator"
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
		require.ErrorIs(c.t, err, context.Canceled)
	})
}

// slowConstant takes hours to fold.
const slowConstant = "regexp_count(repeat('a', 1000000), 'a.*b|a')"

func TestCancellationInterruptsAGeneratedColumn(t *testing.T) {
	// The parser's own check must end too.
	statement, err := sql.Parse("CREATE TABLE t (bytes bigint, total bigint GENERATED ALWAYS AS (bytes + " + slowConstant + ") STORED)")
	require.NoError(t, err)
	columns := statement.(*sql.CreateTable).Columns
	ctx := &countdownContext{Context: t.Context()}
	ctx.remainingCheckCount.Store(100)
	require.ErrorIs(t, sql.CheckGeneration(ctx, &schema.Table{Columns: columns}, columns[1]), context.Canceled)
	_, err = sql.BindGeneration(ctx, &schema.Table{Columns: columns}, columns[1])
	require.ErrorIs(t, err, context.Canceled)
}

func TestDescriptionEndsAtTheDefaultTimeout(t *testing.T) {
	runAPICluster(t, 0, func(c *apiCluster) {
		node, request := c.Coordinators[c.waitForLeader()], &coordinator.Request{SQL: "SELECT $1"}
		startTime := time.Now() // The clock is virtual.
		err := node.RunDescription(c.t.Context(), request, func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		require.ErrorIs(c.t, err, context.DeadlineExceeded)
		require.Equal(c.t, coordinator.DefaultTimeout, time.Since(startTime))
	})
}
