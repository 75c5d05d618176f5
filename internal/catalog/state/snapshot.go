package state

import (
	"math"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/errcode"
	"github.com/shardstat/shardstat/internal/kv"
	"github.com/shardstat/shardstat/internal/plan"
	"github.com/shardstat/shardstat/internal/schema"
	"github.com/shardstat/shardstat/internal/snapshot"
	"github.com/shardstat/shardstat/internal/wire"
)

// TakeSnapshot returns a catalog.Snapshot, whose ID is the command's revision.
type TakeSnapshot struct {
	// Receipts are those of earlier queries, which thus need no replication round of their own.
	Receipts []Receipt `cbor:"1,keyasint,omitempty"`
}

func (c *TakeSnapshot) apply(tx *transaction) (any, error) {
	tx.storeReceipts(c.Receipts)
	return tx.takeSnapshot(), nil
}

func (tx *transaction) takeSnapshot() catalog.Snapshot {
	tx.store.Put(newKey(snapshotPrefix, uint64(tx.Revision)), wire.Marshal(tx.now))
	return catalog.Snapshot{ID: snapshot.ID(tx.Revision), Time: tx.now}
}

// FindSnapshot returns the snapshot with the given ID.
func FindSnapshot(store kv.Reader, id snapshot.ID) (catalog.Snapshot, error) {
	if snapshotTime := getRecord[int64](store, newKey(snapshotPrefix, uint64(id))); snapshotTime != nil {
		return catalog.Snapshot{ID: id, Time: *snapshotTime}, nil
	}
	return catalog.Snapshot{}, errcode.New(errcode.NotFound, "snapshot %d does not exist", id)
}

// View is one table in one snapshot. It is immutable.
type View struct {
	Snapshot catalog.Snapshot
	// Table is the current definition: a column that was added later reads NULL.
	Table *catalog.Table
	// Manifest may lack expired extents. Only a query that passes CheckWindow may read it.
	Manifest *snapshot.Manifest
	loss     loss
}

// loss is what retention has taken from one table in one snapshot.
type loss struct {
	_ struct{} `cbor:",toarray"`
	// Horizon is at least the time of every expired record.
	Horizon int64
	// IsPartial is set if an extent of the snapshot expired after the snapshot was taken.
	IsPartial bool
}

// IsPartial reports whether some of the snapshot's data has expired since it was taken.
func (v *View) IsPartial() bool { return v.loss.IsPartial }

// CheckWindow returns errcode.Expired unless expired data is irrelevant to a query with
// the given window, which is nil if the query has none. In a snapshot that is not
// partial, a query without a window reads whatever was retained when it was taken.
func (v *View) CheckWindow(window *plan.Window) error {
	name := v.Table.Schema.Name
	switch {
	case window == nil || (window.Min == math.MinInt64 && window.Max == math.MaxInt64):
		if v.loss.IsPartial {
			return errcode.New(errcode.Expired, "snapshot %d has expired: retention has deleted part of table %q since", v.Snapshot.ID, name)
		}
	case window.Min <= window.Max && window.Min <= v.loss.Horizon && v.loss.Horizon != noHorizon:
		return errcode.New(errcode.Expired, "the time window starts inside expired data: table %q is complete only after %s",
			name, time.UnixMicro(v.loss.Horizon).UTC().Format(time.RFC3339Nano))
	}
	return nil
}

// GetView returns a table as of a snapshot, with today's replicas.
func (m *Machine) GetView(store kv.Reader, tableName string, taken catalog.Snapshot) (*View, error) {
	t, err := m.findTable(tableName)
	if err != nil {
		return nil, err
	}
	revision := catalog.Revision(taken.ID)
	if revision < t.CreatedAt {
		return nil, errcode.New(errcode.Expired, "table %q was created after snapshot %d", tableName, taken.ID)
	}
	view, retainedAt := &View{Snapshot: taken, Table: t.Definition, loss: t.Expiry.getLoss(revision)}, m.Revision
	if index := slices.IndexFunc(m.pins, func(p *pin) bool { return p.Snapshot.ID == taken.ID }); index >= 0 {
		view.loss, retainedAt = m.pins[index].getLoss(t.getID()), m.pins[index].CreatedAt
	}
	view.Manifest = &snapshot.Manifest{Snapshot: taken.ID, Extents: t.listExtents(store, revision, retainedAt)}
	return view, nil
}

// pin freezes retention for one snapshot at the pin's creation.
type pin struct {
	catalog.Pin `cbor:"1,keyasint"`
	CreatedAt   catalog.Revision `cbor:"2,keyasint"`
	// Losses has an entry for each table with expired data at CreatedAt.
	Losses map[schema.TableID]loss `cbor:"3,keyasint,omitempty"`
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
	for _, p := range m.pins {
		if e.FirstCommit != 0 && e.FirstCommit <= catalog.Revision(p.Snapshot.ID) && e.isRetainedAt(p.CreatedAt) {
			return p
		}
	}
	return nil
}

func (m *Machine) findPinIndex(name string) int {
	return slices.IndexFunc(m.pins, func(p *pin) bool { return p.Name == name })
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
	for _, t := range tx.listTables() {
		tableLoss := t.Expiry.getLoss(catalog.Revision(p.Snapshot.ID))
		if tableLoss != (loss{Horizon: noHorizon}) {
			p.Losses[t.getID()] = tableLoss
		}
		if tableLoss.IsPartial {
			p.PartialTables = append(p.PartialTables, t.getName())
		}
	}
	tx.pins = append(tx.pins, p)
	tx.unflushed[p.getKey()] = p
	return p.Pin, nil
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
	tx.unflushed[tx.pins[index].getKey()] = nil
	tx.pins = slices.Delete(tx.pins, index, index+1)
	return nil, nil
}
