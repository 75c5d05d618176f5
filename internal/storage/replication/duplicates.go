package replication

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// The catalog checks identities as it commits, and that check alone is authoritative.
// A duplicate found there has already been appended, which costs the extent. Checking
// first avoids that, but adds a round trip, so a writer does it only after a rejection.

func (w *shardWriter) startChecking() {
	w.node.mu.Lock()
	defer w.node.mu.Unlock()
	w.checkUntil = time.Now().Add(checkDuration)
}

func (w *shardWriter) isChecking() bool {
	w.node.mu.Lock()
	defer w.node.mu.Unlock()
	return time.Now().Before(w.checkUntil)
}

// maybeCheckIdentities answers the batches that the catalog would reject, and
// divides the others into those to append now and those for a later group.
func (s *stream) maybeCheckIdentities(group []*pendingBatch) (batches, deferred []*pendingBatch, err error) {
	if len(group) == 0 || !s.writer.isChecking() {
		return group, nil, nil
	}
	node := s.writer.node
	ctx, cancel := node.newCatalogContext()
	defer cancel()
	results, err := node.session.Load().CheckBatches(ctx, s.writer.key.table, summarizeGroup(group))
	if err != nil {
		return group, nil, err
	}
	batches, deferred = node.applyCheckResults(group, results)
	return batches, deferred, nil
}

// CheckIdentities returns the check result that Append would get for each of identities, or its errcode.NotFound.
func (n *Node) CheckIdentities(ctx context.Context, table *schema.Table, identities ...catalog.Identity) ([]catalog.IdentityCheckResult, error) {
	group := &catalog.Group{Definition: table.ComputeDigest(), MinTime: 1} // The group has no time.
	for _, identity := range identities {
		group.Batches = append(group.Batches, catalog.BatchSummary{Identity: identity})
	}
	return n.session.Load().CheckBatches(ctx, table.ID, group)
}

// applyCheckResults answers every batch that is neither New nor Deferred, or has a record before the table's cutoff.
func (n *Node) applyCheckResults(group []*pendingBatch, results []catalog.IdentityCheckResult) (batches, deferred []*pendingBatch) {
	for index, pending := range group {
		switch result := results[index]; result.Outcome {
		case catalog.New:
			if err := result.CheckCutoff(pending.minTime); err != nil {
				n.finishBatch(pending, AppendResult{}, err)
			} else {
				batches = append(batches, pending)
			}
		case catalog.Deferred:
			deferred = append(deferred, pending)
		case catalog.Duplicate:
			n.finishBatch(pending, AppendResult{Batch: result.Original, RecordCount: result.RecordCount, Duplicate: true}, nil)
		default:
			n.finishBatch(pending, AppendResult{}, result.GetError())
		}
	}
	return batches, deferred
}
