package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// IsExported reports whether a backup includes the record under key. The others describe one cluster's nodes and their own requests.
func IsExported(key []byte) bool {
	if isRequestKey(key) {
		return catalog.RequestID(getFirstNumber(key)).IsClientRequest()
	}
	// A claim vouches for a comparison with the loads of one history, so it must not survive a restore.
	return !slices.Contains([]keyPrefix{workerPrefix, claimPrefix, sourceClaimPrefix}, keyPrefix(key[0]))
}

// IsHeaderKey reports whether key is that of the record with the catalog's revision, which differs in every snapshot.
func IsHeaderKey(key []byte) bool { return keyPrefix(key[0]) == headerPrefix }

// ListRetainedExtents returns the committed batches of every extent that a snapshot, a pin or an undo can still need.
// They are sorted by table, then by ID.
func (m *Machine) ListRetainedExtents() (extents []snapshot.BatchRange) {
	for _, e := range m.listAllExtents() {
		if e.Totals.BatchCount > 0 && !m.isDeletable(e) {
			extents = append(extents, snapshot.BatchRange{Extent: e.ID, Span: snapshot.Span{End: e.Totals.BatchCount}})
		}
	}
	return extents
}

// ListReadableCopies returns the workers that are up and have a complete copy of an extent.
// If there is no such copy, it returns the damaged ones, whose committed batches may be intact.
func (m *Machine) ListReadableCopies(id snapshot.ExtentID) (peers []rpc.Peer) {
	e := m.extents[id]
	if e == nil {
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
