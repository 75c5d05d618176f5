package state

import (
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
)

// countStoredRejects raises the RejectCount of each load of t to the number of its stored rejects. Releases before 0.4.0 did not count them.
func (tx *transaction) countStoredRejects(t *table, history nameHistory) {
	countByLoad := map[string]uint64{}
	for _, rejectsID := range tx.listRejectsTables(history, t.getID()) {
		rejects := tx.tables[rejectsID]
		if rejects == nil {
			continue
		}
		for _, listed := range rejects.entries {
			for load, rejectCount := range tx.countRejectsByLoad(t.getID(), listed.extent) {
				countByLoad[load] += rejectCount
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(countByLoad)) {
		key := newLoadKey(t.getID(), id)
		record := getRecord[loadRecord](tx.store, key)
		if record == nil || record.Load.RejectCount >= countByLoad[id] {
			continue
		}
		addedCount := countByLoad[id] - record.Load.RejectCount
		record.Load.RejectCount += addedCount
		tx.store.Put(key, wire.Marshal(record))
		updateSource(tx.store, t.getID(), record.Load.Attributes.Source, func(source *sourceRecord) { source.RejectCount += addedCount })
	}
}
