package state

import (
	"maps"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// nameHistory has every name that each table has had, oldest first. It includes the tables whose records are deleted.
type nameHistory map[schema.TableID][]tableName

// readNameHistory gives a name that is still in use a span without an end.
func (m *Machine) readNameHistory(store kv.Reader) nameHistory {
	history := nameHistory(listFormerNames(store))
	for id, t := range m.tables {
		span := revisionSpan{Start: t.getNamedAt(), End: math.MaxUint64}
		if t.Drop != nil {
			span.End = t.Drop.Revision
		}
		if !t.isPurged() {
			history[id] = append(history[id], tableName{Name: t.getName(), Span: span})
		}
	}
	return history
}

// isRejectsOwner reports whether the table rejects has had the name for the rejects of the table owner at some revision.
// It does not depend on the stored batches, so it remains true after they are purged.
func (h nameHistory) isRejectsOwner(owner, rejects schema.TableID) bool {
	return slices.ContainsFunc(h[owner], func(ownerName tableName) bool {
		return slices.ContainsFunc(h[rejects], func(name tableName) bool {
			return name.Name == schema.GetRejectsTableName(ownerName.Name) && name.Span.Start < ownerName.Span.End && ownerName.Span.Start < name.Span.End
		})
	})
}

// listRejectsTables returns the tables that may hold or have held rejects of owner, sorted by ID.
// It includes a table with a matching name whose record is deleted, because its columns are unknown.
func (m *Machine) listRejectsTables(history nameHistory, owner schema.TableID) []schema.TableID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(history)), func(id schema.TableID) bool {
		t := m.tables[id]
		return !history.isRejectsOwner(owner, id) || t != nil && !t.hasRejectsColumns()
	})
}
