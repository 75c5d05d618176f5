package worker

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/dedup"
)

// confirmRefusalOfIDs is confirmRefusal for dedup=record. A body whose records are all duplicates is not refused
// for naming a column that table lacks, because it may have been stored before that column was dropped.
func (w *write) confirmRefusalOfIDs(ctx context.Context, table *schema.Table, refusal error) (*BatchResult, error) {
	column, err := w.findIDColumn(table)
	if err != nil || errcode.Get(refusal) != errcode.InvalidInput {
		return nil, refusal
	}
	options := ignoreMissingColumns(w.Options, table)
	options.IDColumn = column.ID
	parsed, err := w.parse(ctx, table, options)
	if err != nil && !isRefusal(err) {
		return nil, err
	}
	if err != nil || countRecords(parsed) == 0 || slices.ContainsFunc(parsed.Rejects, func(reject logformat.Reject) bool { return reject.ID == "" }) {
		return nil, refusal
	}
	claim, err := w.claimRecords(ctx, table, column.ID, parsed)
	if errors.Is(err, dedup.ErrOtherColumn) {
		return nil, refusal
	} else if err != nil {
		return nil, err
	}
	defer claim.Release()
	if len(claim.ListRecords()) > 0 {
		return nil, refusal
	}
	result := &BatchResult{DuplicateCount: countRecords(parsed)}
	result.Duplicate = true
	return result, nil
}

// ignoreMissingColumns returns options that discard the fields and the constants for which table has no column.
func ignoreMissingColumns(options logformat.Options, table *schema.Table) logformat.Options {
	isMissing := func(name, _ string) bool {
		_, isFound := table.FindColumn(name)
		return !isFound
	}
	options.FieldByColumn, options.ConstantByColumn = maps.Clone(options.FieldByColumn), maps.Clone(options.ConstantByColumn)
	maps.DeleteFunc(options.FieldByColumn, isMissing)
	maps.DeleteFunc(options.ConstantByColumn, isMissing)
	options.IgnoredFields = append(slices.Clip(options.IgnoredFields), "*")
	return options
}
