package dedup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/replication"
)

// Record is what deduplication needs of one record.
type Record struct {
	ID value.Key
	// Time is catalog.NullTime if the record has none.
	Time int64
	// Index is the caller's number of the record.
	Index uint32
	// IsRejected marks a bad record. It repeats any earlier record with its ID, whereas a valid one repeats only a valid one.
	IsRejected bool

	hash uint64
}

// RecordBytes bounds the memory of a Claim per record, apart from the text of its ID: the
// Record, its copy for the check at the commit, up to three slots of a hashSet, and five indexes of a search.
const RecordBytes = 2*int64(unsafe.Sizeof(Record{})) + (3+5)*hashBytes

// Request is the records of one batch.
type Request struct {
	// Table is the definition that Records were parsed with, and Column has their IDs.
	Table  *schema.Table
	Column schema.ColumnID
	Shard  string
	// Records belongs to the Claim from the call on, and so does Memory, which covers it.
	Records []Record
	Memory  *memory.Reservation
}

// Claim is the new records of a request. Until Release, the worker's other requests with one of their IDs wait.
// As the replication.Condition of the batch with those records, it breaks if another worker stores such an ID first.
type Claim struct {
	shard   *shard
	table   *schema.Table
	column  schema.ColumnID
	records []Record
	// hashes has at least those of records.
	hashes hashSet
	memory *memory.Reservation
	// revision is that of shard at which records were found to be new.
	revision uint64
	isBroken bool
	// released is closed by Release.
	released    chan struct{}
	releaseOnce sync.Once
}

// Claim returns the records that repeat none of the shard, and no earlier one of request. If there is none, all IDs
// of request are committed. The error is errcode.NotFound if the table no longer has the request's definition.
func (x *Index) Claim(ctx context.Context, request Request) (_ *Claim, err error) {
	claim := &Claim{
		shard: x.retainShard(shardKey{table: request.Table.ID, name: request.Shard}), table: request.Table, column: request.Column,
		records: request.Records, hashes: newHashSet(len(request.Records)), memory: request.Memory, released: make(chan struct{}),
	}
	isClaimed := false
	defer func() {
		if !isClaimed {
			claim.Release()
		}
	}()
	if err := claim.removeRepeats(); err != nil {
		return nil, err
	}
	for {
		competitor, err := claim.tryRegister(ctx)
		if err != nil {
			return nil, err
		}
		if isClaimed = competitor == nil; isClaimed {
			return claim, nil
		}
		select {
		case <-competitor.released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// removeRepeats fills in the hashes, and removes the records that repeat an earlier one.
func (c *Claim) removeRepeats() error {
	hasEqualHashes := false
	for index := range c.records {
		record := &c.records[index]
		record.hash = c.shard.index.hashID(record.ID)
		hasEqualHashes = !c.hashes.add(record.hash) || hasEqualHashes
	}
	if !hasEqualHashes {
		return nil
	}
	const mapEntryBytes = 64
	if err := c.memory.TryGrow(mapEntryBytes * int64(len(c.records))); err != nil {
		return err
	}
	defer c.memory.Shrink(mapEntryBytes * int64(len(c.records)))
	isStoredByID := make(map[value.Key]bool, c.hashes.count)
	c.records = slices.DeleteFunc(c.records, func(record Record) bool {
		isStored, isPresent := isStoredByID[record.ID]
		isRepeat := isStored || isPresent && record.IsRejected
		isStoredByID[record.ID] = isStored || !record.IsRejected
		return isRepeat
	})
	return nil
}

// tryRegister removes the records that the shard has seen, and adds c to its claims. If another
// claim may have one of the IDs, it returns that instead, because its batch may yet fail.
func (c *Claim) tryRegister(ctx context.Context) (competitor *Claim, err error) {
	s := c.shard
	if err := s.stateLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.stateLock.Release(1)
	for _, other := range panics.CallLocked(&s.index.mu, func() []*Claim { return slices.Clone(s.claims) }) {
		for index := range c.records {
			if other.hashes.contains(c.records[index].hash) {
				return other, nil
			}
		}
	}
	isSeen, err := s.findSeen(ctx, &search{table: c.table, column: c.column, records: c.records})
	if err != nil {
		return nil, err
	}
	newRecords := c.records[:0]
	for index, record := range c.records {
		if !isSeen[index] {
			newRecords = append(newRecords, record)
		}
	}
	c.records, c.revision = newRecords, s.revision
	panics.RunLocked(&s.index.mu, func() { s.claims = append(s.claims, c) })
	return nil, nil
}

// ListRecords returns the new records in the order of the request. The caller must not change them.
func (c *Claim) ListRecords() []Record { return c.records }

// Release implements replication.Condition. It may be called more than once.
func (c *Claim) Release() {
	c.releaseOnce.Do(func() {
		s := c.shard
		panics.RunLocked(&s.index.mu, func() {
			s.claims = slices.DeleteFunc(s.claims, func(other *Claim) bool { return other == c })
			s.index.releaseShardLocked(s)
		})
		c.memory.Release()
		close(c.released)
	})
}

// IsBroken implements replication.Condition.
func (c *Claim) IsBroken() bool { return c.isBroken }

// CommitGroup implements replication.Condition. If another worker has moved the shard's position, the
// batches usually have other IDs than that worker's. They are then committed where they are, without another append.
func (c *Claim) CommitGroup(
	ctx context.Context, group *catalog.Group, conditions []replication.Condition, commit replication.CommitFunc,
) (*catalog.CommitReply, error) {
	s, claims := c.shard, make([]*Claim, len(conditions))
	for index, condition := range conditions {
		claims[index] = condition.(*Claim)
	}
	if err := s.commitLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.commitLock.Release(1)
	for hasMoved := false; ; hasMoved = true {
		// A call that has returned may still be encoding its group for another coordinator.
		attempt, nextPosition := *group, newPosition()
		err := s.prepareCommit(ctx, &attempt, claims, nextPosition, hasMoved)
		if err != nil || slices.ContainsFunc(claims, (*Claim).IsBroken) {
			s.releaseLease(ctx, claims[0].table, nextPosition)
			return &catalog.CommitReply{Status: catalog.Moved}, err
		}
		reply, err := commit(ctx, &attempt)
		if err != nil {
			s.releaseLease(ctx, claims[0].table, nextPosition)
			return nil, err
		}
		if reply.Status == catalog.Committed {
			s.observeCommit(ctx, &attempt, claims)
		}
		if reply.Status != catalog.Moved {
			return reply, nil
		}
	}
}

// releaseLease ends the lease that checkClaims may have taken, for which the shard's other writers wait. A commit that reaches the leader does so itself.
func (s *shard) releaseLease(ctx context.Context, table *schema.Table, nextPosition catalog.Position) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), catalog.StreamLeaseTimeout)
	defer cancel()
	// After a failure, the lease expires.
	_ = s.index.config.Catalog.ReleaseIDLease(ctx, &catalog.IDLease{Definition: table.ComputeDigest(), Shard: s.key.name, NextPosition: nextPosition})
}

// prepareCommit makes group conditional on a position at which the IDs of claims are new, or marks claims as broken.
func (s *shard) prepareCommit(ctx context.Context, group *catalog.Group, claims []*Claim, nextPosition catalog.Position, hasMoved bool) error {
	if err := s.stateLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.stateLock.Release(1)
	column := claims[0].column
	if hasMoved || slices.ContainsFunc(claims, func(claim *Claim) bool { return claim.revision != s.revision }) {
		if err := s.checkClaims(ctx, claims, nextPosition); err != nil {
			return err
		}
	}
	group.Advance = &catalog.Advance{Stream: catalog.GetIDStream(s.key.name), From: s.position, To: nextPosition}
	group.IDs = &catalog.IDCommit{Column: column, StartsGeneration: s.window.CountCurrentIDs() >= s.index.config.Tuning.WindowIDCount}
	for index, claim := range claims {
		// Requests with different columns can both be claimed while the shard is empty.
		if claim.column != column || s.window.Column != 0 && s.window.Column != column {
			claim.isBroken = true
		}
		claim.addRuns(&group.IDs.Runs, group, index)
	}
	return nil
}

// checkClaims catches up, and marks the claims that have an ID which the shard has seen by now.
func (s *shard) checkClaims(ctx context.Context, claims []*Claim, nextPosition catalog.Position) error {
	search := &search{table: claims[0].table, column: claims[0].column, nextPosition: nextPosition}
	claims = slices.DeleteFunc(slices.Clone(claims), func(claim *Claim) bool { return claim.column != search.column })
	for _, claim := range claims {
		search.records = append(search.records, claim.records...)
	}
	isSeen, err := s.findSeen(ctx, search)
	if errors.Is(err, ErrOtherColumn) {
		return nil // prepareCommit compares the columns.
	} else if err != nil {
		return err
	}
	for _, claim := range claims {
		claim.revision, claim.isBroken = s.revision, slices.Contains(isSeen[:len(claim.records)], true)
		isSeen = isSeen[len(claim.records):]
	}
	return nil
}

// addRuns adds to runs the claim's batch, which has the given index in group, and its batch of rejects.
func (c *Claim) addRuns(runs *catalog.IDRuns, group *catalog.Group, batchIndex int) {
	rejectsID := group.Batches[batchIndex].Identity.Rejects
	stored, rejected := catalog.NewIDRun(group.GetBatchID(batchIndex), false), catalog.NewIDRun(rejectsID, true)
	for index := range c.records {
		record, run := &c.records[index], &stored
		if record.IsRejected {
			run = &rejected
		}
		run.IDCount, run.MinTime, run.MaxTime = run.IDCount+1, min(run.MinTime, record.Time), max(run.MaxTime, record.Time)
	}
	// A batch without IDs is added too, so that its neighbors merge.
	if runs.Add(stored); rejectsID != (catalog.BatchID{}) {
		runs.Add(rejected)
	}
}

// observeCommit applies the worker's own commit to its view. If it cannot, the next commit fails its compare-and-set and catches up.
func (s *shard) observeCommit(ctx context.Context, group *catalog.Group, claims []*Claim) {
	if s.stateLock.Acquire(ctx, 1) != nil {
		return
	}
	defer s.stateLock.Release(1)
	if s.position == group.Advance.From { // Otherwise a refresh has seen the commit.
		s.position = group.Advance.To
		s.window.Apply(group.IDs)
		s.cacheCommit(claims, group.IDs.Runs)
	}
}
