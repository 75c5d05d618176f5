package replication

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

func (c *cluster) appendOnDay(label, recordDay int) {
	records := storetest.NewBatch(label, time.Unix(0, 0).Add(time.Duration(recordDay)*day))
	_, err := c.Workers[0].Append(c.t.Context(), AppendRequest{Table: c.table, Batch: records})
	assert.NoError(c.t, err)
}

func (c *cluster) countPastDayWriters() int {
	node := c.Workers[0]
	node.mu.Lock()
	defer node.mu.Unlock()
	return len(node.listPastDayWritersLocked())
}

func TestExtentsHoldAdjacentDaysInAnyOrderOfBatches(t *testing.T) {
	const dayCount, batchCount = 10, 60
	random := rand.New(rand.NewPCG(1, 0))
	for _, testCase := range []struct {
		name           string
		clientCount    int
		getDay         func(label int) int
		maxExtentCount int
	}{
		{"newest first", 1, func(label int) int { return dayCount - label*dayCount/batchCount }, dayCount},
		{"backfill beside live batches", 1, func(label int) int { return label % 2 * dayCount }, 3},
		{"late batches around midnight", 1, func(label int) int { return 1 - label%2 }, 1},
		{"concurrent random days", 12, func(int) int { return random.IntN(dayCount) }, 2 * dayCount},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
				var clients sync.WaitGroup
				for label := range batchCount {
					recordDay := testCase.getDay(label)
					clients.Go(func() { c.appendOnDay(label, recordDay) })
					if (label+1)%testCase.clientCount == 0 {
						clients.Wait()
					}
				}
				extents := c.listExtents()
				require.LessOrEqual(t, len(extents), testCase.maxExtentCount)
				maxDaySpan := min(testCase.clientCount, 2) // A group can have the days before and after that of its first batch.
				for _, extent := range extents {
					require.LessOrEqual(t, getDay(extent.MaxTime)-getDay(extent.MinTime), int64(maxDaySpan), "extent %d", extent.ID)
				}
				c.requireTwoCopies(batchCount)
			})
		})
	}
}

func TestPastDaysKeepTheirExtentsUntilTheBackfillIsIdle(t *testing.T) {
	runCluster(t, 1, 2, DefaultLimits, func(t *testing.T, c *cluster) {
		const dayCount, batchCount = 70, 140
		time.Sleep(time.Minute + maxRotationDelay) // The daily rotation would end the writers too.
		for label := range batchCount {
			c.appendOnDay(label, dayCount-label%dayCount)
			if label < dayCount { // The first day is idle for longer than the timeout.
				time.Sleep((pastDayIdleTimeout + 2*time.Minute) / dayCount)
			}
		}
		require.Len(t, c.listExtents(), dayCount-1) // The two newest days share one.
		time.Sleep(pastDayIdleTimeout + time.Minute)
		require.Zero(t, c.countPastDayWriters())
		c.requireTwoCopies(batchCount)
	})
}

func TestGroupEndsBeforeAMuchNewerDay(t *testing.T) {
	var queue []*pendingBatch
	for _, maxTime := range []int64{math.MinInt64, 5 * day.Microseconds(), math.MinInt64, 6 * day.Microseconds(), 7 * day.Microseconds()} {
		queue = append(queue, &pendingBatch{maxTime: maxTime})
	}
	require.Equal(t, 4, findGroupSize(queue, false))
	require.Equal(t, 3, findGroupSize(slices.Delete(queue, 1, 3), false))
}
