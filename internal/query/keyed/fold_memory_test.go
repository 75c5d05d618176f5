package keyed

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func TestResultsOfAFoldAreReserved(t *testing.T) {
	const groupCount = 100
	divided := newGroupSet([]plan.Aggregate{{Function: plan.Count}}, 0)
	for group := range int64(groupCount) {
		divided.getStates(divided.findGroup(aggregate.GroupKey{}.AppendInt(group).AppendInt(7)))[0].AddCount(1)
	}
	foldGroups := func(aggregateCount int) ([][]value.Value, error) {
		mode := plan.Aggregate{Function: plan.Mode, Column: plan.Column{ID: 1, Type: value.Bigint}}
		ctx := memory.WithReservation(t.Context(), memory.NewBudget(1<<20).NewReservation(memory.Query, "the query"))
		return (&Fold{KeyCount: 1, Aggregates: slices.Repeat([]plan.Aggregate{mode}, aggregateCount)}).foldGroups(memory.NewAllowance(ctx), divided)
	}
	rows, err := foldGroups(2)
	require.NoError(t, err)
	require.Equal(t, []value.Value{value.NewInt(0), value.NewInt(7), value.NewInt(7)}, rows[0])
	_, err = foldGroups(1024)
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
}
