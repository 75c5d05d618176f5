package daemon_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestStatusShowsDiskSpaceVersionsAndUnavailableTimeRanges(t *testing.T) {
	t.Parallel()
	cluster := startSecuredCluster(t)
	api := cluster.NewClient(t, "write")
	writeSample(t, api, "w0")
	// A new leader learns the free space and the version from each worker's next heartbeat.
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		output, err := cluster.RunCommand(t, "read", "status")
		require.NoError(collect, err)
		require.Regexp(collect, `(?m)^w0 +up .* [\d.]+ \w?B \(\d+%\) +[^-\s]\S*$`, output)
		require.NotContains(collect, output, "unavailable table")
	}, clustertest.ConvergenceTimeout, clustertest.PollInterval)

	status, err := api.GetStatus(t.Context())
	require.NoError(t, err)
	for _, worker := range status.Workers {
		if worker.Extents > 0 {
			cluster.KillNode(worker.ID)
		}
	}
	clustertest.WaitForStatus(t, api, func(status *client.Status) bool { return status.UnavailableExtents > 0 })
	output, err := cluster.RunCommand(t, "read", "status")
	require.NoError(t, err)
	require.Regexp(t, `(?m)^requests +2024-03-01T10:00:00Z +2024-03-02T10:00:00Z +1 +3 +w\d,w\d$`, output)
}
