package dispatch_test

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// faultingStore delays its first task until the other workers have replied, and then calls injectFault.
type faultingStore struct {
	sharedStore
	hasStarted  atomic.Bool
	injectFault func() error
}

func (s *faultingStore) Acquire(ctx context.Context, ranges []snapshot.BatchRange) (segment.Lease, error) {
	if !s.hasStarted.Swap(true) && clock.Sleep(ctx, 15*time.Millisecond) == nil {
		// The sleep lets a cancellation arrive. Unlike TCP, the simulated network would carry a reply to a canceled call.
		if err := cmp.Or(s.injectFault(), clock.Sleep(ctx, time.Microsecond)); err != nil {
			return segment.Lease{}, err
		}
	}
	return s.sharedStore.Acquire(ctx, ranges)
}

func TestNetworkBytesEqualTheTrafficDespiteFaults(t *testing.T) {
	const leaf, leafName, methodServe, methodCollectTraffic = 15, "w15", 96, 102
	statement, err := sql.Parse("SELECT object, count(*) FROM t GROUP BY 1")
	require.NoError(t, err)
	bound, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{Table: &schema.Table{Name: "t", Columns: segmenttest.Columns}})
	require.NoError(t, err)
	restartWorker := func(c *testCluster, name string) {
		c.network.Crash(name)
		index, _ := strconv.Atoi(name[1:])
		c.startWorker(index)
	}
	faults := map[string]func(c *testCluster, driverName, parentName string) error{
		"none":           func(*testCluster, string, string) error { return nil },
		"refused round":  func(*testCluster, string, string) error { return errcode.New(errcode.TooLarge, "too many groups") },
		"overloaded try": func(*testCluster, string, string) error { return errcode.New(errcode.Overloaded, "no memory") },
		"busy workers":   func(*testCluster, string, string) error { return errcode.New(errcode.Overloaded, "no memory") },
		"paused leaf": func(c *testCluster, _, _ string) error {
			c.network.Pause(leafName)
			time.Sleep(time.Minute) // The filter would count a reply that never leaves the worker.
			return nil
		},
		"crashed aggregator":   func(c *testCluster, _, name string) error { c.network.Crash(name); return nil },
		"paused aggregator":    func(c *testCluster, _, name string) error { c.network.Pause(name); return nil },
		"restarted aggregator": func(c *testCluster, _, name string) error { restartWorker(c, name); return nil },
		"crashed driver":       func(c *testCluster, name, _ string) error { c.network.Crash(name); return nil },
		"paused driver":        func(c *testCluster, name, _ string) error { c.network.Pause(name); return nil },
		"restarted driver":     func(c *testCluster, name, _ string) error { restartWorker(c, name); return nil },
	}
	for name, injectFault := range faults {
		for _, workerCount := range []int{25, 70} {
			t.Run(fmt.Sprint(name, "/", workerCount), func(t *testing.T) {
				clocktest.RunInBubble(t, func(t *testing.T) {
					c := newTestCluster(t, 1, workerCount, keyhash.Hasher{})
					for worker := range workerCount {
						c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(1000, 2000)}, 1)
					}
					var sentBytes atomic.Uint64
					var names sync.Map
					c.startWorkerWithStore(leaf, &faultingStore{sharedStore: c.store, injectFault: func() error {
						driverName, _ := names.Load("driver")
						parentName, _ := names.Load("parent")
						return injectFault(c, driverName.(string), parentName.(string))
					}})
					c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
						sentBytes.Add(uint64(simnet.FrameBytes + len(message.Payload)))
						switch {
						case message.Method == driver.Run.Method:
							names.LoadOrStore("driver", message.To)
						case message.Method == methodServe && message.To == leafName:
							names.LoadOrStore("parent", message.From)
						case message.Method == methodCollectTraffic && message.IsReply && name == "busy workers":
							return simnet.Verdict{Delay: 300 * time.Millisecond}
						}
						return simnet.Verdict{}
					})
					stats := c.requireExact(bound.Query).Stats
					// The filter sees neither cancellations nor the texts of errors.
					require.GreaterOrEqual(t, stats.NetworkBytes, sentBytes.Load())
					require.InEpsilon(t, sentBytes.Load(), stats.NetworkBytes, 0.01)
				})
			})
		}
	}
}

func TestLostReportInTheWideTreeIsCollectedFromTheCallersAlone(t *testing.T) {
	for _, fault := range []string{"late reply", "crash", "restart"} {
		t.Run(fault, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) { checkCollectionAfterLostReport(t, fault) })
		})
	}
}

// checkCollectionAfterLostReport delays the first reply of an aggregator beyond the query, and then applies fault to that worker.
func checkCollectionAfterLostReport(t *testing.T, fault string) {
	const workerCount, gridWidth, methodServe, methodCollectTraffic = 100, 10, 96, 102
	c := newTestCluster(t, 1, workerCount, keyhash.Hasher{})
	for worker := range workerCount {
		c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(100, 3)}, 1)
	}
	var sentBytes, collectionCount atomic.Uint64
	var names sync.Map
	var delayedCount atomic.Int32
	c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
		sentBytes.Add(uint64(simnet.FrameBytes + len(message.Payload)))
		if message.Method == driver.Run.Method {
			names.LoadOrStore("driver", message.To)
		} else if message.Method == methodCollectTraffic && !message.IsReply {
			collectionCount.Add(1)
		}
		driverName, _ := names.Load("driver")
		if message.Method != methodServe || !message.IsReply || message.To != driverName {
			return simnet.Verdict{}
		}
		// A worker in another row than the driver replies to it only as an aggregator.
		senderIndex, _ := strconv.Atoi(message.From[1:])
		driverIndex, _ := strconv.Atoi(message.To[1:])
		if senderIndex/gridWidth == driverIndex/gridWidth || delayedCount.Add(1) > 1 {
			return simnet.Verdict{}
		}
		if fault != "late reply" {
			time.AfterFunc(time.Millisecond, func() {
				if c.network.Crash(message.From); fault == "restart" {
					c.startWorker(senderIndex)
				}
			})
		}
		sentBytes.Add(-uint64(simnet.FrameBytes + len(message.Payload))) // The reply does not arrive during the query.
		return simnet.Verdict{Delay: time.Minute}
	})
	stats := c.requireExact(modeQuery).Stats
	// The filter sees neither cancellations nor the texts of errors.
	require.GreaterOrEqual(t, stats.NetworkBytes, sentBytes.Load())
	require.InEpsilon(t, sentBytes.Load(), stats.NetworkBytes, 0.01)
	if fault == "late reply" {
		require.EqualValues(t, gridWidth+1, collectionCount.Load(), "the aggregators and one hedge")
	} else {
		require.GreaterOrEqual(t, collectionCount.Load(), uint64(workerCount))
	}
}

func TestNetworkBytesIncludeTheAnswersToCanceledCalls(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 4, keyhash.Hasher{})
		for worker := range 4 {
			c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(100, 10)}, 1)
		}
		var coordinatorBytes, canceledCount atomic.Uint64
		c.network.SetFaults(simnet.Faults{})
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.From != "c0" && message.To != "c0" {
				return simnet.Verdict{Delay: 10 * time.Millisecond}
			}
			coordinatorBytes.Add(uint64(simnet.FrameBytes + len(message.Payload)))
			if message.Method != driver.WaitForExchange.Method || !message.IsReply {
				return simnet.Verdict{}
			}
			// The filter sees neither the cancellation nor the text of the error.
			coordinatorBytes.Add(uint64(simnet.FrameBytes + len(context.Canceled.Error())))
			canceledCount.Add(1)
			return simnet.Verdict{Delay: 10 * time.Millisecond}
		})
		stats := c.requireExact(modeQuery).Stats
		time.Sleep(time.Second)
		require.EqualValues(t, 1, canceledCount.Load())
		require.Equal(t, coordinatorBytes.Load(), stats.CoordinatorBytes)
	})
}
