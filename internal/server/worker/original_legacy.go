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

// checkLegacyRejects returns a conflict if a release before 0.3.0 has quarantined records of the same body.
// Those releases committed the rejects before the batch, so the batch itself may or may not be stored.
func (w *write) checkLegacyRejects(ctx context.Context, table *schema.Table) error {
	rejectsTable, err := w.worker.catalog.FetchTable(ctx, logformat.GetRejectsTableName(table.Name))
	if errcode.Get(err) == errcode.NotFound {
		return nil
	} else if err != nil || !rejectsTable.HasLegacyIdentities {
		return err
	}
	return w.checkLegacyRejectsIdentity(ctx, table, rejectsTable.Schema)
}

func (w *write) checkLegacyRejectsIdentity(ctx context.Context, table, rejectsTable *schema.Table) error {
	results, err := w.worker.log.CheckIdentities(ctx, rejectsTable, w.computeLegacyRejectsIdentity(table.ID))
	if err != nil || results[0].Outcome == catalog.New {
		return err
	}
	return errcode.New(errcode.Conflict, "a release before 0.3.0 has received the same body and quarantined some of its records in table %q, and may have "+
		"stored the others; query both tables, and send any missing records with a new Idempotency-Key", rejectsTable.Name)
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
