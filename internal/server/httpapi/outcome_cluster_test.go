package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/server/coordinator"
	"github.com/shardstat/shardstat/internal/server/worker"
	"github.com/shardstat/shardstat/internal/storage/replication"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
	"github.com/shardstat/shardstat/test/simcluster"
)

// stepDuration is the latency of each message of the request under test, so a step is one hop.
const stepDuration = 20 * time.Millisecond

// apiCall is an HTTP request without its request ID.
type apiCall struct {
	method, path, body string
	header             http.Header
}

func newStatementCall(statement string) apiCall {
	body, _ := json.Marshal(client.QueryRequest{SQL: statement}) // A struct of strings always encodes.
	return apiCall{method: http.MethodPost, path: "/v1/query", body: string(body)}
}

// apiReply is a response without its timings.
type apiReply struct {
	status int
	body   string
}

// isFinal reports whether the manual lets a client rely on the reply as the outcome of its request.
func (r apiReply) isFinal() bool {
	return r.status != http.StatusTooManyRequests && r.status != http.StatusServiceUnavailable && r.status != http.StatusGatewayTimeout
}

func sendCall(ctx context.Context, node http.Handler, call apiCall, requestID string) apiReply {
	request := httptest.NewRequestWithContext(ctx, call.method, call.path, strings.NewReader(call.body))
	if call.header != nil {
		request.Header = call.header.Clone()
	}
	if requestID != "" {
		request.Header.Set(client.HeaderRequestID, requestID)
		request.Header.Set(client.HeaderRequestTime, time.Now().Format(time.RFC3339))
	}
	response := httptest.NewRecorder()
	node.ServeHTTP(response, request)
	body, _, _ := strings.Cut(response.Body.String(), `,"stats":`)
	return apiReply{status: response.Code, body: body}
}

// apiCluster is three coordinators and two workers behind their HTTP handlers, on a virtual clock.
type apiCluster struct {
	*simcluster.Cluster[*coordinator.Coordinator, *worker.Worker]
	t *testing.T
	// follower gets the request under test, so that each read or command of it takes several steps. leader gets all others.
	leader, follower http.Handler
	workers          []http.Handler
	// hasLatency makes each message take stepDuration.
	hasLatency atomic.Bool
}

// runAPICluster gives the follower and the last worker smallMemory, unless that is 0.
func runAPICluster(t *testing.T, smallMemory memory.Size, run func(*apiCluster)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		const coordinatorCount, workerCount = 3, 2
		newBudget := func(isSmall bool) *memory.Budget {
			if isSmall && smallMemory != 0 {
				return memory.NewBudget(smallMemory)
			}
			return nil
		}
		c := &apiCluster{t: t, Cluster: simcluster.Start(t, simcluster.Config[*coordinator.Coordinator, *worker.Worker]{
			Seed: 1, CoordinatorCount: coordinatorCount,
			OpenCoordinator: func(_ int, config consensus.Config, mux *rpc.Mux) (*coordinator.Coordinator, error) {
				return coordinator.Start(coordinator.Config{Mux: mux, Catalog: service.Config{Consensus: config}})
			},
			OpenWorker: func(config simcluster.WorkerConfig) (*worker.Worker, error) {
				budget := newBudget(config.Self.Name == simcluster.FormatWorkerName(workerCount-1))
				return worker.Start(t.Context(), worker.Config{Mux: config.Mux, Parallelism: 1, Memory: budget, Storage: replication.Config{
					FS: config.Disk, Directory: "data", Self: config.Self, Zone: config.Zone, Transport: config.Transport,
					Catalog: config.Catalog, Policy: storetest.SmallPolicy, Limits: replication.DefaultLimits,
				}})
			},
		})}
		c.AddWorkers(workerCount)
		config := Config{OnResponse: func(string, int) {}, Logger: slog.New(slog.DiscardHandler), Metrics: http.NotFoundHandler()}
		for _, node := range c.Workers {
			c.workers = append(c.workers, NewWorkerHandler(config, node))
		}
		leaderIndex := c.waitForLeader()
		c.leader = newCoordinatorRouter(config, c.Coordinators[leaderIndex])
		config.Memory = newBudget(true)
		c.follower = newCoordinatorRouter(config, c.Coordinators[(leaderIndex+1)%coordinatorCount])
		c.Network.SetFilter(func(simnet.Message) simnet.Verdict {
			if c.hasLatency.Load() {
				return simnet.Verdict{Delay: stepDuration}
			}
			return simnet.Verdict{}
		})
		run(c)
	})
}

func (c *apiCluster) waitForLeader() (index int) {
	isLeader := func(node *coordinator.Coordinator) bool {
		return node.GetCatalog().GetConsensusStatus().Role == consensus.Leader
	}
	require.Eventually(c.t, func() bool {
		index = slices.IndexFunc(c.Coordinators, isLeader)
		return index >= 0
	}, time.Minute, stepDuration)
	return index
}

// tryRequest sends text, in the syntax of parseCalls, unless it is empty. It returns false after a refusal.
func (c *apiCluster) tryRequest(text string) bool {
	if text == "" {
		return true
	}
	reply := sendCall(c.t.Context(), c.leader, parseCalls(text)[0], "")
	require.True(c.t, reply.isFinal(), "%s: %v", text, reply)
	return reply.status == http.StatusOK
}

func (c *apiCluster) requireCalls(calls ...apiCall) (last apiReply) {
	for _, call := range calls {
		last = sendCall(c.t.Context(), c.leader, call, "")
		require.Equal(c.t, http.StatusOK, last.status, "%v: %v", call, last)
	}
	return last
}

func readResource[Body any](c *apiCluster, path string) (body Body) {
	reply := c.requireCalls(apiCall{method: http.MethodGet, path: path})
	require.NoError(c.t, json.Unmarshal([]byte(reply.body), &body))
	return body
}

// readRows returns the rows of a query, or the status of its refusal.
func (c *apiCluster) readRows(query string) string {
	reply := sendCall(c.t.Context(), c.leader, newStatementCall(query), "")
	require.True(c.t, reply.isFinal(), "%s: %v", query, reply)
	if reply.status != http.StatusOK {
		return fmt.Sprint(reply.status)
	}
	rows, _, _ := strings.Cut(reply.body, `,"snapshot":`)
	return rows
}

// describeState returns what clients can see of the cluster, without IDs and times, so that two clusters can be compared.
func (c *apiCluster) describeState() string {
	var state strings.Builder
	for _, table := range readResource[client.TableList](c, "/v1/tables").Tables {
		rows := c.readRows("SELECT * FROM " + table.Name + " ORDER BY 2 LIMIT 10")
		fmt.Fprintln(&state, "table", table.Name, table.Replicas, table.RetentionSeconds, rows)
	}
	for _, table := range readResource[client.DroppedTableList](c, "/v1/dropped-tables").Tables {
		fmt.Fprintln(&state, "dropped table", table.Name, table.Records)
	}
	for _, pin := range readResource[client.PinList](c, "/v1/pins").Pins {
		fmt.Fprintln(&state, "pin", pin.Name)
	}
	for _, status := range readResource[client.Status](c, "/v1/status").Workers {
		fmt.Fprintln(&state, "worker", status.ID, status.Draining)
	}
	fmt.Fprintln(&state, "view", c.readRows("SELECT * FROM totals"))
	fmt.Fprintln(&state, "mark", readResource[client.FollowerMark](c, "/v1/followers/f").Mark)
	return state.String()
}

// cancelStatements does what `shardstat queries cancel` does for each running statement.
func (c *apiCluster) cancelStatements() {
	for _, query := range readResource[client.QueryList](c, "/v1/queries").Queries {
		c.tryRequest("DELETE /v1/queries/" + query.ID)
	}
}
