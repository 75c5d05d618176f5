package loader

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

// blockingCluster blocks each WriteBatch until released is closed.
type blockingCluster struct {
	*fakeCluster
	released chan struct{}
}

func (c blockingCluster) WriteBatch(ctx context.Context, request client.BatchRequest) (*client.BatchResponse, error) {
	<-c.released
	return c.fakeCluster.WriteBatch(ctx, request)
}

// The other loader identifies the file before the gap is listed and commits after that, so it does not remove the gap.
func TestUnclaimedGapIsRemovedOnlyIfALaterCommitHasTheWholeFile(t *testing.T) {
	for name, test := range map[string]struct {
		loadedContent, replacementContent string
		expectedStates                    []string
	}{
		"whole file":    {loadedContent: formatLog(1000, 3000)},
		"prefix":        {loadedContent: formatLog(1000, 2999), expectedStates: []string{client.LoadGap}},
		"other suffix":  {loadedContent: formatLog(1000, 2999) + formatLog(5000, 5100), expectedStates: []string{client.LoadGap}},
		"replaced file": {loadedContent: formatLog(1000, 2999), replacementContent: formatLog(1000, 2999), expectedStates: []string{client.LoadGap}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
				writeFileAtVirtualTime(t, path, formatLog(0, 50))
				startFollower(t, cluster, path)()
				unclaimedPath := filepath.Join(filepath.Dir(path), "old", filepath.Base(path)+".80.1")
				moveFile(t, path, filepath.Join(filepath.Dir(unclaimedPath), filepath.Base(path)+".1"))
				appendFile(t, unclaimedPath, formatLog(1000, 3000))
				appendFile(t, path, formatLog(50, 100))

				blocking, results := blockingCluster{cluster, make(chan struct{})}, make(chan error, 1)
				loadedPath := writeFinishedFile(t, test.loadedContent)
				go func() {
					_, err := New(Config{Cluster: blocking, Table: "requests"}).LoadFile(t.Context(), loadedPath)
					results <- err
				}()
				waitForPolls(1)
				defer startFollower(t, cluster, path)()
				waitForPolls(3)
				statesBeforeCommit := cluster.listOpenStates()
				if test.replacementContent != "" {
					rewriteFile(t, unclaimedPath, test.replacementContent)
				}
				close(blocking.released)
				require.NoError(t, <-results)
				waitForPolls(2 * gapRecheckPollCount)
				require.Equal(t, []string{client.LoadGap}, statesBeforeCommit)
				require.ElementsMatch(t, test.expectedStates, cluster.listOpenStates())
				require.NoError(t, cluster.checkNoDuplicates())
			})
		})
	}
}
