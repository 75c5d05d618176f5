package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/server/worker"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

func TestInsertAvoidsAWorkerThatReachesNoOtherWorker(t *testing.T) {
	runAPICluster(t, 0, func(c *apiCluster) {
		c.AddWorkers(1)
		var target atomic.Pointer[string]
		c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.Method == worker.InsertProcedure.Method && !message.IsReply {
				target.Store(&message.To)
			}
			return simnet.Verdict{}
		})
		c.requireCalls(parseCalls("CREATE TABLE prices (usd bigint)", "INSERT INTO prices VALUES (1)")...)
		isolated := *target.Load()
		others := slices.DeleteFunc([]string{"w0", "w1", "w2"}, func(name string) bool { return name == isolated })
		c.Network.Partition([]string{isolated}, others)
		call := parseCalls(`POST /v1/query {"sql": "INSERT INTO prices VALUES (2)", "timeout_ms": 4000}`)[0]
		var err error
		if reply := sendCall(c.t.Context(), c.leader, call, ""); reply.status != http.StatusOK {
			err = fmt.Errorf("the INSERT has the status %d: %s", reply.status, reply.body)
		}
		knownbug.ExpectFailure(c.t, "status 504", err)
	})
}

func TestGeneratedColumnThatOverflowsForAStoredRecordIsRefused(t *testing.T) {
	runAPICluster(t, 0, func(c *apiCluster) {
		c.requireCalls(parseCalls("CREATE TABLE samples (x float8)", "INSERT INTO samples VALUES (1), ('1e308')")...)
		var err error
		if c.tryRequest("ALTER TABLE samples ADD COLUMN y float8 GENERATED ALWAYS AS (x * 1000) STORED") {
			err = fmt.Errorf("the column is accepted, and SELECT * gives %s", c.readRows("SELECT * FROM samples"))
		}
		knownbug.ExpectFailure(c.t, "accepted, and SELECT * gives 400", err)
	})
}

func TestNetworkBytesIncludeAnAbandonedPlan(t *testing.T) {
	shorttest.Skip(t)
	runAPICluster(t, 0, func(c *apiCluster) {
		c.requireCalls(parseCalls(
			"CREATE TABLE hits (id bigint, bytes bigint)", "CREATE TABLE owners (id bigint, owner text)", "INSERT INTO owners VALUES (1, 'a'), (2, 'b')")...)
		for index, node := range c.workers { // Together, the workers have more keys than a result has rows.
			const keysPerWorker = plan.MaxResultRows/2 + 1
			records := []byte("id,bytes\n")
			for id := range keysPerWorker {
				records = append(strconv.AppendInt(records, int64(index*keysPerWorker+id), 10), ",1\n"...)
			}
			call := newBatchCall(string(records), http.Header{client.HeaderIdempotencyKey: {strconv.Itoa(index)}})
			reply := sendCall(c.t.Context(), node, call, "")
			require.Equal(c.t, http.StatusOK, reply.status, reply.body)
		}
		const methodServe = 96
		var roundBytes atomic.Uint64
		c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.Method == methodServe {
				roundBytes.Add(uint64(len(message.Payload)))
			}
			return simnet.Verdict{}
		})
		call, response := newStatementCall("SELECT owner, sum(bytes) FROM hits LEFT JOIN owners USING (id) GROUP BY 1"), httptest.NewRecorder()
		c.leader.ServeHTTP(response, httptest.NewRequestWithContext(c.t.Context(), call.method, call.path, strings.NewReader(call.body)))
		var answer client.QueryResponse
		require.NoError(c.t, json.Unmarshal(response.Body.Bytes(), &answer))
		require.Len(c.t, answer.Rows, 3)
		var err error
		if answer.Stats.NetworkBytes < roundBytes.Load() {
			err = fmt.Errorf("network_bytes is %d, expected at least the %d bytes of the rounds", answer.Stats.NetworkBytes, roundBytes.Load())
		}
		knownbug.ExpectFailure(c.t, "expected at least", err)
	})
}
