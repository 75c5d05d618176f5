package worker

import (
	"cmp"
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/replication"
)

var legacyRuleSets = []logformat.RuleSet{logformat.Release020Rules, logformat.Release010Rules}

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
		original, err = w.findLegacyOriginal(ctx, table)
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
func (w *write) findLegacyOriginal(ctx context.Context, table *catalog.Table) (*BatchResult, error) {
	var candidates []candidate
	for _, rules := range legacyRuleSets {
		parsed, err := w.parseAsLegacyRelease(ctx, table, rules)
		if isRefusal(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		identity, err := w.Identity.bind(parsed, w.Shard)
		if err != nil {
			return nil, err
		}
		candidates = append(candidates, candidate{identity, countRecords(parsed)})
	}
	return w.findOriginal(ctx, table.Schema, candidates...)
}

// parseAsLegacyRelease parses the body with the columns that table had at the upgrade. Fewer
// columns would also match another batch, whose records are NULL in the omitted ones.
func (w *write) parseAsLegacyRelease(ctx context.Context, table *catalog.Table, rules logformat.RuleSet) (logformat.Result, error) {
	earlier, options := *table.Schema, w.Options
	earlier.Columns, options.Rules = earlier.Columns[:len(earlier.Columns)-table.AddedColumnCount], rules
	return w.parse(ctx, &earlier, options)
}
