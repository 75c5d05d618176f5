package state

import (
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/catalog"
)

// maxPurgeBoundCount bounds purgeHistory.Bounds.
const maxPurgeBoundCount = 64

// purgeHistory tells which snapshots the purged extents of a table matter to. An extent that
// was first committed after a snapshot takes nothing from it, however old its records are.
type purgeHistory struct {
	_ struct{} `cbor:",toarray"`
	// Version1Horizon is at least the time of every record that release 0.1.0 deleted. That
	// release had no cutoffs, so such records are missing from snapshots that do not exclude them.
	Version1Horizon int64
	// Bounds ascends in both fields. For each purged extent, it has an element with no later FirstCommit and no earlier NewestTime.
	Bounds []purgeBound
}

type purgeBound struct {
	_           struct{} `cbor:",toarray"`
	FirstCommit catalog.Revision
	NewestTime  int64
}

// getPurgeHistory returns t.Purges, or the bounds that follow from what earlier releases stored.
func (m *Machine) getPurgeHistory(t *table) *purgeHistory {
	if t.Purges != nil {
		return t.Purges
	}
	history := &purgeHistory{Version1Horizon: noHorizon}
	if len(t.Expiry.Partial) == 0 {
		return history
	}
	bound := purgeBound{FirstCommit: t.Expiry.Partial[0].Start, NewestTime: t.Expiry.Horizon}
	if t.PurgedBefore != nil {
		bound.NewestTime = max(bound.NewestTime, *t.PurgedBefore-1)
	}
	if history.Bounds = []purgeBound{bound}; m.Time == 0 || bound.FirstCommit < m.FirstEpoch {
		history.Version1Horizon = t.Expiry.Horizon
	}
	return history
}

func (h *purgeHistory) countBoundsUpTo(revision catalog.Revision) int {
	return sort.Search(len(h.Bounds), func(index int) bool { return h.Bounds[index].FirstCommit > revision })
}

// getNewestTime returns at least the newest time of every purged extent that had a commit at revision.
func (h *purgeHistory) getNewestTime(revision catalog.Revision) int64 {
	if count := h.countBoundsUpTo(revision); count > 0 {
		return h.Bounds[count-1].NewestTime
	}
	return noHorizon
}

func (h *purgeHistory) addExtent(e *extent) {
	added := purgeBound{FirstCommit: e.FirstCommit, NewestTime: e.getNewestTime()}
	if added.NewestTime <= h.getNewestTime(added.FirstCommit) {
		return
	}
	h.Bounds = slices.DeleteFunc(h.Bounds, func(bound purgeBound) bool {
		return bound.FirstCommit >= added.FirstCommit && bound.NewestTime <= added.NewestTime
	})
	h.Bounds = slices.Insert(h.Bounds, h.countBoundsUpTo(added.FirstCommit), added)
	if len(h.Bounds) > maxPurgeBoundCount {
		h.mergeClosestBounds()
	}
}

// mergeClosestBounds removes one bound, and overestimates the times of the snapshots before it as little as possible.
func (h *purgeHistory) mergeClosestBounds() {
	getGap := func(index int) uint64 { return uint64(h.Bounds[index].NewestTime - h.Bounds[index-1].NewestTime) }
	closest := 1
	for index := 2; index < len(h.Bounds); index++ {
		if getGap(index) < getGap(closest) {
			closest = index
		}
	}
	h.Bounds[closest-1].NewestTime = h.Bounds[closest].NewestTime
	h.Bounds = slices.Delete(h.Bounds, closest, closest+1)
}

// getLoss returns what purges have taken from t in a snapshot, or had taken when it was pinned. pinned may be nil.
func (m *Machine) getLoss(t *table, taken catalog.Snapshot, pinned *pin) loss {
	history, revision := m.getPurgeHistory(t), catalog.Revision(taken.ID)
	newestTime := history.getNewestTime(revision)
	result := loss{Horizon: t.Expiry.Horizon, IsPartial: containsRevision(t.Expiry.Partial, revision)}
	if pinned != nil {
		result = pinned.getLoss(t.getID())
	} else if since := t.getRetainedSince(taken); since != nil && newestTime < *since {
		result.IsPartial = false // The snapshot excludes its purged extents anyway.
	}
	if result.IsPartial {
		result.Horizon = min(result.Horizon, newestTime)
	} else {
		result.Horizon = min(result.Horizon, newestTime, history.Version1Horizon)
	}
	return result
}
