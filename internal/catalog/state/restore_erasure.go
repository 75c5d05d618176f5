package state

import (
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// A restore keeps the target's receipts, but replaces the former names by which eraseTables finds their tables.
// It therefore first stores a deferred Erasure for each table that is not erased yet, which a later purge activates.

// isKeptErasureKey reports whether key is that of an Erasure with IsFromRestore.
func isKeptErasureKey(key []byte) bool {
	return keyPrefix(key[0]) == erasurePrefix && len(key) == len((&Erasure{IsFromRestore: true}).getKey())
}

// deferErasures requires an empty catalog, in which every table with a former name is purged.
func (tx *transaction) deferErasures() {
	history := tx.readNameHistory(tx.store)
	for _, id := range slices.Sorted(maps.Keys(history)) {
		tx.keepUnfinishedErasures(id)
		owner := &Erasure{Purged: id, Table: id, Names: history[id], Revision: tx.Revision}
		erasures := []*Erasure{owner}
		for _, rejectsID := range tx.listRejectsTables(history, id) {
			erasures = append(erasures, owner.deriveForRejects(rejectsID, history[rejectsID]))
		}
		for _, erasure := range erasures {
			if tx.store.Get(erasure.getKey()) == nil {
				erasure.IsFromRestore, erasure.DeferredName = true, owner.Names[len(owner.Names)-1].Name
				tx.addErasure(erasure)
			}
		}
	}
}

// keepUnfinishedErasures copies the unfinished erasures of the table purged to keys that the restore keeps. They stay active.
func (tx *transaction) keepUnfinishedErasures(purged schema.TableID) {
	for _, encoded := range kv.ScanPrefix(tx.store, newKey(erasurePrefix, uint64(purged))) {
		if erasure := decodeRecord[Erasure](encoded); !erasure.IsFinished && !erasure.IsFromRestore {
			erasure.IsFromRestore, erasure.Revision = true, tx.Revision
			tx.addErasure(erasure)
		}
	}
}

// activateErasures activates the deferred erasures of the tables whose last name was name, at the restore or since, and
// reports whether there are any. It skips a table that the backup has brought back, until that is purged too.
func (tx *transaction) activateErasures(name string, history nameHistory) (isFound bool) {
	for key, encoded := range kv.ScanPrefix(tx.store, newKey(erasurePrefix)) {
		erasure := decodeRecord[Erasure](encoded)
		if erasure.DeferredName == "" {
			continue
		}
		t, names := tx.tables[erasure.Purged], history[erasure.Purged]
		isRestored := slices.ContainsFunc(names, func(former tableName) bool { return former.Name == erasure.DeferredName })
		hasName := erasure.DeferredName == name || isRestored && names[len(names)-1].Name == name
		if hasName && (t == nil || t.isPurged() || !isRestored) {
			erasure.DeferredName, isFound = "", true
			tx.store.Put(key, wire.Marshal(erasure))
		}
	}
	return isFound
}
