package daemon_test

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestDrainOfADeadWorkerEndsOnceItsDataIsElsewhere(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{WorkerCount: 3})
	writeSample(t, api, "w0")
	cluster.KillNode("w0")
	output, err := clustertest.RunCommand(t, "drain", "w0", "--server", cluster.ListCoordinators()[0].HTTP)
	require.NoError(t, err)
	require.Contains(t, output, "is drained")
	require.NoError(t, api.RemoveWorker(t.Context(), "w0"))
	cluster.KillNode("w1")
	require.Equal(t, "3", formatRows(clustertest.RunQuery(t, api, "SELECT count(*) FROM requests WHERE object_id LIKE '/%'")))
}

func TestWaitingDrainOfADownWorkerEndsWhenCanceled(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{WorkerCount: 2})
	writeSample(t, api, "w0")
	cluster.KillNode("w0")
	clustertest.WaitForStatus(t, api, func(status *client.Status) bool {
		return slices.ContainsFunc(status.Workers, func(worker client.WorkerStatus) bool { return worker.State == client.WorkerDown })
	})
	result := make(chan error, 1)
	go func() {
		output, err := clustertest.RunCommand(t, "drain", "w0", "--server", cluster.ListCoordinators()[0].HTTP)
		result <- fmt.Errorf("%s: %w", output, err)
	}()
	clustertest.WaitForStatus(t, api, func(status *client.Status) bool {
		return slices.ContainsFunc(status.Workers, func(worker client.WorkerStatus) bool { return worker.Draining })
	})
	require.NoError(t, api.CancelDrain(t.Context(), "w0"))
	require.Eventually(t, func() bool { return len(result) > 0 }, clustertest.ConvergenceTimeout, clustertest.PollInterval)
	require.ErrorContains(t, <-result, "was canceled")
}

func TestDamageOfALargeFileOnAStoppedWorkerIsRepairedBeforeTheStatusCountsIt(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{WorkerCount: 2})
	body, random, objectID := []byte("object_id\n"), rand.NewChaCha8([32]byte{}), make([]byte, 1_000)
	for range 20_000 {
		_, _ = random.Read(objectID) // It never fails.
		body = append(hex.AppendEncode(body, objectID), '\n')
	}
	_, err := api.WriteBatch(t.Context(), client.BatchRequest{Table: "requests", ContentType: client.ContentTypeCSV, Body: body})
	require.NoError(t, err)
	var names []string
	require.Eventually(t, func() bool {
		names, _ = filepath.Glob(filepath.Join(cluster.ListWorkers()[0].DataDir, "extents", "*"))
		return len(names) == 1 && filepath.Ext(names[0]) == ".segment"
	}, clustertest.ConvergenceTimeout, clustertest.PollInterval)

	cluster.KillNode("w0")
	content, err := os.ReadFile(names[0])
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(names[0], content, 0o600))
	isReplicated := func(status *client.Status) bool { return status.UnderReplicatedExtents == 0 }
	clustertest.RestartNodes(t, cluster, "w0")
	clustertest.WaitForStatus(t, api, isReplicated)

	cluster.KillNode("w1")
	require.NoError(t, os.RemoveAll(cluster.ListWorkers()[1].DataDir))
	clustertest.RestartNodes(t, cluster, "w1")
	clustertest.WaitForStatus(t, api, isReplicated)
	require.Equal(t, "20000", formatRows(clustertest.RunQuery(t, api, "SELECT count(*) FROM requests WHERE object_id NOT LIKE '%/%'")))
}
