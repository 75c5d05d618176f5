package state

import (
	"cmp"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// sourceRecord summarizes the loads of one source, so that the status does not read every load.
type sourceRecord struct {
	catalog.Freshness
	// RejectCount is the sum of the loads' RejectCount.
	RejectCount uint64 `cbor:"140,keyasint,omitempty"`
}

// updateSource does nothing for a load without a source.
func updateSource(store kv.Writer, table schema.TableID, source string, update func(*sourceRecord)) {
	if source == "" {
		return
	}
	key := append(newKey(sourcePrefix, uint64(table)), source...)
	record := cmp.Or(getRecord[sourceRecord](store, key), new(sourceRecord))
	update(record)
	store.Put(key, wire.Marshal(record))
}

func (c *identityCheck) refreshSource(load *catalog.Load) {
	if load.Attributes.Replaces == "" {
		updateSource(&c.pending, c.table, load.Attributes.Source, func(source *sourceRecord) {
			source.NewestTime, source.CommitTime = max(source.NewestTime, load.Freshness.NewestTime), load.Freshness.CommitTime
		})
	}
}

// countRejects adds the hidden batch id, which the commit reveals, to the counts of load and its source.
func (c *identityCheck) countRejects(load *catalog.Load, id catalog.BatchID) {
	e := c.extents[id.Extent]
	if e == nil || c.version < version4 { // The members that applied the command before an upgrade have not counted.
		return
	}
	for _, hidden := range e.HiddenBatches {
		if hidden.Sequence == id.Sequence {
			load.RejectCount += hidden.Size.RecordCount
			updateSource(&c.pending, c.table, load.Attributes.Source, func(source *sourceRecord) { source.RejectCount += hidden.Size.RecordCount })
		}
	}
}

// moveRejectCount transfers rejectCount between two sources, either of which may be empty.
func moveRejectCount(store kv.Writer, table schema.TableID, oldSource, newSource string, rejectCount uint64) {
	if rejectCount > 0 && oldSource != newSource {
		updateSource(store, table, oldSource, func(source *sourceRecord) { source.RejectCount -= rejectCount })
		updateSource(store, table, newSource, func(source *sourceRecord) { source.RejectCount += rejectCount })
	}
}

// ListSources returns the sources of all tables.
func (m *Machine) ListSources(store kv.Reader) (sources []catalog.SourceStatus) {
	for _, t := range m.listTables() {
		prefix := newKey(sourcePrefix, uint64(t.getID()))
		for key, encoded := range kv.ScanPrefix(store, prefix) {
			record := decodeRecord[sourceRecord](encoded)
			sources = append(sources, catalog.SourceStatus{
				Table: t.getName(), Source: string(key[len(prefix):]), Freshness: record.Freshness, RejectCount: record.RejectCount,
			})
		}
	}
	return sources
}
