package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// sourceRecord summarizes the loads of one source, so that the status does not read every load.
type sourceRecord struct {
	// CommitTime is that of the source's last commit, in Unix microseconds.
	CommitTime int64 `cbor:"2,keyasint,omitempty"`
	// RejectCount and AcceptedRejectCount are the sums of those fields of the loads.
	RejectCount         uint64 `cbor:"140,keyasint,omitempty"`
	AcceptedRejectCount uint64 `cbor:"141,keyasint,omitempty"`
}

func newSourceKey(table schema.TableID, source string) []byte {
	return append(newKey(sourcePrefix, uint64(table)), source...)
}

func getSourceRecord(store kv.Reader, table schema.TableID, source string) *sourceRecord {
	return cmp.Or(getRecord[sourceRecord](store, newSourceKey(table, source)), new(sourceRecord))
}

// updateSource does nothing for a load without a source.
func updateSource(store kv.Writer, table schema.TableID, source string, update func(*sourceRecord)) {
	if source == "" {
		return
	}
	record := getSourceRecord(store, table, source)
	update(record)
	store.Put(newSourceKey(table, source), wire.Marshal(record))
}

func (c *identityCheck) refreshSource(load *catalog.Load) {
	if load.Attributes.Replaces == "" {
		updateSource(&c.pending, c.table, load.Attributes.Source, func(source *sourceRecord) {
			source.CommitTime = load.Freshness.CommitTime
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

// moveRejectCount transfers the counts of load from its source to newSource. Either source may be empty.
func moveRejectCount(store kv.Writer, table schema.TableID, load *catalog.Load, newSource string) {
	if load.RejectCount == 0 || load.Attributes.Source == newSource {
		return
	}
	updateSource(store, table, load.Attributes.Source, func(source *sourceRecord) {
		source.RejectCount -= load.RejectCount
		source.AcceptedRejectCount -= load.AcceptedRejectCount
	})
	updateSource(store, table, newSource, func(source *sourceRecord) {
		source.RejectCount += load.RejectCount
		source.AcceptedRejectCount += load.AcceptedRejectCount
	})
}

// AcceptRejects has no result.
type AcceptRejects struct {
	Acceptance catalog.RejectAcceptance `cbor:"1,keyasint"`
}

func (c *AcceptRejects) apply(tx *transaction) (any, error) {
	t, err := tx.findTable(c.Acceptance.Table)
	if err != nil {
		return nil, err
	}
	for _, id := range slices.Sorted(maps.Keys(c.Acceptance.CountByLoad)) {
		key := newLoadKey(t.getID(), id)
		record := getRecord[loadRecord](tx.store, key)
		if record == nil {
			continue
		}
		load := &record.Load
		acceptedCount := max(load.AcceptedRejectCount, min(load.RejectCount, c.Acceptance.CountByLoad[id]))
		updateSource(tx.store, t.getID(), load.Attributes.Source, func(source *sourceRecord) {
			source.AcceptedRejectCount += acceptedCount - load.AcceptedRejectCount
		})
		load.AcceptedRejectCount = acceptedCount
		tx.store.Put(key, wire.Marshal(record))
	}
	if bound := c.Acceptance.ExpiredBefore; bound != nil {
		tx.clearMissingTimes(t, func(_ string, missingTime int64) bool { return missingTime < *bound })
	}
	return nil, nil
}

// ListSources returns the sources of all tables. It omits those whose loads are all retracted.
func (m *Machine) ListSources(store kv.Reader) (sources []catalog.SourceStatus) {
	for _, t := range m.listTables() {
		for _, load := range listFreshestLoads(store, t.getID()) {
			record := getSourceRecord(store, t.getID(), load.Attributes.Source)
			if load.Freshness.NewestTime != 0 { // Otherwise the commit time decides about staleness, so it must not be that of a retracted load.
				load.Freshness.CommitTime = max(load.Freshness.CommitTime, record.CommitTime)
			}
			sources = append(sources, catalog.SourceStatus{
				Table: t.getName(), Source: load.Attributes.Source, Freshness: load.Freshness,
				RejectCount: record.RejectCount, AcceptedRejectCount: record.AcceptedRejectCount,
			})
		}
	}
	return sources
}
