package bucket

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/loader"
	"github.com/shardstat/shardstat/internal/storage/objectstore"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
	"github.com/shardstat/shardstat/internal/tools/s3test"
)

// generatedBucket serves objectCount objects of one record each over the S3 protocol, and counts its requests.
type generatedBucket struct {
	objectCount  int
	requestCount atomic.Int64
}

const generatedKeyFormat = "logs/E2EXAMPLE.2024-01-01-00.%08d.json"

func (g *generatedBucket) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	g.requestCount.Add(1)
	modifiedTime, index := time.Unix(1700000000, 0).UTC(), -1
	if key := strings.TrimPrefix(request.URL.Path, "/generated/"); key != "" {
		_, _ = fmt.Sscanf(key, generatedKeyFormat, &index)
		response.Header().Set("ETag", fmt.Sprintf(`"%032x"`, index))
		http.ServeContent(response, request, "", modifiedTime, strings.NewReader(formatRecords(index+1, index+1)))
		return
	}
	// Without either parameter, index stays -1.
	_, _ = fmt.Sscanf(cmp.Or(request.FormValue("continuation-token"), request.FormValue("start-after")), generatedKeyFormat, &index)
	var page strings.Builder
	endIndex := min(g.objectCount, index+1001)
	for index++; index < endIndex; index++ {
		fmt.Fprintf(&page, "<Contents><Key>"+generatedKeyFormat+"</Key><ETag>%032x</ETag><Size>1</Size><LastModified>%s</LastModified></Contents>",
			index, index, modifiedTime.Format(time.RFC3339))
	}
	fmt.Fprintf(response, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>"+generatedKeyFormat+"</NextContinuationToken>%s</ListBucketResult>",
		endIndex < g.objectCount, endIndex-1, page.String())
}

// pollCost is the traffic of one poll. catalogBytes are those of the HTTP responses' bodies.
type pollCost struct{ bucketRequests, catalogRequests, catalogBytes int64 }

// costFixture counts the traffic between pollers, a generatedBucket and a real cluster.
type costFixture struct {
	testing.TB
	bucket                        *generatedBucket
	api                           *client.Client
	catalogRequests, catalogBytes atomic.Int64
	transport                     *http.Transport
}

func newCostFixture(t testing.TB, objectCount int) *costFixture {
	f := &costFixture{TB: t, bucket: &generatedBucket{objectCount: objectCount}, transport: &http.Transport{MaxIdleConnsPerHost: 1024}}
	server := httptest.NewServer(f.bucket)
	t.Cleanup(server.Close)
	s3test.SetEnvironment(t, server.URL)
	cluster := clustertest.Start(t, localcluster.Config{CoordinatorCount: 1, WorkerCount: 2, WorkerMemory: 2 << 30, CoordinatorMemory: 2 << 30})
	f.api = clustertest.NewClient(t, client.Config{Transport: f}, cluster.ListCoordinators()...)
	clustertest.RunQuery(t, f.api, "CREATE TABLE requests (id bigint)")
	return f
}

// RoundTrip implements http.RoundTripper.
func (f *costFixture) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := f.transport.RoundTrip(request)
	// The client probes a node's health beside a slow request, which costs the catalog nothing.
	if err != nil || request.URL.Path == "/healthz" || request.URL.Path == "/readyz" {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	f.catalogRequests.Add(1)
	f.catalogBytes.Add(int64(len(body)))
	copied := *response
	copied.Body = io.NopCloser(strings.NewReader(string(body)))
	return &copied, err
}

func (f *costFixture) newPoller() *Poller {
	prefix, err := objectstore.OpenPrefix("s3://generated/logs/")
	require.NoError(f, err)
	return NewPoller(Config{
		Cluster: f.api, Table: "requests", Prefix: prefix, Parallelism: 256, Loader: loader.New(loader.Config{Cluster: f.api, Table: "requests", Source: "s3://generated/logs/"}),
		OnLoad: func(string, loader.Summary) {}, Notify: func(message string) { f.Error(message) },
	})
}

func (f *costFixture) measurePoll(poller *Poller, isFull bool) pollCost {
	f.bucket.requestCount.Store(0)
	f.catalogRequests.Store(0)
	f.catalogBytes.Store(0)
	startTime := time.Now()
	require.NoError(f, poller.pollObjects(f.Context(), isFull))
	cost := pollCost{f.bucket.requestCount.Load(), f.catalogRequests.Load(), f.catalogBytes.Load()}
	f.Logf("full listing %t: %+v in %s", isFull, cost, time.Since(startTime))
	return cost
}

func (f *costFixture) checkRecordCount() {
	rows := clustertest.FormatRows(clustertest.RunQuery(f, f.api, "SELECT count(*), count(DISTINCT id) FROM requests"), " ")
	require.Equal(f, []string{fmt.Sprint(f.bucket.objectCount, f.bucket.objectCount)}, rows)
}

func TestLoadedObjectsCostOnlyTheirListing(t *testing.T) {
	f := newCostFixture(t, 1001)
	f.measurePoll(f.newPoller(), true)
	f.checkRecordCount()
	poller := f.newPoller()
	for _, expected := range []struct {
		isFull                          bool
		bucketRequests, catalogRequests int64
	}{{true, 2, 4}, {true, 2, 2}, {false, 1, 1}} {
		cost := f.measurePoll(poller, expected.isFull)
		require.Equal(t, pollCost{expected.bucketRequests, expected.catalogRequests, cost.catalogBytes}, cost)
	}
}

func measureHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkPoll loads $OBJECT_COUNT objects, and logs the cost of a start, of a full listing and of a poll for later keys.
func BenchmarkPoll(b *testing.B) {
	objectCount, err := strconv.Atoi(cmp.Or(os.Getenv("OBJECT_COUNT"), "10000"))
	require.NoError(b, err)
	f := newCostFixture(b, objectCount)
	f.measurePoll(f.newPoller(), true)
	f.checkRecordCount()
	for b.Loop() {
		poller := f.newPoller()
		for _, isFull := range []bool{true, true, false} {
			f.measurePoll(poller, isFull)
		}
		heapBytes := measureHeapBytes()
		poller.index = nil
		b.ReportMetric((heapBytes-measureHeapBytes())/float64(poller.objectCount), "index-B/object")
	}
}
