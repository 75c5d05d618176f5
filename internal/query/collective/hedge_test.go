package collective

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// slowOperator needs workTime of one worker's CPU per task, which concurrent tasks share equally.
type slowOperator struct {
	workTime     time.Duration
	runningCount atomic.Int64
	scanCount    *atomic.Int64
}

func (o *slowOperator) RunTask(ctx context.Context, _ *Session, ranges []snapshot.BatchRange) ([]byte, uint64, error) {
	o.scanCount.Add(1)
	o.runningCount.Add(1)
	defer o.runningCount.Add(-1)
	quantum := o.workTime / 10
	for remaining := o.workTime; remaining > 0; remaining -= quantum / time.Duration(o.runningCount.Load()) {
		if err := clock.Sleep(ctx, quantum); err != nil {
			return nil, 0, err
		}
	}
	return nil, uint64(len(ranges)) * 1e8, nil
}

func (*slowOperator) Merge([][]byte) ([]byte, error)    { return nil, nil }
func (*slowOperator) Finalize([][]byte) ([]byte, error) { return nil, nil }
func (*slowOperator) Split(_ [][]byte, count int) ([][]byte, error) {
	return make([][]byte, count), nil
}

type slowCluster struct {
	t         *testing.T
	network   *simnet.Network
	operators []*slowOperator
	root      *Root
	parts     []Part
	scanCount atomic.Int64
}

func runWithSlowCluster(t *testing.T, workerCount, dayCount int, workTime time.Duration, test func(*testing.T, *slowCluster)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &slowCluster{t: t, network: simnet.New(1)}
		c.network.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		peers := make([]rpc.Peer, workerCount)
		for index := range peers {
			peers[index].Name = fmt.Sprint("w", index)
		}
		directory := NewDirectory(peers)
		for index, peer := range peers {
			mux, operator := new(rpc.Mux), &slowOperator{workTime: workTime, scanCount: &c.scanCount}
			node := NewNode(Config{
				Self: peer, Transport: c.network.Listen(peer.Name, mux), Seed: uint64(index),
				DecodeOperation: func(context.Context, []byte) (Operator, error) { return operator, nil },
			})
			node.Register(mux)
			node.PutDirectory(directory)
			t.Cleanup(node.Close)
			if c.operators = append(c.operators, operator); index == 0 {
				c.root = node.StartQuery(directory, Health{}, time.Now().Add(time.Hour))
				t.Cleanup(c.root.Close)
			}
		}
		for index := range dayCount * workerCount {
			c.parts = append(c.parts, Part{
				Extent: snapshot.ExtentID(index + 1), Spans: []snapshot.Span{{End: 86400}}, RecordCount: 1e8,
				Replicas: []snapshot.WorkerID{snapshot.WorkerID(index % workerCount), snapshot.WorkerID((index + 1) % workerCount)},
			})
		}
		t.Cleanup(c.network.Close)
		test(t, c)
	})
}

// runRound gives the grid one column, so that each task needs one scan in every topology.
func (c *slowCluster) runRound(topology string) (stats Stats, elapsed time.Duration) {
	var err error
	startTime := time.Now()
	if topology == "grid" {
		_, stats, err = c.root.Exchange(c.t.Context(), c.parts, [][]byte{{0}}, 4)
	} else {
		_, stats, err = c.root.Reduce(c.t.Context(), c.parts, []byte{0}, topology == "narrow")
	}
	require.NoError(c.t, err)
	return stats, time.Since(startTime)
}

func TestEquallySlowTasksAreScannedOnce(t *testing.T) {
	for _, topology := range topologies {
		for _, workTime := range []time.Duration{2 * time.Second, 10 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(topology, "/", workTime), func(t *testing.T) {
				runWithSlowCluster(t, 1000, 1, workTime, func(t *testing.T, c *slowCluster) {
					stats, elapsed := c.runRound(topology)
					require.EqualValues(t, 1000, c.scanCount.Load())
					require.Less(t, elapsed, workTime+100*time.Millisecond)
					require.Empty(t, stats.Suspects)
				})
			})
		}
	}
}

func TestQueriesOfOtherDriversDelayAHedge(t *testing.T) {
	for concurrency, expectedSuspects := range map[int][]snapshot.WorkerID{1: {2}, 10: nil} {
		runWithSlowCluster(t, 8, 1, 10*time.Millisecond, func(t *testing.T, c *slowCluster) {
			c.root = c.root.node.StartQuery(c.root.directory, Health{Concurrency: concurrency}, time.Time{})
			defer c.root.Close()
			c.operators[2].workTime = 200 * time.Millisecond
			stats, _ := c.runRound("wide")
			require.ElementsMatch(t, expectedSuspects, stats.Suspects, "concurrency=%d", concurrency)
		})
	}
}

func TestOneFaultyWorkerAmongSlowTasksIsReplaced(t *testing.T) {
	shorttest.Skip(t)
	// In a grid of width 15, w135 is an aggregator and a relay, w15 also a verifier, and w142 only a leaf.
	const workerCount, workTime, faultTime, maxDetectionTime = 225, time.Minute, 10 * time.Second, 6 * time.Second
	faults := map[string]struct {
		inject func(c *slowCluster, worker int)
		// The other replica runs two tasks at once, or one after the other.
		maxElapsed time.Duration
	}{
		"crash": {func(c *slowCluster, worker int) {
			time.AfterFunc(faultTime, func() { c.network.Crash(fmt.Sprint("w", worker)) })
		}, 2*workTime + faultTime + maxDetectionTime},
		"pause": {func(c *slowCluster, worker int) {
			time.AfterFunc(faultTime, func() { c.network.Pause(fmt.Sprint("w", worker)) })
		}, 2*workTime + faultTime + maxDetectionTime},
		"slow": {func(c *slowCluster, worker int) { c.operators[worker].workTime *= 20 }, 3*workTime + maxDetectionTime},
	}
	for _, topology := range topologies {
		for name, fault := range faults {
			for _, worker := range []int{15, 135, 142} {
				t.Run(fmt.Sprint(topology, "/", name, "/w", worker), func(t *testing.T) {
					runWithSlowCluster(t, workerCount, 1, workTime, func(t *testing.T, c *slowCluster) {
						fault.inject(c, worker)
						stats, elapsed := c.runRound(topology)
						require.LessOrEqual(t, c.scanCount.Load(), int64(workerCount*11/10))
						require.LessOrEqual(t, elapsed, fault.maxElapsed)
						require.Equal(t, []snapshot.WorkerID{snapshot.WorkerID(worker)}, stats.Suspects)
					})
				})
			}
		}
	}
}

func TestHedgesOfAQueryStayWithinItsBudget(t *testing.T) {
	for _, topology := range topologies {
		runWithSlowCluster(t, 400, 1, time.Second, func(t *testing.T, c *slowCluster) {
			for worker := 2; worker < len(c.operators); worker += 3 {
				c.operators[worker].workTime *= 30
			}
			c.runRound(topology)
			require.Greater(t, c.scanCount.Load(), int64(400), topology)
			require.LessOrEqual(t, c.scanCount.Load(), int64(440), topology)
		})
	}
}

func TestLatePingsOfABusyClusterStartFewScans(t *testing.T) {
	for _, topology := range topologies {
		runWithSlowCluster(t, 400, 1, 20*time.Second, func(t *testing.T, c *slowCluster) {
			c.network.SetFilter(func(message simnet.Message) (verdict simnet.Verdict) {
				if message.Method == methodPing && message.IsReply {
					verdict.Delay = 3 * time.Second
				}
				return verdict
			})
			c.runRound(topology)
			require.LessOrEqual(t, c.scanCount.Load(), int64(440), topology)
		})
	}
}

func TestPausedWorkersBeyondTheBudgetAreStillReplaced(t *testing.T) {
	runWithSlowCluster(t, 100, 1, time.Second, func(t *testing.T, c *slowCluster) {
		for worker := 2; worker < 100; worker += 4 {
			c.network.Pause(fmt.Sprint("w", worker))
		}
		stats, elapsed := c.runRound("wide")
		require.Len(t, stats.Suspects, 25)
		require.Less(t, elapsed, 20*time.Second)
	})
}

func TestTaskListIsSentOncePerQuery(t *testing.T) {
	const workerCount, dayCount, width, partBytes = 100, 60, 10, 10
	runWithSlowCluster(t, workerCount, dayCount, 0, func(t *testing.T, c *slowCluster) {
		first, _ := c.runRound("wide")
		second, _ := c.runRound("wide")
		require.Less(t, second.Bytes, first.Bytes*6/10)

		operations := make([][]byte, width)
		for index := range operations {
			operations[index] = []byte{byte(index)}
		}
		// The first exchange sends the list to each column's head, relays and leaves, and later ones to its leaves only.
		for _, copyCount := range []uint64{3, 1} {
			_, stats, err := c.root.Exchange(t.Context(), c.parts, operations, width)
			require.NoError(t, err)
			require.Less(t, stats.Bytes, copyCount*width*workerCount*dayCount*partBytes)
		}
	})
}
