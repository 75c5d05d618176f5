package simulation

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/internal/server/coordinator"
	"github.com/shardstat/shardstat/internal/server/worker"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/daybuild"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
	"github.com/shardstat/shardstat/internal/storage/replication"
	"github.com/shardstat/shardstat/internal/storage/store"
)

const dataDirectory = "/data"

// With these thresholds, a few dozen batches exercise every form of storage.
var (
	storePolicy = store.Policy{
		BuildRows: 16, BuildBytes: 1 << 20, PrebuildBytes: 300, IdleDelay: time.Second, PersistBytes: 2 << 10,
		MergeRows: 64, MergeBytes: 1 << 20, ScrubInterval: 20 * time.Second, DayFileRows: 4, DayFile: newDayFileOptions(), HasSlimSegments: true,
	}
	writerLimits = replication.Limits{QueueBytes: 1 << 20, QueueTimeout: time.Second, ExtentRecords: 1 << 20, ExtentBatches: 12}
)

// newDayFileOptions gives the columns of the events their roles, which so few records would not.
func newDayFileOptions() *daybuild.Options {
	options := dayfiletest.GetSmallOptions()
	options.Roles = map[schema.ColumnID]dayfile.Role{1: dayfile.TimeRole, 2: dayfile.ClusterRole, 3: dayfile.KeyRole, 4: dayfile.MeasureRole}
	options.DictionaryChunkSize, options.MaxHotKeys = 16, 2
	return &options
}

// The simulated data is tiny. With these thresholds its queries still use the grid exchange, and its drivers copy views from each other.
var routeCosts = driver.RouteCosts{MaxTreeBytes: 192, MessageBytes: 1, MaxNodeBytes: 2048}

const minTransferEntries = 4

// These procedures take the place of HTTP, so that the messages of clients suffer faults too.
var (
	writeProcedure   = rpc.Procedure[writeRequest, worker.BatchResult]{Method: 200}
	queryProcedure   = rpc.Procedure[queryRequest, queryReply]{Method: 201}
	retractProcedure = rpc.Procedure[catalog.BatchID, catalog.Retraction]{Method: 202}
)

type writeRequest struct {
	Identity worker.Identity
	// Table is tableName if empty.
	Table, Shard string
	CSV          []byte
}

type queryRequest struct {
	SQL, Snapshot, Method string
	NoCache               bool
	// Timeout is queryTimeout if it is 0.
	Timeout time.Duration
}

type queryReply struct {
	Snapshot      snapshot.ID
	Rows          [][]string
	RetainedSince *int64
}

func (c *cluster) startCoordinator(_ context.Context, p *process) (any, func(), error) {
	node, err := coordinator.Start(coordinator.Config{
		Mux: p.mux, MinTransferEntries: minTransferEntries,
		Catalog: service.Config{
			RepairDelay: time.Second, ReadWallClock: p.machine.readWallClock,
			Consensus: consensus.Config{
				Name: p.machine.name, Members: c.listCoordinatorPeers(), Transport: p.transport, Logger: c.trace.newLogger(p.machine.name),
				FS: p.disk.fs, Directory: dataDirectory, State: p.disk.state, CheckpointEntries: 16, RetainedEntries: 16,
			},
		},
	})
	if err != nil {
		return nil, nil, err
	}
	queryProcedure.Handle(p.mux, func(ctx context.Context, request *queryRequest) (*queryReply, error) {
		return executeStatement(ctx, node, request)
	})
	serveLoaders(p.mux, node.GetCatalog())
	retractProcedure.Handle(p.mux, func(ctx context.Context, id *catalog.BatchID) (*catalog.Retraction, error) {
		retraction, err := node.GetCatalog().RetractBatch(ctx, tableName, *id)
		return &retraction, err
	})
	return node, func() { _ = node.Close() }, nil // the disk has crashed, so Close fails
}

func executeStatement(ctx context.Context, node *coordinator.Coordinator, request *queryRequest) (*queryReply, error) {
	statement, err := sql.Parse(request.SQL)
	if err != nil {
		return nil, err
	}
	result, err := node.Execute(ctx, &coordinator.Request{
		Statement: statement, SQL: request.SQL, Snapshot: request.Snapshot, Method: request.Method, NoCache: request.NoCache,
		Timeout: cmp.Or(request.Timeout, queryTimeout), Role: auth.Admin,
	})
	if err != nil {
		return nil, err
	}
	reply := &queryReply{Snapshot: result.Snapshot, RetainedSince: result.RetainedSince}
	for _, row := range result.Rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			if cells[index] = null; cell.Valid {
				cells[index] = result.Columns[index].Type.Format(cell.Key)
			}
		}
		reply.Rows = append(reply.Rows, cells)
	}
	return reply, nil
}

func (c *cluster) startWorker(ctx context.Context, p *process) (any, func(), error) {
	name, costs := p.machine.name, routeCosts
	costs.MaxNodeBytes = cmp.Or(p.nodeBytes, costs.MaxNodeBytes)
	node, err := worker.Start(ctx, worker.Config{
		Mux: p.mux, Parallelism: 1, RouteCosts: costs, SizeShift: p.sizeShift, Memory: p.memory, DedupTuning: dedupTuning, MinCachedRecords: 1,
		DuplicateMode: collective.DuplicateMode(p.seed % uint64(collective.TiedDuplicates+1)), DuplicatesIgnoreRawBytes: true,
		Storage: replication.Config{
			FS: faultyReadFS{p.disk.fs, p.machine}, Directory: dataDirectory, Self: newPeer(name), Zone: name, Transport: p.transport,
			Catalog: catalog.NewClient(p.transport, c.listCoordinatorPeers()), Policy: cmp.Or(p.policy, storePolicy), Limits: writerLimits,
			Seed: p.seed, Logger: c.trace.newLogger(name),
			OnFatal: func(err error) { c.reportViolation(checkAvailability, "worker %s stopped: %v", name, err) },
		},
	})
	if err != nil {
		return nil, nil, err
	}
	writeProcedure.Handle(p.mux, func(ctx context.Context, request *writeRequest) (*worker.BatchResult, error) {
		return node.WriteBatch(ctx, &worker.BatchRequest{
			Table: cmp.Or(request.Table, tableName), Shard: request.Shard, Identity: request.Identity,
			Format: logformat.CSV, Body: bytes.NewReader(request.CSV), BodyBytes: int64(len(request.CSV)),
		})
	})
	return node, node.Close, nil
}

func newPeer(name string) rpc.Peer { return rpc.Peer{Name: name, Address: name} }
