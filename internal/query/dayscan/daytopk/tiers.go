package daytopk

import (
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/topkscan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// tierReader reads the tiers of a day from the heaviest on, and keeps their totals between rounds.
type tierReader struct {
	*day
	cacheMemory *memory.Reservation
	// keyCells is the cells whose key is not NULL.
	keyCells *dayscan.Cover
	// tierBounds follows from knownMaxima. boundScans has the stored bounds that have not been read, with the shortest scan first.
	tierBounds
	knownMaxima maxima
	boundScans  []dayscan.Scan
	// nextScans is nil, or the cells of the first unread tier.
	nextScans *[]dayscan.Scan
	// untiered is nil until such cells have been found.
	untiered *untieredCells
	// rowScan is nil until a lookup has read the rows of keyCells.
	rowScan *topkscan.Totals
	// tiers has an element for each tier that has been read.
	tiers []readTier
	// scannedShare is the number of cells in the pages of the last tier that was read, divided by the records of that tier.
	scannedShare float64
}

// readTier is the matching keys of one tier.
type readTier struct {
	keys keyList
	// keyCount and matched describe all keys, also those that keys lacks. Each of those weighs at most droppedWeight, and keyCount may count it repeatedly.
	keyCount      int
	matched       cellTotal
	droppedWeight uint64
}

// isPartial reports whether keys were dropped. Only the heavier keys matter for the bounds, and hashing, sorting and merging the others
// costs more than reading them. A verification trusts a kept key of such a tier only if no other key has its hash.
func (t *readTier) isPartial() bool { return len(t.keys.hashes) < t.keyCount }

func newTierReader(ctx context.Context, source *day, cacheMemory *memory.Reservation) *tierReader {
	r := &tierReader{day: source, cacheMemory: cacheMemory, keyCells: source.selectKeys(false), knownMaxima: source.newUnknownMaxima()}
	r.tierBounds, r.boundScans = r.convertMaxima(&r.knownMaxima), source.findBoundScans(ctx, []int64{0})
	const maxEagerCellCount = 1 << 13
	r.maybeReadBounds(ctx, maxEagerCellCount>>r.sizeShift)
	return r
}

// maybeReadBounds reads the stored bounds that have at most maxCellCount cells, and reports whether there were any. Those
// of a pattern on the key have a cell for each zone, tier and tuple of dimensions, which can be more than the tiers that they would spare.
func (r *tierReader) maybeReadBounds(ctx context.Context, maxCellCount int) (hasRead bool) {
	for ; len(r.boundScans) > 0 && r.boundScans[0].Pages.CountCells() <= maxCellCount; r.boundScans, hasRead = r.boundScans[1:], true {
		r.knownMaxima.lower(&r.scanBounds(ctx, r.boundScans[0], []int64{0})[0])
	}
	r.tierBounds = r.convertMaxima(&r.knownMaxima)
	r.skipEmptyTiers()
	return hasRead
}

// findTierScans returns the cells of a tier.
func (r *tierReader) findTierScans(ctx context.Context, tier int) []dayscan.Scan {
	if tier < len(r.tiers) {
		return r.chooseTierScans(ctx, tier)
	}
	if r.nextScans == nil {
		r.nextScans = new(r.chooseTierScans(ctx, tier))
	}
	return *r.nextScans
}

// countNextCells returns the number of cells in the pages of the first unread tier, or else of the last tier. For untiered cells it returns their cost.
func (r *tierReader) countNextCells(ctx context.Context) int {
	tier := min(len(r.tiers), r.tierCount-1)
	scans := r.findTierScans(ctx, tier)
	if r.isUntiered(scans) {
		return r.estimateUntieredCost(tier)
	}
	return countCells(scans)
}

func (r *tierReader) release() {
	if r.releaseUntieredKeys(); r.rowScan != nil {
		r.rowScan.Close()
	}
	for index := range r.tiers {
		r.releaseKeys(&r.tiers[index].keys)
	}
}

func (r *tierReader) releaseKeys(keys *keyList) {
	r.unreserveKeys(len(keys.hashes))
	keys.release()
}

// countCompleteTiers returns the number of leading tiers of which all matching keys are known.
func (r *tierReader) countCompleteTiers() (count int) {
	for count < len(r.tiers) && !r.tiers[count].isPartial() {
		count++
	}
	return count
}

func (r *tierReader) isComplete() bool { return r.countCompleteTiers() == r.tierCount }

func (r *tierReader) countKeys() (count int) {
	for index := range r.tiers {
		count += r.tiers[index].keyCount
	}
	return count
}

func (r *tierReader) countDroppedKeys() int {
	count := r.countKeys()
	for index := range r.tiers {
		count -= len(r.tiers[index].keys.hashes)
	}
	return count
}

// getResidual returns a bound on the weight of the keys that tiers lacks.
func (r *tierReader) getResidual() uint64 {
	residual := r.residuals[len(r.tiers)]
	for index := range r.tiers {
		residual = max(residual, r.tiers[index].droppedWeight)
	}
	return residual
}

// getNextResidual returns what getResidual will after lowerResidual, unless a higher one is sufficient. That is less, unless it is 0 already.
func (r *tierReader) getNextResidual() uint64 {
	residual := r.getResidual()
	for tier := len(r.tiers); tier < r.tierCount; tier++ {
		if r.residuals[tier] < residual {
			return r.residuals[tier]
		}
	}
	// Dropping keys pays only while it leaves few of many.
	const residualDivisor, minDroppedRatio, minCellCount = 4, 16, 4096
	if r.tierCount == 1 || r.estimateNextCells() < float64(int(minCellCount)>>r.sizeShift) ||
		len(r.tiers) == r.tierCount && minDroppedRatio*len(r.tiers[r.tierCount-1].keys.hashes) > r.tiers[r.tierCount-1].keyCount {
		return 0
	}
	return (residual + residualDivisor/2) / residualDivisor
}

// estimateNextCells assumes that the scan of the next tier skips the same share of pages as the last one.
func (r *tierReader) estimateNextCells() float64 {
	tier := min(len(r.tiers), r.tierCount-1)
	return r.scannedShare * r.countRecords(tier, tier+1)
}

// retention states which keys of a tier are kept. The zero retention keeps all.
type retention struct {
	// If the tier has many keys, those that weigh at most needlessWeight are dropped. If more than maxKeyCount remain, so are those up to maxDroppedWeight.
	needlessWeight, maxDroppedWeight uint64
	maxKeyCount                      int
}

// lowerResidual reads better bounds, or the next tier, or those again from which too much was dropped. A residual of
// sufficientResidual would do for now. It keeps the keys between that and the new residual only if they fit spareBytes.
func (r *tierReader) lowerResidual(ctx context.Context, sufficientResidual uint64, spareBytes int64) {
	if len(r.boundScans) > 0 && r.maybeReadBounds(ctx, r.countNextCells(ctx)) {
		return
	}
	// Going below sufficientResidual would read the partial tiers again.
	residual := r.getNextResidual()
	if sufficientResidual < r.getResidual() && r.key.ListsSharedHashes {
		residual = max(residual, sufficientResidual)
	}
	kept := retention{maxDroppedWeight: residual, maxKeyCount: int(spareBytes / getListedKeyBytes(r.weight != nil))}
	if r.key.ListsSharedHashes {
		kept.needlessWeight = min(residual, sufficientResidual)
	}
	for tier := range r.tiers {
		if r.tiers[tier].droppedWeight <= residual {
			continue
		}
		// readTier may replace all tiers by the only one of the outlying rows.
		if r.readTier(ctx, tier, kept); r.isOutlying {
			return
		}
	}
	if r.residuals[len(r.tiers)] > residual {
		r.readTier(ctx, len(r.tiers), kept)
	}
}

// reserveKeys raises dayscan.ErrUnused if the memory cannot hold keyCount more totals. The segments can list any number of keys, in windows.
func (r *tierReader) reserveKeys(keyCount int) {
	if keyCount > 0 && !r.cacheMemory.MaybeGrow(int64(keyCount)*getListedKeyBytes(r.weight != nil)) {
		segment.RaiseReadError(dayscan.ErrUnused)
	}
}

// unreserveKeys never raises a failure, because Close runs outside of any round.
func (r *tierReader) unreserveKeys(keyCount int) {
	r.cacheMemory.Shrink(int64(keyCount) * getListedKeyBytes(r.weight != nil))
}

func (r *tierReader) skipEmptyTiers() {
	for len(r.tiers) < r.tierCount && r.isEmpty[len(r.tiers)] {
		r.tiers, r.nextScans = append(r.tiers, readTier{}), nil
	}
}

// readTier reads the next tier, or an earlier one again.
func (r *tierReader) readTier(ctx context.Context, tier int, kept retention) {
	scans := r.findTierScans(ctx, tier)
	if r.maybeSwitchToOutlying(ctx, countCells(scans)) {
		return
	}
	// A dropped key costs a lookup if it becomes a candidate, which takes as long as keeping some hundred.
	const maxHashedTextCount, maxNeedlessCount = 1 << 10, 1 << 13
	if !r.hasHashes(scans) && r.findStoredHashes(tier) == nil {
		kept.maxKeyCount = min(kept.maxKeyCount, maxHashedTextCount>>r.sizeShift)
	}
	read, totals, allowance := readTier{}, []keyTotal(nil), memory.NewAllowance(ctx)
	defer allowance.Release()
	defer func() { bufferpool.Put(totals) }()
	maxDroppedWeight := uint64(0)
	dropKeys := func(added []keyTotal) []keyTotal {
		return slices.DeleteFunc(added, func(total keyTotal) bool {
			isDropped := total.getWeight() <= maxDroppedWeight
			if isDropped {
				read.droppedWeight = max(read.droppedWeight, total.getWeight())
			}
			return isDropped
		})
	}
	addTotals := func(added []keyTotal) {
		for index := range added {
			read.matched.add(cellTotal{recordCount: added[index].recordCount, sum: int64(added[index].getWeight())})
		}
		if read.keyCount += len(added); maxDroppedWeight < kept.needlessWeight && read.keyCount > maxNeedlessCount>>r.sizeShift {
			maxDroppedWeight = kept.needlessWeight
			totals = dropKeys(totals)
		}
		if maxDroppedWeight > 0 {
			added = dropKeys(added)
		}
		if maxDroppedWeight < kept.maxDroppedWeight && len(totals)+len(added) > kept.maxKeyCount {
			maxDroppedWeight = kept.maxDroppedWeight
			totals, added = dropKeys(totals), dropKeys(added)
		}
		// The totals grow by doubling, and are then sorted.
		const copyCount = 3
		segment.RaiseReadError(allowance.Cover(int64(len(totals)+len(added)) * copyCount * keyTotalBytes))
		totals = append(bufferpool.Grow(totals, len(added)), added...)
	}
	switch {
	case r.isUntiered(scans):
		r.scanUntieredTotals(ctx, tier, addTotals)
	case kept.needlessWeight > 0 && r.prefersSketch(tier, scans):
		if matched, cellCount := r.scanHeavyTotals(ctx, tier, scans[0], kept.needlessWeight, addTotals); matched.recordCount > read.matched.recordCount {
			read.matched, read.keyCount, read.droppedWeight = matched, max(min(cellCount, int(r.key.Tiers[tier].KeyCount)), read.keyCount+1), max(read.droppedWeight, kept.needlessWeight)
		}
	default:
		r.scanTierTotals(ctx, scans, addTotals)
	}
	if tier == r.tierCount-1 && len(totals) == read.keyCount {
		r.releaseUntieredKeys()
	}
	r.reserveKeys(len(totals))
	if !r.isUntiered(scans) || tier == r.tierCount-1 {
		r.setHashes(ctx, tier, scans, totals)
	}
	if read.keys = newKeyList(totals, r.weight != nil); tier < len(r.tiers) {
		r.releaseKeys(&r.tiers[tier].keys)
		r.tiers[tier] = read
		return
	}
	r.tiers, r.nextScans, r.scannedShare = append(r.tiers, read), nil, float64(countCells(scans))/max(r.countRecords(tier, tier+1), 1)
	r.skipEmptyTiers()
}

func countCells(scans []dayscan.Scan) (cellCount int) {
	for _, each := range scans {
		cellCount += each.Pages.CountCells()
	}
	return cellCount
}

// readUntil reads whole tiers until isDone is true, or none is left.
func (r *tierReader) readUntil(ctx context.Context, isDone func() bool) {
	for !r.isComplete() && !isDone() {
		r.readTier(ctx, r.countCompleteTiers(), retention{})
	}
}

// findWeightAtRank returns about the rank-th largest weight in the tiers that have been read, or 0 if they have fewer keys.
func (r *tierReader) findWeightAtRank(rank int) uint64 {
	largest := cutoff.New(rank - 1)
	for index := range r.tiers {
		for _, sum := range r.tiers[index].keys.sums {
			largest.AddWeight(uint64(max(sum, 0)))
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
	var matched cellTotal
	for index := range r.tiers {
		matched.add(r.tiers[index].matched)
	}
	return uint64(float64(matched.recordCount) * factor), uint64(min(float64(matched.sum)*factor, math.MaxInt64))
}
