package worker

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// The catalog knows a batch of a release before 0.3.0 only by the digest of its parsed records. That covers neither
// the fields that were discarded nor the columns that were NULL. A request that equals such a batch only without
// the values of later columns may thus be its retry or another batch, and is refused, since either answer could be wrong.

var legacyRuleSets = []logformat.RuleSet{logformat.Release020Rules, logformat.Release010Rules}

var errUncertainOriginal = errors.New("it cannot be determined whether the request is a retry")

func newUncertainOriginalError(original *BatchResult) error {
	return errcode.New(errcode.Conflict, "%w: it equals batch %s, which a release before 0.3.0 stored, except in columns that may have been added since; "+
		"if it is a retry, its records are stored, and otherwise send it with a new Idempotency-Key", errUncertainOriginal, original.Batch)
}

// needsLegacyLookup reports whether findLegacyOriginal must precede the commit. For a key or a sequence it can wait for a conflict.
func (w *write) needsLegacyLookup(table *catalog.Table) bool {
	return w.Identity.ByContent && w.Format != "" && table.HasLegacyIdentities
}

// findLegacyOriginal is findOriginal for the batches of releases before 0.3.0.
func (w *write) findLegacyOriginal(ctx context.Context, table *catalog.Table) (*BatchResult, error) {
	original, err := w.findByLegacyRules(ctx, table.Schema, countLegacyColumns(table))
	// A key or a sequence identifies the batch whatever was discarded, but content does not.
	if original != nil && original.RecordCount > 0 && w.Identity.ByContent && table.AddedColumnCount > 0 && w.Options.MayDiscardColumnField(w.Format, table.Schema) {
		confirmed, err := w.findByLegacyRules(ctx, table.Schema, len(table.Schema.Columns))
		if confirmed == nil && err == nil {
			err = newUncertainOriginalError(original)
		}
		return confirmed, err
	}
	if original == nil && (err == nil || isRefusal(err)) && !isRetractionError(err) && table.HasUncertainLegacyColumns && w.Format != "" {
		if earlier, prefixErr := w.findByColumnPrefixes(ctx, table); earlier != nil || prefixErr != nil {
			return earlier, prefixErr
		}
	}
	return original, err
}

func countLegacyColumns(table *catalog.Table) int {
	return len(table.Schema.Columns) - table.AddedColumnCount
}

// findByLegacyRules looks up the digest that each release would have stored if table had only its first columnCount columns.
func (w *write) findByLegacyRules(ctx context.Context, table *schema.Table, columnCount int) (*BatchResult, error) {
	var candidates []candidate
	options := w.Options
	options.Quarantine = true // The first request may have had this option, which changes no digest of a valid body.
	for _, options.Rules = range legacyRuleSets {
		parsed, err := w.parseWithColumns(ctx, table, columnCount, options)
		if isRefusal(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		candidates = append(candidates, candidate{w.Identity.bindDigest(computeDigest(parsed), w.Shard), countRecords(parsed)})
	}
	return w.findOriginal(ctx, table, candidates...)
}

// parseAsLegacyRelease parses the body with the columns that table had at the upgrade.
func (w *write) parseAsLegacyRelease(ctx context.Context, table *catalog.Table, rules logformat.RuleSet) (logformat.Result, error) {
	options := w.Options
	options.Rules = rules
	return w.parseWithColumns(ctx, table.Schema, countLegacyColumns(table), options)
}

func (w *write) parseWithColumns(ctx context.Context, table *schema.Table, columnCount int, options logformat.Options) (logformat.Result, error) {
	earlier := *table
	earlier.Columns = earlier.Columns[:columnCount]
	return w.parse(ctx, &earlier, options)
}

// findByColumnPrefixes is findOriginal for the batches that a release before 0.3.0 may have stored before it added a column.
func (w *write) findByColumnPrefixes(ctx context.Context, table *catalog.Table) (*BatchResult, error) {
	// If isLossless, a record that is valid with some columns is NULL in all later ones, so an equal digest means an equal body.
	columns := table.Schema.OmitGeneratedColumns()
	isLossless := !w.Options.MayDiscardColumnField(w.Format, columns) && !w.Options.MayShareField(columns)
	rejectCounts, err := w.listLegacyRejectCounts(ctx, table)
	if err != nil {
		return nil, err
	}
	for _, rejectCount := range rejectCounts {
		if rejectCount == 0 && isLossless {
			continue // findByLegacyRules has looked up the only such digest.
		}
		original, err := w.findByRejectCount(ctx, table, rejectCount)
		if original != nil && original.RecordCount > 0 && !isLossless {
			return nil, newUncertainOriginalError(original)
		}
		if original != nil || err != nil {
			return original, err
		}
	}
	return nil, nil
}

// findByRejectCount looks up the digests of at least those column prefixes that reject rejectCount records.
func (w *write) findByRejectCount(ctx context.Context, table *catalog.Table, rejectCount int) (*BatchResult, error) {
	recordCountByDigest := map[batch.Digest]int{}
	for _, rules := range legacyRuleSets {
		search := w.newPrefixSearch(table.Schema, rules, rejectCount)
		if err := search.run(ctx, countLegacyColumns(table)); err != nil {
			return nil, err
		}
		maps.Copy(recordCountByDigest, search.recordCountByDigest)
	}
	var candidates []candidate
	// An earlier release may have stored the body twice. The order makes each retry name the same batch.
	for _, digest := range slices.SortedFunc(maps.Keys(recordCountByDigest), func(a, b batch.Digest) int { return bytes.Compare(a[:], b[:]) }) {
		candidates = append(candidates, candidate{w.Identity.bindDigest(digest, w.Shard), recordCountByDigest[digest]})
	}
	for chunk := range slices.Chunk(candidates, maxCheckedIdentities) {
		// A key conflicts with each digest but its own, whereas content does only with a retracted or partly quarantined batch.
		original, err := w.findOriginal(ctx, table.Schema, chunk...)
		if original != nil || isRetractionError(err) || err != nil && (w.Identity.ByContent || !isRefusal(err)) {
			return original, err
		}
	}
	return nil, nil
}

// listLegacyRejectCounts returns the numbers of rejects with which a release before 0.3.0 may have stored the body, the likeliest
// first. Those releases stored the rejects before the batch, under a digest of the body, which does not depend on the columns.
func (w *write) listLegacyRejectCounts(ctx context.Context, table *catalog.Table) ([]int, error) {
	if table.MayLackRejects {
		return []int{anyRejectCount}, nil
	}
	rejectsTable, err := w.worker.catalog.FetchTable(ctx, logformat.GetRejectsTableName(w.Table))
	if err == nil {
		var results []catalog.IdentityCheckResult
		if results, err = w.checkLegacyRejects(ctx, table.Schema.ID, rejectsTable.Schema, 0); err == nil && results[0].Outcome != catalog.New {
			// The attempt that stored the rejects may have failed, and a later one may have had more columns.
			return []int{int(results[0].RecordCount), anyRejectCount}, nil
		}
	}
	if err != nil && errcode.Get(err) != errcode.NotFound {
		return nil, err
	}
	// The table of rejects may have been dropped since table was fetched.
	current, err := w.worker.catalog.FetchTable(ctx, w.Table)
	if err == nil && current.MayLackRejects {
		return []int{anyRejectCount}, nil
	}
	return []int{0}, err
}
