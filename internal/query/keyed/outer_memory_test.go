package keyed

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func TestComputedOuterKeysAreReserved(t *testing.T) {
	key := new(expression.Builder).Call("repeat", expression.NewInput(value.Text, 1), expression.NewInteger(value.Integer, 100_000))
	reduction := &Reduction{Outer: &plan.Grouping{Keys: []*expression.Node{key}}}
	var rows [][]value.Value
	for index := range 200 {
		rows = append(rows, []value.Value{value.NewText(strconv.Itoa(index))})
	}
	ctx := memory.WithReservation(t.Context(), memory.NewBudget(32<<20).NewReservation(memory.Query, "the query"))
	_, err := reduction.reduceRows(ctx, nil, rows[:2])
	require.NoError(t, err)
	_, err = reduction.reduceRows(ctx, nil, rows)
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
}
