package dedup

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// ErrOtherColumn means that the shard's IDs are in another column than the request names.
var ErrOtherColumn = errors.New("the shard has another ID column")

// shard is a worker's view of the IDs of one shard.
type shard struct {
	index *Index
	key   shardKey
	// The mutex of index guards these three. No two of claims share an ID.
	userCount   int
	lastUseTime time.Time
	claims      []*Claim

	// commitLock admits one commit at a time, and precedes stateLock.
	commitLock *semaphore.Weighted
	// stateLock guards the fields below. It is held during lookups, but not during a commit.
	stateLock *semaphore.Weighted
	// window is the catalog's at position, apart from purges.
	position catalog.Position
	window   catalog.IDWindow
	// revision increases whenever window gains batches that were not checked against the claims.
	revision uint64
	// isExclusive predicts that position is current, because no other worker had moved it at the last refresh.
	isExclusive bool
	caches      map[uint64]*hashCache
}

// search is the question which of records the shard has seen.
type search struct {
	table   *schema.Table
	column  schema.ColumnID
	records []Record
	// nextPosition, if not 0, forces a refresh, and is its catalog.IDListRequest.NextPosition.
	nextPosition catalog.Position
}

// lookup is some records of a search, by index, that must be compared with the IDs of run.
type lookup struct {
	run     catalog.IDRun
	indexes []int
	// isArchived limits the comparison to the stored records that may have the same time.
	isArchived bool
}

// mayRepeat is false if record is new whatever IDs the run has.
func (l *lookup) mayRepeat(record *Record) bool {
	return (record.IsRejected || !l.run.IsRejects) && (!l.isArchived || l.run.MinTime <= record.Time && record.Time <= l.run.MaxTime)
}

// findSeen reports for each record whether the shard has its ID at s.position, which it may update.
// If any is seen, or there are none, that position was current during the call. The caller holds stateLock.
func (s *shard) findSeen(ctx context.Context, search *search) (isSeen []bool, err error) {
	request := &catalog.IDListRequest{
		Table: s.key.table, Definition: search.table.ComputeDigest(), Shard: s.key.name,
		MinTime: math.MaxInt64, MaxTime: math.MinInt64, NextPosition: search.nextPosition,
	}
	for index := range search.records {
		request.MinTime, request.MaxTime = min(request.MinTime, search.records[index].Time), max(request.MaxTime, search.records[index].Time)
	}
	isSeen = make([]bool, len(search.records))
	// The commit confirms that records are new. Nothing confirms an acknowledgement without one, so that needs the catalog's state.
	if s.isExclusive && search.nextPosition == 0 && len(search.records) > 0 && s.window.Column == search.column &&
		!s.window.HasPurgedIDs() && !s.window.MayHaveArchived(request.MinTime) && len(s.planWindowLookups(search.records)) == 0 {
		return isSeen, nil
	}
	listing, err := s.refresh(ctx, request)
	if err != nil {
		return nil, err
	}
	if s.window.Column != 0 && s.window.Column != search.column {
		return nil, ErrOtherColumn
	}
	lookups := append(s.planWindowLookups(search.records), planArchiveLookups(listing.Archived, search.records)...)
	// Lookups run in waves, so that the records which a retry repeats from the newest run are not sent to all others.
	for wave := range slices.Chunk(lookups, maxParallelReads) {
		if err := s.runLookups(ctx, listing, search, wave, isSeen); err != nil {
			return nil, err
		}
	}
	if s.window.HasPurgedIDs() {
		err = s.findPurged(ctx, search.records, isSeen)
	}
	return isSeen, err
}

// refresh catches up with the batches that other workers have committed.
func (s *shard) refresh(ctx context.Context, request *catalog.IDListRequest) (*catalog.IDListing, error) {
	listing, err := s.index.config.Catalog.ListIDs(ctx, request)
	if err != nil {
		return nil, err
	}
	if s.isExclusive = listing.Position == s.position; !s.isExclusive {
		s.revision++
	}
	s.position, s.window = listing.Position, listing.Window
	s.fillCaches(ctx, listing, !s.isExclusive)
	return listing, nil
}

// planWindowLookups returns the lookups in the window that the caches cannot spare, newest run first.
func (s *shard) planWindowLookups(records []Record) (lookups []lookup) {
	for _, generation := range s.listGenerations() {
		cache := s.getCache(generation.number)
		isComplete := len(generation.runs.Subtract(cache.covered)) == 0
		var indexes []int
		for index := range records {
			if !isComplete || cache.hashes.contains(records[index].hash) {
				indexes = append(indexes, index)
			}
		}
		for _, run := range slices.Backward(generation.runs) {
			if len(indexes) > 0 && run.IDCount > 0 {
				lookups = append(lookups, lookup{run: run, indexes: indexes})
			}
		}
	}
	return lookups
}

func planArchiveLookups(archived catalog.IDRuns, records []Record) (lookups []lookup) {
	if len(archived) == 0 {
		return nil
	}
	indexes := make([]int, len(records))
	for index := range indexes {
		indexes[index] = index
	}
	for _, run := range slices.Backward(archived) {
		lookups = append(lookups, lookup{run: run, indexes: indexes, isArchived: true})
	}
	return lookups
}

// runLookups sets the elements of isSeen for the records that lookups find.
func (s *shard) runLookups(ctx context.Context, listing *catalog.IDListing, search *search, lookups []lookup, isSeen []bool) error {
	group, ctx := panics.NewErrorGroupWithContext(ctx)
	foundByLookup := make([][]int, len(lookups))
	for lookupIndex, lookup := range lookups {
		group.Go(func() (err error) {
			foundByLookup[lookupIndex], err = s.index.findStoredIDs(ctx, listing, search, lookup, isSeen)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, index := range slices.Concat(foundByLookup...) {
		isSeen[index] = true
	}
	return nil
}
