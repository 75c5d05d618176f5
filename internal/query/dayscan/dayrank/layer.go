package dayrank

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/logbucket"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// layer is the exact histogram of each group, over all parts whose histograms have one grid.
type layer struct {
	grid  logbucket.Grid
	parts []*part

	// mu guards the rest while several parts are read. Its holder never waits.
	mu sync.Mutex
	// buckets has those that occur, in the order of their first occurrence. Doubles have too many others for a dense histogram.
	buckets []bucket
	// bucketIndexes[n-firstBucket] is 0, or 1 plus the index in buckets of the bucket with the number n.
	bucketIndexes []int32
	firstBucket   int64
	// counts[group][index] is the number of the group's values in buckets[index]. A slice may end before buckets does.
	counts [][]int64
	// lacksExtremes states that some cell had only its bucket, and so the extremes of buckets are incomplete.
	lacksExtremes bool
	// unreservedBytes is the memory that has been allocated since takeUnreservedBytes.
	unreservedBytes int64

	// order has the indexes of buckets in ascending order of their values. It is set once all parts have been read.
	order []int
	// values has the ascending values of the slots that have been loaded.
	values map[slot][]grouped.NumberCount
}

type bucket struct {
	number int64
	// extremes bounds the values of all groups. If it is a single value, no cell of values has to be read.
	extremes dayscan.Range
}

// slot is the values of one group in one bucket.
type slot struct{ group, bucketIndex int }

func newLayer(grid logbucket.Grid) *layer {
	first, last := grid.GetBucket(math.MinInt64), grid.GetBucket(math.MaxInt64)
	return &layer{grid: grid, firstBucket: first, bucketIndexes: make([]int32, last-first+1), values: map[slot][]grouped.NumberCount{}}
}

// findBucketLocked returns the index of a bucket, which it adds if it is new. Until a value is added, its extremes are empty.
func (l *layer) findBucketLocked(number int64) int {
	index := &l.bucketIndexes[number-l.firstBucket]
	if *index == 0 {
		l.buckets = append(l.buckets, bucket{number, dayscan.Range{Min: math.MaxInt64, Max: math.MinInt64}})
		*index = int32(len(l.buckets))
	}
	return int(*index - 1)
}

// growCountsLocked returns the counts of group, with an element for every bucket so far.
func (l *layer) growCountsLocked(group int) []int64 {
	if group >= len(l.counts) {
		l.counts = append(l.counts, make([][]int64, group+1-len(l.counts))...)
	}
	oldCapacity := cap(l.counts[group])
	l.counts[group] = append(l.counts[group], make([]int64, len(l.buckets)-len(l.counts[group]))...)
	l.unreservedBytes += 8 * int64(cap(l.counts[group])-oldCapacity)
	return l.counts[group]
}

// histogramCells is some cells, by column.
type histogramCells struct {
	groupRuns
	buckets, counts []int64
	// lows and highs bound the values of each cell. They are nil if only the buckets do.
	lows, highs []int64
}

// addCells returns the memory that the caller has to reserve.
func (l *layer) addCells(cells histogramCells) (byteCount int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	start := 0
	for run, end := range cells.ends {
		l.addCountsLocked(int(cells.groups[run]), cells.buckets[start:end], cells.counts[start:end])
		start = end
	}
	l.lacksExtremes = l.lacksExtremes || cells.lows == nil && len(cells.buckets) > 0
	for position := 0; position < len(cells.lows) && !l.lacksExtremes; position++ {
		extremes := &l.buckets[l.findBucketLocked(cells.buckets[position])].extremes
		extremes.Min, extremes.Max = min(extremes.Min, cells.lows[position]), max(extremes.Max, cells.highs[position])
	}
	byteCount, l.unreservedBytes = l.unreservedBytes, 0
	return byteCount
}

func (l *layer) addCountsLocked(group int, numbers, added []int64) {
	var counts []int64
	if group < len(l.counts) {
		counts = l.counts[group]
	}
	bucketIndexes, firstBucket := l.bucketIndexes, l.firstBucket
	for position, count := range added[:len(numbers)] {
		index := int(bucketIndexes[numbers[position]-firstBucket]) - 1
		if uint(index) >= uint(len(counts)) {
			index = l.findBucketLocked(numbers[position])
			counts = l.growCountsLocked(group)
		}
		counts[index] += count
	}
}

// finish follows the last call of addCells.
func (l *layer) finish() {
	for index := range l.buckets {
		extremes, bounds := &l.buckets[index].extremes, l.grid.GetBounds(l.buckets[index].number)
		if l.lacksExtremes {
			*extremes = bounds
		}
		extremes.Min, extremes.Max, l.order = max(extremes.Min, bounds.Min), min(extremes.Max, bounds.Max), append(l.order, index)
	}
	slices.SortFunc(l.order, func(a, b int) int { return cmp.Compare(l.buckets[a].number, l.buckets[b].number) })
}

// scanSlots yields the slots of group that have values, in ascending order, with their counts.
func (l *layer) scanSlots(group int) func(yield func(slot, uint64) bool) {
	return func(yield func(slot, uint64) bool) {
		if group >= len(l.counts) {
			return
		}
		counts := l.counts[group]
		for _, index := range l.order {
			if index < len(counts) && counts[index] > 0 && !yield(slot{group, index}, uint64(counts[index])) {
				return
			}
		}
	}
}

func (l *layer) countValues(group int) uint64 {
	if group >= len(l.counts) {
		return 0
	}
	return uint64(dayscan.SumNumbers(l.counts[group]))
}

// getValues returns nil if the values of a slot have to be loaded.
func (l *layer) getValues(target slot) []grouped.NumberCount {
	if extremes := l.buckets[target.bucketIndex].extremes; extremes.Min == extremes.Max {
		return []grouped.NumberCount{{Number: extremes.Min, Count: uint64(l.counts[target.group][target.bucketIndex])}}
	}
	return l.values[target]
}

// histogramReader converts the pages of one scan into histogramCells.
type histogramReader struct {
	groups *groupReader
	grid   logbucket.Grid
	// bucketShift converts the values of bucketColumn into buckets of grid.
	bucketShift uint8
	// The columns are -1 where the projection lacks them.
	countColumn, bucketColumn, valueColumn, minColumn, maxColumn int
	buckets                                                      []int64
}

// readHistogram calls add with the cells of each page of scan.
func (p *part) readHistogram(ctx context.Context, scan dayscan.Scan, add func(histogramCells)) {
	target := scan.Projection
	r := &histogramReader{
		groups: p.newGroupReader(target), grid: p.grid, countColumn: target.FindColumn(dayfile.CountKind, 0),
		bucketColumn: target.FindColumn(dayfile.BucketKind, p.source.ID), valueColumn: target.FindColumn(dayfile.ValueKind, p.source.ID),
		minColumn: target.FindColumn(dayfile.MinKind, p.source.ID), maxColumn: target.FindColumn(dayfile.MaxKind, p.source.ID),
	}
	if r.bucketColumn >= 0 && target.Columns[r.bucketColumn].Shift <= p.grid.Shift {
		r.bucketShift = p.grid.Shift - target.Columns[r.bucketColumn].Shift
	} else {
		r.bucketColumn = -1
	}
	scan.Pages.Scan(ctx, func(page *projection.Page) bool {
		add(r.readCells(ctx, page))
		return true
	})
}

func (r *histogramReader) readCells(ctx context.Context, page *projection.Page) (cells histogramCells) {
	cells.groupRuns, cells.counts = r.groups.readRuns(ctx, page), page.ReadColumn(r.countColumn)
	if r.valueColumn >= 0 {
		// In a scan of all value cells, most pages are one cell of the histogram. Their values are then not decoded.
		if bounds := page.GetBounds(r.valueColumn); len(cells.ends) == 1 && r.grid.GetBucket(bounds.Min) == r.grid.GetBucket(bounds.Max) {
			r.buckets = append(r.buckets[:0], r.grid.GetBucket(bounds.Min), dayscan.SumNumbers(cells.counts), bounds.Min, bounds.Max)
			cells.ends[0] = 1
			return histogramCells{groupRuns: cells.groupRuns, buckets: r.buckets[:1], counts: r.buckets[1:2], lows: r.buckets[2:3], highs: r.buckets[3:]}
		}
	}
	if r.minColumn >= 0 && r.maxColumn >= 0 {
		cells.lows, cells.highs = page.ReadColumn(r.minColumn), page.ReadColumn(r.maxColumn)
	} else if r.valueColumn >= 0 {
		cells.lows, cells.highs = page.ReadColumn(r.valueColumn), page.ReadColumn(r.valueColumn)
	}
	if r.bucketColumn >= 0 && r.bucketShift == 0 {
		cells.buckets = page.ReadColumn(r.bucketColumn)
		return cells
	}
	r.buckets = r.buckets[:0]
	if r.bucketColumn >= 0 {
		for _, number := range page.ReadColumn(r.bucketColumn) {
			r.buckets = append(r.buckets, number>>r.bucketShift)
		}
	} else {
		for _, number := range cells.lows {
			r.buckets = append(r.buckets, r.grid.GetBucket(number))
		}
	}
	cells.buckets = r.buckets
	return cells
}
