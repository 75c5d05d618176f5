package collective

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func TestExchangeWithDuplicatesGivesNoRoleToLateWorkers(t *testing.T) {
	const width = 10
	// Row 0 has the heads. Row 5 has more late workers than may lose their roles.
	rates := map[snapshot.WorkerID]float64{3: 0.4, 4: 0.4, 27: maxCandidateLateRate, 28: 0.2}
	for column := range snapshot.WorkerID(width) {
		rates[50+column] = 0.2 + float64(column)/100
	}
	for name, test := range map[string]struct {
		mode                 DuplicateMode
		concurrency          int
		expectedOnlyAsLeaves []int
	}{
		"idle cluster":  {LateDuplicates, 1, []int{3, 4, 28, 56, 57, 58, 59}},
		"busy cluster":  {LateDuplicates, maxDuplicateConcurrency + 1, nil},
		"no duplicates": {NoDuplicates, 1, nil},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				c := newDuplicateCluster(t, 1, width*width, test.mode)
				c.columnCount, c.health.Concurrency = width, test.concurrency
				callCounts := make([]atomic.Int32, len(c.workers))
				for index, worker := range c.workers {
					decode := worker.node.config.DecodeOperation
					worker.node.config.DecodeOperation = func(ctx context.Context, operation []byte) (Operator, error) {
						callCounts[index].Add(1)
						return decode(ctx, operation)
					}
					c.setTaskTime(index, 0)
				}
				for worker, rate := range rates {
					c.workers[0].node.lateness.setRateLocked(worker, rate)
				}
				c.requireRound("grid")
				var onlyAsLeaves []int
				for index := range callCounts {
					if callCounts[index].Load() == width {
						onlyAsLeaves = append(onlyAsLeaves, index)
					}
				}
				require.Equal(t, test.expectedOnlyAsLeaves, onlyAsLeaves)
				// Worker 50 has the roles of two columns.
				c.network.Crash("w50")
				c.requireRound("grid")
			})
		})
	}
}
