package daemon_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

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
