package state

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// ListLoads returns the loads of a table that filter selects, sorted by ID.
func (m *Machine) ListLoads(store kv.Reader, tableName string, filter catalog.LoadFilter) ([]catalog.Load, error) {
	t, err := m.findTable(tableName)
	if err != nil {
		return nil, err
	}
	return listLoads(store, t.getID(), filter), nil
}

func listLoads(store kv.Reader, table schema.TableID, filter catalog.LoadFilter) (loads []catalog.Load) {
	switch {
	case filter.IsRetracted:
		for _, encoded := range scanLoadIDs(store, newRetractedLoadKey(table, ""), filter) {
			loads = append(loads, *decodeRecord[catalog.Load](encoded))
		}
	case len(filter.Tags) == 0:
		for _, encoded := range scanLoadIDs(store, newLoadKey(table, ""), filter) {
			loads = append(loads, decodeRecord[loadRecord](encoded).Load)
		}
	default:
		ids := map[string]bool{}
		for _, tag := range filter.Tags {
			for id := range scanLoadIDs(store, newLoadTagPrefix(table, tag), filter) {
				ids[id] = true
			}
		}
		for _, id := range slices.Sorted(maps.Keys(ids)) {
			if loads = append(loads, getRecord[loadRecord](store, newLoadKey(table, id)).Load); len(loads) == filter.Limit {
				break
			}
		}
	}
	return loads
}

// scanLoadIDs yields the IDs and values of the keys that consist of prefix and a load ID within the page that filter selects.
func scanLoadIDs(store kv.Reader, prefix []byte, filter catalog.LoadFilter) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		selectedPrefix, startKey, count := string(prefix)+filter.IDPrefix, string(prefix)+max(filter.IDPrefix, filter.AfterID+"\x00"), 0
		for key, value := range store.Scan([]byte(startKey), newKey(keyPrefix(prefix[0])+1)) {
			if count++; !strings.HasPrefix(string(key), selectedPrefix) || !yield(string(key[len(prefix):]), value) || count == filter.Limit {
				return
			}
		}
	}
}

// ListIncompleteLoads returns the loads of all tables that are not complete.
func (m *Machine) ListIncompleteLoads(store kv.Reader) (loads []catalog.IncompleteLoad) {
	for _, t := range m.listTables() {
		for _, load := range listLoads(store, t.getID(), catalog.LoadFilter{Tags: []string{incompleteTag}}) {
			loads = append(loads, catalog.IncompleteLoad{Table: t.getName(), Load: load})
		}
	}
	return loads
}
