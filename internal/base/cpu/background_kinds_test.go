package cpu

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackgroundKindsShareTheCores(t *testing.T) {
	for _, coreCount := range []int{1, 4} {
		runOnNode(t, coreCount, func(t *testing.T, n *testNode) {
			// Each job has durationAlone of work for every core.
			runKind := func(kind BackgroundKind, durationAlone time.Duration) time.Duration {
				return n.runJob(n.NewBackgroundJobOfKind(kind), durationAlone*time.Duration(coreCount))
			}
			n.jobs.Go(func() { runKind(DayFileBuild, 4*time.Second) })
			time.Sleep(500 * time.Millisecond)
			require.Less(t, runKind(BulkWrite, 400*time.Millisecond), 620*time.Millisecond, "a write has two thirds beside a build")
			require.Less(t, runKind(Maintenance, 400*time.Millisecond), 820*time.Millisecond, "a merge has half beside a build")

			n.jobs.Go(func() { runKind(Maintenance, 2*time.Second) })
			time.Sleep(200 * time.Millisecond)
			require.Less(t, runKind(BulkWrite, 400*time.Millisecond), 820*time.Millisecond, "a write has half beside a build and a merge")
		})
	}
}

func TestEndlessWritesStarveNoDayFileBuild(t *testing.T) {
	runOnNode(t, 1, func(t *testing.T, n *testNode) {
		n.jobs.Go(func() { n.runJob(n.NewBackgroundJobOfKind(BulkWrite), 3*time.Second) })
		time.Sleep(100 * time.Millisecond)
		require.Less(t, n.runJob(n.NewBackgroundJobOfKind(DayFileBuild), 400*time.Millisecond), 1250*time.Millisecond)
	})
}
