package dispatch_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

const (
	historyWorkerCount, historyDayCount, historyExtentCount = 8, 4, 3000
	historyDayLength                                        = 86_400_000_000
	// A full view of the history takes more than minFullViewBytes, and a query that carries no new extent less than maxDeltaBytes.
	minFullViewBytes, maxDeltaBytes = 12_000, 1500
)

// historyCluster has enough extents for transfers, with their days in random order.
type historyCluster struct {
	*testCluster
	// queryCount makes each plan different, so that the queries spread over the drivers.
	queryCount atomic.Int64
}

func runWithHistory(t *testing.T, test func(*testing.T, *historyCluster)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &historyCluster{testCluster: newTestCluster(t, 1, historyWorkerCount, keyhash.Hasher{})}
		batches := slices.Repeat([]*batch.Batch{c.generateUniformBatch(1, 5)}, 100)
		shared := segmenttest.BuildSegment(t, c.random, batches)
		for index := range historyExtentCount {
			day, worker := c.random.Int64N(historyDayCount), snapshot.WorkerID(c.random.IntN(historyWorkerCount))
			extent := &snapshot.Extent{
				ID: snapshot.ExtentID(index + 1), Replicas: []snapshot.WorkerID{worker, (worker + 1) % historyWorkerCount}, BatchCount: 1, RecordCount: 1,
				MinTime: day*historyDayLength + c.random.Int64N(historyDayLength/4), MaxTime: (day+1)*historyDayLength - c.random.Int64N(historyDayLength/4),
			}
			c.store[extent.ID], c.manifest.Extents = shared, append(c.manifest.Extents, extent)
		}
		test(t, c)
	})
}

func (c *historyCluster) crashWorker(index int) { c.network.Crash(c.roster.Workers[index].Peer.Name) }

func (c *historyCluster) pauseWorker(index int) { c.network.Pause(c.roster.Workers[index].Peer.Name) }

// commitBatches adds a batch of one record to each of a few extents.
func (c *historyCluster) commitBatches() {
	c.manifest = &snapshot.Manifest{Extents: slices.Clone(c.manifest.Extents)}
	for range 10 {
		index := c.random.IntN(len(c.manifest.Extents))
		grown := *c.manifest.Extents[index]
		grown.BatchCount, grown.RecordCount = grown.BatchCount+1, grown.RecordCount+1
		c.manifest.Extents[index] = &grown
	}
}

// requireExactCount counts the records of the extents of some days.
func (c *historyCluster) requireExactCount(firstDay, lastDay int64) dispatch.Stats {
	window := &plan.Window{Min: firstDay*historyDayLength + historyDayLength/2, Max: lastDay*historyDayLength + historyDayLength/2 + c.queryCount.Add(1)}
	expected := int64(0)
	for _, extent := range c.manifest.Extents {
		if extent.MinTime <= window.Max && extent.MaxTime >= window.Min {
			expected += int64(extent.RecordCount)
		}
	}
	result, err := c.run(&plan.Query{Window: window, Aggregates: []plan.Aggregate{{Function: plan.Count}}})
	require.NoError(c.t, err)
	require.Equal(c.t, [][]value.Value{{value.NewInt(expected)}}, result.Rows)
	return result.Stats
}

func (c *historyCluster) requireExactTotal() dispatch.Stats {
	return c.requireExactCount(0, historyDayCount-1)
}

// runFixedQuery runs the same plan at every call, and returns the index of its driver.
func (c *historyCluster) runFixedQuery() (worker int, stats dispatch.Stats) {
	var name atomic.Value
	c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
		if message.Method == driver.Run.Method && message.IsReply {
			name.Store(message.From)
		}
		return simnet.Verdict{}
	})
	c.queryCount.Store(0)
	stats = c.requireExactTotal()
	return slices.IndexFunc(c.roster.Workers, func(worker snapshot.Worker) bool { return worker.Peer.Name == name.Load() }), stats
}

func TestOnlyTheFirstQueryCarriesTheView(t *testing.T) {
	runWithHistory(t, func(t *testing.T, c *historyCluster) {
		require.Greater(t, c.requireExactTotal().CoordinatorBytes, uint64(minFullViewBytes))
		for range 20 {
			c.commitBatches()
			require.Less(t, c.requireExactTotal().CoordinatorBytes, uint64(maxDeltaBytes))
		}
	})
}

func TestConcurrentFirstQueriesCarryTheViewOnce(t *testing.T) {
	runWithHistory(t, func(t *testing.T, c *historyCluster) {
		var queries sync.WaitGroup
		var largeCount atomic.Int32
		for range 12 {
			queries.Go(func() {
				if c.requireExactTotal().CoordinatorBytes > maxDeltaBytes {
					largeCount.Add(1)
				}
			})
		}
		queries.Wait()
		require.Equal(t, int32(1), largeCount.Load())
	})
}

func TestBusyCoordinatorDoesNotEvictTheViewsOfAnIdleOne(t *testing.T) {
	runWithHistory(t, func(t *testing.T, c *historyCluster) {
		c.runFixedQuery()
		idle := c.dispatcher
		c.dispatcher = c.startCoordinator("c1")
		for range 400 {
			c.commitBatches()
			c.requireExactCount(0, 0)
		}
		c.dispatcher = idle
		_, stats := c.runFixedQuery()
		require.Less(t, stats.CoordinatorBytes, uint64(minFullViewBytes/4))
	})
}

func TestDriverFailureDoesNotResendTheView(t *testing.T) {
	for name, injectFault := range map[string]func(*historyCluster, int){
		"crash":   (*historyCluster).crashWorker,
		"pause":   (*historyCluster).pauseWorker,
		"restart": (*historyCluster).startWorker,
	} {
		t.Run(name, func(t *testing.T) {
			runWithHistory(t, func(t *testing.T, c *historyCluster) {
				// The first driver's replacement is down while another one copies the view.
				first, _ := c.runFixedQuery()
				replacement := (first + 2) % historyWorkerCount
				c.roster.Workers[first].Down, c.roster.Workers[replacement].Down = true, true
				source, _ := c.runFixedQuery()
				c.roster.Workers[first].Down, c.roster.Workers[replacement].Down = false, false

				injectFault(c, first)
				c.commitBatches()
				worker, stats := c.runFixedQuery()
				require.NotEqual(t, source, worker)
				require.Less(t, stats.CoordinatorBytes, uint64(maxDeltaBytes))
			})
		})
	}
}

// serveOtherExtents replaces a worker by a process whose copies have the wrong content.
func serveOtherExtents(c *historyCluster, worker int) {
	mux := c.startWorkerWithStore(worker, c.store)
	current := c.manifest
	c.commitBatches()
	changes := driver.NewViewDelta(nil, 0, c.manifest.Extents).Changes
	c.manifest = current
	driver.FetchExtents.Handle(mux, func(context.Context, *driver.ExtentSelection) (*[]byte, error) { return &changes, nil })
}

func TestCoordinatorSendsTheViewSoonAfterTheSourceFails(t *testing.T) {
	// The simulated round trips take 2 to 4 ms, and maxDelay includes that of the request to copy.
	for name, test := range map[string]struct {
		injectFault  func(c *historyCluster, source int)
		fetchVerdict simnet.Verdict
		maxDelay     time.Duration
	}{
		"crash":         {injectFault: (*historyCluster).crashWorker, maxDelay: 8 * time.Millisecond},
		"pause":         {injectFault: (*historyCluster).pauseWorker, maxDelay: 24 * time.Millisecond},
		"restart":       {injectFault: (*historyCluster).startWorker, maxDelay: 12 * time.Millisecond},
		"other extents": {injectFault: serveOtherExtents, maxDelay: 16 * time.Millisecond},
		"lost fetch":    {fetchVerdict: simnet.Verdict{Drop: true}, maxDelay: 12 * time.Millisecond},
		"slow fetch":    {fetchVerdict: simnet.Verdict{Delay: time.Second}, maxDelay: 57 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHistory(t, func(t *testing.T, c *historyCluster) {
				source, _ := c.runFixedQuery()
				var copyTime, fallbackTime atomic.Pointer[time.Time]
				c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
					switch message.Method {
					case driver.Copy.Method:
						if copyTime.CompareAndSwap(nil, new(time.Now())) && test.injectFault != nil {
							test.injectFault(c, source)
						}
					case driver.Run.Method:
						if copyTime.Load() != nil {
							fallbackTime.CompareAndSwap(nil, new(time.Now()))
						}
					case driver.FetchExtents.Method:
						return test.fetchVerdict
					}
					return simnet.Verdict{}
				})
				var stats dispatch.Stats
				for copyTime.Load() == nil && c.queryCount.Load() < 20 {
					stats = c.requireExactTotal()
				}
				require.Greater(t, stats.CoordinatorBytes, uint64(minFullViewBytes))
				require.LessOrEqual(t, fallbackTime.Load().Sub(*copyTime.Load()), test.maxDelay)
			})
		})
	}
}

func TestStalledTransferDelaysOthersOnlyUntilItsTimeout(t *testing.T) {
	// transferTimeout is twice the timeout of a copy of historyExtentCount extents for one running query.
	const transferTimeout, maxQueryTime = 104 * time.Millisecond, 20 * time.Millisecond
	for _, startDelay := range []time.Duration{time.Millisecond, transferTimeout} {
		runWithHistory(t, func(t *testing.T, c *historyCluster) {
			var hasStalled atomic.Bool
			c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
				if message.Method == driver.Run.Method && !hasStalled.Swap(true) {
					return simnet.Verdict{Delay: 5 * time.Second}
				}
				return simnet.Verdict{}
			})
			var stalledQuery sync.WaitGroup
			defer stalledQuery.Wait()
			stalledQuery.Go(func() { c.requireExactTotal() })
			startTime := time.Now()
			time.Sleep(startDelay)
			c.requireExactTotal()
			require.Less(t, time.Since(startTime), transferTimeout+maxQueryTime)
		})
	}
}

func TestCopiesGiveExactAnswersForAnyWindowAndSnapshot(t *testing.T) {
	runWithHistory(t, func(_ *testing.T, c *historyCluster) {
		manifests := []*snapshot.Manifest{c.manifest}
		for range 10 {
			c.commitBatches()
			c.manifest.Extents = slices.DeleteFunc(c.manifest.Extents, func(*snapshot.Extent) bool { return c.random.IntN(40) == 0 })
			manifests = append(manifests, c.manifest)
		}
		for range 150 {
			switch c.random.IntN(12) {
			case 0:
				c.dispatcher = c.startCoordinator("c0")
			case 1, 2, 3:
				c.startWorker(c.random.IntN(historyWorkerCount))
			}
			c.manifest = manifests[c.random.IntN(len(manifests))]
			firstDay := c.random.Int64N(historyDayCount)
			c.requireExactCount(firstDay, firstDay+c.random.Int64N(2))
		}
	})
}

func TestReportedBytesIncludeTransfers(t *testing.T) {
	runWithHistory(t, func(t *testing.T, c *historyCluster) {
		var networkBytes, coordinatorBytes atomic.Uint64
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			byteCount := uint64(simnet.FrameBytes + len(message.Payload))
			if message.Method == driver.WaitForExchange.Method && message.IsReply {
				// The filter sees neither this call's cancellation nor the text of its error.
				byteCount += uint64(simnet.FrameBytes + len(context.Canceled.Error()))
			}
			networkBytes.Add(byteCount)
			if message.From == "c0" || message.To == "c0" {
				coordinatorBytes.Add(byteCount)
			}
			return simnet.Verdict{}
		})
		for range 10 {
			stats := c.requireExactTotal()
			// A ping that the end of the query cancels may differ by a few frames.
			require.InDelta(t, networkBytes.Swap(0), stats.NetworkBytes, 3*simnet.FrameBytes)
			require.InDelta(t, coordinatorBytes.Swap(0), stats.CoordinatorBytes, 3*simnet.FrameBytes)
		}
	})
}

func TestChangedDirectoryCrossesTheLinkOnce(t *testing.T) {
	runWithHistory(t, func(t *testing.T, c *historyCluster) {
		for _, addedCount := range []int{600, 1} {
			c.roster = &snapshot.Roster{Workers: slices.Clone(c.roster.Workers)}
			for range addedCount {
				c.roster.Workers = append(c.roster.Workers, snapshot.Worker{Peer: rpc.Peer{Name: fmt.Sprint(c.random.Uint64())}})
				c.startWorker(len(c.roster.Workers) - 1)
			}
			require.Greater(t, c.requireExactTotal().CoordinatorBytes, uint64(2*maxDeltaBytes))
			for range 12 {
				require.Less(t, c.requireExactTotal().CoordinatorBytes, uint64(maxDeltaBytes))
			}
		}
	})
}
