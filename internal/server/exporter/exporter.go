package exporter

import (
	"cmp"
	"context"
	"io"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/attachment"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/tablefile"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/driver"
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
	// outputBytes is the memory with which the outputs of the running exports were admitted.
	outputBytes atomic.Int64
	// attachments has the lookups of the running exports, and those of recent ones.
	attachments *attachment.Cache
}

// New returns an Exporter that asks the leader of the coordinators to bind statements.
func New(transport rpc.Transport, coordinators *leader.Client, budget *memory.Budget) *Exporter {
	const cacheMemoryDivisor = 32
	e := &Exporter{leader: coordinators, memory: budget, attachments: attachment.NewCache(budget.GetTotalBytes() / cacheMemoryDivisor)}
	e.getDispatcher = sync.OnceValue(func() *dispatch.Dispatcher {
		return dispatch.New(dispatch.Config{Transport: transport, GetRoster: e.roster.Load, RelayProbe: e.relayProbe})
	})
	return e
}

func (e *Exporter) relayProbe(ctx context.Context, probe *dispatch.RelayedProbe) (*driver.PingPeersReply, error) {
	return RelayProbeProcedure.Call(ctx, e.leader, probe)
}

// Export is a statement that is bound to a snapshot.
type Export struct {
	*Binding
	exporter  *Exporter
	statement Statement
	// replicas is nil if the statement reads no table.
	replicas *dispatch.SharedManifest
}

// bindReplyTimeout is how long the leader has to report why the statement's timeout expired.
const bindReplyTimeout = 2 * time.Second

// Bind takes or finds the statement's snapshot, and plans it.
func (e *Exporter) Bind(ctx context.Context, statement Statement) (*Export, error) {
	ctx, cancel := context.WithTimeout(ctx, statement.Timeout+bindReplyTimeout)
	defer cancel()
	statement.LeaseID = catalog.NewRequestID()
	binding, err := e.requestBinding(ctx, statement)
	if err != nil {
		return nil, err
	}
	bound := &Export{Binding: binding, exporter: e, statement: statement}
	if binding.Manifest != nil {
		bound.statement.Snapshot = strconv.FormatUint(uint64(binding.Manifest.Snapshot), 10)
		bound.statement.TableName = binding.TableName
		bound.replicas = dispatch.NewSharedManifest(binding.Manifest, bound.refreshManifest)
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
	// pageCopyCount is the ratio of that memory to the size of the cell.
	pageCopyCount = 4
)

// firstRowGroupBytes must not depend on the worker, because a client continues an export only if the next worker repeats its bytes.
const firstRowGroupBytes = 2 << 20

// copyBufferBytes is all the memory that a canceled export holds while a write to its client is blocked.
const copyBufferBytes = 64 << 10

// Write writes the result as a file of the format "csv" or "parquet", and returns its number of rows.
// It writes nothing to output before the first rows are known. After an error, the file is incomplete.
func (e *Export) Write(ctx context.Context, output io.Writer, format string, isRaw bool) (rowCount int, err error) {
	// A blocked write to output cannot be interrupted without losing the error message, but a write to a pipe can.
	reader, writer := io.Pipe()
	copyResult := make(chan error)
	finishCopy := func(err error) {
		reader.CloseWithError(err)
		copyResult <- err
	}
	panics.Go(finishCopy, func() {
		_, err := io.CopyBuffer(output, reader, make([]byte, copyBufferBytes))
		finishCopy(err)
	})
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
	file := &fileOutput{client: output, columns: e.Columns, fixedBytes: copyBufferBytes + export.CountBytes(e.Rows...) + attachment.CountBytes(e.Attachments)}
	defer e.shareAttachments()()
	if file.writer = tablefile.NewCSVWriter(&file.pending, e.Columns, isRaw); format == "parquet" {
		file.writer = tablefile.NewParquetWriter(&file.pending, e.Columns, firstRowGroupBytes)
	}
	reservation := e.exporter.memory.NewReservation(memory.Query, "the export's output")
	reservation.MarkConsumer()
	release, err := e.exporter.admitOutput(ctx, file, reservation)
	defer release()
	switch {
	case err != nil:
	case e.Query == nil:
		err = file.writeResult(e.Rows)
	default:
		bufferBytes := int(min(max(reservation.GetMaxBytes()/4, minWorkingBytes), maxWorkingBytes)) / (export.PagesInFlight + 1)
		err = export.Run(attachment.WithList(ctx, e.Attachments), export.Config{
			Query: e.Query, GroupPaging: e.GroupPaging, TimeColumn: e.TimeColumn,
			PageRecords: min(bufferBytes/e.estimateRecordBytes()+1, plan.MaxResultRows), PageBytes: bufferBytes / pageCopyCount,
			RunQuery: e.runQuery, WriteRows: file.writeRows, Flush: file.flushPending, OverloadTimeout: e.statement.Timeout,
			IsMemoryScarce: func() bool { return !reservation.MaybeGrow(0) },
		})
	}
	if err != nil {
		return 0, err
	}
	return file.rowCount, file.closeFile()
}

// estimateRecordBytes returns the memory of a record in a page. The rows of a page do not show it, because the select list may shorten their texts.
func (e *Export) estimateRecordBytes() int {
	if e.Query.Records == nil {
		return len(e.Columns) * bytesPerCell
	}
	columns := e.Query.Records.Columns
	var rawBytes, recordCount uint64
	if slices.ContainsFunc(columns, func(column plan.Column) bool { return column.Type == value.Text }) {
		for _, extent := range e.Manifest.Extents {
			rawBytes, recordCount = rawBytes+extent.RawBytes, recordCount+extent.RecordCount
		}
	}
	return max(max(len(e.Columns), len(columns))*bytesPerCell, pageCopyCount*int(rawBytes/max(recordCount, 1)))
}

// runQuery repeats a page whose timeout has expired while it waited for replicas that have moved since.
func (e *Export) runQuery(ctx context.Context, query *plan.Query) (export.Page, error) {
	page, usedManifest, err := e.runPage(ctx, query)
	if code := errcode.Get(err); code != errcode.ShardUnavailable && code != errcode.Timeout {
		return page, err
	}
	refreshContext, cancel := context.WithTimeout(ctx, bindReplyTimeout)
	defer cancel()
	current, refreshErr := e.replicas.Refresh(refreshContext)
	if refreshErr == nil && current != usedManifest {
		page, _, err = e.runPage(ctx, query)
	}
	return page, err
}

// runPage also returns the manifest of the page's last try.
func (e *Export) runPage(ctx context.Context, query *plan.Query) (export.Page, *snapshot.Manifest, error) {
	ctx, cancel := context.WithTimeout(ctx, e.statement.Timeout)
	defer cancel()
	reservation := e.exporter.memory.NewReservation(memory.Query, "a page of the export")
	reservation.MarkProducer()
	usedManifest := e.replicas.GetLatest()
	refreshManifest := func(ctx context.Context) (*snapshot.Manifest, error) {
		current, err := e.replicas.Refresh(ctx)
		usedManifest = cmp.Or(current, usedManifest)
		return current, err
	}
	result, err := e.exporter.getDispatcher().Run(ctx, dispatch.Request{
		Query: query, Manifest: usedManifest, Generation: e.Generation, RefreshManifest: refreshManifest,
		User: string(e.statement.User.ID[:]), ResultMemory: reservation, IsExportPage: true,
	})
	if err != nil {
		reservation.Release()
		return export.Page{}, usedManifest, e.statement.User.Restriction.RedactError(err)
	}
	return export.Page{Rows: result.Rows, Release: reservation.Release}, usedManifest, nil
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
