package collective

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func TestRoundAfterAHedgeRepeatsTheTasksThatFinished(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		const workerCount, slowWorker = 100, 57
		c := newTestCluster(t, 1, workerCount)
		var mu sync.Mutex
		var tasks []string
		for index, worker := range c.workers {
			worker.beforeTask = func(ctx context.Context, ranges []snapshot.BatchRange) {
				if index == slowWorker {
					<-ctx.Done()
					return
				}
				mu.Lock()
				defer mu.Unlock()
				tasks = append(tasks, fmt.Sprint(index, ranges))
			}
		}
		root := c.workers[0].node.StartQuery(c.directory, Health{}, time.Now().Add(c.timeout))
		defer root.Close()
		runRound := func(operation []byte) (finished []string, hedgeCount uint64) {
			_, stats, err := root.Reduce(t.Context(), c.parts, operation, false)
			require.NoError(t, err)
			mu.Lock()
			defer mu.Unlock()
			finished, tasks = tasks, nil
			return finished, stats.HedgeCount
		}
		firstTasks, hedgeCount := runRound([]byte{0, 2})
		require.EqualValues(t, 1, hedgeCount)
		secondTasks, hedgeCount := runRound([]byte{1, 2})
		require.Zero(t, hedgeCount)
		require.ElementsMatch(t, firstTasks, secondTasks)
	})
}
