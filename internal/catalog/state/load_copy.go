package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/loadtag"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// listCopiesAsIncomplete revokes the acceptance of each object that was left out as a copy of replacedLoad, because its records may be missing now.
// Its tag then names replacingLoad, with which a loader compares it.
func (tx *transaction) listCopiesAsIncomplete(table schema.TableID, replacedLoad, replacingLoad string) {
	if tx.version < version5 {
		return
	}
	copyTag := loadtag.FormatCopyTag(replacedLoad)
	for _, load := range listLoads(tx.store, table, catalog.LoadFilter{Tags: []string{copyTag}}) {
		if load.Offset > 0 {
			continue
		}
		attributes := load.Attributes
		attributes.State, attributes.Tags = catalog.LoadIncomplete, slices.Clone(attributes.Tags)
		attributes.Tags[slices.Index(attributes.Tags, copyTag)] = loadtag.FormatCopyTag(replacingLoad)
		if !slices.Contains(attributes.Tags, loadtag.ReplacedOriginalTag) {
			attributes.Tags = append(attributes.Tags, loadtag.ReplacedOriginalTag)
		}
		key := newLoadKey(table, load.ID)
		record := getRecord[loadRecord](tx.store, key)
		setLoadTags(tx.store, table, load.ID, &load.Attributes, &attributes)
		record.updateFeed(tx.store, table, &attributes)
		record.Load.Attributes = attributes
		tx.store.Put(key, wire.Marshal(record))
	}
}
