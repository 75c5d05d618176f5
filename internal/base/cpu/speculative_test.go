package cpu

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpeculativeJobDelaysNoQuery(t *testing.T) {
	for _, isDominant := range []bool{false, true} {
		runOnNode(t, 1, func(t *testing.T, n *testNode) {
			n.jobs.Go(func() { n.runJob(n.NewSpeculativeJob(), 10*time.Millisecond) })
			time.Sleep(morselTime / 2)
			query := n.NewJob()
			query.IsDominant = isDominant
			require.LessOrEqual(t, n.runJob(query, time.Second), time.Second+morselTime)
			require.EqualValues(t, 1, n.peakCount.Load())
		})
	}
}

func TestSpeculativeJobLeavesBackgroundJobsOnlyTheirShare(t *testing.T) {
	runOnNode(t, 1, func(t *testing.T, n *testNode) {
		n.jobs.Go(func() { n.runJob(n.NewBackgroundJob(), time.Second) })
		time.Sleep(100 * time.Millisecond)
		elapsed := n.runJob(n.NewSpeculativeJob(), 300*time.Millisecond)
		require.Greater(t, elapsed, 350*time.Millisecond)
		require.LessOrEqual(t, elapsed, 400*time.Millisecond)
	})
}

func TestPromotedSpeculativeJobPassesAHeavyOne(t *testing.T) {
	runOnNode(t, 1, func(t *testing.T, n *testNode) {
		const promotionDelay, workTime = 100 * time.Millisecond, 4 * time.Millisecond
		n.jobs.Go(func() { n.runJob(n.NewJob(), time.Second) })
		time.Sleep(morselTime / 2)
		job := n.NewSpeculativeJob()
		time.AfterFunc(promotionDelay, job.Promote)
		require.InDelta(t, promotionDelay+workTime, n.runJob(job, workTime), float64(morselTime))
	})
}
