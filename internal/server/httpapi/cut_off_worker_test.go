package httpapi

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/server/worker"
)

func TestInsertAvoidsAWorkerThatReachesNoOtherWorker(t *testing.T) {
	runAPICluster(t, 0, func(c *apiCluster) {
		c.AddWorkers(1)
		var target atomic.Pointer[string]
		var callCount atomic.Int64
		c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.Method == worker.InsertProcedure.Method && !message.IsReply {
				target.Store(&message.To)
				callCount.Add(1)
			}
			return simnet.Verdict{}
		})
		c.requireCalls(parseCalls("CREATE TABLE prices (usd bigint)", "INSERT INTO prices VALUES (1)")...)
		require.Equal(c.t, int64(1), callCount.Swap(0))
		isolated := *target.Load()
		others := slices.DeleteFunc([]string{"w0", "w1", "w2"}, func(name string) bool { return name == isolated })
		c.Network.Partition([]string{isolated}, others)
		const statementCount = 20
		for range statementCount {
			call := parseCalls(`POST /v1/query {"sql": "INSERT INTO prices VALUES (2)", "timeout_ms": 3000}`)[0]
			reply := sendCall(c.t.Context(), c.leader, call, "")
			require.Equal(c.t, http.StatusOK, reply.status, "%s", reply.body)
		}
		require.Less(c.t, callCount.Load(), int64(statementCount*3/2), "most statements must not call the isolated worker")
		c.Network.Heal()
		require.Contains(c.t, c.readRows("SELECT sum(usd) FROM prices"), `"41"`)
	})
}

func TestWorkerIsNotReadyWhileItReachesNoLeader(t *testing.T) {
	runAPICluster(t, 0, func(c *apiCluster) {
		hasStatus := func(index, expected int) bool {
			recorder := httptest.NewRecorder()
			c.workers[index].ServeHTTP(recorder, httptest.NewRequestWithContext(c.t.Context(), http.MethodGet, "/readyz", nil))
			return recorder.Code == expected
		}
		c.Network.Partition([]string{"w0"}, []string{"c0", "c1", "c2"})
		require.Eventually(c.t, func() bool { return hasStatus(0, http.StatusServiceUnavailable) }, 7*time.Second, 100*time.Millisecond)
		require.True(c.t, hasStatus(1, http.StatusOK))
		c.Network.Heal()
		require.Eventually(c.t, func() bool { return hasStatus(0, http.StatusOK) }, 10*time.Second, 100*time.Millisecond)
	})
}
