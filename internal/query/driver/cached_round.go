package driver

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/operation"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// A round is a pure function of its operation and its batches, and a batch never changes. So a round that repeats with
// a later window, or on a later snapshot, is divided into the pieces of package operation:
//
//	                           window
//	                 | edge |      middle      | edge |
//	checkpoint       | Edge |       Kept       | Edge |
//	later batches    |              Added             |
//
// The result of the kept piece is valid for every snapshot that has all its batches. Its key contains the encoded operation,
// which is all that a worker learns of a query. See journal/dashboards.md.
const (
	// The edges cost about as much as one segment, so a query needs defaultMinCachedRecords on each worker, or minCachedExtents.
	// With fewer records than that in the whole cluster, it is cheap in any case.
	defaultMinCachedRecords, minCachedExtents = 1 << 21, 4
	// Each hit reads the batches that were added since the checkpoint. A new entry shares a checkpoint of up to maxSharedAge,
	// and is computed again after maxUsedAge. Neither applies while no batch has been added.
	maxSharedAge, maxUsedAge = 5 * time.Minute, 2 * time.Hour
)

// CacheOptions lets a query use and leave partial results on its driver.
type CacheOptions struct {
	_ struct{} `cbor:",toarray"`
	// TimeColumn is the column that the times of the extents describe, or 0.
	TimeColumn schema.ColumnID
	// Partition is part of every key. Queries with different partitions cannot observe each other through the cache.
	Partition []byte
	// Seed is equal for the queries that differ only in their windows. It replaces whatever else would make their rounds differ.
	Seed uint32
	// Shape is equal for most queries that differ only in their filters.
	Shape uint8
}

// cacheUse is the state of one query with CacheOptions.
type cacheUse struct {
	// view has the extents of the query, whose newest record is at about newestTime.
	view       *view
	newestTime int64

	mu sync.Mutex
	// mayRepeat states that some round of the query is likely to repeat. Its other rounds then keep their results too.
	mayRepeat bool
	divisions []*pieceDivision
}

// pieceDivision divides the extents of a query among the pieces.
type pieceDivision struct {
	checkpoint     *checkpoint
	window, middle plan.Window
	// isValid states that the query has every batch of the kept piece, and at most half as many records more.
	isValid, hasGrown bool
	// allParts starts with the keptCount parts of operation.KeptPiece.
	allParts  []collective.Part
	keptCount int
}

// findMiddle returns the part of window that stays the same while window slides for up to an hour. Its bounds are those of the
// day files' time slots. seed chooses the moment at which it moves, or the results of all dashboards would expire together.
func findMiddle(window plan.Window, newestTime int64, seed uint32) (middle plan.Window, isFound bool) {
	const shortSlot, longSlot, maxTime = 5 * calendar.Minute, calendar.Hour, math.MaxInt64 / 4
	// A bound beyond maxTime is no bound of a dashboard, and stays as it is.
	start, end := max(window.Min, -maxTime), min(window.Max, newestTime, maxTime)
	if start > end {
		return middle, false
	}
	slot := longSlot
	if end-start < 10*longSlot {
		slot = shortSlot
	}
	roundDown := func(time int64) int64 { return time - (time%slot+slot)%slot }
	middle, phase := window, int64(seed)%slot
	if window.Min > -maxTime && window.Min%slot != 0 {
		middle.Min = roundDown(window.Min+phase) + slot
	}
	if window.Max < maxTime && (window.Max+1)%slot != 0 {
		middle.Max = roundDown(window.Max+phase) - slot - 1
	}
	return middle, middle.Min <= middle.Max && min(middle.Max, end)-max(middle.Min, start) >= (end-start)/2
}

// listEdges returns the times of window that middle lacks.
func listEdges(window, middle plan.Window) (edges []plan.Window) {
	if window.Min < middle.Min {
		edges = append(edges, plan.Window{Min: window.Min, Max: middle.Min - 1})
	}
	if middle.Max < window.Max {
		edges = append(edges, plan.Window{Min: middle.Max + 1, Max: window.Max})
	}
	return edges
}

// getSelection returns the argument of view.selectExtents for the kept piece. A filter without a bound also matches records without a time.
func getSelection(middle plan.Window) *plan.Window {
	if middle == plan.AllTimes {
		return nil
	}
	return &middle
}

// estimateRecords assumes that the records of an extent are spread evenly over its times.
func estimateRecords(extents []*extentView, window plan.Window) (recordCount float64) {
	minTick, maxTick := getTick(window.Min), getTick(window.Max)
	for _, extent := range extents {
		share := 1.0
		if extent.minTick <= extent.maxTick {
			share = float64(max(0, min(maxTick, extent.maxTick)-max(minTick, extent.minTick)+1)) / float64(extent.maxTick-extent.minTick+1)
		}
		recordCount += share * float64(extent.recordCount)
	}
	return recordCount
}

// roundUpCount returns a count of records from which to plan the rounds of a search. With the cache, it keeps only
// the four leading bits, so that the rounds rarely change during ingest.
func (e *execution) roundUpCount(count uint64) uint64 {
	if e.cache == nil {
		return count
	}
	return count | (1<<max(bits.Len64(count)-4, 0) - 1)
}

// enableCache applies Request.Cache, if the query is large enough.
func (e *execution) enableCache(current *view) {
	window := plan.AllTimes
	if e.request.Query.Window != nil {
		window = *e.request.Query.Window
	}
	if e.request.Cache == nil {
		return
	}
	recordCount, minCount := estimateRecords(e.extents, window), float64(e.service.config.MinCachedRecords)
	if len(e.extents) < minCachedExtents*e.whole.taskCount {
		recordCount *= float64(e.whole.largestTask) / float64(max(e.whole.recordCount, 1))
	}
	if recordCount < minCount {
		return
	}
	var newestTick int64
	for _, extent := range e.extents {
		newestTick = max(newestTick, extent.maxTick)
	}
	e.cache = &cacheUse{view: current, newestTime: newestTick * tickLength}
}

// divideAtCheckpoint returns the same division for all rounds of a search, so that they share their tasks.
func (e *execution) divideAtCheckpoint(base *checkpoint, window, middle plan.Window) *pieceDivision {
	for _, earlier := range e.cache.divisions {
		if earlier.checkpoint == base && earlier.window == window && earlier.middle == middle {
			return earlier
		}
	}
	d := &pieceDivision{checkpoint: base, window: window, middle: middle}
	e.cache.divisions = append(e.cache.divisions, d)
	kept := base.selectExtents(getSelection(middle))
	added, hasAllKept := listAddedParts(kept, e.extents)
	if !hasAllKept || len(kept) == 0 {
		return d
	}
	d.allParts, d.keptCount = listParts(kept), len(kept)
	edges := listEdges(window, middle)
	for index, extent := range kept {
		if slices.ContainsFunc(edges, func(edge plan.Window) bool { return extent.overlaps(&edge) }) {
			d.allParts = append(d.allParts, d.allParts[index])
			d.allParts[len(d.allParts)-1].Piece = operation.EdgePiece
		}
	}
	for _, part := range added {
		part.Piece = operation.AddedPiece
		d.allParts = append(d.allParts, part)
	}
	e.assignReaders(d.allParts)
	// An extent that overlaps only an edge is among the added ones, but has not grown.
	var keptRecordCount, currentRecordCount uint64
	for _, extent := range kept {
		keptRecordCount += extent.recordCount
	}
	for _, extent := range e.extents {
		if extent.overlaps(getSelection(middle)) {
			currentRecordCount += extent.recordCount
		}
	}
	d.hasGrown, d.isValid = currentRecordCount > keptRecordCount, currentRecordCount <= keptRecordCount+keptRecordCount/2
	return d
}

// assignReaders gives each of parts the replicas that its extent has in e.whole, which are current and start with its reader.
func (e *execution) assignReaders(parts []collective.Part) {
	position := 0
	for index := range parts {
		if e.whole.parts[position].Extent > parts[index].Extent {
			position = 0
		}
		for e.whole.parts[position].Extent != parts[index].Extent {
			position++
		}
		parts[index].Replicas = e.whole.parts[position].Replicas
	}
}

func (d *pieceDivision) isUsable(maxAge time.Duration) bool {
	return d.isValid && (!d.hasGrown || time.Since(d.checkpoint.createdAt) <= maxAge)
}

// chooseDivision returns nil if the round should run undivided. cached is nil unless it is the result of the division's kept piece.
func (e *execution) chooseDivision(key []byte, window, middle plan.Window) (_ *pieceDivision, cached *cachedResult) {
	results, table := e.service.results, e.request.Query.Table
	cached, mayRepeat := results.findResult(key, e.request.Cache.Shape)
	e.cache.mu.Lock()
	defer e.cache.mu.Unlock()
	// Most queries of an analyst never repeat, and should not pay for the division.
	if e.cache.mayRepeat = e.cache.mayRepeat || mayRepeat; !e.cache.mayRepeat {
		return nil, nil
	}
	if cached != nil {
		if division := e.divideAtCheckpoint(cached.checkpoint, window, middle); division.isUsable(maxUsedAge) {
			return division, cached
		}
	}
	if latest := results.findLatestCheckpoint(table); latest != nil {
		if division := e.divideAtCheckpoint(latest, window, middle); division.isUsable(maxSharedAge) {
			return division, nil
		}
	}
	if own := (&checkpoint{view: e.cache.view, table: table, createdAt: time.Now()}); results.canHold(own) {
		if division := e.divideAtCheckpoint(own, window, middle); division.isValid {
			return division, nil
		}
	}
	return nil, nil
}

// reduceWithCache is reduce for e.whole.
func (e *execution) reduceWithCache(ctx context.Context, round RoundStats, encoded []byte, replyBytes float64) ([][]byte, error) {
	options := e.request.Cache
	windowed, err := operation.DecodeWindowed(encoded, options.TimeColumn)
	if err != nil {
		return nil, err
	} else if windowed == nil {
		return e.reduceParts(ctx, e.whole.parts, round, encoded, replyBytes)
	}
	window := windowed.Filter.Window
	middle, hasMiddle := findMiddle(window, e.cache.newestTime, options.Seed)
	if !hasMiddle {
		return e.reduceParts(ctx, e.whole.parts, round, encoded, replyBytes)
	}
	keptOperation := windowed.Encode(middle)
	key := append(wire.Marshal([]any{e.request.Generation, e.request.Query.Table, options.TimeColumn, options.Partition}), keptOperation...)
	division, cached := e.chooseDivision(key, window, middle)
	if division == nil {
		return e.reduceParts(ctx, e.whole.parts, round, encoded, replyBytes)
	}
	operations, parts := [operation.PieceCount][]byte{operation.KeptPiece: keptOperation, operation.AddedPiece: encoded}, division.allParts
	if edges := listEdges(window, middle); len(edges) > 0 {
		operations[operation.EdgePiece] = windowed.Encode(edges...)
	}
	if cached != nil {
		operations[operation.KeptPiece], parts = nil, parts[division.keptCount:]
		round.Method += ", cached"
		e.markCached()
	}
	partials, err := e.reduceParts(ctx, parts, round, operation.EncodePieces(operations), replyBytes)
	if err != nil {
		return nil, err
	}
	results, err := operation.DecodePieceResults(partials)
	if err == nil && cached == nil {
		cached, err = e.keepResult(ctx, &cachedResult{key: string(key), checkpoint: division.checkpoint}, keptOperation, results.Kept)
	} else if err == nil {
		const copyCount = 4 // The partial result is copied, decoded, merged and encoded.
		err = memory.GetReservation(ctx).Grow(ctx, copyCount*int64(len(cached.partial)))
	}
	if err != nil {
		return nil, err
	}
	return append(results.Others, wire.Clone(cached.partial)), nil
}

// keepResult completes result with the merged partials, and offers it to the cache.
func (e *execution) keepResult(ctx context.Context, result *cachedResult, keptOperation []byte, partials [][]byte) (*cachedResult, error) {
	mergeMemory := e.root.NewReservation("the query's result on worker " + e.service.config.Self.Name)
	defer mergeMemory.Release()
	operator, err := e.service.executor.Decode(memory.WithReservation(ctx, mergeMemory), keptOperation)
	if err != nil {
		return nil, err
	}
	merged, err := operator.Merge(partials)
	if err == nil {
		result.partial = wire.Clone(merged)
		e.service.results.maybePutResult(result)
	}
	return result, err
}
