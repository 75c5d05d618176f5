package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// IsHeaderKey reports whether key is that of the record with the catalog's revision, which differs in every snapshot.
func IsHeaderKey(key []byte) bool { return keyPrefix(key[0]) == headerPrefix }

// RetainedExtent is the committed batches of an extent.
type RetainedExtent struct {
	snapshot.BatchRange
	// ConfirmedAt is 0 unless release 0.1.0 wrote the extent. A backup from before that revision may have a copy of another history.
	ConfirmedAt catalog.Revision
}

// ListRetainedExtents returns the committed batches of every extent that a snapshot, a pin or an undo can still need.
// They are sorted by table, then by ID.
func (m *Machine) ListRetainedExtents() (extents []RetainedExtent) {
	for _, e := range m.listAllExtents() {
		if e.Totals.BatchCount > 0 && !m.isDeletable(e) {
			batches := snapshot.ExtentIdentity{Extent: e.ID, Token: e.Token}.GetPrefix(e.Totals.BatchCount)
			extents = append(extents, RetainedExtent{BatchRange: batches, ConfirmedAt: e.ConfirmedAt})
		}
	}
	return extents
}

// ListReadableCopies returns the workers that are up and have a complete copy of an extent.
// If there is no such copy, it returns the damaged ones, whose committed batches may be intact.
func (m *Machine) ListReadableCopies(id snapshot.ExtentID) (peers []rpc.Peer) {
	e := m.extents[id]
	if e == nil || e.isUnconfirmed() {
		return nil
	}
	isComplete := func(held extentCopy) bool { return held.IncompleteSince == 0 && !m.workers[held.Worker].IsDown }
	hasCompleteCopy := slices.ContainsFunc(e.Copies, isComplete)
	for _, held := range e.Copies {
		if w := m.workers[held.Worker]; isComplete(held) || !hasCompleteCopy && !w.IsDown {
			peers = append(peers, w.Peer)
		}
	}
	return peers
}
