package pagecache

import (
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

const testCostBytes = 1000

// loadIndexes loads each slot with its index, and returns the number of misses.
func loadIndexes(t *testing.T, owner *Owner, access *Access, slots []Slot[int]) (missCount int) {
	for index := range slots {
		value, err := slots[index].Load(owner, access, func() (int, int, error) {
			missCount++
			return index, testCostBytes - entryOverheadBytes, nil
		})
		assert.NoError(t, err)
		assert.Equal(t, index, value)
	}
	return missCount
}

func TestLargeScanKeepsReusedEntries(t *testing.T) {
	owner := New(100 * testCostBytes).NewOwner()
	summaries, scanned, scan := make([]Slot[int], 50), make([]Slot[int], 5000), NewAccess()
	require.Equal(t, 50, loadIndexes(t, owner, NewAccess(), summaries))
	require.Zero(t, loadIndexes(t, owner, NewAccess(), summaries))
	for start := 0; start < len(scanned); start += 5 {
		// One query's repeated reads of a page are not reuse.
		require.Equal(t, 5, loadIndexes(t, owner, scan, scanned[start:start+5]))
		require.Zero(t, loadIndexes(t, owner, scan, scanned[start:start+5]))
	}
	require.Zero(t, loadIndexes(t, owner, NewAccess(), summaries))
}

func TestNewWorkingSetReplacesTheOldOne(t *testing.T) {
	owner := New(100 * testCostBytes).NewOwner()
	for range 3 {
		slots := make([]Slot[int], 80)
		for range 5 {
			loadIndexes(t, owner, NewAccess(), slots)
		}
		require.Zero(t, loadIndexes(t, owner, NewAccess(), slots))
	}
}

func TestConcurrentUseStaysWithinTheCapacity(t *testing.T) {
	cache := New(50 * testCostBytes)
	owner, slots := cache.NewOwner(), make([]Slot[int], 200)
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 100 {
				cache.SetCapacity(random.Int64N(100 * testCostBytes))
				loadIndexes(t, owner, NewAccess(), slots[:random.IntN(len(slots))])
				stats := cache.GetStats()
				assert.LessOrEqual(t, stats.UsedBytes, stats.CapacityBytes)
				assert.Equal(t, stats.EntryCount*testCostBytes, stats.UsedBytes)
			}
		})
	}
	group.Wait()
	owner.Close()
	require.Equal(t, len(slots), loadIndexes(t, owner, nil, slots))
	require.Zero(t, cache.GetStats().UsedBytes)
}

func TestConcurrentMissesShareOneLoadAndErrorsAreNotCached(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		owner, slots, proceed := New(1<<20).NewOwner(), make([]Slot[int], 1), make(chan struct{})
		var loadCount atomic.Int32
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				_, err := slots[0].Load(owner, NewAccess(), func() (int, int, error) {
					loadCount.Add(1)
					<-proceed
					return 0, 0, io.ErrUnexpectedEOF
				})
				assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
			})
		}
		synctest.Wait()
		close(proceed)
		group.Wait()
		require.EqualValues(t, 1, loadCount.Load())
		require.Equal(t, 1, loadIndexes(t, owner, nil, slots))
	})
}

func TestLargeCacheProtectsNearlyAllOfItsCapacity(t *testing.T) {
	const capacityMiB, reusedMiB = 2400, 2300
	owner := New(capacityMiB << 20).NewOwner()
	countMisses := func(slots []Slot[int]) (missCount int) {
		access := NewAccess()
		for index := range slots {
			_, err := slots[index].Load(owner, access, func() (int, int, error) {
				missCount++
				return index, 1<<20 - entryOverheadBytes, nil
			})
			require.NoError(t, err)
		}
		return missCount
	}
	reused := make([]Slot[int], reusedMiB)
	require.Equal(t, reusedMiB, countMisses(reused))
	require.Zero(t, countMisses(reused))
	countMisses(make([]Slot[int], 5*capacityMiB))
	require.Zero(t, countMisses(reused))
}

func TestWeightedReuseOutlastsPlainReuse(t *testing.T) {
	cache := New(100 * testCostBytes)
	owner, weighted, plain := cache.NewOwner(), make([]Slot[int], 50), make([]Slot[int], 50)
	for range 2 {
		access := NewAccess()
		access.ReuseWeight = 5
		loadIndexes(t, owner, access, weighted)
	}
	for range 3 {
		loadIndexes(t, owner, NewAccess(), plain)
	}
	cache.SetCapacity(60 * testCostBytes)
	require.Zero(t, loadIndexes(t, owner, NewAccess(), weighted))
}
