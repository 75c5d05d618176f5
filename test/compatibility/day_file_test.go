package compatibility

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestEveryFixtureIsRewrittenAsDayFilesAndRepairedFromThem(t *testing.T) {
	t.Setenv("SHARDSTAT_DAY_FILE_RECORDS", "1")
	t.Setenv("SHARDSTAT_DAY_FILE_DELAY", "0s")
	for _, path := range requireFiles(t, "testdata/*.tar.zst") {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory := extractArchive(t, path)
			fixture := startFixture(t, directory)
			fixture.requireAllRecords(t)
			waitForFiles := func(pattern string) {
				require.Eventually(t, func() bool {
					paths, _ := filepath.Glob(filepath.Join(directory, pattern)) // The pattern is valid.
					return len(paths) > 0
				}, time.Minute, 20*time.Millisecond, pattern)
			}
			const slimPattern = "/extents/*.????????????????.segment"
			waitForFiles("w*" + slimPattern)
			fixture.requireAllRecords(t)
			summaries, err := filepath.Glob(filepath.Join(directory, "w*/extents/*.summary"))
			require.NoError(t, err)
			require.Empty(t, summaries)

			for _, worker := range fixture.cluster.ListWorkers() {
				fixture.waitUntilReplicated(t)
				if paths, _ := filepath.Glob(filepath.Join(directory, worker.ID, "extents/[0-9]*")); len(paths) == 0 {
					continue
				}
				fixture.cluster.KillNode(worker.ID)
				require.NoError(t, os.RemoveAll(filepath.Join(directory, worker.ID, "extents")))
				clustertest.RestartNodes(t, fixture.cluster, worker.ID)
				waitForFiles(worker.ID + "/extents/*.1.day")
				fixture.requireAllRecords(t)
			}
		})
	}
}
