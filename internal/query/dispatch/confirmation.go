package dispatch

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// findUnconfirmed returns why an extent with records in window may not be read yet, or nil. A dispute takes precedence.
func (index manifestIndex) findUnconfirmed(window *plan.Window) (found *snapshot.Unconfirmed) {
	if !slices.ContainsFunc(index, func(block extentBlock) bool { return block.hasUnconfirmed }) {
		return nil
	}
	for _, extent := range index.filterExtents(window, func(extent *snapshot.Extent) bool { return extent.Unconfirmed != nil }) {
		if found = extent.Unconfirmed; found.IsDisputed {
			break
		}
	}
	return found
}

// waitForConfirmations returns once the catalog has confirmed the query's extents of release 0.1.0, which happens once after an upgrade.
func (q *query) waitForConfirmations(ctx context.Context) error {
	for delay := firstRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		unconfirmed := q.index.findUnconfirmed(q.request.Query.Window)
		if unconfirmed == nil {
			return nil
		}
		if unconfirmed.IsDisputed || clock.Sleep(ctx, delay) != nil {
			return unconfirmed.ToError()
		}
		q.maybeRefreshManifest(ctx)
	}
}
