package worker

import (
	"cmp"
	"context"
	"crypto/sha256"
	"hash"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// maxCheckedIdentities limits one call, because the leader applies no command while it checks identities.
const maxCheckedIdentities = 1024

// omitLegacyRejects removes from rejects those that a release before 0.3.0 has stored in an attempt that then failed.
func (w *write) omitLegacyRejects(ctx context.Context, table *catalog.Table, rejectsTable *schema.Table, rejects []logformat.Reject) ([]logformat.Reject, error) {
	// In the order of time, the records before an earlier cutoff are a prefix of those before a later one.
	expired := slices.DeleteFunc(slices.Clone(rejects), func(reject logformat.Reject) bool { return !reject.IsExpired })
	slices.SortFunc(expired, func(a, b logformat.Reject) int { return cmp.Compare(a.Time, b.Time) })
	results, err := w.checkLegacyRejects(ctx, table.Schema.ID, rejectsTable, len(expired))
	if err != nil {
		return nil, err
	}
	storedOffsets := map[int]bool{}
	for expiredCount, result := range results {
		if result.Outcome != catalog.Duplicate {
			continue
		}
		stored := expired[:expiredCount]
		if expiredCount == 0 {
			if stored, err = w.listLegacyRejects(ctx, table, int(result.RecordCount)); err != nil {
				return nil, err
			}
		}
		for _, reject := range stored {
			storedOffsets[reject.Offset] = true
		}
	}
	return slices.DeleteFunc(rejects, func(reject logformat.Reject) bool { return storedOffsets[reject.Offset] }), nil
}

// checkLegacyRejects returns the result for the request's batch of invalid records, and then for its batches of 1 to maxExpiredCount expired ones.
func (w *write) checkLegacyRejects(
	ctx context.Context, table schema.TableID, rejectsTable *schema.Table, maxExpiredCount int,
) (results []catalog.IdentityCheckResult, _ error) {
	var shard string
	if w.Identity.ByContent {
		shard = w.Shard
	}
	digest := sha256.New().(hash.Cloner)
	digest.Write(wire.Marshal([]any{table, w.Identity}))
	digest.Write(w.body)
	identities := []catalog.Identity{catalog.NewContentIdentity([16]byte(digest.Sum(nil)), shard)}
	for expiredCount := 1; expiredCount <= maxExpiredCount; expiredCount++ {
		extended, err := digest.Clone()
		if err != nil {
			return nil, err
		}
		extended.Write(wire.Marshal(expiredCount))
		identities = append(identities, catalog.NewContentIdentity([16]byte(extended.Sum(nil)), shard))
	}
	for chunk := range slices.Chunk(identities, maxCheckedIdentities) {
		checked, err := w.worker.log.CheckIdentities(ctx, rejectsTable, chunk...)
		if err != nil {
			return nil, err
		}
		results = append(results, checked...)
	}
	return results, nil
}

// listLegacyRejects returns the rejects of the release whose parse of the body has rejectCount of them.
func (w *write) listLegacyRejects(ctx context.Context, table *catalog.Table, rejectCount int) ([]logformat.Reject, error) {
	attempt := *w // The caller's parse keeps its reservation.
	attempt.memory = w.worker.memory.NewReservation(memory.Ingest, "the batch")
	defer attempt.memory.Release()
	for _, rules := range legacyRuleSets {
		if parsed, err := attempt.parseAsLegacyRelease(ctx, table, rules); !isRefusal(err) && (err != nil || len(parsed.Rejects) == rejectCount) {
			return parsed.Rejects, err
		}
	}
	return nil, nil
}
