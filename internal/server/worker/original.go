package worker

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/replication"
)

// maxLegacyParseBytes bounds the input that is parsed with fewer columns for one request and one logformat.RuleSet.
const maxLegacyParseBytes = logformat.MaxBodyBytes

// candidate is an identity under which the request may have been stored.
type candidate struct {
	identity catalog.Identity
	// recordCount includes the rejects, and is 0 if unknown.
	recordCount int
}

// findOriginal returns the stored batch that one of candidates duplicates. Otherwise it returns nil, and the catalog's refusal of any.
func (w *write) findOriginal(ctx context.Context, table *schema.Table, candidates ...candidate) (*BatchResult, error) {
	identities := make([]catalog.Identity, len(candidates))
	for index := range candidates {
		identities[index] = candidates[index].identity
	}
	results, err := w.worker.log.CheckIdentities(ctx, table, identities...)
	for index, result := range results {
		if result.Outcome == catalog.Duplicate {
			original := replication.AppendResult{Batch: result.Original, RecordCount: result.RecordCount, Duplicate: true}
			return newBatchResult(original, candidates[index].recordCount), nil
		}
		err = cmp.Or(err, result.GetError())
	}
	return nil, err
}

// confirmRefusal returns refusal, unless the same request was stored while the table had fewer columns, or by an earlier release.
func (w *write) confirmRefusal(ctx context.Context, table *catalog.Table, refusal error) (*BatchResult, error) {
	if w.Identity.Load != nil {
		return nil, refusal
	}
	// No parse gives a negative row count, so only the digest of the request can match.
	identity, err := w.Identity.bind(logformat.Result{Batch: &batch.Batch{RowCount: -1}}, w.Shard)
	if err != nil {
		return nil, err
	}
	original, err := w.findOriginal(ctx, table.Schema, candidate{identity: identity.WithRequestDigest(w.requestDigest)})
	if errcode.Get(err) == errcode.Conflict && table.HasLegacyIdentities {
		original, err = w.findLegacyOriginal(ctx, table.Schema)
	}
	if original == nil && (err == nil || isRefusal(err) || errcode.Get(err) == errcode.SequenceGap) {
		return nil, refusal
	}
	return original, err
}

// needsLegacyLookup reports whether findLegacyOriginal must precede the commit. For a key or a sequence it can wait for a conflict.
func (w *write) needsLegacyLookup(table *catalog.Table) bool {
	return w.Identity.ByContent && w.Format != "" && table.HasLegacyIdentities
}

// findLegacyOriginal is findOriginal for the batches of releases before 0.3.0, which the catalog
// knows only by their parsed records. It computes the digest that each release would have stored.
func (w *write) findLegacyOriginal(ctx context.Context, table *schema.Table) (*BatchResult, error) {
	var candidates []candidate
	for _, rules := range []logformat.RuleSet{logformat.Release020Rules, logformat.Release010Rules} {
		for columnCount := len(table.Columns); columnCount >= w.getMinColumnCount(table); columnCount-- {
			parsed, err := w.parseWithFirstColumns(ctx, table, columnCount, rules)
			if isRefusal(err) {
				continue
			} else if err != nil {
				return nil, err
			}
			identity, err := w.Identity.bind(parsed, w.Shard)
			if err != nil {
				return nil, err
			}
			if next := (candidate{identity, countRecords(parsed)}); !slices.Contains(candidates, next) {
				candidates = append(candidates, next)
			} else if columnCount == len(table.Columns) && len(parsed.Rejects) == 0 {
				break // Both releases read this body alike.
			}
		}
	}
	return w.findOriginal(ctx, table, candidates...)
}

// getMinColumnCount returns the fewest columns that findLegacyOriginal assumes the table to have had.
func (w *write) getMinColumnCount(table *schema.Table) int {
	if !w.Options.Quarantine && len(w.Options.IgnoredFields) == 0 && !w.Format.IsAccessLog() {
		return len(table.Columns) // A field without a column was an error.
	}
	return max(1, len(table.Columns)-maxLegacyParseBytes/max(1, len(w.body)))
}

// parseWithFirstColumns parses the body with an earlier definition of table. Columns are only ever appended.
func (w *write) parseWithFirstColumns(ctx context.Context, table *schema.Table, columnCount int, rules logformat.RuleSet) (logformat.Result, error) {
	earlier, options := *table, w.Options
	earlier.Columns, options.Rules = table.Columns[:columnCount], rules
	return w.parse(ctx, &earlier, options)
}
