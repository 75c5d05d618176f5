package state

import (
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// windowKeyKind is the byte that follows the key of a shard's window in the keys of its purged IDs. Each of their values is a generation.
type windowKeyKind byte

const (
	// currentGenerationKind repeats IDWindow.Generation, so that a Sweep need not decode the window for each digest.
	currentGenerationKind windowKeyKind = iota
	// storedDigestKind and rejectedDigestKind precede a digest.
	storedDigestKind
	rejectedDigestKind
)

func newWindowKey(windowKey []byte, kind windowKeyKind, digest []byte) []byte {
	return slices.Concat(windowKey, []byte{byte(kind)}, digest)
}

// isLeftBehind reports whether the window has passed the generation in encoded.
func isLeftBehind(store kv.Reader, windowKey, encoded []byte) bool {
	current := getRecord[uint64](store, newWindowKey(windowKey, currentGenerationKind, nil))
	return current != nil && *decodeRecord[uint64](encoded)+1 < *current
}

// isOutdatedDigest takes a pair with idWindowPrefix.
func isOutdatedDigest(store kv.Reader, key, encoded []byte) bool {
	const shardStart = 1 + 2*keyNumberBytes
	windowKey := key[:shardStart+getLastNumber(key[:shardStart])]
	return len(key) > len(windowKey) && isLeftBehind(store, windowKey, encoded)
}

// FindPurgedIDs answers request.
func FindPurgedIDs(store kv.Reader, request *catalog.PurgedIDRequest) *catalog.PurgedIDReply {
	windowKey := newNamedKey(idWindowPrefix, request.Table, request.Shard)
	listFound := func(kind windowKeyKind) (indexes []uint32) {
		for index, digest := range slices.Collect(slices.Chunk(request.Digests, catalog.IDDigestBytes)) {
			if encoded := store.Get(newWindowKey(windowKey, kind, digest)); encoded != nil && !isLeftBehind(store, windowKey, encoded) {
				indexes = append(indexes, uint32(index))
			}
		}
		return indexes
	}
	return &catalog.PurgedIDReply{Stored: listFound(storedDigestKind), Rejected: listFound(rejectedDigestKind)}
}

// KeepPurgedIDs stores digests of the IDs of Run, which is in a purged extent and in the given generation of a shard's window.
// With IsComplete it also removes Run from the window. It is idempotent.
type KeepPurgedIDs struct {
	Table      schema.TableID `cbor:"1,keyasint"`
	Shard      string         `cbor:"2,keyasint"`
	Generation uint64         `cbor:"3,keyasint,omitempty"`
	Run        catalog.IDRun  `cbor:"4,keyasint"`
	Digests    []byte         `cbor:"5,keyasint,omitempty"`
	IsComplete bool           `cbor:"6,keyasint,omitempty"`
}

func (c *KeepPurgedIDs) apply(tx *transaction) (any, error) {
	window := tx.getIDWindow(tx.store, c.Table, c.Shard)
	runs := window.GetRuns(c.Generation)
	if runs == nil || !slices.Contains(*runs, c.Run) {
		return nil, nil
	}
	windowKey, kind := newNamedKey(idWindowPrefix, c.Table, c.Shard), storedDigestKind
	if c.Run.IsRejects {
		kind = rejectedDigestKind
	}
	for digest := range slices.Chunk(c.Digests, catalog.IDDigestBytes) {
		key := newWindowKey(windowKey, kind, digest)
		if kept := getRecord[uint64](tx.store, key); kept == nil || *kept < c.Generation {
			tx.store.Put(key, wire.Marshal(c.Generation))
		}
	}
	window.PurgedIDsEnd = max(window.PurgedIDsEnd, c.Generation+2)
	if c.IsComplete {
		*runs = slices.DeleteFunc(*runs, func(run catalog.IDRun) bool { return run == c.Run })
		if c.Generation == window.Generation {
			window.PurgedIDCount += c.Run.IDCount
		}
	}
	tx.saveIDWindow(windowKey, window)
	return nil, nil
}

// PurgedIDRun is a run of a window whose extent must not be deleted yet.
type PurgedIDRun struct {
	// Command lacks its digests.
	Command KeepPurgedIDs
	Range   catalog.IDRange
	// Replicas has the copies on the workers that are up.
	Replicas []rpc.Peer
}

// ListDeletableExtents returns the purged extents that no pin holds.
func (m *Machine) ListDeletableExtents() (deletable []PurgedExtent) {
	for _, e := range m.listAllExtents() {
		if m.isDeletable(e) {
			deletable = append(deletable, PurgedExtent{ID: e.ID, Revision: e.ExpiredAt})
		}
	}
	return deletable
}

// ListPurgedIDRuns returns the runs that the windows have in extents.
func (m *Machine) ListPurgedIDRuns(store kv.Reader, extents []PurgedExtent) (purged []PurgedIDRun) {
	type shardKey struct {
		table schema.TableID
		shard string
	}
	isPurged, isVisited := map[snapshot.ExtentID]bool{}, map[shardKey]bool{}
	for _, candidate := range extents {
		isPurged[candidate.ID] = true
	}
	for _, candidate := range extents {
		e := m.extents[candidate.ID]
		if e == nil {
			continue
		}
		for _, owner := range m.listIDOwners(e) {
			if key := (shardKey{owner.getID(), e.Shard}); !isVisited[key] && !owner.isPurged() {
				isVisited[key] = true
				purged = append(purged, m.listRunsIn(store, key.table, key.shard, isPurged)...)
			}
		}
	}
	return purged
}

// listIDOwners returns the tables whose windows may have runs in e. A table of rejects can have any name after an undrop.
func (m *Machine) listIDOwners(e *extent) []*table {
	t := m.tables[e.Table]
	if _, isMissing := t.Definition.Schema.FindMissingRejectsColumn(); isMissing {
		return []*table{t}
	}
	var owners []*table
	for _, id := range slices.Sorted(maps.Keys(m.tables)) {
		owners = append(owners, m.tables[id])
	}
	return owners
}

func (m *Machine) listRunsIn(store kv.Reader, table schema.TableID, shard string, isListed map[snapshot.ExtentID]bool) (purged []PurgedIDRun) {
	window := m.getIDWindow(store, table, shard)
	for generation := window.Generation - min(1, window.Generation); generation <= window.Generation; generation++ {
		for _, run := range *window.GetRuns(generation) {
			if !isListed[run.Extent] || run.IDCount == 0 {
				continue
			}
			e := m.extents[run.Extent]
			listed := PurgedIDRun{Command: KeepPurgedIDs{Table: table, Shard: shard, Generation: generation, Run: run}, Range: run.GetIDRange(window.Column, e.Token)}
			for _, held := range e.Copies {
				if holder := m.workers[held.Worker]; !holder.IsDown {
					listed.Replicas = append(listed.Replicas, holder.Peer)
				}
			}
			purged = append(purged, listed)
		}
	}
	return purged
}
