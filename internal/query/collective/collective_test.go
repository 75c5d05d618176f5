package collective

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// Each part has recordsPerPart records, labelled 0 to recordsPerPart-1.
const recordsPerPart = 6

// listOperator lists (extent, label) byte pairs, so a result shows every lost or
// repeated record. Operation {i, n} selects the labels that equal i modulo n.
type listOperator struct {
	worker    *testWorker
	operation []byte
}

func (o listOperator) RunTask(ctx context.Context, session *Session, ranges []snapshot.BatchRange) ([]byte, uint64, error) {
	_, unpin, err := Load(ctx, session, "scan", func() (struct{}, func(), error) {
		o.worker.openScanCount.Add(1)
		return struct{}{}, func() { o.worker.openScanCount.Add(-1) }, nil
	})
	defer unpin()
	if o.worker.beforeTask != nil {
		o.worker.beforeTask(ctx, ranges)
	}
	var partial []byte
	var recordCount uint64
	for _, batches := range ranges {
		if batches.Extent == o.worker.lostExtent {
			return nil, 0, errcode.New(errcode.ShardUnavailable, "extent %d is lost", batches.Extent)
		}
		if batches.Token != o.worker.token {
			return nil, 0, errcode.New(errcode.ShardUnavailable, "token is %x; expected %x", batches.Token, o.worker.token)
		}
		if batches.Extent == o.worker.emptyExtent {
			continue
		}
		recordCount += recordsPerPart
		for label := o.operation[0]; label < recordsPerPart; label += o.operation[1] {
			partial = append(partial, byte(batches.Extent), label)
		}
	}
	return partial, recordCount, cmp.Or(err, ctx.Err())
}

func (listOperator) Merge(partials [][]byte) ([]byte, error) { return slices.Concat(partials...), nil }
func (listOperator) Finalize(partials [][]byte) ([]byte, error) {
	return slices.Concat(partials...), nil
}

func (listOperator) Split(partials [][]byte, count int) ([][]byte, error) {
	pieces := make([][]byte, count)
	for pair := range slices.Chunk(slices.Concat(partials...), 2) {
		pieces[int(pair[1])%count] = append(pieces[int(pair[1])%count], pair...)
	}
	return pieces, nil
}

type testWorker struct {
	node *Node
	// The worker fails on lostExtent, and silently finds no record in emptyExtent.
	lostExtent, emptyExtent snapshot.ExtentID
	openScanCount           atomic.Int32
	// token is that of all the copies of the worker.
	token snapshot.Token
	// beforeTask, if set, runs in each task while it holds a core.
	beforeTask func(context.Context, []snapshot.BatchRange)
}

type testCluster struct {
	t         *testing.T
	network   *simnet.Network
	workers   []*testWorker
	directory *Directory
	parts     []Part
	timeout   time.Duration
	health    Health
	// columnCount and verifierCount are those of an exchange.
	columnCount, verifierCount int
}

// shortTimeout ends a round before a silent worker counts as failed.
const shortTimeout = 5 * time.Second

// newTestCluster puts extents 2i+1 and 2i+2 on worker i, with copies on workers i+1 and i+2.
func newTestCluster(t *testing.T, seed uint64, workerCount int) *testCluster {
	return newConfiguredCluster(t, seed, workerCount, func(*Config) {})
}

// newConfiguredCluster is newTestCluster with a function that changes the Config of each node.
func newConfiguredCluster(t *testing.T, seed uint64, workerCount int, configure func(*Config)) *testCluster {
	c := &testCluster{t: t, network: simnet.New(seed), timeout: 2 * time.Minute, columnCount: 2, verifierCount: 3}
	c.network.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
	var peers []rpc.Peer
	for index := range workerCount {
		worker, mux := new(testWorker), new(rpc.Mux)
		peers = append(peers, rpc.Peer{Name: fmt.Sprint("w", index)})
		config := Config{
			Self: peers[index], Transport: c.network.Listen(peers[index].Name, mux), Seed: uint64(index),
			DecodeOperation: func(_ context.Context, operation []byte) (Operator, error) {
				return listOperator{worker, operation}, nil
			},
		}
		configure(&config)
		worker.node = NewNode(config)
		worker.node.Register(mux)
		t.Cleanup(worker.node.Close)
		c.workers = append(c.workers, worker)
		for offset := 1; offset <= 2; offset++ {
			c.parts = append(c.parts, Part{
				Extent: snapshot.ExtentID(2*index + offset), Spans: []snapshot.Span{{End: 1}}, RecordCount: recordsPerPart,
				Replicas: []snapshot.WorkerID{snapshot.WorkerID(index), snapshot.WorkerID((index + offset) % workerCount)},
			})
		}
	}
	t.Cleanup(c.network.Close)
	c.directory = NewDirectory(peers)
	c.workers[0].node.PutDirectory(c.directory)
	return c
}

var topologies = []string{"wide", "narrow", "grid"}

// runRound checks that a successful round returns every record exactly once.
func (c *testCluster) runRound(topology string) (Stats, error) {
	root := c.workers[0].node.StartQuery(c.directory, c.health, time.Now().Add(c.timeout))
	defer root.Close()
	var partials [][]byte
	var stats Stats
	var err error
	if topology == "grid" {
		var operations [][]byte
		for column := range byte(c.columnCount) {
			operations = append(operations, []byte{column, byte(c.columnCount)})
		}
		partials, stats, err = root.ExchangeWithDuplicates(c.t.Context(), c.parts, operations, c.verifierCount)
	} else {
		partials, stats, err = root.ReduceWithDuplicates(c.t.Context(), c.parts, []byte{0, 1}, topology == "narrow")
	}
	if err != nil {
		return stats, err
	}
	var expected [][]byte
	for _, part := range c.parts {
		for label := range byte(recordsPerPart) {
			expected = append(expected, []byte{byte(part.Extent), label})
		}
	}
	require.Equal(c.t, expected, slices.SortedFunc(slices.Chunk(slices.Concat(partials...), 2), slices.Compare))
	return stats, nil
}

func runOnEachTopology(t *testing.T, workerCount int, test func(*testing.T, *testCluster, string)) {
	for _, topology := range topologies {
		t.Run(topology, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) { test(t, newTestCluster(t, 1, workerCount), topology) })
		})
	}
}

func TestReportedBytesEqualNetworkBytes(t *testing.T) {
	runOnEachTopology(t, 110, func(t *testing.T, c *testCluster, topology string) {
		var networkBytes atomic.Uint64
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			networkBytes.Add(uint64(len(message.Payload) + simnet.FrameBytes))
			return simnet.Verdict{}
		})
		stats, err := c.runRound(topology)
		require.NoError(t, err)
		require.Equal(t, networkBytes.Load(), stats.Bytes)
		require.Less(t, stats.MaxNodeBytes, stats.Bytes)
		require.Zero(t, stats.HedgeCount)
	})
}

func TestEveryLeafGetsTheTokensOfItsExtents(t *testing.T) {
	const token = 1<<63 + 1
	runOnEachTopology(t, 16, func(t *testing.T, c *testCluster, topology string) {
		for _, worker := range c.workers {
			worker.token = token
		}
		for index := range c.parts {
			c.parts[index].Token = token
		}
		_, err := c.runRound(topology)
		require.NoError(t, err)
		c.parts[len(c.parts)/2].Token = snapshot.NoToken
		_, err = c.runRound(topology)
		require.ErrorAs(t, err, new(*MissingError))
	})
}

func TestAnyOnePausedWorkerIsReplacedAndSuspected(t *testing.T) {
	runOnEachTopology(t, 16, func(t *testing.T, c *testCluster, topology string) {
		for worker := 1; worker < len(c.workers); worker++ {
			c.network.Pause(c.directory.Peers[worker].Name)
			stats, err := c.runRound(topology)
			require.NoError(t, err)
			require.Contains(t, stats.Suspects, snapshot.WorkerID(worker))
			c.network.Resume(c.directory.Peers[worker].Name)
		}
	})
}

func TestCoverageCheckRejectsEmptyAnswer(t *testing.T) {
	runOnEachTopology(t, 16, func(t *testing.T, c *testCluster, topology string) {
		c.workers[5].emptyExtent = 11
		_, err := c.runRound(topology)
		require.NoError(t, err)

		c.workers[6].emptyExtent = 11
		_, err = c.runRound(topology)
		require.Equal(t, &MissingError{Extents: []snapshot.ExtentID{11}}, err)
	})
}

func TestEachExtentNeedsOnlyOneOfItsCopies(t *testing.T) {
	runOnEachTopology(t, 16, func(t *testing.T, c *testCluster, topology string) {
		c.workers[5].lostExtent, c.workers[6].lostExtent = 12, 11
		_, err := c.runRound(topology)
		require.NoError(t, err)
	})
}

func TestSilentCopiesAreMissingAtDeadline(t *testing.T) {
	runOnEachTopology(t, 16, func(t *testing.T, c *testCluster, topology string) {
		c.timeout = shortTimeout
		c.network.Pause("w9")
		c.network.Pause("w10")
		stats, err := c.runRound(topology)
		require.True(t, stats.HasTimedOut)
		missing, ok := errors.AsType[*MissingError](err)
		require.True(t, ok, "error: %v", err)
		require.Contains(t, missing.Extents, snapshot.ExtentID(19))
	})
}

func TestRoundIsNotRepeatedAfterSubtreeTimesOut(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		// Neither worker is an aggregator, so their row replies shortly before the root's deadline.
		c := newTestCluster(t, 1, 100)
		c.timeout = shortTimeout
		c.network.Pause("w16")
		c.network.Pause("w17")
		// Every repetition would start with a call from the root to w2.
		startTime := time.Now()
		var lateMessageCount atomic.Int32
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.From == "w0" && message.To == "w2" && time.Since(startTime) > c.timeout/2 {
				lateMessageCount.Add(1)
			}
			return simnet.Verdict{}
		})
		_, err := c.runRound("wide")
		require.Error(t, err)
		require.Zero(t, lateMessageCount.Load())
	})
}

func TestSilentSourceDoesNotBlockOtherDirectoryFetches(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 3)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		c.network.Pause("w1")
		node := c.workers[2].node
		go func() { _, _ = node.FetchDirectory(ctx, c.directory.Digest, c.directory.Peers[1]) }()
		synctest.Wait()
		startTime := time.Now()
		directory, err := node.FetchDirectory(ctx, c.directory.Digest, c.directory.Peers[0])
		require.NoError(t, err)
		require.Equal(t, c.directory, directory)
		require.Less(t, time.Since(startTime), time.Second)
	})
}

func TestLateAndDuplicateRepliesCountOnce(t *testing.T) {
	var successCount, hedgeCount uint64
	for seed := range uint64(60) {
		clocktest.RunInBubble(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			c := newTestCluster(t, seed, 3+random.IntN(40))
			c.network.SetFaults(simnet.Faults{
				MaxDelay:      10 * time.Millisecond,
				LossRate:      0.02,
				DuplicateRate: 0.1,
				StallRate:     0.1,
				StallDelay:    2 * time.Second,
			})
			if stats, err := c.runRound(topologies[seed%3]); err == nil {
				successCount, hedgeCount = successCount+1, hedgeCount+stats.HedgeCount
			}
		})
	}
	require.Greater(t, successCount, uint64(50))
	require.Greater(t, hedgeCount, uint64(50))
}

func TestSessionsEndWithNextQueryOrTimeout(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 4)
		for range 3 {
			_, err := c.runRound("wide")
			require.NoError(t, err)
			require.EqualValues(t, 1, c.workers[2].openScanCount.Load())
		}
		time.Sleep(3 * sessionIdleTimeout)
		require.Zero(t, c.workers[2].openScanCount.Load())
	})
}

func TestSessionEvictsOnlyUnpinnedValues(t *testing.T) {
	session, openKeys := new(Session), map[int]bool{}
	for key := range 1000 {
		_, unpin, err := Load(t.Context(), session, fmt.Sprint(key), func() (int, func(), error) {
			openKeys[key] = true
			return key, func() { delete(openKeys, key) }, nil
		})
		require.NoError(t, err)
		if key > 0 {
			unpin()
		}
	}
	require.Len(t, openKeys, maxCacheEntries)
	require.True(t, openKeys[0] && openKeys[999])
}
