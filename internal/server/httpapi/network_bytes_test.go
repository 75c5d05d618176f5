package httpapi

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// queryTraffic counts the messages of queries on the simulated network. It sees neither cancellations nor the texts of errors.
type queryTraffic struct {
	byteCount, failedPlanCount, lookupFetchCount atomic.Uint64
}

func (q *queryTraffic) countMessage(message simnet.Message) simnet.Verdict {
	const firstQueryMethod, methodFetchAttachment = 96, 104
	if message.Method >= firstQueryMethod {
		q.byteCount.Add(uint64(simnet.FrameBytes + len(message.Payload)))
	}
	if message.Method == driver.Run.Method && message.IsReply && len(message.Payload) == 0 {
		q.failedPlanCount.Add(1)
	} else if message.Method == methodFetchAttachment {
		q.lookupFetchCount.Add(1)
	}
	return simnet.Verdict{}
}

// requireReportedBytes runs request, and compares its network_bytes with the growth of traffic.
func (c *apiCluster) requireReportedBytes(traffic *queryTraffic, request client.QueryRequest) (answer client.QueryResponse) {
	// The text of an error has at most maxErrorBytes, and each worker sends at most one per failed plan.
	const maxErrorBytes = 200
	body, err := json.Marshal(request)
	require.NoError(c.t, err)
	initialBytes, initialFailedCount := traffic.byteCount.Load(), traffic.failedPlanCount.Load()
	response := httptest.NewRecorder()
	c.leader.ServeHTTP(response, httptest.NewRequestWithContext(c.t.Context(), http.MethodPost, "/v1/query", strings.NewReader(string(body))))
	require.Equal(c.t, http.StatusOK, response.Code, "%s: %s", request.SQL, response.Body)
	require.NoError(c.t, json.Unmarshal(response.Body.Bytes(), &answer))
	sentBytes := traffic.byteCount.Load() - initialBytes
	errorBytes := (traffic.failedPlanCount.Load() - initialFailedCount) * uint64(len(c.Workers)) * maxErrorBytes
	require.GreaterOrEqual(c.t, answer.Stats.NetworkBytes, sentBytes, request.SQL)
	require.LessOrEqual(c.t, answer.Stats.NetworkBytes, sentBytes+sentBytes/100+errorBytes, request.SQL)
	return answer
}

// storeRecords sends the CSV records to the table hits on the worker with workerIndex.
func (c *apiCluster) storeRecords(workerIndex int, records []byte) {
	config := Config{OnResponse: func(string, int) {}, Logger: slog.New(slog.DiscardHandler), Metrics: http.NotFoundHandler()}
	node := NewWorkerHandler(config, c.Workers[workerIndex])
	call := newBatchCall(string(records), http.Header{client.HeaderIdempotencyKey: {strconv.Itoa(workerIndex)}})
	reply := sendCall(c.t.Context(), node, call, "")
	require.Equal(c.t, http.StatusOK, reply.status, reply.body)
}

func TestNetworkBytesIncludeAnAbandonedPlan(t *testing.T) {
	shorttest.Skip(t)
	runAPICluster(t, 0, func(c *apiCluster) {
		c.requireCalls(parseCalls(
			"CREATE TABLE hits (id bigint, bytes bigint)", "CREATE TABLE owners (id bigint, owner text)", "INSERT INTO owners VALUES (1, 'a'), (2, 'b')")...)
		for index := range c.Workers { // Together, the workers have more keys than a result has rows.
			const keysPerWorker = plan.MaxResultRows/2 + 1
			records := []byte("id,bytes\n")
			for id := range keysPerWorker {
				records = append(strconv.AppendInt(records, int64(index*keysPerWorker+id), 10), ",1\n"...)
			}
			c.storeRecords(index, records)
		}
		var traffic queryTraffic
		c.Network.SetFilter(traffic.countMessage)
		answer := c.requireReportedBytes(&traffic, client.QueryRequest{SQL: "SELECT owner, sum(bytes) FROM hits LEFT JOIN owners USING (id) GROUP BY 1"})
		require.Len(t, answer.Rows, 3)
		require.Positive(t, traffic.failedPlanCount.Load())
		// Nearly all bytes cross the only link between the two workers.
		require.InEpsilon(t, answer.Stats.NetworkBytes, answer.Stats.MaxNodeBytes, 0.05)
	})
}

// forcedPoints overrides the choices that it contains.
type forcedPoints map[choice.Point]bool

func (f forcedPoints) IsOverridden(point choice.Point) bool { return f[point] }

func (forcedPoints) GetLimit(_ choice.Point, defaultLimit int) int { return defaultLimit }

// generateTrafficQuery returns a query of hits, with a lookup of owners unless its source is hits alone.
func generateTrafficQuery(random *rand.Rand) string {
	pick := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	owners := fmt.Sprintf("(SELECT * FROM owners WHERE tier <> %d)", random.IntN(20))
	source := pick(
		"(SELECT *, id % 7 AS tier FROM hits) t",
		"hits JOIN "+owners+" o USING (id)",
		"hits LEFT JOIN "+owners+" o USING (id)",
		"(SELECT *, id % 7 AS tier FROM hits WHERE id IN (SELECT id FROM "+owners+" o)) t",
		"(SELECT *, id % 7 AS tier FROM hits WHERE bytes > (SELECT median(bytes) FROM hits JOIN "+owners+" o USING (id))) t",
	)
	return fmt.Sprintf(pick(
		"SELECT count(*), median(bytes) FROM %s",
		"SELECT tier, sum(bytes) FROM %s GROUP BY 1",
		"SELECT tier, mode(id), median(bytes) FROM %s GROUP BY 1",
		"SELECT id, sum(bytes) FROM %s GROUP BY 1 ORDER BY 2 DESC LIMIT 5",
		"SELECT tier, id, count(*) FROM %s GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 5",
		"SELECT count(DISTINCT bytes) FROM %s",
		"SELECT max(total) FROM (SELECT tier, sum(bytes) AS total FROM %s GROUP BY 1) totals",
		"SELECT id, bytes FROM %s ORDER BY 2, 1 LIMIT 20",
	), source)
}

func TestNetworkBytesEqualTheTrafficOfGeneratedQueries(t *testing.T) {
	const workerCount, recordsPerWorker, ownerCount = 9, 300, 2000
	runAPICluster(t, 0, func(c *apiCluster) {
		random := rand.New(rand.NewPCG(1, 0))
		c.AddWorkers(workerCount - len(c.Workers))
		owners := make([]string, ownerCount)
		for id := range owners {
			owners[id] = fmt.Sprintf("(%d, %d)", id, random.IntN(20))
		}
		c.requireCalls(parseCalls("CREATE TABLE hits (id bigint, bytes bigint)", "CREATE TABLE owners (id bigint, tier bigint)",
			"INSERT INTO owners VALUES "+strings.Join(owners, ", "))...)
		for index := range workerCount {
			records := []byte("id,bytes\n")
			for range recordsPerWorker {
				records = fmt.Appendf(records, "%d,%d\n", random.IntN(1+random.IntN(2*ownerCount)), random.IntN(1000))
			}
			c.storeRecords(index, records)
		}
		var traffic queryTraffic
		c.Network.SetFilter(traffic.countMessage)
		for range shorttest.ReduceCount(100) {
			forced := forcedPoints{}
			for _, point := range []choice.Point{choice.TooManyGroups, choice.ExchangeLeaders, choice.AggregateBeforeJoin, choice.SetLookup} {
				forced[point] = random.IntN(3) == 0
			}
			func() {
				defer choice.Override(forced)()
				c.requireReportedBytes(&traffic, client.QueryRequest{SQL: generateTrafficQuery(random), NoCache: random.IntN(2) == 0})
			}()
		}
		require.Positive(t, traffic.failedPlanCount.Load())
		require.Positive(t, traffic.lookupFetchCount.Load())
	})
}
