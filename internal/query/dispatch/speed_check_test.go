package dispatch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// speedCluster has 40 workers, four on each host, which only answer speed checks.
type speedCluster struct {
	*Dispatcher
	network    *simnet.Network
	slowdowns  [40]atomic.Int64
	checkCount atomic.Int64
	// getDuration, if set before the first check, replaces slowdowns.
	getDuration func(worker int) time.Duration
}

func runSpeedCluster(t *testing.T, test func(*testing.T, *speedCluster)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c, roster := &speedCluster{network: simnet.New(1)}, new(snapshot.Roster)
		defer c.network.Close()
		for index := range c.slowdowns {
			name, mux := fmt.Sprintf("host%d:%d", index/4, index), new(rpc.Mux)
			roster.Workers = append(roster.Workers, snapshot.Worker{Peer: rpc.Peer{Name: name, Address: name}})
			c.slowdowns[index].Store(1)
			driver.MeasureSpeed.Handle(mux, func(ctx context.Context, maxDuration *time.Duration) (*time.Duration, error) {
				c.checkCount.Add(1)
				duration := min(*maxDuration, time.Duration(c.slowdowns[index].Load())*15*time.Millisecond)
				if c.getDuration != nil {
					duration = c.getDuration(index)
				}
				return &duration, clock.Sleep(ctx, duration)
			})
			c.network.Listen(name, mux)
		}
		c.Dispatcher = New(Config{Transport: c.network.Listen("c0", new(rpc.Mux)), GetRoster: func() *snapshot.Roster { return roster }})
		// The checks end first, because no call may start while the network closes.
		ctx, cancel := context.WithCancel(t.Context())
		var checks sync.WaitGroup
		defer checks.Wait()
		defer cancel()
		checks.Go(func() { c.RunSpeedChecks(ctx) })
		test(t, c)
	})
}

func (c *speedCluster) setSlowdown(slowdown int64, start, end int) {
	for index := start; index < end; index++ {
		c.slowdowns[index].Store(slowdown)
	}
}

func TestOneReportAvoidsASlowMachineUntilItRecovers(t *testing.T) {
	for name, report := range map[string]func(*suspectList){
		"overtaken": func(suspects *suspectList) { suspects.add([]snapshot.WorkerID{9}, 0) },
		"slowest twice": func(suspects *suspectList) {
			suspects.recordSlowest(9, minSlowestDuration)
			suspects.recordSlowest(9, minSlowestDuration)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSpeedCluster(t, func(t *testing.T, c *speedCluster) {
				c.setSlowdown(20, 8, 12)
				report(&c.suspects)
				time.Sleep(1200 * time.Millisecond)
				for range 600 {
					require.Equal(t, []snapshot.WorkerID{8, 9, 10, 11}, c.suspects.listSlow())
					time.Sleep(200 * time.Millisecond)
				}
				c.setSlowdown(1, 8, 12)
				time.Sleep(2 * speedCheckInterval)
				require.Empty(t, c.suspects.listAvoided(c.getRoster(), 0))
				c.checkCount.Store(0)
				time.Sleep(time.Minute)
				require.Zero(t, c.checkCount.Load())
			})
		})
	}
}

// setDurations makes the checks of worker 9 cycle through milliseconds, and the others take 9 ms, which gives a limit of 66 ms.
func (c *speedCluster) setDurations(milliseconds ...time.Duration) {
	var count atomic.Int64
	c.getDuration = func(worker int) time.Duration {
		if worker != 9 {
			return 9 * time.Millisecond
		}
		return milliseconds[int(count.Add(1)-1)%len(milliseconds)] * time.Millisecond
	}
}

func TestThrottledWorkerStaysSlowAfterACheckWithOnlyOneStall(t *testing.T) {
	for _, milliseconds := range [][]time.Duration{{43, 123}, {123, 43}, {162, 123, 43, 43, 85}} {
		runSpeedCluster(t, func(t *testing.T, c *speedCluster) {
			c.setDurations(milliseconds...)
			c.suspects.requestChecks([]snapshot.WorkerID{9})
			time.Sleep(500 * time.Millisecond)
			for range 100 {
				require.Equal(t, []snapshot.WorkerID{9}, c.suspects.listSlow(), "durations %d", milliseconds)
				time.Sleep(200 * time.Millisecond)
			}
		})
	}
}

func TestOneLongStallOrTwoShortOnesMakeNoWorkerSlow(t *testing.T) {
	for _, milliseconds := range [][]time.Duration{{200, 9}, {9, 200}, {60, 60}} {
		runSpeedCluster(t, func(t *testing.T, c *speedCluster) {
			c.setDurations(milliseconds...)
			for range 100 {
				c.suspects.requestChecks([]snapshot.WorkerID{9})
				time.Sleep(200 * time.Millisecond)
				require.Empty(t, c.suspects.listSlow(), "durations %d", milliseconds)
			}
		})
	}
}

func TestPausedSuspectIsSlow(t *testing.T) {
	runSpeedCluster(t, func(t *testing.T, c *speedCluster) {
		c.network.Pause("host2:9")
		c.suspects.add([]snapshot.WorkerID{9}, 0)
		time.Sleep(1200 * time.Millisecond)
		require.Equal(t, []snapshot.WorkerID{9}, c.suspects.listSlow())
	})
}

func TestOverloadAndOrdinaryDifferencesMakeNoWorkerSlow(t *testing.T) {
	for name, slowdowns := range map[string][2]int64{"overload": {20, 20}, "slight overload": {8, 2}, "older processor": {3, 1}} {
		t.Run(name, func(t *testing.T) {
			runSpeedCluster(t, func(t *testing.T, c *speedCluster) {
				c.setSlowdown(slowdowns[1], 0, 40)
				c.setSlowdown(slowdowns[0], 8, 12)
				for range 10 {
					c.suspects.requestChecks([]snapshot.WorkerID{8, 9, 10, 11})
					time.Sleep(time.Second)
					require.Empty(t, c.suspects.listAvoided(c.getRoster(), 0))
				}
			})
		})
	}
}

func TestPassedSpeedCheckKeepsTheAvoidanceThatQueriesHaveCaused(t *testing.T) {
	runSpeedCluster(t, func(t *testing.T, c *speedCluster) {
		c.suspects.add([]snapshot.WorkerID{9}, driverAvoidance)
		time.Sleep(driverAvoidance - time.Millisecond)
		require.Positive(t, c.checkCount.Load())
		require.Equal(t, []snapshot.WorkerID{9}, c.suspects.listAvoided(c.getRoster(), 0))
	})
}

func TestChecksThatFindNoSlowWorkerAreRare(t *testing.T) {
	const duration = 50 * time.Second
	reportLate := func(c *speedCluster) { c.suspects.add([]snapshot.WorkerID{0}, 0) }
	// A check times the suspect twice, and the references once.
	const callsPerCheck = 2 + referenceCount
	for name, test := range map[string]struct {
		slowdown, maxCallCount int64
		upCount                int
		report                 func(*speedCluster)
	}{
		"lone worker":    {1, 0, 1, reportLate},
		"overload":       {20, callsPerCheck * int64(duration/passLifetime+1), 40, reportLate},
		"always slowest": {1, callsPerCheck, 40, func(c *speedCluster) { c.suspects.recordSlowest(0, time.Second) }},
	} {
		t.Run(name, func(t *testing.T) {
			runSpeedCluster(t, func(t *testing.T, c *speedCluster) {
				c.setSlowdown(test.slowdown, 0, 40)
				for index := test.upCount; index < 40; index++ {
					c.getRoster().Workers[index].Down = true
				}
				for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(50 * time.Millisecond) {
					test.report(c)
				}
				require.LessOrEqual(t, c.checkCount.Load(), test.maxCallCount)
			})
		})
	}
}

func TestSaturatedClusterGetsFewChecksAndASlowMachineIsFoundAfterwards(t *testing.T) {
	// A round of 1 or 2 suspects makes at most 7 calls. The backoff is 1.8 s at a slowdown of 8, and 3.4 s at 20.
	for slowdown, maxCallCount := range map[int64]int64{8: 7 * 17, 20: 7 * 9} {
		runSpeedCluster(t, func(t *testing.T, c *speedCluster) {
			c.setSlowdown(slowdown, 0, 40)
			for index := range 300 {
				c.suspects.requestChecks([]snapshot.WorkerID{snapshot.WorkerID(index % 40)})
				time.Sleep(100 * time.Millisecond)
			}
			require.LessOrEqual(t, c.checkCount.Load(), maxCallCount, "slowdown %d", slowdown)
			c.setSlowdown(1, 0, 40)
			c.setSlowdown(20, 8, 12)
			time.Sleep(passLifetime)
			c.suspects.requestChecks([]snapshot.WorkerID{9})
			time.Sleep(1200 * time.Millisecond)
			require.Equal(t, []snapshot.WorkerID{8, 9, 10, 11}, c.suspects.listSlow())
		})
	}
}

func TestPassedCheckWithinTheSlackStartsNoBackoff(t *testing.T) {
	runSpeedCluster(t, func(t *testing.T, c *speedCluster) {
		c.setSlowdown(2, 0, 40)
		c.suspects.requestChecks([]snapshot.WorkerID{30})
		time.Sleep(200 * time.Millisecond)
		c.setSlowdown(20, 8, 12)
		c.suspects.requestChecks([]snapshot.WorkerID{9})
		time.Sleep(1200 * time.Millisecond)
		require.Contains(t, c.suspects.listSlow(), snapshot.WorkerID(9))
	})
}

func TestSlowWorkerIsStillCheckedDuringABackoff(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		var suspects suspectList
		suspects.recordSpeed(1, true)
		suspects.requestChecks([]snapshot.WorkerID{2})
		time.Sleep(speedCheckInterval)
		require.Equal(t, []snapshot.WorkerID{1}, suspects.takeDueChecks(maxSpeedCheckCount, time.Now().Add(time.Second)))
	})
}

func TestReferencesComeFromOtherHostsFirst(t *testing.T) {
	runSpeedCluster(t, func(t *testing.T, c *speedCluster) {
		roster := &snapshot.Roster{Workers: c.getRoster().Workers[:7]}
		random := rand.New(rand.NewPCG(1, 0))
		for range 20 {
			require.ElementsMatch(t, []snapshot.WorkerID{4, 5, 6}, chooseReferences(random, roster, []snapshot.WorkerID{1}, nil))
			require.ElementsMatch(t, []snapshot.WorkerID{0, 5, 6}, chooseReferences(random, roster, []snapshot.WorkerID{1}, []snapshot.WorkerID{2, 3, 4}))
		}
	})
}
