package worker

import (
	"cmp"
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
// the fields that were discarded nor the columns that were NULL. A request that equals such a batch only in the first
// columns may thus be its retry or another batch, and is refused, since either answer could be wrong.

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
	discardsFields := len(w.Options.IgnoredFields) > 0 || w.Format.IsAccessLog()
	if original != nil && w.Identity.ByContent && discardsFields && table.AddedColumnCount > 0 {
		confirmed, err := w.findByLegacyRules(ctx, table.Schema, len(table.Schema.Columns))
		if confirmed == nil && err == nil {
			err = newUncertainOriginalError(original)
		}
		return confirmed, err
	}
	if original == nil && (err == nil || isRefusal(err)) && table.HasUncertainLegacyColumns && w.Format != "" {
		err = cmp.Or(w.checkColumnPrefixes(ctx, table), err)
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

// checkColumnPrefixes refuses a request that a release before 0.3.0 may have stored before it added a column.
func (w *write) checkColumnPrefixes(ctx context.Context, table *catalog.Table) error {
	digests := map[batch.Digest]bool{}
	for _, rules := range legacyRuleSets {
		search := w.newPrefixSearch(table.Schema, rules)
		if err := search.addDigests(ctx, 1, countLegacyColumns(table)); err != nil {
			return err
		}
		maps.Copy(digests, search.digests)
	}
	delete(digests, batch.Digest{})
	var candidates []candidate
	for digest := range digests {
		candidates = append(candidates, candidate{identity: w.Identity.bindDigest(digest, w.Shard)})
	}
	for chunk := range slices.Chunk(candidates, maxCheckedIdentities) {
		original, err := w.findOriginal(ctx, table.Schema, chunk...)
		if original != nil {
			return newUncertainOriginalError(original)
		}
		// A key conflicts with each digest but its own, whereas content does only with a retracted batch.
		if err != nil && (w.Identity.ByContent || !isRefusal(err)) {
			return err
		}
	}
	return nil
}

// prefixSearch finds the digests of a body for all prefixes of the columns of table. A parse per prefix would
// take too long, so it predicts them from one parse, and bisects where another parse contradicts the prediction.
type prefixSearch struct {
	write   *write
	table   *schema.Table
	options logformat.Options
	// predictions holds the results of predictDigests by column count.
	predictions map[int][]batch.Digest
	digests     map[batch.Digest]bool
}

func (w *write) newPrefixSearch(table *schema.Table, rules logformat.RuleSet) *prefixSearch {
	search := &prefixSearch{write: w, table: table, options: w.Options, predictions: map[int][]batch.Digest{}, digests: map[batch.Digest]bool{}}
	search.options.Rules = rules
	return search
}

// addDigests adds the digests for minCount to maxCount columns.
func (s *prefixSearch) addDigests(ctx context.Context, minCount, maxCount int) error {
	low, err := s.predictDigests(ctx, minCount)
	if err != nil {
		return err
	}
	high, err := s.predictDigests(ctx, maxCount)
	if err != nil {
		return err
	}
	if middle := (minCount + maxCount) / 2; middle > minCount && low[minCount] != high[minCount] {
		return cmp.Or(s.addDigests(ctx, minCount, middle), s.addDigests(ctx, middle, maxCount))
	}
	s.digests[low[minCount]] = true
	for _, digest := range high[minCount+1:] {
		s.digests[digest] = true
	}
	return nil
}

// predictDigests parses the body with columnCount columns. Element n of the result is the
// digest of those records without the columns after the first n, or zero if the body is refused.
func (s *prefixSearch) predictDigests(ctx context.Context, columnCount int) ([]batch.Digest, error) {
	if digests := s.predictions[columnCount]; digests != nil {
		return digests, nil
	}
	digests := make([]batch.Digest, columnCount+1)
	parsed, err := s.write.parseWithColumns(ctx, s.table, columnCount, s.options)
	if err != nil && !isRefusal(err) {
		return nil, err
	}
	if err == nil {
		prefixes := parsed.Batch.ListPrefixDigests()
		digests[0], prefixes = addRejectsToDigest(prefixes[0].Digest, parsed.Rejects), prefixes[1:]
		for index, column := range s.table.Columns[:columnCount] {
			if digests[index+1] = digests[index]; len(prefixes) > 0 && prefixes[0].LastColumn == column.ID {
				digests[index+1], prefixes = addRejectsToDigest(prefixes[0].Digest, parsed.Rejects), prefixes[1:]
			}
		}
	}
	s.predictions[columnCount] = digests
	return digests, nil
}
