package worker

import (
	"context"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/dedup"
	"github.com/shardstat/shardstat/internal/storage/replication"
)

// findIDColumn returns the column that a request with dedup=record names, or the reason why the request cannot use it.
func (w *write) findIDColumn(table *schema.Table) (schema.Column, error) {
	column, isFound := table.FindColumn(w.Identity.IDColumn)
	_, isConstant := w.Options.ConstantByColumn[column.Name]
	var cause string
	switch {
	case w.Shard == "":
		cause = "the request has no parameter shard, so a retry through another worker would reach another shard"
	case w.Format == "":
		cause = "the body is in the columnar form; expected CSV, JSON or an access log"
	case !isFound:
		cause = "the table has no such column"
	case column.GeneratedAs != "":
		cause = "the column is generated"
	case isConstant:
		cause = "the parameter set gives all records the same ID"
	case !slices.Contains([]value.Type{value.Text, value.Varchar, value.Bigint}, column.Type):
		cause = "the column has type " + column.FormatType() + "; expected text, varchar or bigint"
	default:
		return column, nil
	}
	return column, errcode.New(errcode.InvalidInput, "cannot use dedup=record with id_column %.255q of table %q: %s", w.Identity.IDColumn, table.Name, cause)
}

// storeNewRecords is parseAndStore for dedup=record.
func (w *write) storeNewRecords(ctx context.Context, table *catalog.Table) (*BatchResult, error) {
	column, err := w.findIDColumn(table.Schema)
	if err != nil {
		return nil, err
	}
	options := w.Options
	options.IDColumn = column.ID
	for {
		result, err := w.attemptNewRecords(ctx, table, options)
		switch {
		case errors.Is(err, replication.ErrBrokenCondition):
		case errors.Is(err, dedup.ErrOtherColumn):
			return nil, errcode.New(errcode.Conflict, "shard %q of table %q has its IDs in another column than %q; use that column, or a new shard",
				w.shard, w.Table, column.Name)
		case w.isQuarantinableExpiry(err, options):
			if options.GetTimeCutoff, err = w.fetchTimeCutoff(ctx); err != nil {
				return nil, err
			}
		default:
			return result, err
		}
	}
}

func (w *write) attemptNewRecords(ctx context.Context, table *catalog.Table, options logformat.Options) (*BatchResult, error) {
	parsed, err := w.parse(ctx, table.Schema, options)
	if err != nil {
		return nil, err
	}
	claim, err := w.claimRecords(ctx, table.Schema, options.IDColumn, parsed)
	if err != nil {
		return nil, err
	}
	selected, err := w.selectClaimed(parsed, claim)
	result := &BatchResult{RejectedCount: len(selected.Rejects)}
	if err != nil || countRecords(selected) == 0 {
		claim.Release()
		result.Duplicate = countRecords(parsed) > 0
	} else {
		result.AppendResult, err = w.appendParsed(ctx, table, selected, catalog.Identity{}, claim)
	}
	if err != nil {
		return nil, err
	}
	result.DuplicateCount = countRecords(parsed) - countRecords(selected)
	return result, nil
}

// claimRecords lists the records in the order of the body, which decides whether a bad one repeats a valid one.
func (w *write) claimRecords(ctx context.Context, table *schema.Table, idColumn schema.ColumnID, parsed logformat.Result) (*dedup.Claim, error) {
	// The parser omits the vectors that have only NULLs.
	ids, times := parsed.Batch.FindVector(idColumn), parsed.Batch.FindVector(dedup.GetTimeColumn(table))
	if ids == nil {
		ids = new(batch.Vector)
	}
	const keyBytesPerNumber = 8
	keyBytes := len(ids.TextBytes) + keyBytesPerNumber*len(ids.Numbers)
	byteCount := int64(keyBytes) + dedup.RecordBytes*int64(countRecords(parsed))
	if err := w.memory.TryGrow(byteCount); err != nil {
		return nil, err
	}
	// All IDs share one allocation.
	keys := ids.TextBytes
	for _, number := range ids.Numbers {
		keys = value.AppendIntKey(keys, number)
	}
	allKeys, records := value.Key(keys), make([]dedup.Record, 0, countRecords(parsed))
	rejectIndex := 0
	addRejectsBefore := func(row int) {
		for ; rejectIndex < len(parsed.Rejects) && parsed.Rejects[rejectIndex].PrecedingRowCount <= row; rejectIndex++ {
			if reject := &parsed.Rejects[rejectIndex]; reject.ID != "" {
				records = append(records, newRejectRecord(reject, rejectIndex))
			}
		}
	}
	for row, start := uint32(0), uint32(0); int(row) < parsed.Batch.RowCount; row++ {
		addRejectsBefore(int(row))
		end, recordTime := start+keyBytesPerNumber, int64(catalog.NullTime)
		if ids.Type == value.Text {
			end = ids.TextEnds[row]
		}
		if times != nil && !times.IsNull(row) {
			recordTime = times.Numbers[row]
		}
		records, start = append(records, dedup.Record{ID: allKeys[start:end], Time: recordTime, Index: row}), end
	}
	addRejectsBefore(parsed.Batch.RowCount)
	return w.worker.recordIDs.Claim(ctx, dedup.Request{Table: table, Column: idColumn, Shard: w.shard, Records: records, Memory: w.memory.Split(byteCount)})
}

func newRejectRecord(reject *logformat.Reject, index int) dedup.Record {
	record := dedup.Record{ID: reject.ID, Time: catalog.NullTime, Index: uint32(index), IsRejected: true}
	if reject.RecordTime != nil {
		record.Time = *reject.RecordTime
	}
	return record
}

// selectClaimed returns the records of parsed that claim has, and the bad ones without an ID, which nothing can show to be repeats.
func (w *write) selectClaimed(parsed logformat.Result, claim *dedup.Claim) (selected logformat.Result, err error) {
	rows, isClaimedReject := make([]uint32, 0, len(claim.ListRecords())), make([]bool, len(parsed.Rejects))
	for _, record := range claim.ListRecords() {
		if record.IsRejected {
			isClaimedReject[record.Index] = true
		} else {
			rows = append(rows, record.Index)
		}
	}
	for index, reject := range parsed.Rejects {
		if isClaimedReject[index] || reject.ID == "" {
			selected.Rejects = append(selected.Rejects, reject)
		}
	}
	if len(rows) > 0 && len(rows) < parsed.Batch.RowCount {
		if err := w.memory.TryGrow(int64(parsed.Batch.GetMemoryBytes())); err != nil {
			return selected, err
		}
	}
	selected.Batch = parsed.Batch.SelectRows(rows)
	return selected, nil
}

// listRejectIDs returns the vector of schema.RejectIDColumn, or nil unless the request has dedup=record.
func (w *write) listRejectIDs(rejects []logformat.Reject) *batch.Vector {
	if w.Identity.IDColumn == "" {
		return nil
	}
	ids := &batch.Vector{Column: schema.RejectIDColumn, Type: value.Text}
	for _, reject := range rejects {
		if reject.ID == "" {
			ids.AppendNull()
		} else {
			ids.AppendText([]byte(reject.ID))
		}
	}
	return ids
}
