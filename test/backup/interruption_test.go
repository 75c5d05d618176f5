package backup

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
	"github.com/shardstat/shardstat/internal/tools/s3test"
)

// startStalledRestore restores the backups in directory through an S3 server, and returns once that has received a request
// for a key that contains stalledPart. The server answers those only after a call of resume, which returns the restore's result.
func (c *securedCluster) startStalledRestore(server *httptest.Server, directory, stalledPart string) (resume func() error) {
	stalled, resumed, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	markStalled, release := sync.OnceFunc(func() { close(stalled) }), sync.OnceFunc(func() { close(resumed) })
	manifests, err := os.ReadDir(filepath.Join(directory, "manifests"))
	require.NoError(c.t, err)
	server.Config.Handler = http.StripPrefix("/"+s3test.Bucket, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("list-type") {
			fmt.Fprintf(writer, "<ListBucketResult><Contents><Key>manifests/%s</Key></Contents></ListBucketResult>", manifests[0].Name())
			return
		}
		if strings.Contains(request.URL.Path, stalledPart) {
			markStalled()
			<-resumed
		}
		http.FileServer(http.Dir(directory)).ServeHTTP(writer, request)
	}))
	server.Start()
	c.t.Cleanup(release)
	coordinator := c.NewClient(c.t, "admin", c.ListCoordinators()[1])
	go func() {
		_, err := coordinator.Restore(c.t.Context(), client.RestoreRequest{From: "s3://" + s3test.Bucket})
		result <- err
	}()
	select {
	case <-stalled:
	case err := <-result:
		require.FailNow(c.t, "the restore ended before it stalled", "error: %v", err)
	}
	return func() error {
		release()
		return <-result
	}
}

// newS3Server returns the server of startStalledRestore. The clusters that start afterwards use it.
func newS3Server(t *testing.T) *httptest.Server {
	server := httptest.NewUnstartedServer(nil)
	t.Cleanup(server.Close)
	s3test.SetEnvironment(t, "http://"+server.Listener.Addr().String())
	return server
}

func TestSupersededRestoreLeavesThePublishedCopies(t *testing.T) {
	server, location := newS3Server(t), t.TempDir()
	source, target := startCluster(t, 2), startCluster(t, 2)
	source.createBills()
	source.backUp(location)
	_, err := source.NewClient(t, "admin", source.ListWorkers()[0]).WriteBatch(t.Context(), newKeyedBatch(5))
	require.NoError(t, err)
	source.backUp(location)

	resumeOlder := target.startStalledRestore(server, location, "/extents/")
	_, err = target.NewClient(t, "admin", target.ListCoordinators()[0]).Restore(t.Context(), client.RestoreRequest{From: location})
	require.NoError(t, err)
	require.ErrorContains(t, resumeOlder(), "a later restore has replaced this one")
	require.Equal(t, source.getTotals(""), target.getTotals(""))
}

func TestRestoreFetchesCopiesThatWereLostBeforeItsEnd(t *testing.T) {
	server, location := newS3Server(t), t.TempDir()
	source, target := startCluster(t, 2), startCluster(t, 2)
	source.createBills()
	source.backUp(location)

	resume := target.startStalledRestore(server, location, "/catalog/")
	for _, worker := range target.ListWorkers() {
		target.KillNode(worker.ID)
		require.NoError(t, os.RemoveAll(worker.DataDir))
		clustertest.RestartNodes(t, target.Cluster, worker.ID)
	}
	require.NoError(t, resume())
	require.Equal(t, source.getTotals(""), target.getTotals(""))
}
