package daytopk

import (
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// tierReader reads the tiers of a day from the heaviest on, and keeps their totals between rounds.
type tierReader struct {
	*day
	cacheMemory *memory.Reservation
	// keyCells is the cells whose key is not NULL.
	keyCells *dayscan.Cover
	tierBounds
	// tiers has the hashed totals of each tier that has been read, in ascending order of code.
	tiers    [][]keyTotal
	keyCount int
	// preview is empty, or the heavier keys of the last tier while that is unread.
	preview tierPreview
	// matched adds up all of tiers.
	matched cellTotal
	// scannedShare is the number of cells in the pages of the last tier that was read, divided by the records of that tier.
	scannedShare float64
}

// tierPreview is the keys of a tier that weigh more than residual. The last tier has most keys of a day, and no stored hashes, so
// hashing and keeping only these usually suffices for the bounds. A verification ignores them: another key may have the same hash.
type tierPreview struct {
	totals   []keyTotal
	residual uint64
	// keyCount is the number of all matching keys of the tier.
	keyCount int
}

func newTierReader(ctx context.Context, source *day, cacheMemory *memory.Reservation) *tierReader {
	r := &tierReader{day: source, cacheMemory: cacheMemory, keyCells: source.selectKeys(false), tierBounds: source.readBounds(ctx, []int64{0})[0]}
	r.skipEmptyTiers()
	return r
}

func (r *tierReader) isComplete() bool { return len(r.tiers) == r.tierCount }

// getResidual returns a bound on the weight of the keys that listTotals lacks.
func (r *tierReader) getResidual() uint64 {
	if r.preview.keyCount > 0 {
		return r.preview.residual
	}
	return r.residuals[len(r.tiers)]
}

func (r *tierReader) listTotals() [][]keyTotal { return append(slices.Clip(r.tiers), r.preview.totals) }

// getNextResidual returns what getResidual will after lowerResidual, at most.
func (r *tierReader) getNextResidual() uint64 {
	if len(r.tiers) < r.tierCount-1 {
		return r.residuals[len(r.tiers)+1]
	}
	// A preview pays only while it drops most of many keys.
	const residualDivisor, minDroppedRatio, minCellCount = 4, 16, 4096
	if r.tierCount == 1 || r.estimateNextCells() < float64(int(minCellCount)>>r.sizeShift) || minDroppedRatio*len(r.preview.totals) > r.preview.keyCount {
		return 0
	}
	return (r.getResidual() + residualDivisor/2) / residualDivisor
}

// estimateNextCells assumes that the scan of the next tier skips the same share of pages as the last one.
func (r *tierReader) estimateNextCells() float64 {
	return r.scannedShare * r.countRecords(len(r.tiers), min(len(r.tiers)+1, r.tierCount))
}

// lowerResidual reads the next tier, or a longer preview of the last one.
func (r *tierReader) lowerResidual(ctx context.Context) {
	tier, preview := len(r.tiers), tierPreview{residual: r.getNextResidual()}
	if tier < r.tierCount-1 || preview.residual == 0 {
		r.readNextTier(ctx)
		return
	}
	scans := r.findScans(ctx, r.keyCells, tier, tier+1)
	r.scanTierTotals(ctx, scans, func(totals []keyTotal) {
		preview.keyCount += len(totals)
		preview.totals = append(preview.totals, slices.DeleteFunc(totals, func(total keyTotal) bool { return total.getWeight() <= preview.residual })...)
	})
	if preview.keyCount == 0 {
		r.tiers = append(r.tiers, nil)
		return
	}
	r.reserveKeys(len(preview.totals))
	r.setHashes(ctx, tier, scans, preview.totals)
	r.preview = preview
}

// reserveKeys raises dayscan.ErrUnused if the memory cannot hold keyCount more totals. The segments can list any number of keys, in windows.
func (r *tierReader) reserveKeys(keyCount int) {
	if !r.cacheMemory.MaybeGrow(int64(keyCount) * keyTotalBytes) {
		segment.RaiseReadError(dayscan.ErrUnused)
	}
}

func (r *tierReader) skipEmptyTiers() {
	for !r.isComplete() && r.isEmpty[len(r.tiers)] {
		r.tiers = append(r.tiers, nil)
	}
}

func (r *tierReader) readNextTier(ctx context.Context) {
	scans := r.findScans(ctx, r.keyCells, len(r.tiers), len(r.tiers)+1)
	if late := r.maybeChooseOutlying(ctx, scans); late != nil {
		late.readNextTier(ctx)
		*r = *late
		return
	}
	tier := len(r.tiers)
	totals := r.sumCells(ctx, scans)
	r.reserveKeys(len(totals))
	r.setHashes(ctx, tier, scans, totals)
	for index := range totals {
		r.matched.add(cellTotal{recordCount: totals[index].recordCount, sum: int64(totals[index].getWeight())})
	}
	r.tiers, r.keyCount, r.scannedShare = append(r.tiers, totals), r.keyCount+len(totals), float64(countCells(scans))/max(r.countRecords(tier, tier+1), 1)
	r.preview = tierPreview{}
	r.skipEmptyTiers()
}

// maybeChooseOutlying returns a reader that can replace r, if all its records are late, and are cheaper to read than scans.
// The bounds of the tiers describe the whole day, so they would lead far deeper than those few records need.
func (r *tierReader) maybeChooseOutlying(ctx context.Context, scans []dayscan.Scan) *tierReader {
	// A cell of the outlying rows usually has a key of its own, which costs more than a cell that the filter rejects.
	const costRatio = 4
	late := *r.day
	if late.cells = r.cells.MoveToOutlying(); r.isOutlying || late.cells == nil {
		return nil
	}
	late.tierCount, late.isOutlying = 1, true
	lateScans, isCovered := late.cells.FindScans(ctx, func(candidate *dayfile.Projection) (projection.Condition, bool) {
		return nil, late.hasTotals(candidate, dayfile.TierCount)
	})
	if !isCovered || costRatio*countCells(lateScans) > countCells(scans) {
		return nil
	}
	return newTierReader(ctx, &late, r.cacheMemory)
}

func countCells(scans []dayscan.Scan) (cellCount int) {
	for _, each := range scans {
		cellCount += each.Pages.CountCells()
	}
	return cellCount
}

// readUntil reads tiers until isDone is true, or none is left.
func (r *tierReader) readUntil(ctx context.Context, isDone func() bool) {
	for !r.isComplete() && !isDone() {
		r.readNextTier(ctx)
	}
}

// findWeightAtRank returns about the rank-th largest weight in the tiers that have been read, or 0 if they have fewer keys.
func (r *tierReader) findWeightAtRank(rank int) uint64 {
	largest := cutoff.New(rank - 1)
	for _, totals := range r.tiers {
		for index := range totals {
			largest.AddWeight(totals[index].getWeight())
		}
	}
	return largest.GetResidual()
}

// countRecords returns the number of records in the tiers [start, end), before the filter.
func (r *tierReader) countRecords(start, end int) (count float64) {
	if r.tierCount == 1 {
		return float64(end-start) * float64(r.RecordCount)
	}
	for _, tier := range r.key.Tiers[start:end] {
		count += float64(tier.RecordCount)
	}
	return count
}

// estimateTotal assumes that the filter keeps the same share of the unread tiers as of the others.
func (r *tierReader) estimateTotal() (recordCount, weight uint64) {
	factor := r.countRecords(0, r.tierCount) / max(r.countRecords(0, len(r.tiers)), 1)
	return uint64(float64(r.matched.recordCount) * factor), uint64(min(float64(r.matched.sum)*factor, math.MaxInt64))
}

// cellsPerLookup cells are read, added up and hashed in the time of one cold lookup in the hash index.
const cellsPerLookup = 256

// findKeys returns the totals of all keys whose hashes lie in ranges, which selected also describes, in ascending order of code.
func (r *tierReader) findKeys(ctx context.Context, ranges []keyhash.Range, selected *keyhash.RangeSet) (found []keyTotal) {
	found = r.findReadKeys(selected)
	if r.isComplete() {
		return found
	}
	foundHashes := make([]keyhash.Hash, len(found))
	for index := range found {
		foundHashes[index] = found[index].hash
	}
	ranges = r.removeFoundHashes(ranges, foundHashes)
	if len(ranges) == 0 {
		return found
	}
	if r.findHashIndex() == nil || r.isReadingCheaper(ctx, ranges) {
		r.readUntil(ctx, func() bool { return false })
		return r.findReadKeys(selected)
	}
	defer scan.ReserveScratch(ctx, lookupBytes*(len(ranges)+int(getHashShare(ranges)*float64(r.key.DistinctCount))))()
	for tier, keys := range r.lookUpHashes(ctx, ranges, len(r.tiers)) {
		if !r.isEmpty[tier] {
			found = append(found, r.sumTierKeys(ctx, r.keyCells, tier, keys)...)
		}
	}
	slices.SortFunc(found, compareCodes)
	return found
}

// isReadingCheaper compares the unread tiers with lookups of ranges.
func (r *tierReader) isReadingCheaper(ctx context.Context, ranges []keyhash.Range) bool {
	// A wide range has keys in every page of cells, and most of them may not match the filter.
	const maxLookedUpKeys = 1 << 16
	keyCount := getHashShare(ranges) * float64(r.key.DistinctCount)
	if keyCount > float64(int(maxLookedUpKeys)>>r.sizeShift) {
		return true
	}
	// Lookups that share a page of the index cost little more than one.
	pageCount := min(len(ranges), r.key.DistinctCount/intpack.MaxCount+1)
	maxCellCount := cellsPerLookup*float64(pageCount) + 2*keyCount
	// The estimate spares reading the directories of all pages. It is too low if only the heavy tiers have a better projection.
	return r.scannedShare*r.countRecords(len(r.tiers), r.tierCount) < maxCellCount &&
		float64(countCells(r.findScans(ctx, r.keyCells, len(r.tiers), r.tierCount))) < maxCellCount
}

func (r *tierReader) findReadKeys(selected *keyhash.RangeSet) (found []keyTotal) {
	for _, totals := range r.tiers {
		for index := range totals {
			if hash := totals[index].hash; selected.MayContain(hash) && selected.Contains(hash) {
				found = append(found, totals[index])
			}
		}
	}
	slices.SortFunc(found, compareCodes)
	return found
}

// getHashShare returns the fraction of all hashes that lie in ranges.
func getHashShare(ranges []keyhash.Range) (share float64) {
	for _, hashes := range ranges {
		share += float64(hashes.End-hashes.Start) / float64(keyhash.All.End)
	}
	return share
}
