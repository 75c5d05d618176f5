package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// RestrictView returns view with only the batches of the given loads. It includes the records that can
// still become visible, which are those of an unfinished replacement and those that a longer retention
// would restore. It omits early ranges, which are not part of their load yet.
func (m *Machine) RestrictView(store kv.Reader, view *View, loadIDs []string) (*View, error) {
	table := view.Table.Schema.ID
	isSelected, hasBatches, isEarly := map[string]bool{}, map[snapshot.ExtentID]bool{}, map[catalog.BatchID]bool{}
	for _, id := range loadIDs {
		var record *loadRecord
		if len(id) <= catalog.MaxRejectsLoadIDBytes {
			record = getRecord[loadRecord](store, newLoadKey(table, id))
		}
		if record == nil {
			return nil, errcode.New(errcode.NotFound, "table %q has no load %.200q", view.Table.Schema.Name, id)
		}
		isSelected[id] = true
		for _, early := range record.EarlyRanges {
			isEarly[early.Batch] = true
		}
		for key := range kv.ScanPrefix(store, newLoadExtentPrefix(table, id)) {
			hasBatches[snapshot.ExtentID(getLastNumber(key))] = true
		}
	}
	restricted := view.IncludeRestorable()
	var extents []*snapshot.Extent
	for _, version := range restricted.Manifest.Extents {
		if e := m.extents[version.ID]; e != nil && hasBatches[version.ID] {
			extents = append(extents, m.restrictExtent(store, e, version, func(batch sizedBatch) bool {
				return isSelected[batch.load] && !isEarly[catalog.BatchID{Extent: e.ID, Sequence: batch.sequence}]
			}))
		}
	}
	restricted.Manifest.Extents = slices.DeleteFunc(extents, func(version *snapshot.Extent) bool { return version.RecordCount == 0 })
	restricted.isRestricted, restricted.loss.IsPartial = true, false
	return restricted, nil
}

// restrictExtent returns version, which is e in some snapshot, with only the batches that isSelected accepts.
func (m *Machine) restrictExtent(store kv.Reader, e *extent, version *snapshot.Extent, isSelected func(sizedBatch) bool) *snapshot.Extent {
	restricted, retracted := *version, version.Retracted
	restricted.Retracted, restricted.RecordCount, restricted.RawBytes = nil, 0, 0
	for batch := range e.listBatchesAt(store, m.Time) {
		if batch.sequence >= version.BatchCount {
			break
		}
		for len(retracted) > 0 && retracted[0].End <= batch.sequence {
			retracted = retracted[1:]
		}
		switch last := len(restricted.Retracted) - 1; {
		case isSelected(batch) && (len(retracted) == 0 || batch.sequence < retracted[0].Start):
			restricted.RecordCount += batch.size.RecordCount
			restricted.RawBytes += batch.size.RawBytes
		case last >= 0 && restricted.Retracted[last].End == batch.sequence:
			restricted.Retracted[last].End++
		default:
			restricted.Retracted = append(restricted.Retracted, snapshot.Span{Start: batch.sequence, End: batch.sequence + 1})
		}
	}
	return &restricted
}
