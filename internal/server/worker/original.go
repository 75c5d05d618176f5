package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/replication"
)

// candidate is an identity under which the request may have been stored.
type candidate struct {
	identity catalog.Identity
	// recordCount includes the rejects, and is 0 if unknown.
	recordCount int
	// isRefused is set by recordRefusal.
	isRefused bool
}

// retractionError is the refusal of a request that repeats a retracted batch. It takes precedence
// over other refusals, whose remedies, such as a new key, would store the retracted records again.
type retractionError struct{ error }

func (e retractionError) Unwrap() error { return e.error }

func isRetractionError(err error) bool {
	_, isRetraction := errors.AsType[retractionError](err)
	return isRetraction
}

// findOriginal returns the stored batch that one of candidates duplicates. Otherwise it returns nil, and the refusal of any.
func (w *write) findOriginal(ctx context.Context, table *schema.Table, candidates ...candidate) (*BatchResult, error) {
	identities := make([]catalog.Identity, len(candidates))
	for index := range candidates {
		identities[index] = candidates[index].identity
	}
	results, err := w.worker.log.CheckIdentities(ctx, table, identities...)
	for index, result := range results {
		original := replication.AppendResult{Batch: result.Original, RecordCount: result.RecordCount, Duplicate: true}
		recordCount := candidates[index].recordCount
		switch {
		case result.IsRetracted:
			err = retractionError{result.GetError()}
		case result.RefusedAt != 0: // The commit decides whether this attempt follows that refusal.
		case result.Outcome == catalog.New && candidates[index].isRefused:
			return nil, errcode.New(errcode.CatalogUnavailable, "the leader has not yet applied the refusal of the request, which its commit may precede")
		case result.Outcome != catalog.Duplicate:
			err = cmp.Or(err, result.GetError())
		case result.MatchesOnlyRecords && w.mayDiscardFields():
			err = cmp.Or(err, newUncertainOriginalError(result.Original))
		case w.Options.Quarantine || !result.HasRejects && !w.isUnexpectedlyPartial(original, recordCount):
			return newBatchResult(original, recordCount), nil
		case !w.mayResend(original.RecordCount):
			err = cmp.Or(w.newPartialOriginalError(original), err)
		}
	}
	return nil, err
}

// isUnexpectedlyPartial reports whether appended lacks some of recordCount records,
// although the acknowledgement of this request would promise that the table has them all.
func (w *write) isUnexpectedlyPartial(appended replication.AppendResult, recordCount int) bool {
	return !w.Options.Quarantine && w.Identity.Load == nil && int(appended.RecordCount) < recordCount
}

// mayResend reports whether the body can be stored although an earlier request has stored storedCount of its records and quarantined the others.
func (w *write) mayResend(storedCount uint64) bool { return w.Identity.ByContent && storedCount == 0 }

func (w *write) newPartialOriginalError(original replication.AppendResult) error {
	return errcode.New(errcode.Conflict, "the request repeats batch %s, which stored %d of its records and quarantined the others; "+
		"to store those, send only them, from table %q, with a new Idempotency-Key",
		original.Batch, original.RecordCount, logformat.GetRejectsTableName(w.Table))
}

// confirmRefusal returns refusal, unless the same request was stored while the table had fewer columns, or by a release with another parser.
func (w *write) confirmRefusal(ctx context.Context, table *catalog.Table, refusal error) (*BatchResult, error) {
	if w.Identity.Load != nil {
		return nil, refusal
	}
	if w.Identity.IDColumn != "" {
		return w.confirmRefusalOfIDs(ctx, table, refusal)
	}
	// No parse gives a negative row count, so only the digest of the request can match.
	identity := w.Identity.bindDigest((&batch.Batch{RowCount: -1}).ComputeDigest(), w.Shard)
	candidates := []candidate{{identity: identity.WithRequestDigest(w.requestDigest)}}
	if w.Identity.ByContent {
		candidates = append(candidates, candidate{identity: identity.WithRequestDigest(w.computeResendDigest())})
	}
	if errcode.Get(refusal) == errcode.TooLarge { // Every other refusal is the same on all workers.
		if err := w.recordRefusal(ctx, table.Schema, candidates); err != nil {
			return nil, err
		}
	}
	original, err := w.findOriginal(ctx, table.Schema, candidates...)
	if original == nil && (err == nil || isRefusal(err)) && !isRetractionError(err) && errcode.Get(refusal) == errcode.Conflict && table.HasLegacyIdentities {
		original, err = w.findQuarantinedOriginal(ctx, table.Schema)
	}
	if errcode.Get(refusal) == errcode.TooLarge && errcode.Get(err) == errcode.Conflict {
		// The remedy for too_large is smaller batches with new keys, which would store equal records in other bytes twice.
		return nil, fmt.Errorf("%w; this worker has compared only the bytes of the request: %s", err, refusal.Error())
	}
	if original == nil && !isRetractionError(err) && (err == nil || isRefusal(err) || errcode.Get(err) == errcode.SequenceGap) {
		return nil, refusal
	}
	return original, err
}

// recordRefusal keeps an attempt that is in flight on another worker from being committed after findOriginal has missed it.
func (w *write) recordRefusal(ctx context.Context, table *schema.Table, candidates []candidate) error {
	refusal := &catalog.Refusal{Table: table.ID}
	for index := range candidates {
		candidates[index].isRefused = true
		refusal.Requests = append(refusal.Requests, candidates[index].identity.HashRequest())
	}
	return w.worker.log.RecordRefusal(ctx, refusal)
}
