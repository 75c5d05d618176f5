package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
)

func TestProbeRequestsOfAllWritersStayWithinTheBudgetOfTheLeader(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		getInterval := func() time.Duration {
			list, err := c.workers[0].session.ListProbeTargets(c.t.Context(), catalog.ProbeTargetRequest{})
			require.NoError(c.t, err)
			return time.Duration(list.IntervalMilliseconds) * time.Millisecond
		}
		require.Equal(c.t, time.Second, getInterval())
		for len(c.workers) < 3*maxProbeRequestRate/2 {
			c.addWorker().start()
		}
		require.Equal(c.t, 3*time.Second/2, getInterval())
	})
}

func TestExtraProbeSamplesOfAllWritersStayWithinTheBudgetOfTheLeader(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		countExtraSamples := func(writer int, needsMore bool) int {
			const sampleIndex = 5
			request := catalog.ProbeTargetRequest{SampleIndex: sampleIndex, NeedsMore: needsMore}
			list, err := c.workers[writer].session.ListProbeTargets(c.t.Context(), request)
			require.NoError(c.t, err)
			return int(list.NextSampleIndex) - sampleIndex - 1
		}
		require.Zero(c.t, countExtraSamples(0, false))
		require.Equal(c.t, extraSampleRate, countExtraSamples(0, true))
		require.Zero(c.t, countExtraSamples(1, true), "the writers share one budget")
		time.Sleep(time.Minute)
		require.Equal(c.t, extraSampleRate, countExtraSamples(1, true), "an unused budget does not accumulate")
	})
}
