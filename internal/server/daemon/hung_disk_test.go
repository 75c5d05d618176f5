package daemon_test

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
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
	}, hungNodeTimeout, pollInterval)
}

// startHungWorker returns a worker whose periodic read of its import marker is blocked.
func startHungWorker(t *testing.T) (localcluster.Node, *nodeProcess) {
	cluster, location := clustertest.Start(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2}), t.TempDir()
	for _, arguments := range [][]string{{"backup", "--to"}, {"restore", "--from"}} {
		_, err := runCommand(t, append(arguments, location, "--server", cluster.ListCoordinators()[0].HTTP)...)
		require.NoError(t, err)
	}
	worker := cluster.ListWorkers()[0]
	cluster.KillNode(worker.ID)
	markerPath := filepath.Join(worker.DataDir, "extents", "import")
	require.NoError(t, os.RemoveAll(markerPath))
	process := startNodeProcess(t, worker)
	require.Eventually(t, func() bool {
		_, err := os.Stat(markerPath)
		return err == nil
	}, hungNodeTimeout, pollInterval)
	require.NoError(t, os.Rename(createFIFO(t), markerPath))
	blockReader(t, markerPath)
	return worker, process
}

func TestWorkerWithAHungDiskExitsAfterSIGTERM(t *testing.T) {
	t.Parallel()
	_, process := startHungWorker(t)
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	process.requireExitTimeout(t)
}

func TestWorkerWithAHungDiskExitsAfterItsEviction(t *testing.T) {
	t.Parallel()
	worker, process := startHungWorker(t)
	startNodeProcess(t, worker, "--data-dir", t.TempDir(), "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0")
	process.requireExitTimeout(t)
	require.Contains(t, process.diagnostics.String(), "another process registered")
}

func TestCoordinatorWithAHungDiskExitsAfterSIGTERM(t *testing.T) {
	t.Parallel()
	cluster, tokensPath := clustertest.Start(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2}), createFIFO(t)
	coordinator := cluster.ListCoordinators()[0]
	cluster.KillNode(coordinator.ID)
	process := startNodeProcess(t, coordinator, "--tokens-file", tokensPath)
	blockReader(t, tokensPath)
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	process.requireExitTimeout(t)
}
