package state

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// incompleteTag indexes the loads that are not complete or have a lease, so that the status does not read every load.
const incompleteTag = "incomplete"

type loadRecord struct {
	Load            catalog.Load    `cbor:"1,keyasint"`
	LastBatch       catalog.BatchID `cbor:"2,keyasint"`
	LastRecordCount uint64          `cbor:"3,keyasint"`
	// EarlyRanges are committed, but begin beyond Load.Offset.
	EarlyRanges []earlyRange `cbor:"4,keyasint,omitempty"`
	// HiddenRejects are the rejects of the stored ranges of an unfinished replacement.
	HiddenRejects []catalog.BatchID `cbor:"5,keyasint,omitempty"`
	// ChangeNumber is the number of the load's change in the feed of its attributes, or 0 if they name none.
	ChangeNumber uint64 `cbor:"370,keyasint,omitempty"`
}

func newLoadKey(table schema.TableID, id string) []byte {
	return append(newKey(loadPrefix, uint64(table)), id...)
}

// newLoadExtentPrefix returns the start of the keys that list the extents with batches of one load.
func newLoadExtentPrefix(table schema.TableID, id string) []byte {
	return append(newKey(loadExtentPrefix, uint64(table), uint64(len(id))), id...)
}

func newLoadExtentKey(table schema.TableID, id string, extent snapshot.ExtentID) []byte {
	return appendNumbers(newLoadExtentPrefix(table, id), uint64(extent))
}

// newLoadTagPrefix returns the start of the keys that list the loads with one tag.
func newLoadTagPrefix(table schema.TableID, tag string) []byte {
	return append(newKey(loadTagPrefix, uint64(table), uint64(len(tag))), tag...)
}

func listIndexedTags(attributes *catalog.LoadAttributes) []string {
	tags := slices.Clip(attributes.Tags)
	if attributes.State != catalog.LoadComplete || attributes.IsLeased {
		tags = append(tags, incompleteTag)
	}
	if attributes.FileID != "" {
		tags = append(tags, catalog.FormatFileTag(attributes.FileID))
	}
	if attributes.Log != "" {
		tags = append(tags, catalog.FormatLogTag(attributes.Source, attributes.Log))
	}
	return tags
}

func newConflict(format string, arguments ...any) catalog.IdentityCheckResult {
	return catalog.IdentityCheckResult{Outcome: catalog.Conflict, Reason: fmt.Sprintf(format, arguments...)}
}

func (c *identityCheck) classifyByLoad(batch *catalog.BatchSummary, id catalog.BatchID) catalog.IdentityCheckResult {
	next := batch.Identity.Load
	if next.IsRejects {
		return c.addRejects(batch, id)
	}
	record := getRecord[loadRecord](&c.pending, newLoadKey(c.table, next.ID))
	isStored := record != nil
	if !isStored {
		if c.pending.Get(newRetractedLoadKey(c.table, next.ID)) != nil {
			return newConflict("load %q was retracted or replaced; to store its records again, use another load ID", next.ID)
		}
		record = &loadRecord{Load: catalog.Load{ID: next.ID, Name: next.Name}}
	}
	switch load := &record.Load; {
	case load.Attributes.Replaces != "" && next.LacksAdminRole:
		return newConflict("load %q replaces load %q, so only the role admin can change it", next.ID, load.Attributes.Replaces)
	case load.Attributes.Replaces != "" && next.Partition != nil && c.version >= version5:
		// Only attributes may complete a replacement, because the audit line of the swap is written from them.
		return newConflict("load %q replaces load %q, so it cannot be a partition", next.ID, load.Attributes.Replaces)
	case slices.ContainsFunc(c.replacements, func(swap replacementBatch) bool { return swap.hasOffsetCondition && swap.replacedLoad == next.ID }):
		// An earlier batch of the group has checked the offset of the load, and would retract this batch with it.
		return catalog.IdentityCheckResult{Outcome: catalog.Deferred}
	case load.Offset == next.StartOffset && (!isStored || strings.HasPrefix(load.Digest, next.StartDigest)):
	case isStored && record.acceptsEarlyRange(next):
		return c.addEarlyRange(record, batch, id)
	case isStored && c.isInGroup(record.LastBatch):
		return catalog.IdentityCheckResult{Outcome: catalog.Deferred}
	case load.Offset == next.EndOffset && load.Digest == next.EndDigest:
		// The digest covers only the input, from which other options make other records.
		if c.version >= version5 && next.Attributes != nil && next.Attributes.Options != load.Attributes.Options {
			return newConflict("load %q has reached offset %d with other options", next.ID, load.Offset)
		}
		return c.classifyDuplicate(record.LastBatch, record.LastRecordCount)
	default:
		return newConflict("batch at offset %d does not continue load %q, which is at offset %d", next.StartOffset, next.ID, load.Offset)
	}
	return c.classifyNextRange(record, batch, id)
}

// classifyNextRange classifies a batch that begins at the end of its load.
func (c *identityCheck) classifyNextRange(record *loadRecord, batch *catalog.BatchSummary, id catalog.BatchID) catalog.IdentityCheckResult {
	next, attributes := batch.Identity.Load, record.Load.Attributes
	if next.Attributes != nil {
		attributes = *next.Attributes
	} else if next.EndTags != nil {
		attributes.Tags = applyEndTagUpdate(attributes.Tags, next.EndTags)
	}
	switch replaced, similar := attributes.Replaces, c.findLoadWithAbsentTag(next); {
	case similar != "" && c.isInGroup(getRecord[loadRecord](&c.pending, newLoadKey(c.table, similar)).LastBatch):
		return catalog.IdentityCheckResult{Outcome: catalog.Deferred}
	case similar != "":
		return newConflict("load %q has one of the absent_tags of load %q", similar, next.ID)
	case !c.hasHiddenRejects(next):
		return newMissingRejectsConflict(next)
	case c.mayRepeatAttachedRejects(next.ID):
		return newConflict("a loader of a later release has stored rejects of load %q, which this batch may repeat; upgrade shardstat ingest", next.ID)
	case slices.ContainsFunc(record.HiddenRejects, c.isDropped):
		return newConflict("the table of rejects was dropped with those of the unfinished load %q; undrop it, or retract that load and start it again", next.ID)
	case next.StartOffset == next.EndOffset && batch.RecordCount > 0:
		return newConflict("batch has %d records, but does not advance load %q", batch.RecordCount, next.ID)
	case replaced != record.Load.Attributes.Replaces && record.Load.RecordCount > 0:
		return newConflict("load %q has records, so the load that it replaces cannot change", next.ID)
	case replaced != "" && len(c.replacements) > 0:
		// The earlier batch may retract the same load, which this check could not see yet.
		return catalog.IdentityCheckResult{Outcome: catalog.Deferred}
	case replaced != "" && c.pending.Get(newLoadKey(c.table, replaced)) == nil:
		return newConflict("load %q replaces load %q, which has been retracted or replaced meanwhile; retract the former", next.ID, replaced)
	case replaced != "" && next.MaxReplacedOffset > 0:
		if old := getRecord[loadRecord](&c.pending, newLoadKey(c.table, replaced)); old.Load.Offset > next.MaxReplacedOffset {
			return c.classifyStaleReplacement(next, old)
		}
	}
	if result := c.checkClaim(next, &attributes); result.Outcome != catalog.New {
		return result
	}
	c.retractPendingRejects(next.ID)
	c.advanceLoad(record, attributes, batch, id)
	return catalog.IdentityCheckResult{Outcome: catalog.New}
}

// classifyStaleReplacement classifies a range whose MaxReplacedOffset is below the offset of replaced.
func (c *identityCheck) classifyStaleReplacement(next *catalog.LoadRange, replaced *loadRecord) catalog.IdentityCheckResult {
	if c.isInGroup(replaced.LastBatch) {
		return catalog.IdentityCheckResult{Outcome: catalog.Deferred}
	}
	return newConflict("load %q is at offset %d, beyond max_replaced_offset %d of load %q", replaced.Load.ID, replaced.Load.Offset, next.MaxReplacedOffset, next.ID)
}

// findLoadWithAbsentTag returns the ID of a load that violates next.AbsentTags, or "".
func (c *identityCheck) findLoadWithAbsentTag(next *catalog.LoadRange) string {
	if len(next.AbsentTags) == 0 {
		return ""
	}
	for _, load := range listLoads(&c.pending, c.table, catalog.LoadFilter{Tags: next.AbsentTags}) {
		if load.ID != next.ID && load.Offset > 0 {
			return load.ID
		}
	}
	return ""
}

func (c *identityCheck) advanceLoad(record *loadRecord, attributes catalog.LoadAttributes, batch *catalog.BatchSummary, id catalog.BatchID) {
	load, next, before := &record.Load, batch.Identity.Load, record.Load
	if attributes.Replaces != "" {
		isLast := attributes.State == catalog.LoadComplete
		c.replacements = append(c.replacements, replacementBatch{
			sizedBatch:   sizedBatch{sequence: id.Sequence, size: batchSize{RecordCount: batch.RecordCount, RawBytes: batch.RawBytes}, load: load.ID},
			replacedLoad: attributes.Replaces, isLast: isLast, hasOffsetCondition: next.MaxReplacedOffset > 0,
		})
		if isLast {
			attributes.Replaces = ""
		}
	}
	if next.Partition != nil {
		load.Partition = next.Partition.Apply(load.Partition, c.now)
		attributes.State = load.Partition.GetLoadState()
	}
	moveRejectCount(&c.pending, c.table, load, attributes.Source)
	if next.Attributes != nil || next.EndTags != nil || next.Partition != nil {
		setLoadTags(&c.pending, c.table, load.ID, &load.Attributes, &attributes)
		record.updateFeed(&c.pending, c.table, &attributes)
	}
	load.Offset, load.Digest, load.Attributes = next.EndOffset, next.EndDigest, attributes
	if load.LeaseRenewalTime = 0; attributes.IsLeased {
		load.LeaseRenewalTime = c.now
	}
	c.addRecords(load, next, batch.RecordCount)
	maybeDeriveLoadTags(&c.pending, c.table, load)
	if next.EndOffset > next.StartOffset {
		load.Freshness = catalog.Freshness{NewestTime: max(load.Freshness.NewestTime, min(next.NewestTime, c.now)), CommitTime: c.now}
		c.refreshSource(load)
	}
	if record.LastBatch.Extent != id.Extent {
		c.pending.Put(newLoadExtentKey(c.table, next.ID, id.Extent), nil)
	}
	record.LastBatch, record.LastRecordCount = id, batch.RecordCount
	c.attachRejects(record, next)
	c.appendEarlyRanges(record, next.Pipeline)
	updateTimeIndex(&c.pending, c.table, &before, load)
	updateDerivedKeys(&c.pending, c.table, &before, load)
	c.pending.Put(newLoadKey(c.table, load.ID), wire.Marshal(record))
}

func setLoadTags(store kv.Writer, table schema.TableID, id string, before, after *catalog.LoadAttributes) {
	oldTags, newTags := listIndexedTags(before), listIndexedTags(after)
	for _, tag := range oldTags {
		if !slices.Contains(newTags, tag) {
			store.Delete(append(newLoadTagPrefix(table, tag), id...))
		}
	}
	for _, tag := range newTags {
		if !slices.Contains(oldTags, tag) {
			store.Put(append(newLoadTagPrefix(table, tag), id...), []byte{})
		}
	}
}

// deleteLoad deletes a load's record and its entries in the indexes.
func deleteLoad(store kv.Writer, table schema.TableID, id string) {
	if record := getRecord[loadRecord](store, newLoadKey(table, id)); record != nil {
		setLoadTags(store, table, id, &record.Load.Attributes, &catalog.LoadAttributes{})
		record.updateFeed(store, table, &catalog.LoadAttributes{})
		updateTimeIndex(store, table, &record.Load, &catalog.Load{})
		updateDerivedKeys(store, table, &record.Load, &catalog.Load{})
		moveRejectCount(store, table, &record.Load, "")
		store.Delete(newLoadKey(table, id))
	}
}
