package compatibility

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// isConverted reports whether the workers in directory have no log, and no segment file of release 0.1.0.
func isConverted(directory string) bool {
	const versionOffset, legacyVersion = 8, 1
	paths, _ := filepath.Glob(filepath.Join(directory, "w*/extents/*")) // The pattern is valid.
	for _, path := range paths {
		if strings.HasPrefix(filepath.Base(path), "quarantine.") {
			continue
		}
		data, err := os.ReadFile(path)
		if err != nil || filepath.Ext(path) != ".segment" || binary.LittleEndian.Uint32(data[versionOffset:]) == legacyVersion {
			return false
		}
	}
	return len(paths) > 0
}

func TestConversionSurvivesADamagedWorkerAndAKill(t *testing.T) {
	directory := extractArchive(t, "testdata/0.1.0.tar.zst")
	for _, path := range requireFiles(t, filepath.Join(directory, "w0/extents/*")) {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[len(data)/2] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	config := localcluster.Config{Directory: directory, WorkerCount: workerCount}
	clustertest.Start(t, config).Kill()
	fixture := &openedFixture{cluster: clustertest.Start(t, config)}
	fixture.client = clustertest.NewClient(t, client.Config{}, fixture.cluster.ListCoordinators()...)
	readJSON(t, filepath.Join(directory, identifiersFile), &fixture.identifiers)
	fixture.requireSummary(t, "", indexedRows, fileRows, producerRows, tailRows)
	require.Eventually(t, func() bool { return isConverted(directory) }, time.Minute, 20*time.Millisecond)

	// Without w1, some answers need the repaired copies of w0. isConverted also holds while a quarantined copy awaits its repair.
	fixture.waitUntilReplicated(t)
	fixture.cluster.KillNode("w1")
	fixture.requireSummary(t, "", indexedRows, fileRows, producerRows, tailRows)
	fixture.checkPinAndReceipt(t)
}
