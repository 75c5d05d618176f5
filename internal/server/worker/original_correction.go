package worker

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// findUncorrectedOriginal is findLegacyOriginal for dedup=content. The digest of a legacy batch without a valid record covers only
// the text of the body, so it equally matches a retry after ADD COLUMN and a request that corrects the options. If the options
// make records valid, such a batch is no original. The table has none of its records, so storing them counts none twice.
// If records are valid without options too, nothing indicates a correction or excludes one, so the request is refused.
func (w *write) findUncorrectedOriginal(ctx context.Context, table *catalog.Table) (*BatchResult, error) {
	original, err := w.findLegacyOriginal(ctx, table)
	if original == nil || original.RecordCount > 0 {
		return original, err
	}
	validCount, err := w.countValidRecords(ctx, table.Schema, w.Options)
	if err != nil {
		return nil, err
	}
	if validCount == 0 {
		return original, nil
	}
	// The earlier release may have stored the corrected request too.
	correction := *w
	correction.skipsEmptyOriginals = true
	if corrected, err := correction.findLegacyOriginal(ctx, table); corrected != nil || err != nil {
		return corrected, err
	}
	defaultValidCount, err := w.countValidRecords(ctx, table.Schema, logformat.Options{Quarantine: true})
	if err != nil || defaultValidCount == 0 {
		return nil, err
	}
	return nil, errcode.New(errcode.Conflict, "%w: it has the body of batch %s, whose records a release before 0.3.0 all quarantined, but %d of them are valid now; "+
		"to store them, send it with a new Idempotency-Key, unless another request has stored them since", errUncertainOriginal, original.Batch, validCount)
}

// countValidRecords returns 0 if the body is refused.
func (w *write) countValidRecords(ctx context.Context, table *schema.Table, options logformat.Options) (int, error) {
	parsed, err := w.parse(ctx, table, options)
	if isRefusal(err) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return parsed.Batch.RowCount, nil
}
