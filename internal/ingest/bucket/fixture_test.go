package bucket

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/loader"
	"github.com/shardstat/shardstat/internal/storage/objectstore"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
	"github.com/shardstat/shardstat/internal/tools/s3test"
)

// fixture is one table of a real cluster, and the prefix of the same name in SeaweedFS.
type fixture struct {
	*testing.T
	s3Client      *minio.Client
	bucket, table string
	api           *client.Client
	cluster       *localcluster.Cluster
	// coordinator receives the requests for firstHost, so that a restore can move the fixture to another cluster.
	firstHost   string
	coordinator atomic.Pointer[url.URL]
	// beforeBatch, unless nil, runs before each request that writes a batch to a worker.
	beforeBatch atomic.Pointer[func()]

	mu      sync.Mutex
	notices []string
}

func startCluster(t *testing.T) *localcluster.Cluster {
	return clustertest.Start(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2})
}

func getCoordinatorURL(t *testing.T, cluster *localcluster.Cluster) *url.URL {
	coordinator, err := url.Parse(cluster.ListCoordinators()[0].HTTP)
	require.NoError(t, err)
	return coordinator
}

func newFixture(t *testing.T, s3Client *minio.Client, cluster *localcluster.Cluster, table string) *fixture {
	coordinator := getCoordinatorURL(t, cluster)
	f := &fixture{T: t, cluster: cluster, s3Client: s3Client, bucket: s3test.Bucket, table: table, firstHost: coordinator.Host}
	f.coordinator.Store(coordinator)
	var err error
	f.api, err = client.New(client.Config{Servers: []string{coordinator.String()}, Transport: f})
	require.NoError(t, err)
	f.runQuery("CREATE TABLE %s (id bigint)")
	return f
}

// RoundTrip implements http.RoundTripper.
func (f *fixture) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == f.firstHost {
		request = request.Clone(request.Context())
		request.URL.Host, request.Host = f.coordinator.Load().Host, ""
	} else if hook := f.beforeBatch.Load(); hook != nil && strings.HasSuffix(request.URL.Path, "/batches") {
		(*hook)()
	}
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	return http.DefaultTransport.RoundTrip(request)
}

// runBeforeBatch runs action once, before the batch with batchNumber, counted from 1.
func (f *fixture) runBeforeBatch(batchNumber int64, action func()) {
	var batchCount atomic.Int64
	f.beforeBatch.Store(new(func() {
		if batchCount.Add(1) == batchNumber {
			f.beforeBatch.Store(nil)
			action()
		}
	}))
}

// runQuery substitutes the table for the verb in format.
func (f *fixture) runQuery(format string) []string {
	return clustertest.FormatRows(clustertest.RunQuery(f, f.api, fmt.Sprintf(format, f.table)), " ")
}

func formatRecords(firstID, lastID int) string {
	var records strings.Builder
	for id := firstID; id <= lastID; id++ {
		fmt.Fprintf(&records, "{\"id\":%d}\n", id)
	}
	return records.String()
}

func (f *fixture) putObject(name, content string) minio.UploadInfo {
	info, err := f.s3Client.PutObject(f.Context(), f.bucket, f.table+"/"+name, strings.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
	require.NoError(f, err)
	return info
}

func (f *fixture) createVersionedBucket(name string) {
	f.bucket = name
	// The client repeats a request after an internal error, which the server can return after it has created the bucket.
	if err := f.s3Client.MakeBucket(f.Context(), name, minio.MakeBucketOptions{}); minio.ToErrorResponse(err).Code != "BucketAlreadyExists" {
		require.NoError(f, err)
	}
	require.NoError(f, f.s3Client.EnableVersioning(f.Context(), name))
}

func enableReplace(config *loader.Config)    { config.OnConflict = loader.Replace }
func enableQuarantine(config *loader.Config) { config.Options.Quarantine = true }

// newPoller cuts objects into batches of about 100 records.
func (f *fixture) newPoller(changes ...func(*loader.Config)) *Poller {
	prefix, err := objectstore.OpenPrefix("s3://" + f.bucket + "/" + f.table + "/")
	require.NoError(f, err)
	config := loader.Config{Cluster: f.api, Table: f.table, Source: "edge", ChunkBytes: 1 << 10}
	for _, change := range changes {
		change(&config)
	}
	return NewPoller(Config{
		Cluster: f.api, Table: f.table, Loader: loader.New(config), Prefix: prefix, Parallelism: 4, OnLoad: func(string, loader.Summary) {},
		Notify: func(message string) {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.notices = append(f.notices, message)
		},
	})
}

func (f *fixture) loadObjects(changes ...func(*loader.Config)) {
	f.Helper()
	require.NoError(f, f.newPoller(changes...).LoadOnce(f.Context()), "%q", &f.notices)
}

func (f *fixture) checkLoadFails(expectedNotice string, changes ...func(*loader.Config)) {
	f.Helper()
	f.notices = nil
	require.ErrorContains(f, f.newPoller(changes...).LoadOnce(f.Context()), "objects are not loaded")
	require.Contains(f, strings.Join(f.notices, "\n"), expectedNotice)
}

// loadUntilBatch cancels the loader before it sends the batch with batchNumber.
func (f *fixture) loadUntilBatch(batchNumber int64, changes ...func(*loader.Config)) {
	ctx, cancel := context.WithCancel(f.Context())
	defer cancel()
	f.runBeforeBatch(batchNumber, cancel)
	require.ErrorIs(f, f.newPoller(changes...).LoadOnce(ctx), context.Canceled)
}

func (f *fixture) startFollower(changes ...func(*loader.Config)) {
	poller, result := f.newPoller(changes...), make(chan error, 1)
	go func() { result <- poller.Follow(f.Context(), 20*time.Millisecond) }()
	f.Cleanup(func() { assert.NoError(f, <-result) })
}

// checkIDs requires that the table has each ID from firstID to lastID once.
func (f *fixture) checkIDs(t require.TestingT, firstID, lastID int) {
	response, err := f.api.Query(f.Context(), client.QueryRequest{SQL: "SELECT count(*), count(DISTINCT id), min(id), max(id) FROM " + f.table})
	require.NoError(t, err)
	require.Equal(t, []string{fmt.Sprint(lastID-firstID+1, lastID-firstID+1, firstID, lastID)}, clustertest.FormatRows(response, " "))
}

func (f *fixture) waitForIDs(lastID int) {
	f.Helper()
	require.EventuallyWithT(f, func(t *assert.CollectT) { f.checkIDs(t, 1, lastID) }, clustertest.ConvergenceTimeout, clustertest.PollInterval)
}

// checkUnfinishedStates returns the loads that are not complete, and requires that they have the expected states.
func (f *fixture) checkUnfinishedStates(expected ...string) (unfinished []client.Load) {
	f.Helper()
	var states []string
	for _, load := range f.listLoads() {
		if load.State != client.LoadComplete {
			unfinished, states = append(unfinished, load), append(states, load.State)
		}
	}
	require.ElementsMatch(f, expected, states)
	return unfinished
}

func (f *fixture) listLoads() []client.Load {
	loads, err := f.api.ListLoads(f.Context(), f.table, "")
	require.NoError(f, err)
	return loads
}

func (f *fixture) retractLoad(load client.Load) {
	_, err := f.api.Retract(f.Context(), f.table, client.RetractRequest{Load: load.ID})
	require.NoError(f, err)
}
