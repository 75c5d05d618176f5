package exporter

import (
	"cmp"
	"context"
	"io"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/tablefile"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/export"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/activity"
)

// Exporter runs the exports of one worker. It is safe for concurrent use.
type Exporter struct {
	leader *leader.Client
	memory *memory.Budget
	// getDispatcher starts the dispatcher at the first export. roster is the one that a coordinator sent last.
	getDispatcher func() *dispatch.Dispatcher
	roster        atomic.Pointer[snapshot.Roster]
}

// New returns an Exporter that asks the leader of the coordinators to bind statements.
func New(transport rpc.Transport, coordinators *leader.Client, budget *memory.Budget) *Exporter {
	e := &Exporter{leader: coordinators, memory: budget}
	e.getDispatcher = sync.OnceValue(func() *dispatch.Dispatcher {
		return dispatch.New(dispatch.Config{Transport: transport, GetRoster: e.roster.Load})
	})
	return e
}

// Export is a statement that is bound to a snapshot.
type Export struct {
	*Binding
	exporter  *Exporter
	statement Statement
}

// bindReplyTimeout is how long the leader has to report why the statement's timeout expired.
const bindReplyTimeout = 2 * time.Second

// Bind takes or finds the statement's snapshot, and plans it.
func (e *Exporter) Bind(ctx context.Context, statement Statement) (*Export, error) {
	ctx, cancel := context.WithTimeout(ctx, statement.Timeout+bindReplyTimeout)
	defer cancel()
	statement.LeaseID = catalog.NewRequestID()
	binding, err := BindProcedure.CallLongRunning(ctx, e.leader, &statement)
	if err != nil {
		return nil, err
	}
	bound := &Export{Binding: binding, exporter: e, statement: statement}
	if binding.Manifest != nil {
		bound.statement.Snapshot = strconv.FormatUint(uint64(binding.Manifest.Snapshot), 10)
		e.roster.Store(binding.Roster)
	}
	return bound, nil
}

// The memory of an export is a share of the node's budget for queries, within these bounds.
const (
	minWorkingBytes = 8 << 20
	maxWorkingBytes = 512 << 20
	// bytesPerCell covers a typical cell while it is decoded, projected, held and formatted.
	bytesPerCell = 128
)

// copyBufferBytes is all the memory that a canceled export holds while a write to its client is blocked.
const copyBufferBytes = 256 << 10

// Write writes the result as a file of the format "csv" or "parquet", and returns its number of rows.
// It writes nothing to output before the first rows are known. After an error, the file is incomplete.
func (e *Export) Write(ctx context.Context, output io.Writer, format string, isRaw bool) (rowCount int, err error) {
	// A blocked write to output cannot be interrupted without losing the error message, but a write to a pipe can.
	reader, writer := io.Pipe()
	copyResult := make(chan error)
	go func() {
		_, err := io.CopyBuffer(output, reader, make([]byte, copyBufferBytes))
		reader.CloseWithError(err)
		copyResult <- err
	}()
	defer func() {
		writer.Close()
		err = cmp.Or(err, <-copyResult)
	}()
	lease := activity.Lease{ID: e.statement.LeaseID}
	if e.Manifest != nil {
		lease.Snapshot = e.Manifest.Snapshot
	}
	ctx, finish := activity.StartRemote(ctx, e.exporter.leader, e.statement.User, e.statement.SQL, lease)
	defer func() { err = finish(err) }()
	stopWatching := context.AfterFunc(ctx, func() { reader.CloseWithError(ctx.Err()) })
	defer stopWatching()
	return e.writeFile(ctx, writer, format, isRaw)
}

func (e *Export) writeFile(ctx context.Context, output io.Writer, format string, isRaw bool) (rowCount int, err error) {
	defer panics.Recover(&err) // The response may have started, so only the caller can still report the error.
	workingBytes := int(min(max(e.exporter.memory.GetMaxReservationBytes(memory.Query)/4, minWorkingBytes), maxWorkingBytes))
	bufferBytes := workingBytes / (export.PagesInFlight + 1)
	buffers := e.exporter.memory.NewReservation(memory.Query, "the export's output")
	defer buffers.Release()
	if err := buffers.Grow(ctx, int64(bufferBytes)); err != nil {
		return 0, err
	}
	writer := tablefile.NewCSVWriter(output, e.Columns, isRaw)
	if format == "parquet" {
		writer = tablefile.NewParquetWriter(output, e.Columns, bufferBytes)
	}
	writeRows := func(rows [][]value.Value) error {
		rowCount += len(rows)
		return writer.WriteRows(rows)
	}
	if e.Query == nil {
		err = writeRows(e.Rows)
	} else {
		width := len(e.Columns)
		if e.Query.Records != nil {
			width = max(width, len(e.Query.Records.Columns))
		}
		err = export.Run(ctx, export.Config{
			Query: e.Query, TimeColumn: e.TimeColumn, PageRecords: min(bufferBytes/bytesPerCell/width+1, plan.MaxResultRows),
			RunQuery: e.runQuery, WriteRows: writeRows,
		})
	}
	if err != nil {
		return 0, err
	}
	return rowCount, writer.Close()
}

func (e *Export) runQuery(ctx context.Context, query *plan.Query) (export.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, e.statement.Timeout)
	defer cancel()
	reservation := e.exporter.memory.NewReservation(memory.Query, "a page of the export")
	result, err := e.exporter.getDispatcher().Run(ctx, dispatch.Request{
		Query: query, Manifest: e.Manifest, RefreshManifest: e.refreshManifest, User: string(e.statement.User.ID[:]), ResultMemory: reservation,
	})
	if err != nil {
		reservation.Release()
		return export.Page{}, err
	}
	return export.Page{Rows: result.Rows, Release: reservation.Release}, nil
}

// refreshManifest returns the snapshot with its current replicas, for a page that has found no copy of an extent.
func (e *Export) refreshManifest(ctx context.Context) (*snapshot.Manifest, error) {
	statement := e.statement
	statement.NeedsOnlyReplicas = true
	binding, err := BindProcedure.Call(ctx, e.exporter.leader, &statement)
	if err != nil {
		return nil, err
	}
	if binding.Table != e.Table {
		return nil, errcode.New(errcode.NotFound, "the table was dropped during the export")
	}
	e.exporter.roster.Store(binding.Roster)
	return binding.Manifest, nil
}
