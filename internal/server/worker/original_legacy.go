package worker

import (
	"context"
	"crypto/sha256"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// Releases before 0.3.0 stored no digest of a request. The catalog knows their batches by the digest of the parsed
// records, which changes with the parser and omits discarded fields, so shippers must be drained before the upgrade.
// This file refuses the undrained retries that the stored digests reveal but cannot prove to be duplicates.

// mayRepeatLegacyBatch reports whether the commit alone could store a retry again, or mistake another body for a retry.
// It does neither for a key or a producer sequence, which conflicts if the records differ.
func (w *write) mayRepeatLegacyBatch(table *catalog.Table) bool {
	return w.Identity.ByContent && w.Format != "" && table.HasLegacyIdentities
}

// mayDiscardFields reports whether bodies with different values can have equal parsed records.
func (w *write) mayDiscardFields() bool {
	return w.Format.IsAccessLog() || len(w.Options.IgnoredFields) > 0
}

func newUncertainOriginalError(original catalog.BatchID) error {
	return errcode.New(errcode.Conflict, "the request has the stored values of batch %s, but a release before 0.3.0 kept no digest of that batch's "+
		"discarded fields; if the request is a retry, its records are stored, and otherwise send it with a new Idempotency-Key", original)
}

// checkBeforeCommit returns the original of a duplicate, or the refusal that must precede the commit of parsed, or neither.
func (w *write) checkBeforeCommit(ctx context.Context, table *catalog.Table, parsed logformat.Result, identity catalog.Identity) (*BatchResult, error) {
	retractionErr := w.checkLegacyRetractions(table, parsed)
	// A batch that the catalog would refuse should neither create the table of rejects nor leave a hidden batch in it.
	if len(parsed.Rejects) == 0 && !w.mayRepeatLegacyBatch(table) && retractionErr == nil {
		return nil, nil
	}
	if original, err := w.findOriginal(ctx, table.Schema, candidate{identity: identity, recordCount: countRecords(parsed)}); original != nil || err != nil {
		return original, err
	}
	if retractionErr != nil {
		return nil, retractionErr
	}
	// Those releases committed the rejects before the batch, so the batch itself may or may not be stored.
	if stored, err := w.findLegacyRejects(ctx, table.Schema); stored == nil {
		return nil, err
	}
	return nil, errcode.New(errcode.Conflict, "a release before 0.3.0 has received the same body and quarantined some of its records in table %q, and may have "+
		"stored the others; query both tables, and send any missing records with a new Idempotency-Key", logformat.GetRejectsTableName(w.Table))
}

// checkLegacyRetractions returns a conflict if parsed may repeat a retracted batch whose identity does not show that.
func (w *write) checkLegacyRetractions(table *catalog.Table, parsed logformat.Result) error {
	// The catalog never forgets the numbers of a producer or the ID of a load.
	if len(table.LegacyRetractions) == 0 || w.Identity.Key == "" && !w.Identity.ByContent {
		return nil
	}
	timeColumn, _ := table.Schema.FindTimeColumn() // No vector has the zero ID.
	minTime, maxTime := parsed.Batch.GetTimeRange(timeColumn.ID)
	for _, retracted := range table.LegacyRetractions {
		// The earlier parser may have accepted some of today's rejects.
		hasEqualCount := int(retracted.RecordCount) >= parsed.Batch.RowCount && int(retracted.RecordCount) <= countRecords(parsed)
		if hasEqualCount && minTime >= retracted.MinTime && maxTime <= retracted.MaxTime {
			return errcode.New(errcode.Conflict, "the request may repeat the retracted batch %s: it has as many records from the same period, and a release before "+
				"0.3.0 kept no digest of that request; to store such requests, run 'shardstat upgrade %s --table %s'", retracted.Batch, catalog.AllowResends, w.Table)
		}
	}
	return nil
}

// findLegacyRejects returns the batch of rejects that a release before 0.3.0 has stored for the same body and identity, or nil.
func (w *write) findLegacyRejects(ctx context.Context, table *schema.Table) (*catalog.IdentityCheckResult, error) {
	if w.Identity.Load != nil {
		return nil, nil
	}
	rejectsTable, err := w.worker.catalog.FetchTable(ctx, logformat.GetRejectsTableName(table.Name))
	if errcode.Get(err) == errcode.NotFound {
		return nil, nil
	} else if err != nil || !rejectsTable.HasLegacyIdentities {
		return nil, err
	}
	results, err := w.worker.log.CheckIdentities(ctx, rejectsTable.Schema, w.computeLegacyRejectsIdentity(table.ID))
	if err != nil || results[0].Outcome == catalog.New {
		return nil, err
	}
	return &results[0], nil
}

// computeLegacyRejectsIdentity returns the identity under which releases before 0.3.0 stored the rejects of the request.
func (w *write) computeLegacyRejectsIdentity(table schema.TableID) catalog.Identity {
	// The digest covers the names and the order of these fields, so they must not follow changes of Identity.
	identity := struct {
		Key              string
		ProducerID       string
		ProducerSequence uint64
		Load             *catalog.LoadRange
		ByContent        bool
	}{w.Identity.Key, w.Identity.ProducerID, w.Identity.ProducerSequence, nil, w.Identity.ByContent}
	digest := sha256.New()
	digest.Write(wire.Marshal([]any{table, identity}))
	digest.Write(w.body)
	var shard string
	if w.Identity.ByContent {
		shard = w.Shard
	}
	return catalog.NewContentIdentity([16]byte(digest.Sum(nil)), shard)
}
