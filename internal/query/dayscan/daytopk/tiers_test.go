package daytopk

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
)

// A session closes its rankings on a timer or in the request of another query, where nothing recovers a read failure.
func TestRankingWithAnEmptyTierIsClosedWhileOptionalMemoryIsRefused(t *testing.T) {
	budget := memory.NewBudget(64 << 20)
	cacheMemory, otherQuery := budget.NewReservation(memory.Query, "the ranking"), budget.NewReservation(memory.Query, "another query")
	reader := &tierReader{day: new(day), cacheMemory: cacheMemory, tiers: []readTier{{}, {keys: newKeyList(make([]keyTotal, 3), false)}}}
	reader.reserveKeys(3)
	require.Positive(t, cacheMemory.GetBytes())
	otherQuery.Charge(otherQuery.GetMaxBytes())
	require.False(t, cacheMemory.MaybeGrow(0))

	assert.NotPanics(t, (&Totals{totalsState: &totalsState{days: []*tierReader{reader}}}).Close)
	assert.Zero(t, cacheMemory.GetBytes())
}
