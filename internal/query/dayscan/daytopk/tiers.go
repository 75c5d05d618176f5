package daytopk

import (
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// tierReader reads the tiers of a day from the heaviest on, and keeps their totals between rounds.
type tierReader struct {
	*day
	cacheMemory *memory.Reservation
	// residuals[t] is at least the weight of every key in the tiers from t on. It has one more element than there are tiers, which is 0.
	residuals []uint64
	// isEmpty[t] states that the tier has no matching record.
	isEmpty []bool
	// tiers has the hashed totals of each tier that has been read, in ascending order of code.
	tiers    [][]keyTotal
	keyCount int
	// matched adds up all of tiers.
	matched cellTotal
	// scannedShare is the number of cells in the pages of the last tier that was read, divided by the records of that tier.
	scannedShare float64
}

func newTierReader(ctx context.Context, source *day, cacheMemory *memory.Reservation) *tierReader {
	r := &tierReader{day: source, cacheMemory: cacheMemory, isEmpty: make([]bool, source.tierCount)}
	counts, sums := source.readBounds(ctx)
	if r.residuals = make([]uint64, source.tierCount+1); source.weight == nil {
		copy(r.residuals, counts)
	} else {
		copy(r.residuals, sums)
	}
	for tier := range slices.Backward(r.isEmpty) {
		r.isEmpty[tier] = counts[tier] == 0
		r.residuals[tier] = max(r.residuals[tier], r.residuals[tier+1])
	}
	r.skipEmptyTiers()
	return r
}

// readBounds returns, for each tier, bounds on the count and on the positive sum that one key has in the matching records.
func (d *day) readBounds(ctx context.Context) (counts, sums []uint64) {
	counts = slices.Repeat([]uint64{math.MaxUint64}, d.tierCount)
	sums = slices.Clone(counts)
	for index := range d.Projections {
		bounds := &d.Projections[index]
		countColumn, sumColumn := bounds.FindColumn(dayfile.MaxCountKind, 0), -1
		if d.weight != nil {
			sumColumn = bounds.FindColumn(dayfile.MaxSumKind, d.weight.ID)
		}
		if d.tierCount == 1 || bounds.Ranked != d.key.ID || countColumn < 0 || !d.isWorthReading(bounds) {
			continue
		}
		pages := d.OpenProjection(bounds).FindPages(ctx, d.Filter.Translate(d.File, bounds).Outer)
		if d.lowerBounds(ctx, bounds, pages, countColumn, counts); sumColumn >= 0 {
			d.lowerBounds(ctx, bounds, pages, sumColumn, sums)
		}
	}
	return counts, sums
}

// isWorthReading is false for the bounds per cluster or per zone unless the filter selects among those.
func (d *day) isWorthReading(bounds *dayfile.Projection) bool {
	cluster := d.FindRole(dayfile.ClusterRole)
	return !slices.ContainsFunc(bounds.Columns, func(column dayfile.Column) bool {
		return (column.Kind == dayfile.ZoneKind || column.Kind == dayfile.CodeKind && cluster != nil && column.Source == cluster.ID) && !d.Filter.ReadsSource(column.Source)
	})
}

// lowerBounds reduces each of limits to what one column of pages proves. A key may have records in each cell of its zone, so those add up.
func (d *day) lowerBounds(ctx context.Context, bounds *dayfile.Projection, pages projection.PageList, column int, limits []uint64) {
	tierColumn, zoneColumn := bounds.FindColumn(dayfile.TierKind, d.key.ID), bounds.FindColumn(dayfile.ZoneKind, d.key.ID)
	byZone, largest := map[int64]*[dayfile.TierCount]uint64{}, make([]uint64, len(limits))
	pages.Scan(ctx, func(page *projection.Page) bool {
		weights := page.ReadColumn(column)
		for cell, tier := range page.ReadColumn(tierColumn) {
			zone := int64(0)
			if zoneColumn >= 0 {
				zone = page.ReadColumn(zoneColumn)[cell]
			}
			sums := byZone[zone]
			if sums == nil {
				sums = new([dayfile.TierCount]uint64)
				byZone[zone] = sums
			}
			sums[tier] = saturating.Add(sums[tier], uint64(weights[cell]))
			largest[tier] = max(largest[tier], sums[tier])
		}
		return true
	})
	for tier := range min(bounds.EndTier, len(limits)) {
		limits[tier] = min(limits[tier], largest[tier])
	}
}

func (r *tierReader) isComplete() bool { return len(r.tiers) == r.tierCount }

// getResidual returns a bound on the weight of the keys that have not been read.
func (r *tierReader) getResidual() uint64 { return r.residuals[len(r.tiers)] }

// getNextResidual returns what getResidual will after readNextTier.
func (r *tierReader) getNextResidual() uint64 { return r.residuals[min(len(r.tiers)+1, r.tierCount)] }

func (r *tierReader) skipEmptyTiers() {
	for !r.isComplete() && r.isEmpty[len(r.tiers)] {
		r.tiers = append(r.tiers, nil)
	}
}

// readNextTier raises dayscan.ErrUnused if the memory cannot hold the tier. The segments can list any number of keys, in windows.
func (r *tierReader) readNextTier(ctx context.Context) {
	tier := len(r.tiers)
	scans := r.findScans(ctx, r.keyCells, tier, tier+1)
	totals := r.sumCells(ctx, scans)
	if !r.cacheMemory.MaybeGrow(int64(len(totals)) * keyTotalBytes) {
		segment.RaiseReadError(dayscan.ErrUnused)
	}
	if len(scans) > 0 && scans[0].Projection.FindColumn(dayfile.HashKind, r.key.ID) < 0 {
		r.setHashes(ctx, tier, totals)
	}
	for index := range totals {
		r.matched.add(cellTotal{recordCount: totals[index].recordCount, sum: int64(totals[index].getWeight())})
	}
	r.tiers, r.keyCount, r.scannedShare = append(r.tiers, totals), r.keyCount+len(totals), 0
	for _, scan := range scans {
		r.scannedShare += float64(scan.Pages.CountCells()) / max(r.countRecords(tier, tier+1), 1)
	}
	r.skipEmptyTiers()
}

// readUntil reads tiers until isDone is true, or none is left.
func (r *tierReader) readUntil(ctx context.Context, isDone func() bool) {
	for !r.isComplete() && !isDone() {
		r.readNextTier(ctx)
	}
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
	// All keys with one stored hash are in the same tier, so a hash that has been found has no further key.
	foundHashes := make(map[keyhash.Hash]bool, len(found))
	for index := range found {
		foundHashes[found[index].hash] = r.hasher.DroppedBits == 0
	}
	ranges = slices.DeleteFunc(slices.Clone(ranges), func(hashes keyhash.Range) bool { return hashes.End == hashes.Start+1 && foundHashes[hashes.Start] })
	if len(ranges) == 0 {
		return found
	}
	index, unreadCells := r.findHashIndex(), r.scannedShare*r.countRecords(len(r.tiers), r.tierCount)
	if lookupCount := float64(len(ranges)) + getHashShare(ranges)*float64(r.key.DistinctCount); index == nil || unreadCells < lookupCount*cellsPerLookup {
		r.readUntil(ctx, func() bool { return false })
		return r.findReadKeys(selected)
	}
	found = append(found, r.lookUpKeys(ctx, index, ranges, func(tier int) bool { return tier >= len(r.tiers) && !r.isEmpty[tier] })...)
	slices.SortFunc(found, compareCodes)
	return found
}

func (r *tierReader) findReadKeys(selected *keyhash.RangeSet) (found []keyTotal) {
	for _, totals := range r.tiers {
		for index := range totals {
			if selected.Contains(totals[index].hash) {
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
