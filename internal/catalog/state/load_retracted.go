package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/loadtag"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// retractedTagFlag is set in the length of a tag of a retracted load, which separates its keys from those of newLoadTagPrefix.
const retractedTagFlag = 1 << 63

// newRetractedTagPrefix returns the start of the keys that list the retracted and replaced objects with one tag of their content.
func newRetractedTagPrefix(table schema.TableID, tag string) []byte {
	return append(newKey(loadTagPrefix, uint64(table), retractedTagFlag|uint64(len(tag))), tag...)
}

// indexRetractedLoad derives keys as load_index.go does. They are never deleted, like the record of load.
func indexRetractedLoad(store kv.Writer, table schema.TableID, load *catalog.Load) {
	tag := findObjectDigestTag(load)
	if index := slices.IndexFunc(load.Attributes.Tags, loadtag.IsObjectContentTag); index >= 0 {
		tag = load.Attributes.Tags[index]
	}
	if tag != "" && load.Offset > 0 {
		store.Put(append(newRetractedTagPrefix(table, tag), load.ID...), []byte{})
	}
}

// addRetractedTagKey converts the record of a retracted load of a format version before 5.
func addRetractedTagKey(store kv.Writer, key, encoded []byte) {
	indexRetractedLoad(store, schema.TableID(getFirstNumber(key)), decodeRecord[catalog.Load](encoded))
}
