package bench

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
)

// newScrapedSession returns a session whose only worker answers each scrape with the next of samples of metric.
// A negative sample fails its scrape, and the last one is repeated.
func newScrapedSession(t *testing.T, metric string, samples ...int) (_ *session, scrapeCount *atomic.Int64) {
	scrapeCount = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/metrics" {
			return
		}
		if sample := samples[min(int(scrapeCount.Add(1)), len(samples))-1]; sample < 0 {
			response.WriteHeader(http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(response, metric, sample)
		}
	}))
	t.Cleanup(server.Close)
	worker, err := newNode(client.Config{}, "w0", server.URL)
	require.NoError(t, err)
	t.Cleanup(worker.client.Close)
	return &session{config: &Config{}, cluster: &cluster{workers: []node{worker}}}, scrapeCount
}

func TestFailedScrapeDoesNotEndTheWaitForCompaction(t *testing.T) {
	s, scrapeCount := newScrapedSession(t, pendingCompactionsMetric, -1, 1, 0)
	require.NoError(t, s.waitForCompaction(t.Context()))
	require.EqualValues(t, 3, scrapeCount.Load())
}

func TestWaitForCompactionOmitsAWorkerAfterTheRetryTimeout(t *testing.T) {
	s, _ := newScrapedSession(t, pendingCompactionsMetric, -1)
	s.config.Client.RetryTimeout = compactionPollInterval
	require.NoError(t, s.waitForCompaction(t.Context()))
}

func TestFailedScrapeDoesNotHideThePageCache(t *testing.T) {
	s, _ := newScrapedSession(t, pageCacheBytesMetric, -1, 4096)
	require.Equal(t, []int64{4096}, s.listCachedBytes(t.Context(), make([]localcluster.Node, 1)))
}
