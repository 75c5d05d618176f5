package loader

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// newReplacingLoader returns a loader whose options differ from the default. It calls the hooks before the requests of their names.
func newReplacingLoader(cluster *fakeCluster, onListLoads, onWriteBatch func()) *Loader {
	return New(Config{
		Cluster: &interruptingCluster{fakeCluster: cluster, onListLoads: onListLoads, onWriteBatch: onWriteBatch}, Table: "requests",
		OnDifference: Replace, Options: logformat.Options{ConstantByColumn: map[string]string{"pop": "fra1"}}, ChunkBytes: 3000,
	})
}

func TestReplacementKeepsTheLinesThatAFollowerStoresMeanwhile(t *testing.T) {
	// The follower's commit precedes each request of the replacement in turn.
	for requestIndex, hasFired := 0, true; hasFired; requestIndex++ {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, formatLog(0, 100))
			defer startFollower(t, cluster, path)()
			requestCount := 0
			maybeAppendAndRotate := func() {
				if requestCount++; requestCount == requestIndex+1 {
					appendFile(t, path, formatLog(100, 110))
					moveFile(t, path, path+".1")
					appendFile(t, path, formatLog(110, 120))
					waitForPolls(10)
				}
			}
			summary, err := newReplacingLoader(cluster, maybeAppendAndRotate, maybeAppendAndRotate).LoadFile(t.Context(), path)
			require.NoError(t, err)
			require.NotEmpty(t, summary.ReplacedID)
			if hasFired = requestCount > requestIndex; hasFired {
				waitForPolls(100)
				require.Equal(t, listRange(0, 120), cluster.listNumbers("requests"), "requestIndex %d", requestIndex)
				require.Empty(t, cluster.listOpenStates())
			}
		})
	}
}

func TestReplacementByACopyFailsIfTheLoadAdvancesMeanwhile(t *testing.T) {
	for _, content := range []string{formatLog(0, 100), formatLog(0, 99) + formatLog(500, 520)} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, formatLog(0, 100))
			defer startFollower(t, cluster, path)()
			files := newReplacingLoader(cluster, func() {}, sync.OnceFunc(func() {
				appendFile(t, path, formatLog(100, 110))
				waitForPolls(2)
			}))
			requireLoadError(t, files, content, "was not replaced")
			require.Equal(t, listRange(0, 110), cluster.listNumbers("requests"))
			require.Equal(t, []string{client.LoadIncomplete}, cluster.listOpenStates())
			require.NotEmpty(t, requireLoad(t, files, content+formatLog(100, 110), 10).ReplacedID)
			require.Empty(t, cluster.listOpenStates())
		})
	}
}

func TestReplacementByACopyOfALogThatStaysLiveSucceeds(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 100))
		defer startFollower(t, cluster, path)()
		files := newReplacingLoader(cluster, func() {}, sync.OnceFunc(func() {
			appendFile(t, path, formatLog(100, 110))
			waitForPolls(2)
		}))
		_, err := files.LoadFile(t.Context(), writeFinishedFile(t, formatLog(0, 100)))
		knownbug.ExpectFailure(t, "was not replaced", err)
	})
}
