package dispatch_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

func (c *testCluster) startWorkerWithHungDisk(index int) {
	peer, mux := c.roster.Workers[index].Peer, new(rpc.Mux)
	service := driver.NewService(driver.Config{
		Self: peer, Transport: c.network.Listen(peer.Name, mux), Store: blockingStore{}, Seed: c.random.Uint64(), IsDiskStalled: func() bool { return true },
	})
	service.Register(mux)
	c.t.Cleanup(service.Close)
}

func TestOtherCopiesAnswerIfEveryTaskIsOnAHungDisk(t *testing.T) {
	// The workers 0, 3, 6 and 9 are the drivers.
	for _, hungWorkers := range [][]int{{1}, {1, 4, 7}, {0, 3, 6}, {3, 6, 9}} {
		t.Run(fmt.Sprint(hungWorkers), func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				c := newTestCluster(t, 1, 12, keyhash.Hasher{})
				for _, worker := range hungWorkers {
					c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(10, 5)}, 1)
					c.startWorkerWithHungDisk(worker)
				}
				c.requireExactWithin(9 * time.Second)
			})
		})
	}
}

func TestHungDisksOfBothCopiesAreAnOutage(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newFilledCluster(t, 12)
		c.startWorkerWithHungDisk(1)
		c.startWorkerWithHungDisk(2)
		_, err := c.run(modeQuery)
		require.ErrorContains(t, err, "no copy of shards [shard1]")
	})
}

type fullDiskStore struct{}

func (fullDiskStore) Acquire(context.Context, []snapshot.BatchRange) (segment.Lease, error) {
	return segment.Lease{}, errcode.New(errcode.ScratchFull, "the disk has only 0 free bytes")
}

func TestQueryLacksScratchSpaceOnlyIfBothCopiesDo(t *testing.T) {
	for _, workerCount := range []int{2, 30} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newFilledCluster(t, workerCount)
			c.startWorkerWithStore(0, fullDiskStore{})
			c.requireExact(modeQuery)
			c.startWorkerWithStore(1, fullDiskStore{})
			_, err := c.run(modeQuery)
			require.Equal(t, errcode.Overloaded, errcode.Get(err), "error: %v", err)
			require.ErrorContains(t, err, "free bytes")
		})
	}
}
