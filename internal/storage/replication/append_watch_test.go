package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The clock is the bubble's, so the bound checks the protocol's timeouts and not the machine.
func TestHungDiskDelaysALargeBatchByLessThanThreeSeconds(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		measureAppend := func(label int) time.Duration {
			request, startTime := c.newRequest(label), time.Now()
			for ; request.Batch.RowCount < 250_000; request.Batch.RowCount++ {
				request.Batch.Vectors[0].AppendNumber(0)
				request.Batch.Vectors[1].AppendNumber(int64(c.Random.Uint64()))
			}
			_, err := c.Workers[0].Append(t.Context(), request)
			require.NoError(t, err)
			return time.Since(startTime)
		}
		for _, disk := range c.Disks {
			disk.SetFaultHook(refuseReads)
		}
		// Nothing is indexed, so backpressure delays each attempt.
		attemptTime := measureAppend(0)
		defer c.blockDisk(c.findSecondary(), isAnyOperation)()
		require.Less(t, measureAppend(1), 2*attemptTime+3*time.Second)
	})
}
