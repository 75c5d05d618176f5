package daemon_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestRevocationEndsARunningExport(t *testing.T) {
	t.Parallel()
	tokensPath := filepath.Join(t.TempDir(), "tokens")
	token, err := auth.CreateToken(tokensPath, auth.Grant{Role: auth.Read}, "analyst")
	require.NoError(t, err)
	arguments := []string{"--tokens-file", tokensPath}
	cluster := clustertest.Start(t, localcluster.Config{
		CoordinatorCount: 1, WorkerCount: 2, WorkerMemory: 1 << 30, WorkerArguments: arguments, CoordinatorArguments: arguments,
	})
	worker := cluster.ListWorkers()[0]
	api := clustertest.NewClient(t, client.Config{Token: token}, worker)
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { // The result exceeds the buffers of its connection.
		_, err := api.Export(t.Context(), client.ExportRequest{SQL: "SELECT repeat('x', 3000) FROM generate_series(1, 10000)"}, writer)
		writer.CloseWithError(err)
	}()
	_, err = reader.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(tokensPath, nil, 0o600))
	require.NoError(t, syscall.Kill(worker.PID, syscall.SIGHUP))
	require.Eventually(t, func() bool {
		_, err := api.ListTables(t.Context())
		return client.GetErrorCode(err) == "unauthenticated"
	}, clustertest.ConvergenceTimeout, clustertest.PollInterval)
	_, err = io.Copy(io.Discard, reader)
	require.Equal(t, "unauthenticated", client.GetErrorCode(err), err)
}

func TestExportReturnsToTheOnlyWorker(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2})
	workers := cluster.ListWorkers()
	cluster.KillNode(workers[1].ID)
	clustertest.WaitForStatus(t, api, func(status *client.Status) bool {
		return slices.ContainsFunc(status.Workers, func(worker client.WorkerStatus) bool { return worker.State == "down" })
	})
	received := sendRequest(t, http.DefaultTransport, "POST", cluster.ListCoordinators()[0].HTTP+"/v1/export", `{"sql": "SELECT 1"}`,
		headers{client.HeaderAvoidWorker: workers[0].HTTP})
	require.Equal(t, workers[0].HTTP+"/v1/export", received.Header.Get("Location"))
}
