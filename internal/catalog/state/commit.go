package state

import (
	"time"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

type batchSize struct {
	_                     struct{} `cbor:",toarray"`
	RecordCount, RawBytes uint64
}

// commitRecord is the undo record of one commit. The first one after a snapshot
// holds the extent's totals in that snapshot, so a snapshot copies nothing.
type commitRecord struct {
	_       struct{} `cbor:",toarray"`
	Before  totals
	Batches []batchSize
}

// CommitGroups commits or refuses each group by itself, and returns a []*catalog.CommitReply.
type CommitGroups struct {
	Groups []*catalog.Group `cbor:"1,keyasint"`
}

func (c *CommitGroups) apply(tx *transaction) (any, error) {
	replies := make([]*catalog.CommitReply, len(c.Groups))
	for index, group := range c.Groups {
		tx.Revision++ // The key of an undo record is unique only if each group has its own revision.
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
	if e == nil || !e.IsOpen || group.Start != e.Totals.BatchCount {
		tx.sealExtent(e)
		return &catalog.CommitReply{Status: catalog.Sealed}
	}
	check := newIdentityCheck(tx.store, e.Table, group, tx.now)
	if verdicts, areAllNew := check.classifyGroup(); !areAllNew {
		tx.sealExtent(e)
		return &catalog.CommitReply{Status: catalog.Rejected, Verdicts: verdicts}
	}
	check.storeIdentities(tx.store)
	tx.appendGroup(e, group)
	return tx.acknowledgeCommit(e)
}

func (tx *transaction) appendGroup(e *extent, group *catalog.Group) {
	record := commitRecord{Before: e.Totals, Batches: make([]batchSize, len(group.Batches))}
	for index, batch := range group.Batches {
		record.Batches[index] = batchSize{RecordCount: batch.RecordCount, RawBytes: batch.RawBytes}
		e.Totals.RecordCount += batch.RecordCount
		e.Totals.RawBytes += batch.RawBytes
	}
	tx.store.Put(newKey(commitPrefix, uint64(e.ID), uint64(tx.Revision)), wire.Marshal(&record))
	tx.sweepDebt += 1 + len(group.Batches)

	e.Totals.BatchCount += snapshot.Sequence(len(group.Batches))
	if group.MinTime <= group.MaxTime {
		e.Totals.MinTime, e.Totals.MaxTime = min(e.Totals.MinTime, group.MinTime), max(e.Totals.MaxTime, group.MaxTime)
	}
	if e.FirstCommit == 0 {
		e.FirstCommit = tx.Revision
	}
	e.Time = tx.now
	tx.tables[e.Table].writeLoad.AddRecords(e.Writer, e.Totals.RecordCount-record.Before.RecordCount, time.UnixMicro(tx.now))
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
