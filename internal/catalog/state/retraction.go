package state

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// retraction excludes Span from the snapshots at Revision and later.
type retraction struct {
	_        struct{} `cbor:",toarray"`
	Span     snapshot.Span
	Revision catalog.Revision
	Size     batchSize
}

type sizedBatch struct {
	sequence snapshot.Sequence
	size     batchSize
}

func (e *extent) isRetracted(sequence snapshot.Sequence) bool {
	index := sort.Search(len(e.Retractions), func(index int) bool { return e.Retractions[index].Span.End > sequence })
	return index < len(e.Retractions) && e.Retractions[index].Span.Start <= sequence
}

// retractBatches excludes ascending batches of e, which may be nil, and adds those that were still visible to result.
func (tx *transaction) retractBatches(e *extent, batches []sizedBatch, result *catalog.Retraction) {
	if e == nil || e.ExpiredAt != 0 {
		return
	}
	var added []retraction
	for _, batch := range batches {
		if e.isRetracted(batch.sequence) {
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
		tx.finishChange(e)
	}
}

// RetractBatch returns a catalog.Retraction, which is zero if the batch was already retracted.
// The batch's idempotency key stays in use.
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
	var result catalog.Retraction
	for _, encoded := range kv.ScanPrefix(tx.store, newKey(commitPrefix, uint64(e.ID))) {
		record := decodeRecord[commitRecord](encoded)
		if index := int(sequence - record.Before.BatchCount); index < len(record.Batches) {
			tx.retractBatches(e, []sizedBatch{{sequence: sequence, size: record.Batches[index]}}, &result)
			break
		}
	}
	return result, nil
}

// RetractLoad returns a catalog.Retraction. It also forgets the load, so that the file can be loaded again.
type RetractLoad struct {
	Table string `cbor:"1,keyasint"`
	Load  string `cbor:"2,keyasint"`
}

func (c *RetractLoad) apply(tx *transaction) (any, error) {
	t, err := tx.findTable(c.Table)
	if err != nil {
		return nil, err
	}
	loadKey := newLoadKey(t.getID(), c.Load)
	if len(c.Load) > catalog.MaxLoadIDBytes || tx.store.Get(loadKey) == nil {
		return nil, errcode.New(errcode.NotFound, "table %q has no load %q", c.Table, c.Load)
	}
	tx.store.Delete(loadKey)
	batchesByExtent := map[snapshot.ExtentID][]sizedBatch{}
	for key, encoded := range kv.ScanPrefix(tx.store, newLoadBatchPrefix(t.getID(), c.Load)) {
		id := parseLoadBatchKey(key)
		batchesByExtent[id.Extent] = append(batchesByExtent[id.Extent], sizedBatch{
			sequence: id.Sequence,
			size:     *decodeRecord[batchSize](encoded),
		})
		tx.store.Delete(key)
	}
	var result catalog.Retraction
	for id, batches := range batchesByExtent { // The extents are independent, so their order is irrelevant.
		tx.retractBatches(tx.extents[id], batches, &result)
	}
	return result, nil
}

func parseLoadBatchKey(key []byte) catalog.BatchID {
	suffix := key[len(key)-2*keyNumberBytes:]
	return catalog.BatchID{
		Extent:   snapshot.ExtentID(binary.BigEndian.Uint64(suffix)),
		Sequence: snapshot.Sequence(binary.BigEndian.Uint64(suffix[keyNumberBytes:])),
	}
}
