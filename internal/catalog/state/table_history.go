package state

import (
	"maps"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// formerNameRecord is the table that had a name until a drop. It is written when that drop is undone or final.
type formerNameRecord struct {
	_     struct{} `cbor:",toarray"`
	Name  string
	Table schema.TableID
	// NamedAt is the revision at which the table was created, or last restored, before the drop.
	NamedAt catalog.Revision
}

func newFormerNameKey(name string, droppedAt catalog.Revision) []byte {
	return appendNumbers(append(newKey(formerNamePrefix, uint64(len(name))), name...), uint64(droppedAt))
}

// getNamedAt returns the table's formerNameRecord.NamedAt. Releases before 0.3.0 recorded no restore.
func (t *table) getNamedAt() catalog.Revision {
	if count := len(t.DroppedSpans); count > 0 {
		return t.DroppedSpans[count-1].End
	}
	return t.CreatedAt
}

// endDrop moves t.Drop to the history. The table is absent from the snapshots between the drop and end.
func (tx *transaction) endDrop(t *table, end catalog.Revision) {
	if tx.version >= version3 {
		record := formerNameRecord{Name: t.getName(), Table: t.getID(), NamedAt: t.getNamedAt()}
		tx.store.Put(newFormerNameKey(t.getName(), t.Drop.Revision), wire.Marshal(record))
		t.DroppedSpans = append(t.DroppedSpans, revisionSpan{Start: t.Drop.Revision, End: end})
	}
	t.Drop = nil
}

// existsAt reports whether the table had been created, and was not dropped, at revision.
func (t *table) existsAt(revision catalog.Revision) bool {
	return t.CreatedAt <= revision && (t.Drop == nil || revision < t.Drop.Revision) && !containsRevision(t.DroppedSpans, revision)
}

// findNameHolder returns the ID of the table that had name at revision. If there was none, it returns the first that got
// it later, so that the earlier snapshots of a renamed table can be read under its new name too. No later command
// can change either into another table. The result is 0 if there is none. The table's record may have been deleted.
// It fails with errcode.Expired if several tables may have had the name.
func (m *Machine) findNameHolder(store kv.Reader, name string, revision catalog.Revision) (schema.TableID, error) {
	if t := m.tablesByName[name]; t != nil && revision >= m.SchemaRevision {
		return t.getID(), nil
	}
	holdersByDrop := map[catalog.Revision]*formerNameRecord{}
	for key, encoded := range store.Scan(newFormerNameKey(name, revision), newFormerNameKey(name, math.MaxUint64)) {
		holdersByDrop[catalog.Revision(getLastNumber(key))] = decodeRecord[formerNameRecord](encoded)
	}
	for _, t := range m.tables {
		droppedAt := catalog.Revision(math.MaxUint64)
		if t.Drop != nil {
			droppedAt = t.Drop.Revision
		}
		if t.getName() == name && !t.isPurged() && revision < droppedAt {
			holdersByDrop[droppedAt] = &formerNameRecord{Table: t.getID(), NamedAt: t.getNamedAt()}
		}
	}
	var holder *formerNameRecord
	for _, droppedAt := range slices.Sorted(maps.Keys(holdersByDrop)) {
		// A later holder can qualify only through an undrop by a release before 0.3.0, which left NamedAt too low.
		// Either table may have got the name that way, so the order of their drops does not decide between two.
		switch record := holdersByDrop[droppedAt]; {
		case holder != nil && record.NamedAt > revision:
		case holder != nil && holder.NamedAt <= revision:
			return 0, errcode.New(errcode.Expired, "it cannot be determined which table was named %q in snapshot %d, "+
				"because an undrop of a release before 0.3.0 gave that name to another table; a table that 'undrop --as' gives a new name is readable under that one", name, revision)
		default:
			holder = record
		}
	}
	if holder == nil {
		return 0, nil
	}
	return holder.Table, nil
}

// findTableAt returns the table that name means in a snapshot. A table that is dropped now is readable only if pinned holds it.
func (m *Machine) findTableAt(store kv.Reader, name string, revision catalog.Revision, pinned *pin) (*table, error) {
	id, err := m.findNameHolder(store, name, revision)
	if err != nil {
		return nil, err
	}
	t := m.tables[id]
	if t != nil && t.existsAt(revision) && (!t.IsDropped || pinned != nil && t.isHeldBy(pinned)) {
		if err := m.checkLegacyName(name, revision); err != nil {
			return nil, err
		}
		return t, nil
	}
	switch current, err := m.findTable(name); {
	case err != nil:
		return nil, err
	case revision < current.CreatedAt:
		return nil, errcode.New(errcode.Expired, "table %q was created after snapshot %d", name, revision)
	case current == t:
		return nil, errcode.New(errcode.Expired, "table %q was dropped when snapshot %d was taken, and has been restored since", name, revision)
	}
	return nil, errcode.New(errcode.Expired, "table %q of snapshot %d has been dropped, and another table has its name now", name, revision)
}

// listPurgedNames returns the names at revision of the tables that have been dropped for good since.
func (m *Machine) listPurgedNames(store kv.Reader, revision catalog.Revision) (names []string) {
	if revision >= m.SchemaRevision {
		return nil
	}
	for key, encoded := range kv.ScanPrefix(store, newKey(formerNamePrefix)) {
		if revision >= catalog.Revision(getLastNumber(key)) {
			continue
		}
		record := decodeRecord[formerNameRecord](encoded)
		if t := m.tables[record.Table]; record.NamedAt <= revision && (t == nil || t.isPurged()) {
			names = append(names, record.Name)
		}
	}
	return names
}
