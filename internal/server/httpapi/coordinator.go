package httpapi

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/server/console"
	"github.com/shardstat/shardstat/internal/server/coordinator"
)

func newCoordinatorRouter(config Config, node *coordinator.Coordinator) *router {
	r := newRouter(config, node.CheckReady)
	r.addEndpoint("POST /v1/query", auth.Read, func(incoming *request) (any, error) {
		sqlMemory := config.Memory.NewReservation(memory.SQL, "the SQL text")
		defer sqlMemory.Release()
		queryRequest, err := parseQueryRequest(incoming, node, sqlMemory)
		if errcode.Get(err) == errcode.TooLarge && incoming.role >= auth.Write {
			// The statement may be a change, for which another coordinator has the memory.
			return nil, node.GetCatalog().RefuseChange(incoming.Context(), err)
		} else if err != nil {
			return nil, err
		}
		result, err := node.Execute(incoming.Context(), queryRequest)
		if err != nil {
			return nil, err
		}
		return result.FormatResponse(), nil
	})
	r.addCatalogEndpoint("GET /v1/receipts/{id}", auth.Read, func(ctx context.Context, incoming *request) (any, error) {
		return node.GetReceipt(ctx, incoming.PathValue("id"), incoming.user.Restriction)
	})
	r.addEndpoint(batchesPattern, auth.Ingest, func(incoming *request) (any, error) { return redirectBatch(incoming, node) })
	r.addEndpoint(exportPattern, auth.Read, func(incoming *request) (any, error) { return redirectExport(incoming, node) })
	addTableRoutes(r, node.GetCatalog(), node.GetCatalog().GetTable)
	addAdminRoutes(r, node.GetCatalog())
	addActivityRoutes(r, node.GetActivity())
	addBackupRoutes(r, node.GetBackups(), node.GetCatalog())
	addGrantRoutes(r, node)
	console.Register(r)
	r.addFallback(describeMissingRoute("coordinator"))
	return r
}

// NewCoordinatorHandler returns the HTTP API of a coordinator, and its web console.
func NewCoordinatorHandler(config Config, node *coordinator.Coordinator) http.Handler {
	r := newCoordinatorRouter(config, node)
	// The coordinator has the slowest link, and a large result or status compresses severalfold.
	// A client on the same machine uses no link, and would only wait for the compression.
	compressing := gzhttp.GzipHandler(r)
	return http.HandlerFunc(func(writer http.ResponseWriter, incoming *http.Request) {
		if peer, err := netip.ParseAddrPort(incoming.RemoteAddr); err == nil && peer.Addr().IsLoopback() && !config.IsBandwidthLimited {
			r.ServeHTTP(writer, incoming)
		} else {
			compressing.ServeHTTP(writer, incoming)
		}
	})
}

func parseTimeout(timeoutMS int64) (time.Duration, error) {
	if maxTimeoutMS := coordinator.MaxTimeout.Milliseconds(); timeoutMS < 0 || timeoutMS > maxTimeoutMS {
		return 0, errcode.New(errcode.InvalidInput, "timeout_ms %d is outside [0, %d]", timeoutMS, maxTimeoutMS)
	}
	return time.Duration(timeoutMS) * time.Millisecond, nil
}

// checkSQLText refuses a NUL, at which PostgreSQL clients would cut a stored value or a name.
func checkSQLText(text string) error {
	if offset := strings.IndexByte(text, 0); offset >= 0 {
		return errcode.New(errcode.InvalidInput, "the SQL text has a NUL at byte %d", offset+1)
	}
	return nil
}

func parseQueryRequest(incoming *request, node *coordinator.Coordinator, sqlMemory *memory.Reservation) (*coordinator.Request, error) {
	var body client.QueryRequest
	if err := incoming.decodeJSON(&body); err != nil {
		return nil, err
	}
	if body.SQL == "" && body.Receipt != "" {
		ctx, cancel := context.WithTimeout(incoming.Context(), catalogTimeout)
		defer cancel()
		receipt, err := node.GetReceipt(ctx, body.Receipt, incoming.user.Restriction)
		if err != nil {
			return nil, err
		}
		body.SQL = receipt.SQL
	}
	if body.SQL == "" {
		return nil, errcode.New(errcode.InvalidInput, `the request has no "sql" field`)
	}
	if err := checkSQLText(body.SQL); err != nil {
		return nil, err
	}
	timeout, err := parseTimeout(body.TimeoutMS)
	if err != nil {
		return nil, err
	}
	request := &coordinator.Request{
		SQL: body.SQL, Snapshot: body.Snapshot, Receipt: body.Receipt, NoCache: body.NoCache, Method: body.Method, IsProfiled: body.Profile,
		Timeout: timeout, Role: incoming.role, User: incoming.user, ResultMemory: incoming.resultMemory,
	}
	err = sqlMemory.Grow(incoming.Context(), sql.EstimateMemory(len(body.SQL)+len(body.Parameters)))
	if err != nil {
		return nil, err
	}
	loadZone := calendar.LoadIANAZone
	if body.Receipt != "" { // It may be that of a PostgreSQL client.
		loadZone = calendar.LoadZone
	}
	if request.Zone, err = loadZone(body.TimeZone); err != nil {
		return nil, err
	}
	if request.Parameters, err = parseParameters(body.Parameters); err != nil {
		return nil, err
	}
	request.Statement, err = sql.Parse(body.SQL)
	return request, err
}

// redirectBatch does not read the body, so that records stay off the coordinator's link.
func redirectBatch(incoming *request, node *coordinator.Coordinator) (any, error) {
	if err := node.CheckReady(); err != nil {
		return nil, err
	}
	shard, avoidedURL := incoming.URL.Query().Get("shard"), incoming.Header.Get(client.HeaderAvoidWorker)
	workerURL := chooseWorker(node.GetCatalog().ListWorkers(), shard, avoidedURL)
	if workerURL == "" {
		return nil, errcode.New(errcode.ShardUnavailable, "no worker accepts writes: none has joined, or each one is down, draining or full")
	}
	return redirect{Location: workerURL + incoming.URL.RequestURI()}, nil
}

// chooseWorker returns the URL of a worker that accepts writes, or "". A shard goes to
// the worker with its name, and otherwise stays with one worker by rendezvous hashing.
func chooseWorker(workers []catalog.WorkerStatus, shard, avoidedURL string) (workerURL string) {
	seed := xxh3.HashString(shard)
	if shard == "" {
		seed = rand.Uint64()
	}
	var bestScore uint64
	for index := range workers {
		candidate := &workers[index]
		score := xxh3.HashStringSeed(candidate.Peer.Name, seed) | 1
		switch {
		case !candidate.AcceptsWrites():
			continue
		case candidate.HTTPURL == avoidedURL:
			score = 0
		case candidate.Peer.Name == shard:
			return candidate.HTTPURL
		}
		if score >= bestScore {
			workerURL, bestScore = candidate.HTTPURL, score
		}
	}
	return workerURL
}
