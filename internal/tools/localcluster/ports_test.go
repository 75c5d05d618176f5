package localcluster

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// createStoppedCluster assigns ports to a new cluster in directory, releases them, and returns the first port of their block.
func createStoppedCluster(t *testing.T, directory string) int {
	config := &Config{Directory: directory, WorkerCount: 2, FreePorts: true}
	layout, err := loadLayout(config)
	require.NoError(t, err)
	pool := portPool{directory: directory}
	defer pool.release()
	require.NoError(t, layout.resize(config, &pool))
	require.NoError(t, layout.save(directory))
	return layout.Coordinators[0].RPC / portsPerBlock * portsPerBlock
}

// The test uses the real cache directory, because with its own it would probe the ports of other tests' clusters.
func TestNewClusterAvoidsThePortsOfStoppedClusters(t *testing.T) {
	// Random choices of this many blocks would collide in over 99% of the runs.
	const clusterCount = 60
	directories := map[int]string{}
	for range clusterCount {
		directory := t.TempDir()
		firstPort := createStoppedCluster(t, directory)
		require.Empty(t, directories[firstPort], "another cluster has the block at port %d", firstPort)
		directories[firstPort] = directory
	}
}

func TestDeletedClusterOwnsNoPorts(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", "")
	directory := t.TempDir()
	owner := layout{Workers: []nodePorts{{RPC: firstFreePort + 1, HTTP: firstFreePort + 2}}}
	require.NoError(t, owner.save(directory))
	recordBlockOwner(firstFreePort, directory)
	require.True(t, hasBlockOwner(firstFreePort))
	require.NoError(t, new(layout).save(directory))
	require.False(t, hasBlockOwner(firstFreePort), "another cluster is in the directory")
	require.NoError(t, os.RemoveAll(directory))
	require.False(t, hasBlockOwner(firstFreePort))
}
