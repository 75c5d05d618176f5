package aggregate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func TestTextExtremesCountTowardTheMemoryOfATable(t *testing.T) {
	const groupCount, textBytes = 100, 10_000
	groupBy := []plan.GroupKey{{Column: plan.Column{ID: 1, Type: value.Bigint}}}
	aggregates := []plan.Aggregate{{Function: plan.Max, Column: plan.Column{ID: 2, Type: value.Text}}}
	source := NewTable(groupBy, aggregates)
	for group := range int64(groupCount) {
		states, err := source.FindStates(GroupKey{}.AppendInt(group))
		require.NoError(t, err)
		states[0].AddExtreme(plan.Max, value.Key(fmt.Sprintf("%0*d", textBytes, group)))
	}
	merged := NewTable(groupBy, aggregates)
	require.NoError(t, merged.Merge(source))
	require.NoError(t, merged.MergeEncoded(source.Encode()))
	require.InEpsilon(t, groupCount*textBytes, merged.GetMemoryBytes(), 0.1)

	limited := NewTable(groupBy, aggregates)
	limited.SetMemory(NewMergeMemory(memory.WithReservation(t.Context(), memory.NewBudget(1<<20).NewReservation(memory.Query, "the query"))))
	require.Equal(t, errcode.TooLarge, errcode.Get(limited.MergeEncoded(source.Encode())))
}
