package state

import (
	"fmt"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// identityRecord remembers one batch for catalog.KeyLifetime.
type identityRecord struct {
	_           struct{} `cbor:",toarray"`
	Time        int64
	Digest      uint64
	Batch       catalog.BatchID
	RecordCount uint64
}

// producerRecord says that exactly the sequence numbers from First to Last are committed. First <= 1.
type producerRecord struct {
	_           struct{} `cbor:",toarray"`
	First, Last uint64
}

type loadRecord struct {
	Load            catalog.Load    `cbor:"1,keyasint"`
	LastBatch       catalog.BatchID `cbor:"2,keyasint"`
	LastRecordCount uint64          `cbor:"3,keyasint"`
}

func newLoadKey(table schema.TableID, id string) []byte {
	return append(newKey(loadPrefix, uint64(table)), id...)
}

// newLoadBatchPrefix returns the start of the keys of one load's batches.
func newLoadBatchPrefix(table schema.TableID, id string) []byte {
	return append(newKey(loadBatchPrefix, uint64(table), uint64(len(id))), id...)
}

// identityCheck classifies the batches of one group. Each batch sees the New ones before it.
type identityCheck struct {
	// pending holds the records of the New batches, on top of the store.
	pending kv.Overlay
	table   schema.TableID
	group   *catalog.Group
	now     int64
}

func newIdentityCheck(store kv.Reader, table schema.TableID, group *catalog.Group, now int64) *identityCheck {
	return &identityCheck{pending: kv.Overlay{Base: store}, table: table, group: group, now: now}
}

// CheckBatches returns the verdicts that a commit of batches would get at time now.
func CheckBatches(store kv.Reader, table schema.TableID, batches []catalog.BatchSummary, now time.Time) []catalog.Verdict {
	verdicts, _ := newIdentityCheck(store, table, &catalog.Group{Batches: batches}, now.UnixMicro()).classifyGroup()
	return verdicts
}

func (c *identityCheck) classifyGroup() (verdicts []catalog.Verdict, areAllNew bool) {
	verdicts, areAllNew = make([]catalog.Verdict, len(c.group.Batches)), true
	for index := range c.group.Batches {
		batch := &c.group.Batches[index]
		id := catalog.BatchID{Extent: c.group.Extent, Sequence: c.group.Start + snapshot.Sequence(index)}
		switch batch.Identity.Kind {
		case catalog.ByKey, catalog.ByContent:
			verdicts[index] = c.classifyByKey(batch, id)
		case catalog.ByProducer:
			verdicts[index] = c.classifyByProducer(batch, id)
		case catalog.ByLoad:
			verdicts[index] = c.classifyByLoad(batch, id)
		}
		areAllNew = areAllNew && verdicts[index].Outcome == catalog.New
	}
	return verdicts, areAllNew
}

func (c *identityCheck) storeIdentities(store kv.Writer) {
	for key, record := range c.pending.ListChanges() {
		store.Put(key, record)
	}
}

func (c *identityCheck) isInGroup(id catalog.BatchID) bool {
	return id.Extent == c.group.Extent && id.Sequence >= c.group.Start
}

func (c *identityCheck) newIdentityKey(identity *catalog.Identity) []byte {
	key := append(append(newKey(identityPrefix, uint64(c.table)), byte(identity.Kind)), identity.Hash[:]...)
	if identity.Kind == catalog.ByProducer {
		key = appendNumbers(key, identity.Sequence)
	}
	return key
}

// classifyRepeat returns the verdict on a batch whose identity is remembered, or New.
func (c *identityCheck) classifyRepeat(batch *catalog.BatchSummary, description string) catalog.Verdict {
	original := getRecord[identityRecord](&c.pending, c.newIdentityKey(&batch.Identity))
	switch {
	case original == nil || hasElapsed(catalog.KeyLifetime, original.Time, c.now):
		return catalog.Verdict{Outcome: catalog.New}
	case c.isInGroup(original.Batch):
		return catalog.Verdict{Outcome: catalog.Deferred}
	case original.Digest != batch.Identity.Digest:
		return catalog.Verdict{
			Outcome: catalog.Conflict,
			Reason:  fmt.Sprintf("%s was already used for batch %s, which has different records", description, original.Batch),
		}
	}
	return catalog.Verdict{Outcome: catalog.Duplicate, Original: original.Batch, RecordCount: original.RecordCount}
}

func (c *identityCheck) storeIdentity(batch *catalog.BatchSummary, id catalog.BatchID) {
	record := &identityRecord{Time: c.now, Digest: batch.Identity.Digest, Batch: id, RecordCount: batch.RecordCount}
	c.pending.Put(c.newIdentityKey(&batch.Identity), wire.Marshal(record))
}

func (c *identityCheck) classifyByKey(batch *catalog.BatchSummary, id catalog.BatchID) catalog.Verdict {
	verdict := c.classifyRepeat(batch, "the idempotency key")
	if verdict.Outcome == catalog.New {
		c.storeIdentity(batch, id)
	}
	return verdict
}

func (c *identityCheck) classifyByProducer(batch *catalog.BatchSummary, id catalog.BatchID) catalog.Verdict {
	key, sequence := append(newKey(producerPrefix, uint64(c.table)), batch.Identity.Hash[:]...), batch.Identity.Sequence
	producer := getRecord[producerRecord](&c.pending, key)
	switch {
	case producer == nil && sequence > 1:
		return catalog.Verdict{
			Outcome: catalog.Gap,
			Reason:  fmt.Sprintf("producer sequence is %d; expected 0 or 1 from a new producer", sequence),
		}
	case producer == nil:
		producer = &producerRecord{First: sequence, Last: sequence}
	case sequence < producer.First: // Batch 1 overtook batch 0.
		producer.First = sequence
	case sequence == producer.Last+1:
		producer.Last = sequence
	case sequence > producer.Last:
		return catalog.Verdict{Outcome: catalog.Gap, Reason: fmt.Sprintf("producer sequence is %d; expected %d", sequence, producer.Last+1)}
	default:
		if verdict := c.classifyRepeat(batch, fmt.Sprintf("producer sequence %d", sequence)); verdict.Outcome != catalog.New {
			return verdict
		}
		return catalog.Verdict{Outcome: catalog.Duplicate, RecordCount: batch.RecordCount}
	}
	c.pending.Put(key, wire.Marshal(producer))
	c.storeIdentity(batch, id)
	return catalog.Verdict{Outcome: catalog.New}
}

func (c *identityCheck) classifyByLoad(batch *catalog.BatchSummary, id catalog.BatchID) catalog.Verdict {
	next := batch.Identity.Load
	key := newLoadKey(c.table, next.ID)
	record := getRecord[loadRecord](&c.pending, key)
	isStored := record != nil
	if !isStored {
		record = &loadRecord{Load: catalog.Load{ID: next.ID, Name: next.Name}}
	}
	load := &record.Load
	switch {
	case load.Offset == next.StartOffset && (!isStored || strings.HasPrefix(load.Digest, next.StartDigest)):
	case isStored && c.isInGroup(record.LastBatch):
		return catalog.Verdict{Outcome: catalog.Deferred}
	case load.Offset == next.EndOffset && load.Digest == next.EndDigest:
		return catalog.Verdict{Outcome: catalog.Duplicate, Original: record.LastBatch, RecordCount: record.LastRecordCount}
	default:
		reason := fmt.Sprintf("batch at offset %d does not continue load %q, which is at offset %d", next.StartOffset, next.ID, load.Offset)
		return catalog.Verdict{Outcome: catalog.Conflict, Reason: reason}
	}
	load.Offset, load.Digest, load.RecordCount = next.EndOffset, next.EndDigest, load.RecordCount+batch.RecordCount
	record.LastBatch, record.LastRecordCount = id, batch.RecordCount
	c.pending.Put(key, wire.Marshal(record))
	batchKey := appendNumbers(newLoadBatchPrefix(c.table, next.ID), uint64(id.Extent), uint64(id.Sequence))
	c.pending.Put(batchKey, wire.Marshal(&batchSize{RecordCount: batch.RecordCount, RawBytes: batch.RawBytes}))
	return catalog.Verdict{Outcome: catalog.New}
}

// ListLoads returns the loads of a table whose IDs begin with idPrefix, sorted by ID.
func (m *Machine) ListLoads(store kv.Reader, tableName, idPrefix string) ([]catalog.Load, error) {
	t, err := m.findTable(tableName)
	if err != nil {
		return nil, err
	}
	var loads []catalog.Load
	for _, encoded := range kv.ScanPrefix(store, newLoadKey(t.getID(), idPrefix)) {
		loads = append(loads, decodeRecord[loadRecord](encoded).Load)
	}
	return loads, nil
}
