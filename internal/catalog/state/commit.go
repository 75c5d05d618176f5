package state

import (
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/errcode"
	"github.com/shardstat/shardstat/internal/snapshot"
	"github.com/shardstat/shardstat/internal/wire"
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

// Commit returns a *catalog.CommitReply.
type Commit struct{ catalog.Group }

func (c *Commit) apply(tx *transaction) (any, error) {
	e := tx.extents[c.Extent]
	end := uint64(c.Start) + uint64(len(c.Batches))
	switch {
	case e != nil && end <= uint64(e.Totals.BatchCount):
		// A writer never reuses a sequence number, so this is a retry of a committed group.
		return tx.acknowledgeCommit(e), nil
	case e == nil || !e.IsOpen:
		return &catalog.CommitReply{Status: catalog.Sealed}, nil
	case c.Start != e.Totals.BatchCount:
		return nil, errcode.New(errcode.Internal, "group starts at batch %d, but extent %d has %d batches", c.Start, e.ID, e.Totals.BatchCount)
	}
	check := newIdentityCheck(tx.store, e.Table, &c.Group, tx.now)
	if verdicts, areAllNew := check.classifyGroup(); !areAllNew {
		tx.sealExtent(e)
		return &catalog.CommitReply{Status: catalog.Rejected, Verdicts: verdicts}, nil
	}
	check.storeIdentities(tx.store)
	tx.appendGroup(e, &c.Group)
	return tx.acknowledgeCommit(e), nil
}

func (tx *transaction) appendGroup(e *extent, group *catalog.Group) {
	record := commitRecord{Before: e.Totals, Batches: make([]batchSize, len(group.Batches))}
	for index, batch := range group.Batches {
		record.Batches[index] = batchSize{RecordCount: batch.RecordCount, RawBytes: batch.RawBytes}
		e.Totals.RecordCount += batch.RecordCount
		e.Totals.RawBytes += batch.RawBytes
	}
	tx.store.Put(newKey(commitPrefix, uint64(e.ID), uint64(tx.Revision)), wire.Marshal(&record))
	tx.sweepDebt += len(group.Batches)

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
