package state

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// retraction excludes Span from the snapshots at Revision and later.
type retraction struct {
	_        struct{} `cbor:",toarray"`
	Span     snapshot.Span
	Revision catalog.Revision
	Size     batchSize
}

// findRetraction returns the retraction that excludes a batch, or nil.
func (e *extent) findRetraction(sequence snapshot.Sequence) *retraction {
	index := sort.Search(len(e.Retractions), func(index int) bool { return e.Retractions[index].Span.End > sequence })
	if index < len(e.Retractions) && e.Retractions[index].Span.Start <= sequence {
		return &e.Retractions[index]
	}
	return nil
}

// retractBatches excludes ascending batches of e, and adds those that were still visible to result.
func (tx *transaction) retractBatches(e *extent, batches iter.Seq[sizedBatch], result *catalog.Retraction) {
	if e.ExpiredAt != 0 {
		return
	}
	var added []retraction
	for batch := range batches {
		if e.findRetraction(batch.sequence) != nil {
			continue
		}
		if len(added) == 0 || added[len(added)-1].Span.End != batch.sequence {
			added = append(added, retraction{Span: snapshot.Span{Start: batch.sequence}, Revision: tx.Revision})
		}
		last := &added[len(added)-1]
		last.Span.End = batch.sequence + 1
		last.Size.RecordCount += batch.size.RecordCount
		last.Size.RawBytes += batch.size.RawBytes
		result.BatchCount++
		result.RecordCount += batch.size.RecordCount
	}
	if len(added) > 0 {
		e.Retractions = append(e.Retractions, added...)
		slices.SortFunc(e.Retractions, func(a, b retraction) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
		tx.revealBatches(e, func(hidden hiddenBatch) bool { return e.findRetraction(hidden.Sequence) != nil })
		if tx.finishChange(e); !e.IsOpen && tx.version >= version4 {
			tx.announceExtent(e) // Its workers rebuild their day files.
		}
	}
}

// RetractBatch returns a catalog.Retraction, which is zero if the batch was already retracted. It includes the rejects of its request.
// The batch's identity stays in use, so that a late retry is refused and cannot store it again.
type RetractBatch struct {
	Table string          `cbor:"1,keyasint"`
	Batch catalog.BatchID `cbor:"2,keyasint"`
}

func (c *RetractBatch) apply(tx *transaction) (any, error) {
	t, err := tx.findTable(c.Table)
	if err != nil {
		return nil, err
	}
	e, sequence := tx.extents[c.Batch.Extent], c.Batch.Sequence
	if e == nil || e.Table != t.getID() || sequence >= e.Totals.BatchCount {
		return nil, errcode.New(errcode.NotFound, "table %q has no batch %d.%d", c.Table, c.Batch.Extent, sequence)
	}
	if err := tx.prepareLegacyRetraction(t, e, sequence); err != nil {
		return nil, err
	}
	result := tx.retractBatch(e, sequence)
	tx.indexFingerprint(t, c.Batch)
	if rejects := getRecord[catalog.BatchID](tx.store, newBatchRejectsKey(c.Batch)); rejects != nil && tx.extents[rejects.Extent] != nil {
		result.RejectCount = tx.retractBatch(tx.extents[rejects.Extent], rejects.Sequence).RecordCount
	}
	return result, nil
}

func (tx *transaction) retractBatch(e *extent, sequence snapshot.Sequence) (result catalog.Retraction) {
	for batch := range tx.listBatches(e) {
		if batch.sequence == sequence {
			tx.retractBatches(e, slices.Values([]sizedBatch{batch}), &result)
			break
		}
	}
	return result
}

// RetractLoad returns a catalog.Retraction. It includes the rejects of the load. The file can be loaded again, but only under
// another ID, because a request that its loader has abandoned may still be on its way.
type RetractLoad struct {
	Table string `cbor:"1,keyasint"`
	Load  string `cbor:"2,keyasint"`
}

func (c *RetractLoad) apply(tx *transaction) (any, error) {
	t, err := tx.findTable(c.Table)
	if err != nil {
		return nil, err
	}
	if len(c.Load) > catalog.MaxRejectsLoadIDBytes || tx.store.Get(newLoadKey(t.getID(), c.Load)) == nil {
		return nil, errcode.New(errcode.NotFound, "table %q has no load %q", c.Table, c.Load)
	}
	return tx.retractLoad(t.getID(), c.Load), nil
}

func (tx *transaction) retractLoad(table schema.TableID, load string) (result catalog.Retraction) {
	retracted := catalog.Load{ID: load}
	if record := getRecord[loadRecord](tx.store, newLoadKey(table, load)); record != nil {
		retracted, retracted.Attributes.Sample = record.Load, ""
	}
	result = tx.retractLoadBatches(table, load)
	tx.retractQuarantinedTime(tx.tables[table], load)
	if tx.version >= version3 {
		tx.store.Put(newRetractedLoadKey(table, load), wire.Marshal(&retracted))
		indexRetractedLoad(tx.store, table, &retracted)
		// Releases 0.1.0 and 0.2.0 stored the rejects as a load of the same ID.
		if rejects, err := tx.findTable(schema.GetRejectsTableName(tx.tables[table].getName())); err == nil {
			result.RejectCount += tx.retractLoadBatches(rejects.getID(), load).RecordCount
		}
	}
	return result
}

func newRetractedLoadKey(table schema.TableID, id string) []byte {
	return append(newKey(retractedLoadPrefix, uint64(table)), id...)
}

func (tx *transaction) retractLoadBatches(table schema.TableID, load string) (result catalog.Retraction) {
	deleteLoad(tx.store, table, load)
	var rejects catalog.Retraction
	for key := range kv.ScanPrefix(tx.store, newLoadExtentPrefix(table, load)) {
		if e := tx.extents[snapshot.ExtentID(getLastNumber(key))]; e != nil && e.Table == table {
			tx.retractBatches(e, tx.listLoadBatches(e, load), &result)
		} else if e != nil {
			tx.retractBatches(e, tx.listLoadBatches(e, catalog.GetRejectsLoadID(table, load)), &rejects)
		}
		tx.store.Delete(key)
	}
	result.RejectCount = rejects.RecordCount
	return result
}

// listLoadBatches yields the batches of e that belong to a load, or to a retracted one with the same ID.
func (tx *transaction) listLoadBatches(e *extent, load string) iter.Seq[sizedBatch] {
	return func(yield func(sizedBatch) bool) {
		for batch := range tx.listBatches(e) {
			if batch.load == load && !yield(batch) {
				return
			}
		}
	}
}
