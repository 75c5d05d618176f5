package httpapi

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// A client leaves a worker that refuses its batch or is not ready.
func TestBatchLeavesAWorkerThatReachesNoOtherWorker(t *testing.T) {
	runAPICluster(t, 0, func(c *apiCluster) {
		const maxWait = 7 * time.Second // A client leaves a worker without a leader within this time.
		c.AddWorkers(1)
		c.requireCalls(parseCalls("CREATE TABLE prices (usd bigint)")...)
		c.Network.Partition([]string{"w0"}, []string{"w1", "w2"})
		header := http.Header{"Content-Type": {"text/csv"}, "Idempotency-Key": {"first"}}
		batch := apiCall{method: http.MethodPost, path: "/v1/tables/prices/batches", body: "usd\n1\n", header: header}
		ctx, replies := c.t.Context(), make(chan apiReply, 1)
		go func() { replies <- sendCall(ctx, c.workers[0], batch, "") }()
		time.Sleep(maxWait)
		var err error
		if len(replies) == 0 && sendCall(ctx, c.workers[0], apiCall{method: http.MethodGet, path: "/readyz"}, "").status == http.StatusOK {
			err = fmt.Errorf("after %s the worker is ready, and the batch has no reply", maxWait)
		}
		knownbug.ExpectFailure(c.t, "the batch has no reply", err)
		reply := <-replies
		require.Equal(c.t, http.StatusServiceUnavailable, reply.status, reply.body)
	})
}
