package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/test/simcluster"
)

// limitMemory restarts a worker with a budget of 1 MiB, which it returns.
func (c *cluster) limitMemory(index int) *memory.Budget {
	budget := memory.NewBudget(1 << 20)
	c.budgets = map[string]*memory.Budget{simcluster.FormatWorkerName(index): budget}
	c.CrashWorker(index)
	c.StartWorker(index)
	return budget
}

// newLargeRequest returns a batch of about byteCount incompressible bytes.
func (c *cluster) newLargeRequest(label, byteCount int) AppendRequest {
	request := c.newRequest(label)
	for ; request.Batch.RowCount < byteCount/8; request.Batch.RowCount++ {
		request.Batch.Vectors[0].AppendNumber(0)
		request.Batch.Vectors[1].AppendNumber(int64(c.Random.Uint64()))
	}
	return request
}

func TestABatchThatNoReplicaHasMemoryForIsRefused(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		c.limitMemory(1)
		startTime := time.Now()
		_, err := c.Workers[0].Append(t.Context(), c.newLargeRequest(9, 300_000))
		require.Equal(t, errcode.TooLarge, errcode.Get(err), err)
		require.Regexp(t, "worker w1: .* --memory 1.0MiB allows", err.Error())
		require.Less(t, time.Since(startTime), 3*time.Second)
		c.appendLabels(0, 0, 3)
		c.requireTwoCopies(3)
	})
}

func TestABatchMovesToAReplicaThatHasMemoryForIt(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 1)
		small := c.findSecondary()
		c.limitMemory(small)
		_, err := c.Workers[0].Append(t.Context(), c.newLargeRequest(1, 300_000))
		require.NoError(t, err)
		require.NotEqual(t, small, c.findSecondary())
	})
}

func TestAnAppendWaitsForTheMemoryOfItsReplica(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		const busyDuration = 5 * time.Second
		budget := c.limitMemory(1)
		first, other := c.appendLabels(0, 0, 1), budget.NewReservation(memory.Replication, "other appends")
		require.NoError(t, other.TryGrow(other.GetMaxBytes()))
		startTime := time.Now()
		time.AfterFunc(busyDuration, other.Release)
		result, err := c.Workers[0].Append(t.Context(), c.newLargeRequest(1, 120_000))
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(startTime), busyDuration)
		require.Equal(t, first.Batch.Extent, result.Batch.Extent)
		require.Zero(t, budget.GetReservedBytes(memory.Replication))
	})
}
