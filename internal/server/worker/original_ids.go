package worker

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/dedup"
)

// confirmRefusalOfIDs is confirmRefusal for dedup=record. A body without a new ID is not refused
// for naming a column that table lacks, because it may have been stored before that column was dropped.
func (w *write) confirmRefusalOfIDs(ctx context.Context, table *catalog.Table, refusal error) (*BatchResult, error) {
	column, err := w.findIDColumn(table.Schema)
	if err != nil || errcode.Get(refusal) != errcode.InvalidInput {
		return nil, refusal
	}
	options := ignoreMissingColumns(w.Options, table.Schema)
	options.IDColumn = column.ID
	result, err := w.acknowledgeRetry(ctx, table, options, refusal)
	if isRefusal(err) || errors.Is(err, dedup.ErrOtherColumn) {
		return nil, refusal
	}
	return result, err
}

// acknowledgeRetry returns refusal unless the shard has each ID of the body. It stores no row, because options may discard a misspelled field.
func (w *write) acknowledgeRetry(ctx context.Context, table *catalog.Table, options logformat.Options, refusal error) (*BatchResult, error) {
	parsed, isUnstored, err := w.findUnstoredIDs(ctx, table.Schema, options)
	if err != nil {
		return nil, err
	}
	recordCount := countRecords(parsed)
	unidentifiedCount := len(slices.DeleteFunc(parsed.Rejects, func(reject logformat.Reject) bool { return reject.ID != "" }))
	switch {
	case recordCount == unidentifiedCount || len(isUnstored) > 0 && !options.Quarantine:
		return nil, refusal
	case unidentifiedCount == 0 && len(isUnstored) == 0:
		result := &BatchResult{DuplicateCount: recordCount}
		result.Duplicate = true
		return result, nil
	}
	// As bad records, those with the ID of an earlier reject are duplicates too, so only a new ID remains.
	options.RejectionCause = refusal
	parsed, isNew, err := w.findUnstoredIDs(ctx, table.Schema, options)
	if err != nil {
		return nil, err
	} else if len(isNew) > 0 {
		return nil, refusal
	}
	// A record without an ID may be new, and a valid one with the ID of a reject may be a correction, so both are quarantined again.
	parsed.Rejects = slices.DeleteFunc(parsed.Rejects, func(reject logformat.Reject) bool { return reject.ID != "" && !isUnstored[reject.ID] })
	for index := range parsed.Rejects {
		parsed.Rejects[index].ID = ""
	}
	appended, err := w.appendParsed(ctx, table, parsed, catalog.Identity{}, nil)
	if err != nil {
		return nil, err
	}
	return &BatchResult{AppendResult: appended, RejectedCount: len(parsed.Rejects), DuplicateCount: recordCount - len(parsed.Rejects)}, nil
}

// findUnstoredIDs parses the body, and returns the IDs of its records that are no duplicates.
func (w *write) findUnstoredIDs(ctx context.Context, table *schema.Table, options logformat.Options) (logformat.Result, map[value.Key]bool, error) {
	parsed, err := w.parse(ctx, table, options)
	if err != nil {
		return parsed, nil, err
	}
	claim, err := w.claimRecords(ctx, table, options.IDColumn, parsed)
	if err != nil {
		return parsed, nil, err
	}
	defer claim.Release()
	isUnstored := map[value.Key]bool{}
	for _, record := range claim.ListRecords() {
		isUnstored[record.ID] = true
	}
	return parsed, isUnstored, nil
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
