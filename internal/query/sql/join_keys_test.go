package sql

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
)

// checkCountContext measures work by the calls of Err.
type checkCountContext struct {
	context.Context
	checkCount int
}

func (c *checkCountContext) Err() error {
	c.checkCount++
	return c.Context.Err()
}

func TestJoinOnAnEqualityThatCanFailIsLinear(t *testing.T) {
	const rowCount = 2000
	ctx := &checkCountContext{Context: t.Context()}
	bound, err := Bind(ctx, parseQueryText(t, "SELECT count(*) FROM generate_series(1, 2000) a JOIN generate_series(1, 2000) b ON a = b + 10"), newEnvironment())
	require.NoError(t, err)
	require.Equal(t, [][]value.Value{{value.NewInt(rowCount - 10)}}, bound.Rows)
	require.Less(t, ctx.checkCount, 4*rowCount)
}

func TestJoinKeyFailsOnlyForAnEvaluatedPair(t *testing.T) {
	const text = "SELECT count(*) FROM generate_series(0, 10) a JOIN generate_series(0, 10) b ON "
	bound, err := Bind(t.Context(), parseQueryText(t, text+"a = b AND b > 0 AND a = 100 / b"), newEnvironment())
	require.NoError(t, err)
	require.Equal(t, [][]value.Value{{value.NewInt(1)}}, bound.Rows)
	_, err = Bind(t.Context(), parseQueryText(t, text+"a = 100 / b"), newEnvironment())
	require.ErrorContains(t, err, "division by zero")
}
