package state

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// producerRecord says that exactly the sequence numbers from First to Last are committed. First <= 1.
type producerRecord struct {
	_           struct{} `cbor:",toarray"`
	First, Last uint64
}

// identityCheck classifies the batches of one group. Each batch sees the New ones before it.
type identityCheck struct {
	// pending holds the records of the New batches, on top of the store.
	pending kv.Overlay
	extents map[snapshot.ExtentID]*extent
	tables  map[schema.TableID]*table
	// tablesByName omits the dropped tables.
	tablesByName map[string]*table
	table        schema.TableID
	group        *catalog.Group
	now          int64
	// recordTime is the time of the records in pending. Only a commit needs to set it.
	recordTime int64
	// version is the format version of the command that is being applied.
	version int
	// lifetimeClock is Machine.getLifetimeClock at now.
	lifetimeClock int64
	// hasRefusals is header.HasRefusals.
	hasRefusals bool
	// replacements lists the New batches of loads that replace another.
	replacements []replacementBatch
	// visibilityChanges lists, in order, what the New batches do to early ranges.
	visibilityChanges []visibilityChange
}

func (m *Machine) newIdentityCheck(store kv.Reader, table schema.TableID, group *catalog.Group, now int64) *identityCheck {
	return &identityCheck{
		pending: kv.Overlay{Base: store}, extents: m.extents, tables: m.tables, tablesByName: m.tablesByName, table: table, group: group,
		now: now, recordTime: now, lifetimeClock: m.getLifetimeClock(now), version: formatVersion, hasRefusals: m.HasRefusals,
	}
}

// CheckBatches returns the check results that a commit of batches would get at time now.
func (m *Machine) CheckBatches(store kv.Reader, table schema.TableID, batches []catalog.BatchSummary, now time.Time) []catalog.IdentityCheckResult {
	results, _ := m.newIdentityCheck(store, table, &catalog.Group{Batches: batches}, now.UnixMicro()).classifyGroup()
	return results
}

func (c *identityCheck) classifyGroup() (results []catalog.IdentityCheckResult, areAllNew bool) {
	results, areAllNew = make([]catalog.IdentityCheckResult, len(c.group.Batches)), true
	for index := range c.group.Batches {
		batch := &c.group.Batches[index]
		id := catalog.BatchID{Extent: c.group.Extent, Sequence: c.group.Start + snapshot.Sequence(index)}
		switch batch.Identity.Kind {
		case catalog.ByKey:
			results[index] = c.classifyByKey(batch, id)
		case catalog.ByContent, catalog.ByShardContent:
			results[index] = c.classifyByContent(batch, id)
		case catalog.ByProducer:
			results[index] = c.classifyByProducer(batch, id)
		case catalog.ByLoad:
			results[index] = c.classifyByLoad(batch, id)
		}
		if retracted := c.findRetractedRequest(&batch.Identity); retracted != nil && results[index].Outcome == catalog.New {
			results[index] = c.classifyDuplicate(*retracted, 0)
		}
		if refusedAt := c.findLaterRefusal(&batch.Identity); refusedAt != 0 && results[index].Outcome == catalog.New {
			results[index] = catalog.IdentityCheckResult{Outcome: catalog.Conflict, RefusedAt: refusedAt}
		}
		if results[index].Outcome == catalog.New {
			c.attachBatchRejects(id, batch.Identity.Rejects)
		}
		areAllNew = areAllNew && results[index].Outcome == catalog.New
	}
	return results, areAllNew
}

func (c *identityCheck) storeIdentities(store kv.Writer) {
	for key, record := range c.pending.ListChanges() {
		if record == nil {
			store.Delete(key)
		} else {
			store.Put(key, record)
		}
	}
}

func (c *identityCheck) isInGroup(id catalog.BatchID) bool {
	return id.Extent == c.group.Extent && id.Sequence >= c.group.Start
}

func (c *identityCheck) newIdentityKey(identity *catalog.Identity) []byte {
	hash := identity.Hash
	if identity.Kind == catalog.ByShardContent {
		hash = xxh3.Hash128(append(hash[:], identity.Shard...)).Bytes()
	}
	key := append(append(newKey(identityPrefix, uint64(c.table)), byte(identity.Kind)), hash[:]...)
	if identity.Kind == catalog.ByProducer {
		key = appendNumbers(key, identity.Sequence)
	}
	return key
}

// findOriginal returns the record of the batch that is remembered under identity, or nil.
func (c *identityCheck) findOriginal(identity *catalog.Identity) *identityRecord {
	original := decodeIdentityRecord(c.pending.Get(c.newIdentityKey(identity)))
	if original == nil || original.isExpired(c.extents, c.lifetimeClock, c.version) {
		return nil
	}
	return original
}

// classifyRepeat returns the check result of a batch whose identity is remembered, or New.
func (c *identityCheck) classifyRepeat(batch *catalog.BatchSummary, description string) catalog.IdentityCheckResult {
	switch original := c.findOriginal(&batch.Identity); {
	case original == nil:
		return catalog.IdentityCheckResult{Outcome: catalog.New}
	case original.batch == refusedBatch:
		return catalog.IdentityCheckResult{Outcome: catalog.Conflict, Reason: description + " belongs to an INSERT that has failed"}
	case c.isInGroup(original.batch):
		return catalog.IdentityCheckResult{Outcome: catalog.Deferred}
	case !original.matchesKeyed(&batch.Identity):
		return catalog.IdentityCheckResult{
			Outcome: catalog.Conflict,
			Reason:  fmt.Sprintf("%s was already used for batch %s, which has different records", description, original.batch),
		}
	default:
		return c.classifyRemembered(original)
	}
}

func (c *identityCheck) classifyRemembered(original *identityRecord) catalog.IdentityCheckResult {
	result := c.classifyDuplicate(original.batch, original.recordCount)
	result.HasRejects = result.Outcome == catalog.Duplicate && original.hasRejects
	return result
}

// classifyDuplicate returns the check result of a batch that equals the committed batch original. If that one
// is retracted, an acknowledgement would promise records that no query sees. Storing them again would be
// wrong too, because the request may be a late retry of the very batch that was retracted.
func (c *identityCheck) classifyDuplicate(original catalog.BatchID, recordCount uint64) catalog.IdentityCheckResult {
	if retracted := c.findRetraction(original); retracted != nil {
		reason := fmt.Sprintf("the request repeats batch %s, which was retracted from the snapshots after %d; "+
			"to store its records again, send them with a new Idempotency-Key", original, retracted.Revision)
		return catalog.IdentityCheckResult{Outcome: catalog.Conflict, Reason: reason, IsRetracted: true}
	}
	return catalog.IdentityCheckResult{Outcome: catalog.Duplicate, Original: original, RecordCount: recordCount}
}

func (c *identityCheck) storeIdentity(batch *catalog.BatchSummary, id catalog.BatchID) {
	record := c.newIdentityRecord(batch, id)
	record.digest, record.requestDigest = batch.Identity.Digest, getRequestDigest(&batch.Identity)
	c.pending.Put(c.newIdentityKey(&batch.Identity), record.encode())
}

func (c *identityCheck) classifyByKey(batch *catalog.BatchSummary, id catalog.BatchID) catalog.IdentityCheckResult {
	result := c.classifyRepeat(batch, "the idempotency key")
	if result.Outcome == catalog.New {
		c.storeIdentity(batch, id)
	}
	return result
}

func (c *identityCheck) classifyByProducer(batch *catalog.BatchSummary, id catalog.BatchID) catalog.IdentityCheckResult {
	key, sequence := append(newKey(producerPrefix, uint64(c.table)), batch.Identity.Hash[:]...), batch.Identity.Sequence
	producer := getRecord[producerRecord](&c.pending, key)
	switch {
	case producer == nil && sequence > 1:
		return catalog.IdentityCheckResult{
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
		reason := fmt.Sprintf("producer sequence is %d; expected %d", sequence, producer.Last+1)
		return catalog.IdentityCheckResult{Outcome: catalog.Gap, Reason: reason}
	default:
		if result := c.classifyRepeat(batch, fmt.Sprintf("producer sequence %d", sequence)); result.Outcome != catalog.New {
			return result
		}
		// Calling it a duplicate would silently discard the batches of a producer that has restarted its numbering.
		return catalog.IdentityCheckResult{Outcome: catalog.Conflict, Reason: fmt.Sprintf(
			"producer sequence %d was committed too long ago to compare its records; the next is %d, or use another Producer-Id",
			sequence, producer.Last+1)}
	}
	c.pending.Put(key, wire.Marshal(producer))
	c.storeIdentity(batch, id)
	return catalog.IdentityCheckResult{Outcome: catalog.New}
}
