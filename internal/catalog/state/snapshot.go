package state

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// TakeSnapshot returns a catalog.Snapshot, whose ID is the command's revision.
type TakeSnapshot struct {
	// Receipts holds the receipts of earlier queries. Only commands before format version 3 have any.
	Receipts []Receipt `cbor:"1,keyasint,omitempty"`
}

func (c *TakeSnapshot) apply(tx *transaction) (any, error) {
	tx.storeReceipts(c.Receipts)
	return tx.takeSnapshot(), nil
}

func (tx *transaction) takeSnapshot() catalog.Snapshot {
	tx.LastSnapshot = tx.Revision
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
	// Table is the current definition, under the name by which it was requested, and with the columns that were dropped after the snapshot.
	Table *catalog.Table
	// ColumnCount is the number of its first columns that existed when the snapshot was taken.
	ColumnCount int
	// Manifest may lack expired extents. Only a query that passes CheckWindow may read it.
	Manifest *snapshot.Manifest
	// RetainedSince is nil unless retention had removed a record of the table when the snapshot was taken.
	// Otherwise the snapshot excludes each record whose time is before it, in microseconds since the
	// Unix epoch. The extents of Manifest still hold such records, so the query must filter them out.
	// A record whose time is NULL is not excluded: it expires with its extent.
	RetainedSince *int64
	loss          loss
	// missingBefore is after every record that the cutoff has refused or quarantined and that is not accepted, or nil. See expired_time.go.
	missingBefore *int64
	// isRestricted marks a result of RestrictView, which has whatever is still stored and so is complete for any window.
	isRestricted bool
	// unpurgedExtents and purgedBefore replace Manifest.Extents and RetainedSince in IncludeRestorable.
	unpurgedExtents []*snapshot.Extent
	purgedBefore    *int64
}

// IncludeRestorable returns v with the expired records that a longer retention would restore,
// and with the hidden batches that a later commit may reveal.
func (v *View) IncludeRestorable() *View {
	extended, extents := *v, make([]*snapshot.Extent, len(v.unpurgedExtents))
	for index, version := range v.unpurgedExtents {
		extents[index] = cmp.Or(version.IncludingHidden, version)
	}
	extended.Manifest, extended.RetainedSince = &snapshot.Manifest{Snapshot: v.Snapshot.ID, Extents: extents}, v.purgedBefore
	extended.missingBefore = nil
	return &extended
}

// GetCompleteSince returns the time from which the view has every record, or math.MinInt64 if it lacks none.
// It is after RetainedSince if records were deleted after the snapshot was taken, or by release 0.1.0, or if later ones were refused or quarantined.
func (v *View) GetCompleteSince() int64 {
	completeSince := int64(math.MinInt64)
	if v.isRestricted {
		return completeSince
	}
	if v.loss.Horizon != noHorizon {
		completeSince = v.loss.Horizon + 1
	}
	if v.RetainedSince != nil {
		completeSince = max(completeSince, *v.RetainedSince)
	}
	if v.missingBefore != nil {
		completeSince = max(completeSince, *v.missingBefore)
	}
	return completeSince
}

// DescribeRemedy returns a clause to append to an error about GetCompleteSince. It is empty unless refused or quarantined records decide that time.
func (v *View) DescribeRemedy() string {
	if v.missingBefore == nil || *v.missingBefore != v.GetCompleteSince() {
		return ""
	}
	name := v.Table.Schema.Name
	return fmt.Sprintf("; its retention may have refused earlier records, or quarantined them in table %q: store those that you need under a longer retention, "+
		"and then run 'shardstat loads --table %s --accept-expired %s'",
		schema.GetRejectsTableName(name), name, time.UnixMicro(*v.missingBefore).UTC().Format(time.RFC3339Nano))
}

// loss is what purges have taken from one table in one snapshot.
type loss struct {
	_ struct{} `cbor:",toarray"`
	// Horizon is at least the time of every purged record.
	Horizon int64
	// IsPartial is set if an extent of the snapshot was purged after the snapshot was taken.
	IsPartial bool
}

// IsPartial reports whether some of the snapshot's data has been purged since it was taken.
func (v *View) IsPartial() bool { return v.loss.IsPartial }

// CheckWindow returns errcode.Expired unless expired data is irrelevant to a query with
// the given window, which is nil if the query has none. In a snapshot that is not
// partial, a query without a window reads whatever was retained when it was taken.
func (v *View) CheckWindow(window *plan.Window) error {
	name := v.Table.Schema.Name
	switch {
	case window == nil || (window.Min == math.MinInt64 && window.Max == math.MaxInt64):
		if v.loss.IsPartial {
			return errcode.New(errcode.Expired, "snapshot %d has expired: retention has deleted part of table %q since",
				v.Snapshot.ID, name)
		}
	case window.Min <= window.Max && window.Min < v.GetCompleteSince():
		return errcode.New(errcode.Expired, "the time window starts inside expired data: table %q is complete only from %s%s",
			name, time.UnixMicro(v.GetCompleteSince()).UTC().Format(time.RFC3339Nano), v.DescribeRemedy())
	}
	return nil
}

// GetView returns a table as of a snapshot, with today's replicas.
func (m *Machine) GetView(store kv.Reader, tableName string, taken catalog.Snapshot) (*View, error) {
	revision, pinned := catalog.Revision(taken.ID), m.findSnapshotPin(taken.ID)
	t, err := m.findTableAt(store, tableName, revision, pinned)
	if err != nil {
		return nil, err
	}
	columns, columnCount := t.listColumnsSince(revision)
	view := &View{
		Snapshot: taken, Table: t.Definition, ColumnCount: columnCount,
		RetainedSince: t.getRetainedSince(taken), loss: m.getLoss(t, taken, pinned),
	}
	if missingTime := findMissingTime(store, t, revision); missingTime != noHorizon {
		view.missingBefore = new(missingTime + 1)
	}
	if tableName != t.getName() || len(columns) != len(t.Definition.Schema.Columns) {
		renamed := *t.Definition.Schema
		renamed.Name, renamed.Columns = tableName, columns
		view.Table = &catalog.Table{Schema: &renamed, Retention: t.Definition.Retention}
	}
	retainedAt := m.Revision
	if pinned != nil {
		retainedAt = pinned.getRetainedAt()
	}
	view.Manifest = &snapshot.Manifest{Snapshot: taken.ID, Extents: t.listExtents(store, revision, retainedAt)}
	view.unpurgedExtents, view.purgedBefore = view.Manifest.Extents, t.PurgedBefore
	if view.RetainedSince != nil {
		view.Manifest.Extents = m.removeExpiredExtents(view.Manifest.Extents, *view.RetainedSince)
	}
	return view, nil
}
