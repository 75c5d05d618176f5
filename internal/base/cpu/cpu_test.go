package cpu

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

const morselTime = 500 * time.Microsecond

// testNode computes by sleeping on the virtual clock, and counts the morsels that run at once.
type testNode struct {
	*Scheduler
	t                    *testing.T
	busyCount, peakCount atomic.Int64
	jobs                 sync.WaitGroup
}

func runOnNode(t *testing.T, coreCount int, test func(*testing.T, *testNode)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		node := &testNode{Scheduler: NewScheduler(coreCount), t: t}
		test(t, node)
		node.jobs.Wait()
		require.Zero(t, node.heldCount)
		require.Empty(t, node.waiting)
		require.Empty(t, node.holders)
	})
}

func (n *testNode) runMorsel(int) error {
	busyCount := n.busyCount.Add(1)
	for peak := n.peakCount.Load(); busyCount > peak && !n.peakCount.CompareAndSwap(peak, busyCount); {
		peak = n.peakCount.Load()
	}
	time.Sleep(morselTime)
	n.busyCount.Add(-1)
	return nil
}

// runJob returns how long job took for workTime of morsels.
func (n *testNode) runJob(job *Job, workTime time.Duration) time.Duration {
	startTime := time.Now()
	assert.NoError(n.t, job.Run(n.t.Context(), func(ctx context.Context) error {
		return ForEach(ctx, int(workTime/morselTime), n.coreCount, n.runMorsel)
	}))
	return time.Since(startTime)
}

func TestCheapJobPassesHeavyOnes(t *testing.T) {
	runOnNode(t, 4, func(t *testing.T, n *testNode) {
		for range 8 {
			n.jobs.Go(func() { n.runJob(n.NewJob(), time.Second) })
		}
		time.Sleep(500 * time.Millisecond)
		require.LessOrEqual(t, n.runJob(n.NewJob(), 8*time.Millisecond), 2*time.Millisecond+4*morselTime)
		n.jobs.Wait()
		require.EqualValues(t, 4, n.peakCount.Load())
	})
}

func TestWorkYieldsThroughAContextThatWasBoundBeforeRun(t *testing.T) {
	runOnNode(t, 1, func(t *testing.T, n *testNode) {
		job := n.NewJob()
		boundCtx := job.BindContext(t.Context())
		n.jobs.Go(func() {
			assert.NoError(t, job.Run(t.Context(), func(context.Context) error { return ForEach(boundCtx, 1000, 1, n.runMorsel) }))
		})
		time.Sleep(100 * time.Millisecond)
		require.LessOrEqual(t, n.runJob(n.NewJob(), 8*time.Millisecond), 8*time.Millisecond+morselTime)
		n.jobs.Wait()
		require.EqualValues(t, 1, n.peakCount.Load())
	})
}

func TestBackgroundJobGetsIdleCoresAndASmallShareOfBusyOnes(t *testing.T) {
	runOnNode(t, 2, func(t *testing.T, n *testNode) {
		require.Equal(t, 50*time.Millisecond, n.runJob(n.NewBackgroundJob(), 100*time.Millisecond))
		n.jobs.Go(func() { n.runJob(n.NewJob(), 2*time.Second) })
		require.InDelta(t, 400*time.Millisecond, n.runJob(n.NewBackgroundJob(), 100*time.Millisecond), float64(120*time.Millisecond))
	})
}

func TestManyBackgroundJobsHaveOneShare(t *testing.T) {
	runOnNode(t, 2, func(t *testing.T, n *testNode) {
		for range 16 {
			n.jobs.Go(func() { n.runJob(n.NewBackgroundJob(), 200*time.Millisecond) })
		}
		time.Sleep(100 * time.Millisecond)
		require.Less(t, n.runJob(n.NewJob(), 400*time.Millisecond), 250*time.Millisecond, "alone it takes 200 ms")
	})
}

func TestHolderOfAMutexGetsACoreAlthoughAllAreBlocked(t *testing.T) {
	runOnNode(t, 1, func(t *testing.T, n *testNode) {
		unblocked := make(chan struct{})
		n.jobs.Go(func() {
			assert.NoError(t, n.NewJob().Run(t.Context(), func(context.Context) error { <-unblocked; return nil }))
		})
		time.Sleep(time.Millisecond)
		require.LessOrEqual(t, n.runJob(n.NewJob(), time.Second), time.Second+2*stallTimeout)
		close(unblocked)
	})
}

func TestJobsThatRarelyYieldNeitherDelayACheapOneNorAllRunAtOnce(t *testing.T) {
	runOnNode(t, 2, func(t *testing.T, n *testNode) {
		for range 8 {
			job := n.NewJob()
			for range 4 {
				n.jobs.Go(func() {
					assert.NoError(t, job.Run(t.Context(), func(ctx context.Context) error {
						return ForEach(ctx, 10, 1, func(int) error { time.Sleep(500 * time.Millisecond); return nil })
					}))
				})
			}
		}
		for range 10 {
			time.Sleep(1100 * time.Millisecond)
			// The job waits for the timer at its start, and again after it has waited for its second goroutine.
			assert.LessOrEqual(t, n.runJob(n.NewJob(), 4*time.Millisecond), 4*time.Millisecond+4*timeSlice)
			n.mu.Lock()
			assert.LessOrEqual(t, n.heldCount, 6)
			n.mu.Unlock()
		}
	})
}

func TestNestedLoopsRunEachIndexOnceWithinTheCores(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		runOnNode(t, 1+random.IntN(4), func(t *testing.T, n *testNode) {
			for range 5 {
				outerCount, innerCount, parallelism := random.IntN(6), random.IntN(6), random.IntN(6)
				n.jobs.Go(func() {
					runCounts := make([]int, outerCount*innerCount)
					assert.NoError(t, n.NewJob().Run(t.Context(), func(ctx context.Context) error {
						return ForEach(ctx, outerCount, parallelism, func(outer int) error {
							Block(ctx, func() { time.Sleep(morselTime) })
							return ForEach(ctx, innerCount, parallelism, func(inner int) error {
								runCounts[outer*innerCount+inner]++
								return n.runMorsel(inner)
							})
						})
					}))
					for _, runCount := range runCounts {
						assert.Equal(t, 1, runCount)
					}
				})
			}
			n.jobs.Wait()
			require.LessOrEqual(t, n.peakCount.Load(), int64(n.coreCount), "seed %d", seed)
		})
	}
}

func TestErrorsPanicsAndCancellationReleaseTheCores(t *testing.T) {
	runOnNode(t, 3, func(t *testing.T, n *testNode) {
		runLoop := func(ctx context.Context, onIndex5 func() error) error {
			return n.NewJob().Run(ctx, func(ctx context.Context) error {
				return ForEach(ctx, 1<<30, 3, func(index int) error {
					if index == 5 {
						return onIndex5()
					}
					return n.runMorsel(index)
				})
			})
		}
		require.ErrorIs(t, runLoop(t.Context(), func() error { return errors.ErrUnsupported }), errors.ErrUnsupported)
		require.Panics(t, func() { _ = runLoop(t.Context(), func() error { panic("index 5") }) })
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		for range 20 {
			n.jobs.Go(func() { assert.ErrorIs(t, runLoop(ctx, func() error { return nil }), context.DeadlineExceeded) })
		}
		n.jobs.Wait()
	})
}

func TestLongJobKeepsItsShareBehindAnEndlessStreamOfShortOnes(t *testing.T) {
	// The job's class gets a third of the core, and the job a third of that if the short ones reach its class.
	for shortTime, slowdown := range map[time.Duration]time.Duration{time.Millisecond: 3, 20 * time.Millisecond: 3, 100 * time.Millisecond: 9} {
		runOnNode(t, 1, func(t *testing.T, n *testNode) {
			var isDone atomic.Bool
			var shortCount atomic.Int64
			for range 8 {
				n.jobs.Go(func() {
					for deadline := time.Now().Add(time.Minute); !isDone.Load() && time.Now().Before(deadline); shortCount.Add(1) {
						n.runJob(n.NewJob(), shortTime)
					}
				})
			}
			elapsed := n.runJob(n.NewJob(), time.Second)
			isDone.Store(true)
			n.jobs.Wait()
			require.Less(t, elapsed, slowdown*1100*time.Millisecond)
			require.Greater(t, time.Duration(shortCount.Load())*shortTime, elapsed/2, "the short jobs keep most of the core")
		})
	}
}

func TestDominantClientDelaysNoShortJobAndKeepsAQuarterOfTheCores(t *testing.T) {
	runOnNode(t, 1, func(t *testing.T, n *testNode) {
		var isDone atomic.Bool
		defer isDone.Store(true)
		var dominantCount atomic.Int64
		for range 50 {
			n.jobs.Go(func() {
				for ; !isDone.Load(); dominantCount.Add(1) {
					job := n.NewJob()
					job.IsDominant = true
					n.runJob(job, time.Millisecond)
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		assert.LessOrEqual(t, n.runJob(n.NewJob(), 20*time.Millisecond), 20*time.Millisecond+morselTime)
		dominantCount.Store(0)
		startTime := time.Now()
		for range 30 {
			n.runJob(n.NewJob(), 100*time.Millisecond)
		}
		assert.InEpsilon(t, 4*time.Second, time.Since(startTime), 0.05)
		assert.InEpsilon(t, 1000, dominantCount.Load(), 0.05)
	})
}
