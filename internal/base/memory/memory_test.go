package memory

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
)

// With testSize, queries have 6,400 bytes, of which one reservation may take 5,600. Up to 100 bytes are small.
const testSize, queryLimitBytes, maxReservationBytes, smallBytes = 25_600, 6400, 5600, 100

func TestRefusalsNameTheCause(t *testing.T) {
	budget := NewBudget(1 << 30)
	first, second := budget.NewReservation(SQL, "the first text"), budget.NewReservation(SQL, "the second text")
	err := first.Grow(t.Context(), 200<<20)
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
	require.EqualError(t, err, "the first text needs at least 200MiB of memory, but --memory 1.0GiB allows 90MiB for SQL parsing")

	require.NoError(t, first.TryGrow(80<<20))
	err = second.TryGrow(20 << 20)
	require.Equal(t, errcode.Overloaded, errcode.Get(err))
	require.ErrorContains(t, err, "the second text needs 20MiB more memory, but 80MiB")
	require.NoError(t, budget.NewReservation(Query, "another class").TryGrow(200<<20))
}

func TestLargeRequestsWaitInOrderAndSmallOnesPass(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		budget, granted := NewBudget(testSize), make(chan int64, 2)
		holder := budget.NewReservation(Query, "")
		require.NoError(t, holder.TryGrow(5000))
		for _, byteCount := range []int64{5500, 200} {
			go func() {
				reservation := budget.NewReservation(Query, "")
				assert.NoError(t, reservation.Grow(t.Context(), byteCount))
				granted <- byteCount
				reservation.Release()
			}()
			synctest.Wait()
		}
		require.Empty(t, granted)
		require.NoError(t, budget.NewReservation(Query, "").TryGrow(smallBytes))
		require.False(t, budget.NewReservation(Query, "").MaybeGrow(1))
		holder.Release()
		require.Equal(t, []int64{5500, 200}, []int64{<-granted, <-granted})
	})
}

func TestWaitEndsWithItsContextOrWithOverloaded(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		budget := NewBudget(testSize)
		require.NoError(t, budget.NewReservation(Query, "").TryGrow(maxReservationBytes))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := budget.NewReservation(Query, "").Grow(ctx, 1000)
		require.Equal(t, errcode.Timeout, errcode.Get(err))
		require.ErrorContains(t, err, "waiting for memory")
		require.Equal(t, errcode.Overloaded, errcode.Get(budget.NewReservation(Query, "").Grow(t.Context(), 1000)))
		require.EqualValues(t, maxReservationBytes, budget.GetReservedBytes(Query))
	})
}

// No wait may last until maxWait, which would mean that a deadlock went unnoticed.
func TestGrowingReservationsStayWithinTheBudgetAndNeverDeadlock(t *testing.T) {
	var refusedCount atomic.Int64
	for seed := range uint64(200) {
		clocktest.RunInBubble(t, func(t *testing.T) {
			budget, startTime := NewBudget(testSize), time.Now()
			var cacheBytes, completedCount atomic.Int64
			budget.SetCacheResizer(cacheBytes.Store)
			idleCacheBytes := cacheBytes.Load()
			var group sync.WaitGroup
			for index := range uint64(12) {
				group.Go(func() {
					random, reservation := rand.New(rand.NewPCG(seed, index)), budget.NewReservation(Query, "")
					defer reservation.Release()
					for range 4 {
						if err := reservation.Grow(t.Context(), 1+random.Int64N(maxReservationBytes/4>>random.IntN(6))); err != nil {
							assert.Equal(t, errcode.Overloaded, errcode.Get(err))
							refusedCount.Add(1)
							return
						}
						assert.LessOrEqual(t, budget.GetReservedBytes(Query), int64(queryLimitBytes))
						assert.LessOrEqual(t, cacheBytes.Load()+reservation.GetBytes(), int64(testSize*accountedPercent/100))
						time.Sleep(time.Duration(1+random.IntN(10)) * time.Millisecond)
					}
					completedCount.Add(1)
				})
			}
			group.Wait()
			require.Less(t, time.Since(startTime), maxWait, "seed %d", seed)
			require.Positive(t, completedCount.Load(), "seed %d", seed)
			require.Zero(t, budget.GetReservedBytes(Query))
			require.Equal(t, idleCacheBytes, cacheBytes.Load())
		})
	}
	require.Positive(t, refusedCount.Load(), "no schedule had a deadlock to break")
}

func TestOptionalMemoryIsEvictedForRequiredMemory(t *testing.T) {
	budget := NewBudget(testSize)
	cache := budget.NewReservation(Query, "")
	budget.SetCacheEvictor(Query, func(int64) { cache.Release() })
	require.False(t, cache.MaybeGrow(queryLimitBytes/2+1))
	require.True(t, cache.MaybeGrow(queryLimitBytes/2))
	work := budget.NewReservation(Query, "")
	require.NoError(t, work.TryGrow(1000))
	require.Positive(t, cache.GetBytes())
	require.NoError(t, work.TryGrow(4000))
	require.Zero(t, cache.GetBytes())
}

func TestSplitKeepsTheBytesReserved(t *testing.T) {
	budget := NewBudget(testSize)
	whole := budget.NewReservation(Query, "")
	require.NoError(t, whole.TryGrow(1000))
	part := whole.Split(300)
	whole.Release()
	require.EqualValues(t, 300, budget.GetReservedBytes(Query))
	part.Release()
	require.Zero(t, budget.GetReservedBytes(Query))
}

func TestSizeFlag(t *testing.T) {
	for text, expected := range map[string]Size{"2GiB": 2 << 30, "1.5 gib": 1536 << 20, "500MB": 500e6, "2": 0, "-1GiB": 0, "": 0, "much": 0, "9EiB": 0} {
		var size, reparsed Size
		if err := size.Set(text); expected == 0 {
			require.ErrorContains(t, err, "such as 2GiB")
			continue
		}
		require.NoError(t, reparsed.Set(size.String()))
		require.Equal(t, []Size{expected, expected}, []Size{size, reparsed})
	}
}
