package collective

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

const extentTime, testMorselTime = 10 * time.Millisecond, time.Millisecond

// duplicateCluster has workers with one core, and one extent each, whose copies are on the next worker.
type duplicateCluster struct {
	*testCluster
	// taskTimes is indexed by worker.
	taskTimes   []atomic.Int64
	morselCount atomic.Int64
}

func newDuplicateCluster(t *testing.T, seed uint64, workerCount int, mode DuplicateMode) *duplicateCluster {
	c := &duplicateCluster{taskTimes: make([]atomic.Int64, workerCount)}
	c.testCluster = newConfiguredCluster(t, seed, workerCount, func(config *Config) {
		config.DuplicateMode, config.Cores, config.Memory = mode, cpu.NewScheduler(1), memory.NewBudget(64<<20)
	})
	c.network.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
	for index, worker := range c.workers {
		c.parts[index] = c.parts[2*index]
		c.setTaskTime(index, extentTime)
		worker.node.PutDirectory(c.directory)
		worker.beforeTask = func(ctx context.Context, _ []snapshot.BatchRange) {
			_ = c.compute(ctx, time.Duration(c.taskTimes[index].Load())) // listOperator returns the error of ctx.
		}
	}
	c.parts = c.parts[:workerCount]
	return c
}

func runWithDuplicates(t *testing.T, workerCount int, mode DuplicateMode, test func(*testing.T, *duplicateCluster)) {
	clocktest.RunInBubble(t, func(t *testing.T) { test(t, newDuplicateCluster(t, 1, workerCount, mode)) })
}

func (c *duplicateCluster) setTaskTime(worker int, duration time.Duration) {
	c.taskTimes[worker].Store(int64(duration))
}

func (c *duplicateCluster) compute(ctx context.Context, duration time.Duration) error {
	return cpu.ForEach(ctx, int(duration/testMorselTime), 1, func(int) error {
		c.morselCount.Add(1)
		time.Sleep(testMorselTime)
		return nil
	})
}

// requireRound returns the virtual time of a successful round, and then lets its canceled calls end.
func (c *duplicateCluster) requireRound(topology string) (Stats, time.Duration) {
	startTime := time.Now()
	stats, err := c.runRound(topology)
	require.NoError(c.t, err)
	elapsed := time.Since(startTime)
	time.Sleep(extentTime)
	return stats, elapsed
}

func TestDuplicateOvertakesASlowWorkerWithoutAHedgeOrACollection(t *testing.T) {
	for _, mode := range []DuplicateMode{LateDuplicates, TiedDuplicates} {
		for _, topology := range []string{"wide", "narrow"} {
			runWithDuplicates(t, 100, mode, func(t *testing.T, c *duplicateCluster) {
				c.setTaskTime(57, 20*extentTime)
				stats, elapsed := c.requireRound(topology)
				require.Less(t, elapsed, 4*extentTime)
				require.Equal(t, []snapshot.WorkerID{57}, stats.OvertakenWorkers)
				require.EqualValues(t, map[DuplicateMode]int{LateDuplicates: 1, TiedDuplicates: 100}[mode], stats.DuplicateCount)
				require.Zero(t, stats.HedgeCount)
				require.Empty(t, stats.Suspects)
				require.Empty(t, stats.CancelingWorkers)
				require.False(t, stats.HasLostReports)
			})
		}
	}
}

func TestEachColumnOfAnExchangeOvertakesASlowWorker(t *testing.T) {
	runWithDuplicates(t, 100, LateDuplicates, func(t *testing.T, c *duplicateCluster) {
		c.setTaskTime(57, 20*extentTime)
		stats, elapsed := c.requireRound("grid")
		require.Less(t, elapsed, 10*extentTime)
		require.Contains(t, stats.OvertakenWorkers, snapshot.WorkerID(57))
		require.Zero(t, stats.HedgeCount)
		require.Empty(t, stats.Suspects)
	})
}

func TestTiedDuplicatesDelayNoTaskAndAreCanceled(t *testing.T) {
	elapsedByMode := map[DuplicateMode]time.Duration{}
	for _, mode := range []DuplicateMode{NoDuplicates, TiedDuplicates} {
		runWithDuplicates(t, 8, mode, func(t *testing.T, c *duplicateCluster) {
			_, elapsedByMode[mode] = c.requireRound("wide")
			require.LessOrEqual(t, c.morselCount.Load(), int64(8*(extentTime/testMorselTime+4)))
		})
	}
	require.LessOrEqual(t, elapsedByMode[TiedDuplicates], elapsedByMode[NoDuplicates]+testMorselTime)
}

func TestRoundsWithoutIdleCapacityOrLateTasksHaveNoDuplicates(t *testing.T) {
	for name, prepare := range map[string]func(*duplicateCluster){
		"equal tasks":  func(c *duplicateCluster) { c.setTaskTime(3, extentTime) },
		"busy cluster": func(c *duplicateCluster) { c.health.Concurrency = maxDuplicateConcurrency + 1 },
		"other coordinators": func(c *duplicateCluster) {
			for number := range uint64(maxDuplicateConcurrency) {
				sessions := c.workers[0].node.sessions
				session := sessions.open(queryID{RootNonce: 99, Number: number}, finishedQueries{})
				c.t.Cleanup(func() { sessions.release(session) })
			}
		},
		"warm-up":         func(c *duplicateCluster) { c.health.IsBackground = true },
		"avoided partner": func(c *duplicateCluster) { c.health.Avoided, c.parts = []snapshot.WorkerID{4}, c.parts[:4] },
		"larger task": func(c *duplicateCluster) {
			c.parts[2].Replicas = c.parts[3].Replicas
		},
		"long tasks": func(c *duplicateCluster) {
			for worker := range c.workers {
				c.setTaskTime(worker, maxDuplicatedHalfTime)
			}
			c.setTaskTime(3, 2*maxDuplicatedHalfTime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDuplicates(t, 8, LateDuplicates, func(t *testing.T, c *duplicateCluster) {
				c.setTaskTime(3, 2*extentTime)
				prepare(c)
				stats, _ := c.requireRound("wide")
				require.Zero(t, stats.DuplicateCount)
			})
		})
	}
}

func TestDuplicateUsesTheThirdCopyIfTheSecondIsAvoided(t *testing.T) {
	runWithDuplicates(t, 8, LateDuplicates, func(t *testing.T, c *duplicateCluster) {
		c.parts, c.health.Avoided = c.parts[:4], []snapshot.WorkerID{4}
		c.parts[3].Replicas = []snapshot.WorkerID{3, 4, 5}
		c.setTaskTime(3, 20*extentTime)
		stats, _ := c.requireRound("wide")
		require.Equal(t, []snapshot.WorkerID{3}, stats.OvertakenWorkers)
	})
}

func TestAvoidedWorkerOvertakesTheSlowerWorkerThatHasItsExtent(t *testing.T) {
	for _, topology := range topologies {
		runWithDuplicates(t, 25, LateDuplicates, func(t *testing.T, c *duplicateCluster) {
			c.health.Avoided = []snapshot.WorkerID{6}
			c.setTaskTime(6, 3*extentTime)
			c.setTaskTime(7, 6*extentTime)
			for range maxLossCount + 1 {
				stats, _ := c.requireRound(topology)
				require.Contains(t, stats.OvertakenWorkers, snapshot.WorkerID(7), topology)
				require.Zero(t, stats.HedgeCount, topology)
			}
		})
	}
}

func TestDuplicateOnAFaultyAvoidedWorkerDelaysNoRound(t *testing.T) {
	for name, injectFault := range map[string]func(*duplicateCluster){
		"pause": func(c *duplicateCluster) { c.network.Pause("w6") },
		"crash": func(c *duplicateCluster) { c.network.Crash("w6") },
		"slow":  func(c *duplicateCluster) { c.setTaskTime(6, 20*extentTime) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithDuplicates(t, 25, LateDuplicates, func(t *testing.T, c *duplicateCluster) {
				injectFault(c)
				c.setTaskTime(7, 2*extentTime)
				c.health.Avoided, c.health.Down = []snapshot.WorkerID{6}, []snapshot.WorkerID{6}
				stats, elapsedIfDown := c.requireRound("wide")
				require.Zero(t, stats.DuplicateCount)
				c.health.Down = nil
				var duplicateCount uint64
				for range 2 * lossRetryInterval {
					stats, elapsed := c.requireRound("wide")
					duplicateCount += stats.DuplicateCount
					require.LessOrEqual(t, elapsed, elapsedIfDown+testMorselTime)
					require.Empty(t, slices.Concat(stats.Suspects, stats.FailedWorkers, stats.CancelingWorkers))
					require.False(t, stats.HasLostReports)
				}
				require.EqualValues(t, maxLossCount+2, duplicateCount)
			})
		})
	}
}

func TestCanceledDuplicateEndsWhileAQueryWantsEveryCore(t *testing.T) {
	runWithDuplicates(t, 8, LateDuplicates, func(t *testing.T, c *duplicateCluster) {
		var heavyJob sync.WaitGroup
		defer heavyJob.Wait()
		heavyContext, cancel := context.WithCancel(t.Context())
		defer cancel()
		var hasEnded atomic.Bool
		c.workers[4].beforeTask = func(ctx context.Context, _ []snapshot.BatchRange) {
			heavyJob.Go(func() {
				_ = c.workers[4].node.config.Cores.NewJob().Run(heavyContext, func(ctx context.Context) error { return c.compute(ctx, time.Minute) })
			})
			hasEnded.Store(c.compute(context.WithoutCancel(ctx), extentTime) == nil)
		}
		c.parts = c.parts[:4]
		c.setTaskTime(3, 3*extentTime)
		c.requireRound("wide")
		require.False(t, hasEnded.Load())
		time.Sleep(2 * canceledDuplicateTimeout)
		require.True(t, hasEnded.Load())
	})
}

func TestFailedDuplicateLeavesTheTaskToItsWorker(t *testing.T) {
	for name, prepare := range map[string]func(*duplicateCluster){
		"lost copy":  func(c *duplicateCluster) { c.workers[4].lostExtent = c.parts[3].Extent },
		"empty copy": func(c *duplicateCluster) { c.workers[4].emptyExtent = c.parts[3].Extent },
		"crash":      func(c *duplicateCluster) { c.network.Crash("w4") },
		"little memory": func(c *duplicateCluster) {
			budget := c.workers[4].node.config.Memory
			newQueryReservation(budget).Charge(budget.GetMaxReservationBytes(memory.Query) / 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDuplicates(t, 8, LateDuplicates, func(t *testing.T, c *duplicateCluster) {
				c.parts = c.parts[:4]
				c.setTaskTime(3, 3*extentTime)
				prepare(c)
				stats, _ := c.requireRound("wide")
				require.EqualValues(t, 1, stats.DuplicateCount)
				require.Empty(t, stats.OvertakenWorkers)
				require.Empty(t, stats.Suspects)
				require.Empty(t, stats.FailedWorkers)
			})
		})
	}
}

func TestHedgePromotesADuplicateThatGetsNoIdleCore(t *testing.T) {
	runWithDuplicates(t, 8, LateDuplicates, func(t *testing.T, c *duplicateCluster) {
		var heavyJob sync.WaitGroup
		defer heavyJob.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		heavyJob.Go(func() {
			_ = c.workers[4].node.config.Cores.NewJob().Run(ctx, func(ctx context.Context) error { return c.compute(ctx, time.Minute) })
		})
		time.Sleep(100 * time.Millisecond)
		c.network.Pause("w3")
		c.parts = c.parts[:4]
		stats, elapsed := c.requireRound("wide")
		require.EqualValues(t, 1, stats.HedgeCount)
		require.Less(t, elapsed, 10*extentTime)
	})
}

func TestUsuallyLateWorkerLosesItsRoleAndGetsItsDuplicateAtOnce(t *testing.T) {
	runWithDuplicates(t, 25, LateDuplicates, func(t *testing.T, c *duplicateCluster) {
		c.setTaskTime(5, 20*extentTime)
		var callCount atomic.Int64
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.From == "w5" && !message.IsReply {
				callCount.Add(1)
			}
			return simnet.Verdict{}
		})
		_, firstElapsed := c.requireRound("wide")
		require.Positive(t, callCount.Load())
		for range 20 {
			c.requireRound("wide")
		}
		callCount.Store(0)
		_, elapsed := c.requireRound("wide")
		require.Zero(t, callCount.Load())
		require.Less(t, elapsed, firstElapsed)
	})
}

func TestReportedBytesIncludeTheAnswersToCanceledDuplicates(t *testing.T) {
	runWithDuplicates(t, 100, TiedDuplicates, func(t *testing.T, c *duplicateCluster) {
		var networkBytes, canceledCount atomic.Uint64
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			networkBytes.Add(uint64(len(message.Payload) + simnet.FrameBytes))
			if message.Err != nil {
				networkBytes.Add(uint64(len(message.Err.Error())))
				canceledCount.Add(1)
			}
			return simnet.Verdict{}
		})
		stats, _ := c.requireRound("wide")
		time.Sleep(time.Second) // The answers to the cancellations arrive.
		require.Positive(t, canceledCount.Load())
		// The filter does not see the frame of a cancellation. Each error answers one, and each duplicate causes at most one.
		require.GreaterOrEqual(t, stats.Bytes, networkBytes.Load()+canceledCount.Load()*simnet.FrameBytes)
		require.LessOrEqual(t, stats.Bytes, networkBytes.Load()+stats.DuplicateCount*simnet.FrameBytes)
		var meteredBytes uint64
		for _, worker := range c.workers {
			meteredBytes += worker.node.ledger.getRecord(Account{}).meter.GetTotalBytes()
		}
		require.Equal(t, meteredBytes, stats.Bytes)
	})
}

func TestRacingDuplicatesCountOnceAndReleaseTheirMemory(t *testing.T) {
	var successCount, overtakenCount int
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				c := newDuplicateCluster(t, seed, 3+random.IntN(30), LateDuplicates+DuplicateMode(seed%2))
				c.network.SetFaults(simnet.Faults{
					MaxDelay: 5 * time.Millisecond, LossRate: 0.01, DuplicateRate: 0.1, StallRate: 0.05, StallDelay: 200 * time.Millisecond,
				})
				for index := range c.parts {
					c.setTaskTime(index, time.Duration(random.IntN(8))*testMorselTime)
					if seed%4 < 2 {
						c.parts[index].Replicas = append(c.parts[index].Replicas, snapshot.WorkerID((index+2)%len(c.workers)))
					}
				}
				for _, topology := range topologies {
					if stats, err := c.runRound(topology); err == nil {
						successCount, overtakenCount = successCount+1, overtakenCount+len(stats.OvertakenWorkers)
					}
				}
				time.Sleep(4 * sessionIdleTimeout)
				for _, worker := range c.workers {
					require.Zero(t, worker.node.config.Memory.GetReservedBytes(memory.Query))
					require.Zero(t, worker.openScanCount.Load())
				}
			})
		})
	}
	require.Greater(t, successCount, 105)
	require.Greater(t, overtakenCount, 100)
}
