package state

import (
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// CommitGroups commits or refuses each group by itself, and returns a []*catalog.CommitReply.
type CommitGroups struct {
	Groups []*catalog.Group `cbor:"1,keyasint"`
}

func (c *CommitGroups) apply(tx *transaction) (any, error) {
	replies := make([]*catalog.CommitReply, len(c.Groups))
	for index, group := range c.Groups {
		tx.Revision++ // The key of a history chunk is unique only if each group has its own revision.
		replies[index] = tx.commitGroup(group)
	}
	return replies, nil
}

func (tx *transaction) commitGroup(group *catalog.Group) *catalog.CommitReply {
	e := tx.extents[group.Extent]
	if e != nil && uint64(group.Start)+uint64(len(group.Batches)) <= uint64(e.Totals.BatchCount) {
		// A writer never reuses a sequence number, so this is a retry of a committed group.
		return tx.acknowledgeCommit(e)
	}
	// A batch without times would be hidden from the start in an expired extent.
	if e == nil || !e.IsOpen || group.Start != e.Totals.BatchCount || e.isExpired(tx.tables[e.Table].getCutoff(tx.now)) {
		tx.sealExtent(e)
		return &catalog.CommitReply{Status: catalog.Sealed}
	}
	if tx.CheckDefinition(e.Table, group.Definition) != nil || tx.hasDroppedRejects(group) {
		tx.sealExtent(e)
		return &catalog.CommitReply{Status: catalog.StaleDefinition}
	}
	if tx.hasMoved(e.Table, group.Advance) {
		return &catalog.CommitReply{Status: catalog.Moved}
	}
	cutoff := tx.tables[e.Table].getCutoff(tx.now)
	check := tx.newIdentityCheck(tx.store, e.Table, group, tx.now)
	check.version = tx.version
	check.recordTime = tx.getIdentityTime()
	if results, areAllNew := check.classifyGroup(); !areAllNew || group.MinTime < cutoff {
		tx.sealExtent(e)
		return &catalog.CommitReply{Status: catalog.Rejected, CheckResults: addCutoff(results, cutoff)}
	}
	check.storeIdentities(tx.store)
	tx.recordLegacyIdentitiesEnd(tx.tables[e.Table])
	tx.appendGroup(e, group)
	tx.advanceStream(e.Table, group.Advance)
	tx.recordIDs(e, group.IDs)
	tx.applyVisibilityChanges(check.visibilityChanges)
	tx.applyReplacements(e, check.replacements)
	return tx.acknowledgeCommit(e)
}

func (tx *transaction) appendGroup(e *extent, group *catalog.Group) {
	tx.recordCommit(e, group.Batches)
	previousRecordCount := e.Totals.RecordCount
	for index, batch := range group.Batches {
		id := group.GetBatchID(index)
		tx.recordFailedChecks(tx.tables[e.Table], batch.Identity.FailedChecks, id)
		tx.storeFingerprint(computeFingerprint(&batch.Identity), id)
		e.Totals.RecordCount += batch.RecordCount
		e.Totals.RawBytes += batch.RawBytes
		switch batch.Identity.Kind {
		case catalog.ByKey, catalog.ByProducer:
			tx.unsweptKeyCount++
		case catalog.ByContent, catalog.ByShardContent:
			tx.unsweptKeyCount += 2
		}
	}

	e.Totals.BatchCount += snapshot.Sequence(len(group.Batches))
	if group.MinTime <= group.MaxTime {
		e.Totals.MinTime, e.Totals.MaxTime = min(e.Totals.MinTime, group.MinTime), max(e.Totals.MaxTime, group.MaxTime)
	}
	if e.FirstCommit == 0 {
		e.FirstCommit = tx.Revision
	}
	e.Time = tx.now
	tx.recordCommitTime(tx.tables[e.Table], group)
	tx.tables[e.Table].writeLoad.AddRecords(e.Writer, e.Totals.RecordCount-previousRecordCount, time.UnixMicro(tx.now))
	tx.finishChange(e)
}

// finishChange makes a commit, a retraction or an expiry visible to later snapshots.
func (tx *transaction) finishChange(e *extent) {
	e.ChangedAt = tx.Revision
	tx.saveExtent(e)
	tx.tables[e.Table].publishExtent(e)
}

func (tx *transaction) acknowledgeCommit(e *extent) *catalog.CommitReply {
	stripeCount := tx.tables[e.Table].writeLoad.GetStripeCount(e.Writer, e.IsStripe, tx.topology.CountAvailableWorkers())
	return &catalog.CommitReply{Status: catalog.Committed, StripeCount: stripeCount}
}
