package daemon_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// hungNodeTimeout ends a node that fails to exit.
const hungNodeTimeout = 3 * time.Minute

// nodeProcess is a node that a test runs itself, to get its exit status.
type nodeProcess struct {
	*exec.Cmd
	diagnostics bytes.Buffer
}

func startNodeProcess(t *testing.T, node localcluster.Node, flags ...string) *nodeProcess {
	ctx, cancel := context.WithTimeout(t.Context(), hungNodeTimeout)
	t.Cleanup(cancel)
	process := &nodeProcess{Cmd: exec.CommandContext(ctx, node.Argv[0], slices.Concat(node.Argv[1:], flags)...)}
	process.Stderr = &process.diagnostics
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The end of ctx has killed it.
	return process
}

func (p *nodeProcess) requireExitTimeout(t *testing.T) {
	_ = p.Wait() // ProcessState has the result.
	require.Equal(t, 1, p.ProcessState.ExitCode(), p.diagnostics.String())
	require.Contains(t, p.diagnostics.String(), "the disk may be hung")
}

func createFIFO(t *testing.T) string {
	fifoPath := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	return fifoPath
}

// blockReader waits until a process opens the FIFO fifoPath. Its read then blocks until the test ends, as on a hung disk.
func blockReader(t *testing.T, fifoPath string) {
	require.Eventually(t, func() bool {
		writer, err := os.OpenFile(fifoPath, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		if err == nil {
			t.Cleanup(func() { writer.Close() })
		}
		return err == nil
	}, hungNodeTimeout, clustertest.PollInterval)
}

// startHungWorker returns a worker whose scrubber is blocked, because its segment file is now a FIFO without a writer.
func startHungWorker(t *testing.T) (localcluster.Node, *nodeProcess) {
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2})
	_, err := api.WriteBatch(t.Context(), client.BatchRequest{Table: "requests", ContentType: client.ContentTypeCSV, Body: []byte("object_id\na\n")})
	require.NoError(t, err)
	worker := cluster.ListWorkers()[0]
	cluster.KillNode(worker.ID)
	process := startNodeProcess(t, worker, "--scrub-interval", "1s")
	require.Eventually(t, func() bool {
		response, err := http.Get(worker.HTTP + "/readyz") //nolint:noctx // The worker answers at once, or refuses the connection.
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, hungNodeTimeout, clustertest.PollInterval)
	var paths []string
	require.Eventually(t, func() bool {
		paths, _ = filepath.Glob(filepath.Join(worker.DataDir, "extents", "*"))
		return len(paths) == 1 && filepath.Ext(paths[0]) == ".segment"
	}, hungNodeTimeout, clustertest.PollInterval)
	require.NoError(t, os.Rename(createFIFO(t), paths[0]))
	require.Eventually(t, func() bool { return isOpeningFIFO(process.Process.Pid) }, hungNodeTimeout, clustertest.PollInterval)
	return worker, process
}

// isOpeningFIFO reports whether a thread of the process pid waits in the kernel for the other end of a FIFO.
func isOpeningFIFO(pid int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/wchan", pid)) // The pattern is valid.
	return slices.ContainsFunc(paths, func(path string) bool {
		function, _ := os.ReadFile(path) // The thread may have ended.
		return slices.Contains([]string{"wait_for_partner", "fifo_open"}, string(function))
	})
}

func TestWorkerWithAHungDiskExitsAfterSIGTERM(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	_, process := startHungWorker(t)
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	process.requireExitTimeout(t)
}

func TestWorkerWithAHungDiskExitsAfterItsEviction(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	worker, process := startHungWorker(t)
	startNodeProcess(t, worker, "--data-dir", t.TempDir(), "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0")
	process.requireExitTimeout(t)
	require.Contains(t, process.diagnostics.String(), "another process registered")
}

func TestCoordinatorWithAHungDiskExitsAfterSIGTERM(t *testing.T) {
	shorttest.Skip(t)
	t.Parallel()
	cluster, tokensPath := clustertest.Start(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2}), createFIFO(t)
	coordinator := cluster.ListCoordinators()[0]
	cluster.KillNode(coordinator.ID)
	process := startNodeProcess(t, coordinator, "--tokens-file", tokensPath)
	blockReader(t, tokensPath)
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	process.requireExitTimeout(t)
}
