package topkscan

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
)

func TestSortedKeysEqualNaiveGrouping(t *testing.T) {
	scantest.RunCases(t, func(t *testing.T, c scantest.Case) { checkSortedKeys(t, c, scantest.DrawColumn(c.Random)) })
	for seed := range uint64(4) {
		log := drawRequestLog(t, rand.New(rand.NewPCG(seed, 9)))
		checkSortedKeys(t, log, logClient)
		checkSortedKeys(t, log.WithFilter(newIntInterval(logTime, 300, 30_000)), logClient)
	}
}

func checkSortedKeys(t *testing.T, c scantest.Case, key plan.Column) {
	totals, err := NewTotals(t.Context(), c.Input, key, plan.Column{})
	require.NoError(t, err)
	defer totals.Close()
	lists, isOpen := totals.MaybeOpenSortedKeys()
	if require.Equal(t, key.Type != value.Text || len(totals.parts) == 0, isOpen); !isOpen {
		return
	}
	reference, actual := newReferenceTotals(c, key, plan.Column{}), map[value.Key]aggregate.Total{}
	for _, list := range lists {
		for index := 0; index < list.CountKeys(); {
			keys, counts := list.ReadBlock(index)
			require.Equal(t, index, list.CountKeysBelow(keys[0]))
			// The next read may start within a block.
			length := 1 + c.Random.IntN(len(keys))
			for offset, number := range keys[:length] {
				if encoded := value.NewIntKey(number); counts[offset] > 0 {
					actual[encoded] = actual[encoded].Add(aggregate.Total{Sum: value.Int128{Low: uint64(counts[offset])}, Valid: true})
				}
			}
			index += length
		}
	}
	require.Equal(t, reference.totals, actual)
	// A sweep with hashes may follow, and finds the kept counts.
	reference.checkBounds(t, totals, scantest.AllHashes, 0)
}

func TestSortedKeysNeedMemoryForTheCountsOfAFilter(t *testing.T) {
	c := drawRequestLog(t, rand.New(rand.NewPCG(1, 9))).WithFilter(newIntInterval(logStatus, 0, 1))
	c.Input.CacheMemory = memory.NewBudget(1<<30).NewReservation(memory.Query, "the test")
	require.NoError(t, c.Input.CacheMemory.TryGrow(c.Input.CacheMemory.GetMaxBytes()*2/3))
	totals, err := NewTotals(t.Context(), c.Input, logClient, plan.Column{})
	require.NoError(t, err)
	defer totals.Close()
	_, isOpen := totals.MaybeOpenSortedKeys()
	require.False(t, isOpen)

	// A probe counts no row, so it needs no such memory.
	dictionaries, isOpen := totals.MaybeOpenDictionaries()
	require.True(t, isOpen)
	keys, counts := dictionaries[0].ReadBlock(0)
	require.IsIncreasing(t, keys)
	require.Zero(t, counts[0])
}
