package daemon_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

const sampleRecordCount = 3

// startTraffic writes batches and checks queries until the returned function is called.
// That function returns the first failure. checkCount counts the checked queries.
func startTraffic(t *testing.T, api *client.Client, checkCount *atomic.Int64) (stop func() error) {
	var group errgroup.Group
	var isStopped atomic.Bool
	group.Go(func() error {
		for batchCount := 1; !isStopped.Load(); batchCount++ {
			if _, err := api.WriteBatch(t.Context(), newSampleBatch("w"+strconv.Itoa(batchCount%3))); err != nil {
				return err
			}
			result, err := api.Query(t.Context(), client.QueryRequest{SQL: "SELECT mode(object_id), count(*) FROM requests"})
			if err != nil {
				return err
			}
			if actual, expected := formatRows(result), fmt.Sprintf("/b|%d", sampleRecordCount*batchCount); actual != expected {
				return fmt.Errorf("answer is %s, expected %s", actual, expected)
			}
			checkCount.Add(1)
		}
		return nil
	})
	return func() error {
		isStopped.Store(true)
		return group.Wait()
	}
}

func TestRollingRestartFailsNoQueryAndNoWrite(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{})
	var checkCount atomic.Int64
	stopTraffic := startTraffic(t, api, &checkCount)
	defer func() { require.NoError(t, stopTraffic()) }()
	waitForTraffic := func() {
		expectedCount := checkCount.Load() + 3
		require.Eventually(t, func() bool { return checkCount.Load() >= expectedCount }, clustertest.ConvergenceTimeout, clustertest.PollInterval)
	}
	for _, node := range slices.Concat(cluster.ListWorkers(), cluster.ListCoordinators()) {
		cluster.StopNode(node.ID)
		waitForTraffic()
		clustertest.RestartNodes(t, cluster, node.ID)
		waitForTraffic()
	}
}

func TestShutdownFinishesRequestsInProgress(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	worker := cluster.ListWorkers()[0]
	bodyReader, bodyWriter := io.Pipe()
	// The worker is reading the body once it has sent "100 Continue".
	trace := &httptrace.ClientTrace{Got100Continue: func() {
		go func() {
			_ = syscall.Kill(worker.PID, syscall.SIGTERM)
			for isListening(worker.HTTP) {
				time.Sleep(clustertest.PollInterval)
			}
			_, err := io.WriteString(bodyWriter, sampleCSV)
			bodyWriter.CloseWithError(err)
		}()
	}}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(t.Context(), trace), http.MethodPost, worker.HTTP+batchesPath+"?dedup=content", bodyReader)
	require.NoError(t, err)
	request.Header = http.Header{"Content-Type": {client.ContentTypeCSV}, "Expect": {"100-continue"}}
	received, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer received.Body.Close()
	require.Equal(t, http.StatusOK, received.StatusCode)
}

func isListening(url string) bool {
	connection, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	return err == nil && connection.Close() == nil
}

func TestReopenAddDrainAndRemoveWorkers(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{Directory: t.TempDir(), WorkerCount: 2}
	cluster, api := startCluster(t, config)
	writeSample(t, api, "w0")
	cluster.Kill()
	config.WorkerCount = 3
	cluster = clustertest.Start(t, config)

	removeWorker := func() response {
		return sendRequest(t, http.DefaultTransport, http.MethodDelete, cluster.ListCoordinators()[0].HTTP+"/v1/workers/w0", "", nil)
	}
	removeWorker().requireError(t, http.StatusConflict, "conflict", "w0")
	require.NoError(t, api.DrainWorker(t.Context(), "w0"))
	clustertest.WaitForStatus(t, api, func(status *client.Status) bool {
		return slices.ContainsFunc(status.Workers, func(worker client.WorkerStatus) bool { return worker.State == client.WorkerDrained })
	})
	cluster.StopNode("w0")
	require.Equal(t, http.StatusOK, removeWorker().StatusCode)
	writeSample(t, api, "w0")
	cluster.KillNode("w1")
	require.Equal(t, "6", formatRows(clustertest.RunQuery(t, api, "SELECT count(*) FROM requests WHERE object_id LIKE '/%'")), "the added worker has every batch")
}

func getJoinArguments(node localcluster.Node) []string {
	index := slices.Index(node.Argv, "--cluster")
	return node.Argv[index : index+4]
}

func TestInitRunsOnceAndRecoverRestoresQuorum(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{})
	writeSample(t, api, "w0")
	coordinators := cluster.ListCoordinators()
	joinArguments := getJoinArguments(coordinators[0])
	_, err := clustertest.RunCommand(t, append([]string{"init"}, joinArguments...)...)
	require.Error(t, err)
	clustertest.RunQuery(t, api, "SELECT count(*) FROM requests") // c0 now holds every commit.

	cluster.KillNode("c1")
	cluster.KillNode("c2")
	require.NoError(t, os.RemoveAll(coordinators[1].DataDir))
	require.NoError(t, cluster.RestartNode("c1"))
	require.Eventually(t, func() bool { return isListening(coordinators[1].HTTP) }, clustertest.ConvergenceTimeout, clustertest.PollInterval)
	require.Equal(t, http.StatusOK, sendGet(t, coordinators[1].HTTP+"/healthz", nil).StatusCode)
	sendGet(t, coordinators[1].HTTP+"/readyz", nil).requireError(t, http.StatusServiceUnavailable, "catalog_unavailable", "")

	recoverArguments := append([]string{"recover"}, joinArguments...)
	_, err = clustertest.RunCommand(t, recoverArguments...)
	require.ErrorContains(t, err, "--accept-data-loss")
	waitUntilLogged(t, cluster, "c1", "msg=listening", 2)
	output, err := clustertest.RunCommand(t, append(recoverArguments, "--accept-data-loss")...)
	require.NoError(t, err)
	require.Contains(t, output, "c0")
	writeSample(t, api, "w0")
	require.Equal(t, "6", formatRows(clustertest.RunQuery(t, api, "SELECT count(*) FROM requests")))
	var exported strings.Builder
	_, err = api.Export(t.Context(), client.ExportRequest{SQL: "SELECT 1 AS one FROM requests"}, &exported)
	require.NoError(t, err)
	require.Equal(t, "one\n"+strings.Repeat("1\n", 6), exported.String())

	// The IDs of these columns do not follow those of the others.
	clustertest.RunQuery(t, api, "ALTER TABLE requests ADD COLUMN pop text")
	clustertest.RunQuery(t, api, "ALTER TABLE requests ADD COLUMN site text GENERATED ALWAYS AS (upper(pop)) STORED")
	added := newSampleBatch("w0")
	added.Body = []byte("pop,response_bytes\nfra1,5\n")
	_, err = api.WriteBatch(t.Context(), added)
	require.NoError(t, err)
	require.Equal(t, "FRA1|fra1|5", formatRows(clustertest.RunQuery(t, api,
		"SELECT site, mode(pop), median(response_bytes) FROM requests WHERE length(pop) = 4 GROUP BY site")))
}

func waitUntilLogged(t *testing.T, cluster *localcluster.Cluster, id, text string, count int) {
	require.Eventually(t, func() bool {
		log, _ := os.ReadFile(cluster.GetLogPath(id))
		return strings.Count(string(log), text) >= count
	}, clustertest.ConvergenceTimeout, clustertest.PollInterval)
}

func TestStartFailsWithTheLogOfANodeThatExits(t *testing.T) {
	t.Parallel()
	_, err := localcluster.Start(t.Context(), localcluster.Config{
		Binary: clustertest.BuildBinary(t), Directory: t.TempDir(), FreePorts: true, WorkerCount: 2, CoordinatorArguments: []string{"--misspelled"},
	})
	require.ErrorContains(t, err, "unknown flag: --misspelled")
}

func TestWorkerJoinsByAddressAlone(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{})
	var addresses []string
	for _, coordinator := range cluster.ListCoordinators() {
		addresses = append(addresses, coordinator.RPC)
	}
	ctx, cancel := context.WithCancel(t.Context())
	command := exec.CommandContext(ctx, clustertest.BuildBinary(t), "worker", "--cluster", getJoinArguments(cluster.ListWorkers()[0])[1],
		"--join", strings.Join(addresses, ","), "--name", "added", "--data-dir", t.TempDir(), "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0")
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	require.NoError(t, command.Start())
	clustertest.WaitForStatus(t, api, func(status *client.Status) bool { return len(status.Workers) == 4 })
	writeSample(t, api, "added")
	require.Equal(t, "/b", formatRows(clustertest.RunQuery(t, api, "SELECT mode(object_id) FROM requests")))
	cancel()
	require.ErrorIs(t, command.Wait(), context.Canceled, "the worker exits with status 0")
}
