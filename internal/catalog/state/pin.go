package state

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// pin freezes retention for one snapshot at the pin's creation.
type pin struct {
	catalog.Pin `cbor:"1,keyasint"`
	CreatedAt   catalog.Revision `cbor:"2,keyasint"`
	// Losses has an entry for each table with expired data at getRetainedAt.
	Losses map[schema.TableID]loss `cbor:"3,keyasint,omitempty"`
	// RetainedAt, if nonzero, is the revision since which this pin and earlier ones have held the snapshot without a gap.
	RetainedAt catalog.Revision `cbor:"4,keyasint,omitempty"`
}

// getRetainedAt returns the revision after which no purge takes anything from the snapshot.
func (p *pin) getRetainedAt() catalog.Revision { return cmp.Or(p.RetainedAt, p.CreatedAt) }

// inheritRetention makes p hold whatever an earlier pin of the same snapshot holds.
func (p *pin) inheritRetention(earlier *pin) {
	p.RetainedAt, p.Losses, p.PartialTables = earlier.getRetainedAt(), earlier.Losses, earlier.PartialTables
}

// isHeldBy reports whether p keeps the table readable in its snapshot, even if it is dropped.
func (t *table) isHeldBy(p *pin) bool {
	return t.existsAt(catalog.Revision(p.Snapshot.ID)) && (!t.isPurged() || p.getRetainedAt() < t.PurgedAt)
}

func (p *pin) getLoss(table schema.TableID) loss {
	if tableLoss, hasLoss := p.Losses[table]; hasLoss {
		return tableLoss
	}
	return loss{Horizon: noHorizon}
}

func (p *pin) getKey() string { return string(newKey(pinPrefix, uint64(p.CreatedAt))) }

// findHoldingPin returns a pin whose snapshot needs e, or nil.
func (m *Machine) findHoldingPin(e *extent) *pin {
	t := m.tables[e.Table]
	for _, p := range m.pins {
		revision := catalog.Revision(p.Snapshot.ID)
		isInSnapshot := e.FirstCommit != 0 && e.FirstCommit <= revision && !containsRevision(t.DroppedSpans, revision)
		if isInSnapshot && e.isRetainedAt(p.getRetainedAt()) && (!t.isPurged() || t.isHeldBy(p)) {
			return p
		}
	}
	return nil
}

// findSnapshotPin returns the oldest pin of a snapshot, which holds at least as much as any other, or nil.
func (m *Machine) findSnapshotPin(id snapshot.ID) *pin {
	if index := slices.IndexFunc(m.pins, func(p *pin) bool { return p.Snapshot.ID == id }); index >= 0 {
		return m.pins[index]
	}
	return nil
}

func (m *Machine) findPinIndex(name string) int {
	return slices.IndexFunc(m.pins, func(p *pin) bool { return p.Name == name })
}

// ResolveSnapshot returns the snapshot that reference names: by its decimal ID, or by a pin's name.
func (m *Machine) ResolveSnapshot(store kv.Reader, reference string) (catalog.Snapshot, error) {
	var found catalog.Snapshot
	id, err := strconv.ParseUint(reference, 10, 64)
	if err == nil && id != 0 {
		found, err = FindSnapshot(store, snapshot.ID(id))
	} else {
		err = errcode.New(errcode.InvalidInput, "snapshot %q is neither a positive integer nor the name of a pin", reference)
	}
	index := m.findPinIndex(reference)
	if index < 0 {
		return found, err
	}
	pinned := m.pins[index].Snapshot
	if err == nil && found != pinned {
		return catalog.Snapshot{}, errcode.New(errcode.Conflict, "%q is both a snapshot ID and the name of the pin of snapshot %d; "+
			"pin that snapshot under another name, and delete pin %[1]q", reference, pinned.ID)
	}
	return pinned, nil
}

// ListPins returns the pins, oldest first.
func (m *Machine) ListPins() []catalog.Pin {
	pins := make([]catalog.Pin, len(m.pins))
	for index, p := range m.pins {
		pins[index] = p.Pin
	}
	return pins
}

// PinSnapshot returns a catalog.Pin. If Snapshot is 0, it takes a new snapshot.
type PinSnapshot struct {
	Name     string      `cbor:"1,keyasint"`
	Snapshot snapshot.ID `cbor:"2,keyasint,omitempty"`
}

func (c *PinSnapshot) apply(tx *transaction) (any, error) {
	if index := tx.findPinIndex(c.Name); index >= 0 {
		existing := tx.pins[index].Pin
		if existing.Snapshot.ID != c.Snapshot {
			return nil, errcode.New(errcode.Conflict, "pin %q already names snapshot %d", c.Name, existing.Snapshot.ID)
		}
		return existing, nil
	}
	err := catalog.CheckName("pin", c.Name)
	if err != nil {
		return nil, err
	}
	if len(tx.pins) >= catalog.MaxPinCount {
		return nil, errcode.New(errcode.InvalidInput, "cannot create pin %q: the limit is %d pins", c.Name, catalog.MaxPinCount)
	}
	p := &pin{Pin: catalog.Pin{Name: c.Name}, CreatedAt: tx.Revision, Losses: map[schema.TableID]loss{}}
	if c.Snapshot == 0 {
		p.Snapshot = tx.takeSnapshot()
	} else if p.Snapshot, err = FindSnapshot(tx.store, c.Snapshot); err != nil {
		return nil, err
	}
	if earlier := tx.findSnapshotPin(p.Snapshot.ID); earlier != nil && tx.version >= version3 {
		p.inheritRetention(earlier)
	} else {
		tx.recordLosses(p)
	}
	tx.pins = append(tx.pins, p)
	tx.unflushed[p.getKey()] = p
	return p.Pin, nil
}

// recordLosses stores in a new pin what purges have already taken from its snapshot.
func (tx *transaction) recordLosses(p *pin) {
	for _, t := range slices.Concat(tx.listTables(), tx.listRestorableTables()) {
		tableLoss := tx.getLoss(t, p.Snapshot, nil)
		// Releases before 0.5.0 ignored the extents that were purged with their table's rejects, which do not advance PurgedBefore.
		if since := t.getRetainedSince(p.Snapshot); tx.version < version5 && since != nil && t.getPurgedBefore() <= *since {
			tableLoss = loss{Horizon: min(tableLoss.Horizon, tx.getPurgeHistory(t).Version1Horizon)}
		}
		if tx.version < version3 {
			tableLoss.Horizon = t.Expiry.Horizon
		}
		if tableLoss != (loss{Horizon: noHorizon}) {
			p.Losses[t.getID()] = tableLoss
		}
		if tableLoss.IsPartial && (!t.IsDropped || tx.version >= version3) {
			p.PartialTables = append(p.PartialTables, t.getName())
		}
	}
	p.PartialTables = append(p.PartialTables, tx.listPurgedNames(tx.store, catalog.Revision(p.Snapshot.ID))...)
}

// UnpinSnapshot deletes a pin.
type UnpinSnapshot struct {
	Name string `cbor:"1,keyasint"`
}

func (c *UnpinSnapshot) apply(tx *transaction) (any, error) {
	index := tx.findPinIndex(c.Name)
	if index < 0 {
		return nil, errcode.New(errcode.NotFound, "pin %q does not exist", c.Name)
	}
	deleted := tx.pins[index]
	tx.unflushed[deleted.getKey()] = nil
	tx.pins = slices.Delete(tx.pins, index, index+1)
	// A pin of release 0.2.0 inherited nothing at its creation.
	if next := tx.findSnapshotPin(deleted.Snapshot.ID); next != nil && deleted.getRetainedAt() < next.getRetainedAt() && tx.version >= version3 {
		next.inheritRetention(deleted)
		tx.unflushed[next.getKey()] = next
	}
	for _, t := range tx.tables {
		if t.isPurged() {
			tx.compactable[t] = true // That ends it if only this pin has kept it.
		}
	}
	return nil, nil
}
