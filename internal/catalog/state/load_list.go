package state

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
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
	switch {
	case filter.Claim != 0:
		held := getRecord[claimRecord](store, newClaimKey(t.getID(), filter.Claim))
		if held == nil {
			return nil, errcode.New(errcode.Conflict, "claim %d on table %q was revoked or released", filter.Claim, tableName)
		}
		return listIntersectingLoads(store, t.getID(), &held.Claim, filter), nil
	case filter.Times != nil:
		return listIntersectingLoads(store, t.getID(), &catalog.Claim{Attributes: catalog.LoadAttributes{Source: filter.Source}, Times: *filter.Times}, filter), nil
	}
	return listLoads(store, t.getID(), filter), nil
}

// listIntersectingLoads returns the page that filter selects of the loads that getIntersectingLoad accepts.
func listIntersectingLoads(store kv.Reader, table schema.TableID, claim *catalog.Claim, filter catalog.LoadFilter) (loads []catalog.Load) {
	for _, id := range slices.Sorted(findCandidateLoads(store, table, claim)) {
		if id <= filter.AfterID || !strings.HasPrefix(id, filter.IDPrefix) {
			continue
		}
		if load := getIntersectingLoad(store, table, claim, id); load != nil {
			if loads = append(loads, *load); len(loads) == filter.Limit {
				break
			}
		}
	}
	return loads
}

func listLoads(store kv.Reader, table schema.TableID, filter catalog.LoadFilter) (loads []catalog.Load) {
	switch {
	case filter.IsRetracted && len(filter.Tags) > 0:
		for _, id := range listTaggedIDs(store, table, filter, newRetractedTagPrefix) {
			loads = append(loads, *getRecord[catalog.Load](store, newRetractedLoadKey(table, id)))
		}
	case filter.IsRetracted:
		for _, encoded := range scanLoadIDs(store, newRetractedLoadKey(table, ""), filter) {
			loads = append(loads, *decodeRecord[catalog.Load](encoded))
		}
	case len(filter.Tags) == 0:
		for _, encoded := range scanLoadIDs(store, newLoadKey(table, ""), filter) {
			loads = append(loads, decodeRecord[loadRecord](encoded).Load)
		}
	default:
		for _, id := range listTaggedIDs(store, table, filter, newLoadTagPrefix) {
			loads = append(loads, getRecord[loadRecord](store, newLoadKey(table, id)).Load)
		}
	}
	return loads
}

// listTaggedIDs returns the page that filter selects of the IDs that follow newPrefix for any of its tags.
func listTaggedIDs(store kv.Reader, table schema.TableID, filter catalog.LoadFilter, newPrefix func(schema.TableID, string) []byte) []string {
	isTagged := map[string]bool{}
	for _, tag := range filter.Tags {
		for id := range scanLoadIDs(store, newPrefix(table, tag), filter) {
			isTagged[id] = true
		}
	}
	ids := slices.Sorted(maps.Keys(isTagged))
	if filter.Limit > 0 && len(ids) > filter.Limit {
		return ids[:filter.Limit]
	}
	return ids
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

// ListIncompleteLoads returns the loads of all tables that are not complete at now.
func (m *Machine) ListIncompleteLoads(store kv.Reader, now int64) (loads []catalog.IncompleteLoad) {
	for _, listed := range m.listTaggedLoads(store, incompleteTag) {
		if listed.Load.ApplyLeaseTimeout(now); listed.Load.Attributes.State != catalog.LoadComplete {
			loads = append(loads, listed)
		}
	}
	return loads
}

// ListPartitions returns the loads of all tables that are Kafka partitions.
func (m *Machine) ListPartitions(store kv.Reader) []catalog.IncompleteLoad {
	return m.listTaggedLoads(store, catalog.PartitionTag)
}

func (m *Machine) listTaggedLoads(store kv.Reader, tag string) (loads []catalog.IncompleteLoad) {
	for _, t := range m.listTables() {
		for _, load := range listLoads(store, t.getID(), catalog.LoadFilter{Tags: []string{tag}}) {
			loads = append(loads, catalog.IncompleteLoad{Table: t.getName(), Load: load})
		}
	}
	return loads
}
