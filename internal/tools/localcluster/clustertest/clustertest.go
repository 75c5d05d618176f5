// Package clustertest starts local clusters for tests.
package clustertest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/defects"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
)

const (
	// ConvergenceTimeout bounds a wait for background work. It is not a performance limit.
	ConvergenceTimeout = time.Minute
	// PollInterval is the time between two checks of a condition that a test waits for.
	PollInterval = 20 * time.Millisecond
)

const (
	defaultWorkerCount = 3
	startTimeout       = 2 * time.Minute
	logTailBytes       = 4096
)

// BuildBinary returns the path of the shardstat executable, built once per test process.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}

// Start starts a cluster on free ports and kills it when the test ends. Binary,
// Directory and WorkerCount are optional. A failed test prints the nodes' logs.
func Start(t testing.TB, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	config.FreePorts = true
	if config.Binary == "" {
		config.Binary = BuildBinary(t)
	}
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	if config.WorkerCount == 0 {
		config.WorkerCount = defaultWorkerCount
	}
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, config)
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Kill()
		assertNoDefects(t, cluster)
		if t.Failed() {
			printLogs(t, cluster)
		}
	})
	return cluster
}

// assertNoDefects finds the panics and fallbacks that a node has survived, and that no answer shows.
func assertNoDefects(t testing.TB, cluster *localcluster.Cluster) {
	for _, node := range append(cluster.ListCoordinators(), cluster.ListWorkers()...) {
		log, _ := os.ReadFile(cluster.GetLogPath(node.ID)) // A test may have removed the node's files.
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, defects.LogMessage) {
				t.Errorf("node %s has logged: %s", node.ID, line)
				break
			}
		}
	}
}

func printLogs(t testing.TB, cluster *localcluster.Cluster) {
	for _, node := range append(cluster.ListCoordinators(), cluster.ListWorkers()...) {
		if log, _ := os.ReadFile(cluster.GetLogPath(node.ID)); len(log) > 0 {
			t.Logf("log of %s:\n%s", node.ID, log[max(0, len(log)-logTailBytes):])
		}
	}
}

// buildOnce builds to a path that all test processes of one checkout share, so only the first one links.
var buildOnce = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", fmt.Errorf("find the module root: %w", err)
	}
	moduleRoot := strings.TrimSpace(string(output))
	// The test cache records the directories that a test reads, so this walk invalidates it when a source changes.
	for _, directory := range []string{"cmd", "client", "internal"} {
		_ = filepath.WalkDir(filepath.Join(moduleRoot, directory), func(string, fs.DirEntry, error) error { return nil })
	}
	outputDirectory := filepath.Join(os.TempDir(), fmt.Sprintf("shardstat-test-%d-%.6x", os.Getuid(), sha256.Sum256(output)))
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return "", err
	}
	lock, err := os.Open(outputDirectory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(outputDirectory, "shardstat")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", path, "./cmd/shardstat")
	build.Dir = moduleRoot
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build shardstat: %w\n%s", err, output)
	}
	return path, nil
})
