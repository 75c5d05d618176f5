package replication

import (
	"math"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
)

const (
	// maxAttempts bounds the extents that one group tries.
	maxAttempts = 6
	// retryDelay separates the attempts after the second, and doubles each time.
	retryDelay = 100 * time.Millisecond
	// checkDuration is how long a rejection makes a writer check identities first.
	// A rejection costs an extent, and retries tend to come in series.
	checkDuration = 10 * time.Minute
)

// stream writes one group at a time to a succession of extents.
//
// It never reuses a sequence number: unless a group is known to be committed, the
// extent is abandoned. It sends a group again only if it is known not to be committed:
// no commit was sent, or the catalog refused it and has sealed the extent.
type stream struct {
	writer   *shardWriter
	isStripe bool
	// isBusy is guarded by the node's mutex. The goroutine that set it owns extent.
	isBusy bool
	// extent is the last one opened, or nil.
	extent *openExtent
}

type openExtent struct {
	id       snapshot.ExtentID
	token    snapshot.Token
	replicas []catalog.Replica
	openTime time.Time
	// isAbandoned means that the extent takes no more groups. The next open seals it.
	isAbandoned bool
	batchCount  snapshot.Sequence
	recordCount uint64
	// maxTime is the newest record time, or math.MinInt64.
	maxTime int64
}

// writeGroup answers every batch of group.
func (s *stream) writeGroup(group []*pendingBatch) {
	node := s.writer.node
	var err error
	for failureCount, replicaFailureCount := 0, 0; len(group) > 0; {
		var isRetryable bool
		if group, isRetryable, err = s.attemptGroup(group, replicaFailureCount); err == nil {
			continue
		}
		if failureCount++; !isRetryable || failureCount == maxAttempts {
			break
		}
		if node.failures.hasFailedSince(s.extent.replicas, s.extent.openTime) { // A seal is no reason for a longer timeout.
			replicaFailureCount++
		}
		node.config.Logger.Warn("moving writes to a new extent", "shard", s.writer.key.shard, "error", err)
		if failureCount > 1 && clock.Sleep(node.ctx, retryDelay<<(failureCount-2)) != nil {
			break
		}
	}
	for _, pending := range group {
		node.finishBatch(pending, AppendResult{}, err)
	}
}

// attemptGroup answers the batches that it can, and returns the others. Without an
// error it has made progress: it answered a batch, or turned on the identity check.
func (s *stream) attemptGroup(group []*pendingBatch, failureCount int) (remaining []*pendingBatch, isRetryable bool, err error) {
	node := s.writer.node
	group = slices.DeleteFunc(group, func(pending *pendingBatch) bool {
		err := pending.ctx.Err()
		if err != nil {
			node.finishBatch(pending, AppendResult{}, err)
		}
		return err != nil
	})
	batches, deferred, err := s.maybeCheckIdentities(group)
	if err != nil || len(batches) == 0 {
		return slices.Concat(batches, deferred), false, err
	}
	group = slices.Concat(batches, deferred)
	commit := summarizeGroup(batches)
	if err := s.prepareExtent(commit); err != nil {
		return group, false, err
	}

	extent := s.extent
	if isRetryable, err := node.waitForAdmission(extent, batches); err != nil {
		return group, isRetryable, err
	}
	commit.Extent, commit.Start = extent.id, extent.batchCount
	extent.isAbandoned = true // Until the commit is confirmed.
	if isRetryable, err := node.replicateGroup(extent.replicas, encodeGroup(commit, extent.token, batches), failureCount); err != nil {
		return group, isRetryable, err
	}
	ctx, cancel := node.newCatalogContext()
	defer cancel()
	reply, err := node.commitGroup(ctx, commit, batches)
	switch {
	case err != nil:
		return group, false, err
	case reply.Status == catalog.Sealed:
		return group, true, errcode.New(errcode.ShardUnavailable, "the catalog sealed extent %d of shard %q", extent.id, s.writer.key.shard)
	case reply.Status == catalog.StaleDefinition:
		return group, false, errcode.New(errcode.NotFound, "table with ID %d no longer has the definition %s", s.writer.key.table, commit.Definition)
	case reply.Status == catalog.Moved:
		return node.finishBrokenBatches(group), false, nil
	case reply.Status == catalog.Rejected:
		s.writer.startChecking()
		batches, newlyDeferred := node.applyCheckResults(batches, reply.CheckResults)
		return slices.Concat(batches, newlyDeferred, deferred), false, nil
	}
	s.acknowledgeGroup(commit, batches, reply.StripeCount)
	return deferred, false, nil
}

func summarizeGroup(batches []*pendingBatch) *catalog.Group {
	commit := &catalog.Group{MinTime: math.MaxInt64, MaxTime: math.MinInt64, Definition: batches[0].definition}
	for _, pending := range batches {
		commit.Batches = append(commit.Batches, pending.summary)
		commit.MinTime, commit.MaxTime = min(commit.MinTime, pending.minTime), max(commit.MaxTime, pending.maxTime)
	}
	return commit
}

func encodeGroup(commit *catalog.Group, token snapshot.Token, batches []*pendingBatch) *store.Group {
	group := &store.Group{Extent: commit.Extent, Token: token, Start: commit.Start}
	for _, pending := range batches {
		group.Batches = append(group.Batches, pending.encoded)
	}
	return group
}

func (s *stream) acknowledgeGroup(commit *catalog.Group, batches []*pendingBatch, stripeCount int) {
	node, extent := s.writer.node, s.extent
	node.mu.Lock()
	s.writer.stripeCount = stripeCount
	node.mu.Unlock()
	extent.isAbandoned, extent.maxTime = false, max(extent.maxTime, commit.MaxTime)
	for _, pending := range batches {
		id := catalog.BatchID{Extent: extent.id, Sequence: extent.batchCount}
		extent.batchCount++
		extent.recordCount += pending.summary.RecordCount
		node.finishBatch(pending, AppendResult{Batch: id, RecordCount: pending.summary.RecordCount}, nil)
	}
	node.notifyCommit(extent.replicas, &commitNotice{Extent: extent.id, End: extent.batchCount})
}

// prepareExtent opens a new extent, unless the current one can take group.
func (s *stream) prepareExtent(group *catalog.Group) error {
	node, key := s.writer.node, s.writer.key
	options := catalog.ExtentOptions{Table: key.table, Shard: key.shard, IsStripe: s.isStripe, Definition: group.Definition}
	if extent := s.extent; extent != nil {
		mayFail := node.failures.hasFailedSince(extent.replicas, extent.openTime) || node.failures.isAtRisk(extent, node.GetWorkerID())
		if extent.canAppend(&node.config.Limits, group.MaxTime) && !mayFail {
			return nil
		}
		extent.isAbandoned, options.Replaces = true, extent.id
	}
	node.failures.waitForRound(node.ctx)
	node.failures.fillOptions(&options)
	ctx, cancel := node.newCatalogContext()
	defer cancel()
	reply, err := node.session.Load().OpenExtent(ctx, options)
	if errcode.Get(err) == errcode.ShardUnavailable && node.isDiskFull() {
		return errcode.New(errcode.DiskUnavailable, "disk of worker %s is full or failing: %w", node.config.Self.Name, err)
	} else if err != nil {
		return err
	}
	s.extent = &openExtent{id: reply.Extent, token: reply.Token, replicas: reply.Replicas, openTime: time.Now(), maxTime: math.MinInt64}
	return nil
}

// canAppend ends an extent when the records reach a new UTC day, so that a backfill
// also gets an extent per day. Late records end nothing; selectWriterLocked keeps earlier days out.
func (e *openExtent) canAppend(limits *Limits, maxTime int64) bool {
	isNewDay := e.maxTime != math.MinInt64 && getDay(maxTime) > getDay(e.maxTime)
	return !e.isAbandoned && !isNewDay && e.recordCount < limits.ExtentRecords && int(e.batchCount) < limits.ExtentBatches
}

// sealExtent ends the stream. If the catalog is unavailable, the worker's next registration seals the extent.
func (s *stream) sealExtent() {
	if s.extent == nil {
		return
	}
	node := s.writer.node
	ctx, cancel := node.newCatalogContext()
	defer cancel()
	if _, err := node.session.Load().SealExtent(ctx, s.extent.id); err != nil {
		node.config.Logger.Warn("sealing failed", "extent", s.extent.id, "error", err)
	}
}
