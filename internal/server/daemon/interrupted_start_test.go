package daemon_test

import (
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestLocalClusterReopensIfItsInitWasNotRecorded(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{Directory: t.TempDir(), WorkerCount: 2}
	cluster, api := startCluster(t, config)
	cluster.Kill()
	layoutPath := filepath.Join(config.Directory, "layout.json")
	encoded, err := os.ReadFile(layoutPath)
	require.NoError(t, err)
	var layout map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(encoded, &layout))
	require.Contains(t, layout, "initialized")
	delete(layout, "initialized")
	encoded, err = json.Marshal(layout)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(layoutPath, encoded, 0o600))

	clustertest.Start(t, config)
	writeSample(t, api, "w0")
}

func TestLocalClusterReopensWhileAKilledNodeStillExits(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{Directory: t.TempDir(), CoordinatorCount: 1, WorkerCount: 2}
	cluster, api := startCluster(t, config)
	exiting := cluster.ListCoordinators()[0]
	cluster.KillNode(exiting.ID)
	listener, err := net.Listen("tcp", exiting.RPC)
	require.NoError(t, err)
	directoryLock, err := vfs.OS.Lock(exiting.DataDir)
	require.NoError(t, err)
	cluster.Kill()
	time.AfterFunc(500*time.Millisecond, func() { listener.Close() })
	time.AfterFunc(time.Second, func() { directoryLock.Close() })

	clustertest.Start(t, config)
	writeSample(t, api, "w0")
}
