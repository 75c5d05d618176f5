package state

import (
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/loadtag"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// maybeDeriveLoadTags tags a load of release 0.1.0, and reports whether load was one. The
// migration, an import and every commit call it, so the members agree whenever they migrate.
func maybeDeriveLoadTags(store kv.Writer, table schema.TableID, load *catalog.Load) bool {
	if len(load.Attributes.Tags) > 0 || load.Attributes.Source != "" || load.Offset == 0 {
		return false
	}
	if load.Attributes.Tags = loadtag.ListTags(load.Name, load.Digest); load.Attributes.Tags == nil {
		return false
	}
	setLoadTags(store, table, load.ID, &catalog.LoadAttributes{}, &load.Attributes)
	return true
}

func convertLoad(store kv.Writer, key, encoded []byte) {
	if record := decodeRecord[loadRecord](encoded); maybeDeriveLoadTags(store, schema.TableID(getFirstNumber(key)), &record.Load) {
		store.Put(key, wire.Marshal(record))
	}
}

// ConvertExportedPair returns the pairs to import for one of a backup, which an earlier release may have written.
func ConvertExportedPair(pair kv.Pair) (pairs []kv.Pair) {
	if len(pair.Key) <= keyNumberBytes || keyPrefix(pair.Key[0]) != loadPrefix && keyPrefix(pair.Key[0]) != retractedLoadPrefix {
		return []kv.Pair{pair}
	}
	var converted kv.Overlay
	converted.Put(pair.Key, pair.Value)
	if keyPrefix(pair.Key[0]) == retractedLoadPrefix {
		addRetractedTagKey(&converted, pair.Key, pair.Value)
	} else {
		convertLoad(&converted, pair.Key, pair.Value)
		addDerivedKeys(&converted, pair.Key, pair.Value)
	}
	for key, value := range converted.ListChanges() {
		pairs = append(pairs, kv.Pair{Key: key, Value: value})
	}
	return pairs
}

// maybeIndexLegacyRetractions lists the loads that releases before 0.3.0 have retracted, which only the histories of their extents
// still name. It is part of a command instead of the migration, because it needs the state after the last command of such a release.
func (tx *transaction) maybeIndexLegacyRetractions() {
	if tx.LegacyRetractionsIndexedAt == tx.LegacySchemaRevision {
		return
	}
	tx.LegacyRetractionsIndexedAt = tx.LegacySchemaRevision
	for _, id := range slices.Sorted(maps.Keys(tx.extents)) {
		e := tx.extents[id]
		if len(e.Retractions) == 0 {
			continue
		}
		loads := map[string]bool{}
		for batch := range tx.listBatches(e) {
			if batch.load != "" && e.findRetraction(batch.sequence) != nil {
				loads[batch.load] = true
			}
		}
		for _, load := range slices.Sorted(maps.Keys(loads)) {
			if tx.store.Get(newLoadKey(e.Table, load)) == nil && tx.store.Get(newRetractedLoadKey(e.Table, load)) == nil {
				listed := catalog.Load{ID: load + loadtag.LegacyRetractionSuffix}
				tx.store.Put(newRetractedLoadKey(e.Table, listed.ID), wire.Marshal(&listed))
			}
		}
	}
}
