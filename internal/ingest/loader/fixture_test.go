package loader

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/stretchr/testify/require"
	"github.com/ulikunitz/xz"
	"github.com/ulikunitz/xz/lzma"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// settlePolls covers abandonedIdleTime and the searches after it.
const settlePolls = 70

var tableCount atomic.Int64

// testCluster has one coordinator, at server.
type testCluster struct {
	*localcluster.Cluster
	server *url.URL
}

func startCluster(t *testing.T) *testCluster {
	cluster := clustertest.Start(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2, WorkerMemory: 1 << 30, CoordinatorMemory: 1 << 30})
	server, err := url.Parse(cluster.ListCoordinators()[0].HTTP)
	require.NoError(t, err)
	return &testCluster{Cluster: cluster, server: server}
}

// fixture is one table of a real cluster and a directory of logs. Its followers poll when the test says so, by a virtual clock.
type fixture struct {
	t         *testing.T
	table     string
	directory string
	cluster   *client.Client
	// nodes receives the requests for firstServer, so that a restore can move the fixture to another cluster.
	firstServer string
	nodes       atomic.Pointer[testCluster]
	// beforeBatch and afterBatch, unless nil, run around each request that writes a batch.
	beforeBatch, afterBatch atomic.Pointer[func()]
	// comparisonCallCount is the number of claims and of reads of stored rows since the check "compared" or "not-compared".
	comparisonCallCount atomic.Int64
	// elapsed is the virtual time since startTime, as a time.Duration.
	startTime time.Time
	elapsed   atomic.Int64
	followers []*follower
	// pipes are the followed pipes whose polls the test makes.
	pipes []*fileLoad
	// modifiedTime is the last that touchFile has set.
	modifiedTime time.Time
	mu           sync.Mutex
	notices      []string
}

func newFixture(t *testing.T, nodes *testCluster) *fixture {
	f := &fixture{
		t: t, table: fmt.Sprint("requests", tableCount.Add(1)), directory: filepath.Join(t.TempDir(), "logs"), firstServer: nodes.server.Host, startTime: time.Now(),
	}
	f.nodes.Store(nodes)
	require.NoError(t, os.Mkdir(f.directory, 0o700))
	var err error
	f.cluster, err = client.New(client.Config{Servers: []string{nodes.server.String()}, Transport: f})
	require.NoError(t, err)
	t.Cleanup(func() {
		f.stopFollowers("")
		if t.Failed() {
			t.Log("notices:\n" + strings.Join(f.notices, "\n"))
		}
	})
	return f
}

// RoundTrip implements http.RoundTripper.
func (f *fixture) RoundTrip(request *http.Request) (*http.Response, error) {
	runHook := func(hook *atomic.Pointer[func()]) {
		if function := hook.Load(); function != nil && strings.HasSuffix(request.URL.Path, "/batches") {
			(*function)()
		}
	}
	if strings.Contains(request.URL.Path, "/claims") || strings.HasSuffix(request.URL.Path, "/export") {
		f.comparisonCallCount.Add(1)
	}
	if request.URL.Host == f.firstServer {
		request = request.Clone(request.Context())
		request.URL.Host, request.Host = f.nodes.Load().server.Host, ""
	} else { // A coordinator redirects each batch to a worker.
		runHook(&f.beforeBatch)
	}
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusOK {
		if runHook(&f.afterBatch); request.Context().Err() != nil {
			return nil, errors.Join(request.Context().Err(), response.Body.Close())
		}
	}
	return response, err
}

// newKillContext returns a context that ends before or after the commit of the batch with batchNumber, counted from 1.
func (f *fixture) newKillContext(batchNumber int, isAfterCommit bool) context.Context {
	ctx, cancel := context.WithCancel(f.t.Context())
	var batchCount atomic.Int64
	hook := &f.beforeBatch
	if isAfterCommit {
		hook = &f.afterBatch
	}
	hook.Store(new(func() {
		if batchCount.Add(1) == int64(batchNumber) {
			hook.Store(nil)
			cancel()
		}
	}))
	return ctx
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *fixture) getTime() time.Time { return f.startTime.Add(time.Duration(f.elapsed.Load())) }

// newLoader returns a loader for which every file is idle, so that it never waits.
func (f *fixture) newLoader(config Config) *Loader {
	config.Cluster, config.Table = f.cluster, f.table
	config.Notify = func(message string) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.notices = append(f.notices, message)
	}
	if config.Source == "" {
		config.Source = "edge"
	}
	files := New(config)
	files.detectWriter = detectOwnWriter
	files.getTime = func() time.Time { return time.Now().Add(time.Hour) }
	return files
}

// startFollower runs the first poll, and returns its error.
func (f *fixture) startFollower(ctx context.Context, config Config, path string) error {
	files := f.newLoader(config)
	files.getTime = f.getTime
	started, err := files.newFollower(path)
	require.NoError(f.t, err)
	f.followers = append(f.followers, started)
	return f.pollFollower(ctx, started)
}

// pollFollower ends the follower after an error, as Follow does.
func (f *fixture) pollFollower(ctx context.Context, polled *follower) error {
	err := polled.poll(ctx)
	if err == nil || isRestoreConflict(err) {
		return nil
	}
	polled.close()
	f.followers = slices.DeleteFunc(f.followers, func(other *follower) bool { return other == polled })
	return err
}

// stopFollowers kills those of path, or all if it is empty.
func (f *fixture) stopFollowers(path string) {
	f.followers = slices.DeleteFunc(f.followers, func(stopped *follower) bool {
		if path != "" && stopped.path != path {
			return false
		}
		stopped.close()
		return true
	})
}

// watchPaths lets a second pass in which the followers wait for the cluster.
func (f *fixture) watchPaths() {
	f.elapsed.Add(int64(pollInterval))
	for _, watching := range f.followers {
		watching.watcher.checkPath()
	}
}

func (f *fixture) pollFollowers(ctx context.Context, pollCount int) error {
	for range pollCount {
		f.watchPaths()
		for _, polled := range slices.Clone(f.followers) {
			if err := f.pollFollower(ctx, polled); err != nil {
				return err
			}
		}
	}
	return nil
}

// touchFile gives each write its own modification time, because the kernel's clock for files advances only every few milliseconds.
func (f *fixture) touchFile(path string) {
	f.modifiedTime = time.Unix(0, max(time.Now().UnixNano(), f.modifiedTime.UnixNano()+1))
	require.NoError(f.t, os.Chtimes(path, time.Time{}, f.modifiedTime))
}

func (f *fixture) appendText(path, text string) {
	appendFile(f.t, path, text)
	f.touchFile(path)
}

// overwriteText keeps the inode of path.
func (f *fixture) overwriteText(path, text string) {
	require.NoError(f.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(f.t, os.WriteFile(path, []byte(text), 0o600))
	f.touchFile(path)
}

// replaceText gives path a new inode, as sed -i does.
func (f *fixture) replaceText(path, text string) {
	f.overwriteText(path+".tmp", text)
	f.moveFile(path+".tmp", path)
}

func (f *fixture) moveFile(from, to string) {
	require.NoError(f.t, os.MkdirAll(filepath.Dir(to), 0o700))
	require.NoError(f.t, os.Rename(from, to))
}

func (f *fixture) readText(path string) string {
	content, err := os.ReadFile(path)
	require.NoError(f.t, err)
	return string(content)
}

// writeArchive compresses path to path+extension, which gets its modification time, as with logrotate.
func (f *fixture) writeArchive(path, extension string) {
	info, err := os.Stat(path)
	require.NoError(f.t, err)
	appendFile(f.t, path+extension, compressText(f.t, extension, f.readText(path)))
	require.NoError(f.t, os.Chtimes(path+extension, time.Time{}, info.ModTime()))
}

// listNumbers returns the sorted values of a column, or none if the table is missing.
func (f *fixture) listNumbers(table, column string) (numbers []int) {
	response, err := f.cluster.Query(f.t.Context(), client.QueryRequest{SQL: fmt.Sprintf("SELECT %s, count(*) FROM %s GROUP BY 1 ORDER BY 1", column, table)})
	if err != nil && strings.Contains(err.Error(), "does not exist") {
		return nil
	}
	require.NoError(f.t, err)
	for _, row := range response.Rows {
		require.NotNil(f.t, row[0], "%s is NULL", column)
		numbers = append(numbers, slices.Repeat([]int{parseNumber(f.t, *row[0])}, parseNumber(f.t, *row[1]))...)
	}
	return numbers
}

func (f *fixture) listLoads() []client.Load {
	loads, err := f.cluster.ListLoads(f.t.Context(), f.table, "")
	if !isNotFound(err) {
		require.NoError(f.t, err)
	}
	return loads
}

// listOpenStates returns the sorted states of the loads that are not complete.
func (f *fixture) listOpenStates() (states []string) {
	f.renewExpiredLeases()
	for _, load := range f.listLoads() {
		if load.State != client.LoadComplete {
			states = append(states, load.State)
		}
	}
	slices.Sort(states)
	return states
}

func parseNumber(t *testing.T, text string) int {
	number, err := strconv.Atoi(text)
	require.NoError(t, err)
	return number
}

func appendFile(t *testing.T, path, text string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	file, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	require.NoError(t, err)
	_, err = file.WriteString(text)
	require.NoError(t, errors.Join(err, file.Close()))
}

// compressText returns text itself for an extension that is not that of a compression format.
func compressText(t *testing.T, extension, text string) string {
	var compressed bytes.Buffer
	var writer io.WriteCloser
	var err error
	switch extension {
	case ".gz":
		writer = gzip.NewWriter(&compressed)
	case ".zst":
		writer, err = zstd.NewWriter(&compressed)
	case ".xz":
		writer, err = xz.NewWriter(&compressed)
	case ".lzma":
		writer, err = lzma.NewWriter(&compressed)
	case ".lz4":
		writer = lz4.NewWriter(&compressed)
	default:
		return text
	}
	require.NoError(t, err)
	_, err = io.WriteString(writer, text)
	require.NoError(t, errors.Join(err, writer.Close()))
	return compressed.String()
}
