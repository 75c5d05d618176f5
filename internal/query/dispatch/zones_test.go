package dispatch_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

const zoneCount = 3

// newZonedCluster gives each worker one extent, whose other copy is in the next zone. It returns the workers of each zone.
func newZonedCluster(t *testing.T, workerCount int) (c *testCluster, zones [zoneCount][]string) {
	c = newFilledCluster(t, workerCount)
	for index := range c.roster.Workers {
		worker := &c.roster.Workers[index]
		worker.Zone, zones[index%zoneCount] = fmt.Sprint(index%zoneCount), append(zones[index%zoneCount], worker.Peer.Name)
	}
	return c, zones
}

func (c *testCluster) pauseWorkers(names []string) {
	for _, name := range names {
		c.network.Pause(name)
	}
}

func TestSilentZoneIsRoutedAroundAtOnce(t *testing.T) {
	faults := map[string]func(c *testCluster, zone []string){
		"paused":            (*testCluster).pauseWorkers,
		"paused except one": func(c *testCluster, zone []string) { c.pauseWorkers(zone[min(1, len(zone)/8):]) },
		"cut off": func(c *testCluster, zone []string) {
			c.network.Partition(zone, append(c.listOtherWorkers(zone...), "c0"))
		},
	}
	for name, injectFault := range faults {
		for _, workerCount := range []int{6, 150} {
			for zone := range zoneCount {
				t.Run(fmt.Sprint(name, "/", workerCount, "/", zone), func(t *testing.T) {
					clocktest.RunInBubble(t, func(t *testing.T) {
						c, zones := newZonedCluster(t, workerCount)
						go c.dispatcher.MonitorZones(t.Context())
						c.requireExact(modeQuery)
						injectFault(c, zones[zone])
						c.requireExactWithin(1500 * time.Millisecond)
						time.Sleep(time.Second)
						c.requireExactWithin(100 * time.Millisecond)
					})
				})
			}
		}
	}
}

func TestExchangeLeavesAZoneThatStopsWhileItRuns(t *testing.T) {
	for zone := range zoneCount {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c, zones := newZonedCluster(t, 60)
			go c.dispatcher.MonitorZones(t.Context())
			for index := range c.roster.Workers {
				c.startWorkerWithStore(index, slowStore{c.store, 200 * time.Millisecond, new(atomic.Int64)})
			}
			time.AfterFunc(100*time.Millisecond, func() { c.pauseWorkers(zones[zone]) })
			startTime := time.Now()
			require.NoError(t, c.runWithTimeout(modeQuery, "shuffle", time.Minute))
			require.Less(t, time.Since(startTime), 2*time.Second, "zone %d", zone)
		})
	}
}

func TestDriverLeavesAZoneThatOnlyTheCoordinatorReaches(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c, zones := newZonedCluster(t, 150)
		name := c.findDriver()
		for _, zone := range zones {
			if others := c.listOtherWorkers(zone...); len(c.listOtherWorkers(append(others, name)...)) == len(zone) {
				c.network.Partition(zone, others)
				break
			}
		}
		c.requireExactWithin(3 * time.Second)
		c.requireExactWithin(500 * time.Millisecond)
	})
}

func TestZoneThatOnlyTheCoordinatorMissesStillServesItsLastCopies(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c, zones := newZonedCluster(t, 30)
		go c.dispatcher.MonitorZones(t.Context())
		c.network.Partition(zones[0], []string{"c0"})
		c.network.Crash("w1")
		time.Sleep(time.Second)
		c.requireExactWithin(3 * time.Second)
	})
}

func TestSilentZoneAndAnotherWorkerAreAnOutage(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c, zones := newZonedCluster(t, 30)
		go c.dispatcher.MonitorZones(t.Context())
		c.pauseWorkers(append(zones[0], "w1"))
		err := c.runWithTimeout(modeQuery, "", 10*time.Second)
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(err), "error: %v", err)
		require.ErrorContains(t, err, "[shard0]")
		c.network.Resume("w0")
		c.requireExactWithin(time.Second)
	})
}

func TestOverloadOfAllZonesRepeatsFewScans(t *testing.T) {
	const workerCount = 150
	for _, faults := range []simnet.Faults{
		{MinDelay: 400 * time.Millisecond, MaxDelay: 400 * time.Millisecond},
		{MinDelay: time.Millisecond, MaxDelay: 500 * time.Millisecond},
	} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c, _ := newZonedCluster(t, workerCount)
			var scanCount atomic.Int64
			for index := range workerCount {
				c.startWorkerWithStore(index, slowStore{c.store, 10 * time.Second, &scanCount})
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go c.dispatcher.MonitorZones(ctx)
			time.AfterFunc(2*time.Second, func() { c.network.SetFaults(faults) })
			c.requireExact(&plan.Query{Aggregates: []plan.Aggregate{{Function: plan.Count}}})
			require.LessOrEqual(t, scanCount.Load(), int64(workerCount*11/10), "%+v", faults)
		})
	}
}

// measurePartition cuts the first cutCount workers of the driver's zone off in the given directions, and returns the time of the slowest query.
func measurePartition(t *testing.T, cutCount int, includesCoordinator, isOutbound, isInbound bool) (maxDuration time.Duration) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c, zones := newZonedCluster(t, 30)
		go c.dispatcher.MonitorZones(t.Context())
		go c.dispatcher.RunSpeedChecks(t.Context())
		c.requireExact(modeQuery)
		inside := zones[0][:cutCount]
		outside := c.listOtherWorkers(inside...)
		if includesCoordinator {
			outside = append(outside, "c0")
		}
		for _, member := range inside {
			for _, other := range outside {
				if isOutbound {
					c.network.Block(member, other)
				}
				if isInbound {
					c.network.Block(other, member)
				}
			}
		}
		for range 3 {
			startTime := time.Now()
			c.requireExact(modeQuery)
			maxDuration = max(maxDuration, time.Since(startTime))
		}
		c.requireExactWithin(time.Second)
		c.network.Heal()
		time.Sleep(5 * time.Second)
		c.requireExactWithin(100 * time.Millisecond)
	})
	return maxDuration
}

// A cut in one direction still delivers the requests or the replies, so the two sides of a link disagree on what has arrived.
func TestOneWayPartitionCostsNoMoreThanATwoWayOne(t *testing.T) {
	for name, test := range map[string]struct {
		cutCount            int
		includesCoordinator bool
	}{"zone": {10, true}, "zone that the coordinator reaches": {10, false}, "driver that the coordinator reaches": {1, false}} {
		t.Run(name, func(t *testing.T) {
			twoWayDuration := measurePartition(t, test.cutCount, test.includesCoordinator, true, true)
			require.Less(t, twoWayDuration, 2*time.Second)
			for _, isOutbound := range []bool{true, false} {
				require.Less(t, measurePartition(t, test.cutCount, test.includesCoordinator, isOutbound, !isOutbound), twoWayDuration+250*time.Millisecond)
			}
		})
	}
}
