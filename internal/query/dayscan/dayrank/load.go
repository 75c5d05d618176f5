package dayrank

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/dayscan/daygroup"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

const numberCountBytes = 16

// A slot gets an array with an element for each of its numbers if those are at most maxDenseLength, and denseLengthPerValue for each value.
const maxDenseLength, denseLengthPerValue = 1 << 22, 4

// valueCounter counts the values of one slot, in an array or in an open-addressing table that is at most half full.
type valueCounter struct {
	slot
	bounds dayscan.Range
	// An entry is in use if its count is not 0. A count is that of the cells plus 1, so that subtracting never empties an entry.
	entries   []grouped.NumberCount
	usedCount int
	// dense, unless it is nil, replaces entries. It has the count of each number of bounds.
	dense []uint64
}

func (c *valueCounter) findEntry(number int64) *grouped.NumberCount {
	const goldenRatio = 0x9e3779b97f4a7c15
	for position, _ := bits.Mul64(uint64(number^number>>32)*goldenRatio, uint64(len(c.entries))); ; position++ {
		if entry := &c.entries[position&uint64(len(c.entries)-1)]; entry.Number == number || entry.Count == 0 {
			return entry
		}
	}
}

// addValue returns the number of bytes by which c has grown. A negative count follows the cells that have its records.
func (c *valueCounter) addValue(number, count int64) (byteCount int64) {
	if c.dense != nil {
		c.dense[number-c.bounds.Min] += uint64(count)
		return 0
	}
	if 2*c.usedCount >= len(c.entries) {
		const minEntryCount = 16
		old := c.entries
		c.entries = make([]grouped.NumberCount, max(2*len(old), minEntryCount))
		for _, entry := range old {
			if entry.Count != 0 {
				*c.findEntry(entry.Number) = entry
			}
		}
		byteCount = numberCountBytes * int64(len(c.entries))
	}
	entry := c.findEntry(number)
	if entry.Count == 0 {
		*entry, c.usedCount = grouped.NumberCount{Number: number, Count: 1}, c.usedCount+1
	}
	entry.Count += uint64(count)
	return byteCount
}

// countDistinct returns at least the number of distinct values.
func (c *valueCounter) countDistinct() int {
	distinctCount := c.usedCount
	for _, count := range c.dense {
		distinctCount += int(min(count, 1))
	}
	return distinctCount
}

// listValues returns the values in ascending order, and the sum of their counts. distinctCount is the result of countDistinct.
func (c *valueCounter) listValues(distinctCount int) (values []grouped.NumberCount, valueCount uint64) {
	if c.dense != nil {
		// Each number is written, and the next one overwrites it unless it occurs. A branch would be mispredicted.
		values = make([]grouped.NumberCount, distinctCount+1)
		position := 0
		for offset, count := range c.dense {
			values[position] = grouped.NumberCount{Number: c.bounds.Min + int64(offset), Count: count}
			position, valueCount = position+int(min(count, 1)), valueCount+count
		}
		return values[:distinctCount], valueCount
	}
	order := make([]radix.Item, 0, 2*c.usedCount)
	for index, entry := range c.entries {
		if entry.Count > 1 {
			order = append(order, radix.Item{Key: uint64(entry.Number - c.bounds.Min), Index: uint32(index)})
		}
	}
	radix.Sort(order, order[len(order):2*len(order)])
	values = make([]grouped.NumberCount, len(order))
	for position, item := range order {
		values[position] = grouped.NumberCount{Number: c.entries[item.Index].Number, Count: c.entries[item.Index].Count - 1}
		valueCount += values[position].Count
	}
	return values, valueCount
}

// loader reads the values of some slots of one layer, from all its parts.
type loader struct {
	*layer
	// counters[group] has a counter for each requested slot of the group, in ascending order.
	counters [][]valueCounter

	// countersMu guards the entries of the counters. Its holder never waits.
	countersMu sync.Mutex
	memory     *memory.Reservation
}

// newLoader takes slots in any order, and with repetitions.
func newLoader(ctx context.Context, source *layer, slots []slot, scratch *memory.Reservation) *loader {
	l := &loader{layer: source, counters: make([][]valueCounter, len(source.counts)), memory: scratch}
	slices.SortFunc(slots, func(a, b slot) int {
		return cmp.Or(cmp.Compare(l.buckets[a.bucketIndex].number, l.buckets[b.bucketIndex].number), cmp.Compare(a.group, b.group))
	})
	for _, each := range slices.Compact(slots) {
		counter := valueCounter{slot: each, bounds: l.buckets[each.bucketIndex].extremes}
		if length := counter.bounds.Max - counter.bounds.Min + 1; length <= min(maxDenseLength, denseLengthPerValue*l.counts[each.group][each.bucketIndex]) {
			segment.RaiseReadError(scratch.Grow(ctx, 8*length))
			counter.dense = bufferpool.GetZeroed[uint64](int(length))
		}
		l.counters[each.group] = append(l.counters[each.group], counter)
	}
	return l
}

// readPart adds the values of one part to the counters.
func (l *loader) readPart(ctx context.Context, source *part) {
	groups := l.listGroups(source)
	scans := l.restrictCover(source, groups).ChooseScans(ctx, false, func(cover *dayscan.Cover) ([]dayscan.Scan, bool) {
		return source.FindDisjointScans(ctx, cover, func(operand *dayscan.Cover) ([]dayscan.Scan, bool) {
			return source.findValueScans(ctx, operand, func(target *dayfile.Projection) projection.Condition { return l.selectSlots(source, groups, target) })
		})
	})
	for _, scan := range scans.Added {
		reader := source.newGroupReader(scan.Projection)
		valueColumn, countColumn := scan.Projection.FindColumn(dayfile.ValueKind, source.source.ID), scan.Projection.FindColumn(dayfile.CountKind, 0)
		scan.Pages.Scan(ctx, func(page *projection.Page) bool {
			segment.RaiseReadError(l.memory.Grow(ctx, l.addValues(reader.readRuns(ctx, page), page.ReadColumn(valueColumn), page.ReadColumn(countColumn))))
			return true
		})
	}
	excluded := source.listExcluded(ctx)
	segment.RaiseReadError(l.memory.Grow(ctx, l.addValues(excluded.groupRuns, excluded.lows, excluded.counts)))
}

// listGroups returns the part's numbers of its groups that have a requested slot.
func (l *loader) listGroups(source *part) (groups []int64) {
	for group, taskGroup := range source.taskGroups {
		if taskGroup > 0 && int(taskGroup) <= len(l.counters) && len(l.counters[taskGroup-1]) > 0 {
			groups = append(groups, int64(group))
		}
	}
	return groups
}

// scanCounters yields the counters of a group of source. It copies none, because other parts are adding values to them.
func (l *loader) scanCounters(source *part, group int64) iter.Seq[*valueCounter] {
	return func(yield func(*valueCounter) bool) {
		counters := l.counters[source.taskGroups[group]-1]
		for index := range counters {
			if !yield(&counters[index]) {
				return
			}
		}
	}
}

// restrictCover keeps at least the cells of the requested slots of groups: those with any of their buckets and any of their keys.
func (l *loader) restrictCover(source *part, groups []int64) *dayscan.Cover {
	isRequested := make([]bool, len(l.buckets))
	var ranges []dayscan.Range
	for _, group := range groups {
		for counter := range l.scanCounters(source, group) {
			if !isRequested[counter.bucketIndex] {
				isRequested[counter.bucketIndex], ranges = true, append(ranges, l.grid.GetBounds(l.buckets[counter.bucketIndex].number))
			}
		}
	}
	cover, digits := source.Cover.RestrictValues(source.source, dayscan.NewRangeSet(ranges)), make([]int64, len(groups))
	for keyIndex := range source.Keys {
		for position, group := range groups {
			digits[position] = source.GetDigit(group, keyIndex)
		}
		cover = cover.Restrict(source.Keys[keyIndex].SelectDigits(digits))
	}
	return cover
}

// selectSlots returns nil unless target is sorted by the bucket and then by a key. Its pages of other slots can then be skipped.
func (l *loader) selectSlots(source *part, groups []int64, target *dayfile.Projection) projection.Condition {
	keyIndex := slices.IndexFunc(source.Keys, func(key daygroup.Key) bool {
		return target.FindColumn(dayfile.CodeKind, key.Source.ID) == 1
	})
	if keyIndex < 0 || target.FindColumn(dayfile.BucketKind, source.source.ID) != 0 {
		return nil
	}
	// A code has fewer than 32 bits.
	var prefixes []int64
	grid, codesByDigit := source.getGrid(target), source.Keys[keyIndex].ListCodes()
	for _, group := range groups {
		codes := []int64{source.GetDigit(group, keyIndex)}
		if codesByDigit != nil {
			codes = codesByDigit[codes[0]]
		}
		for counter := range l.scanCounters(source, group) {
			for number := grid.GetBucket(counter.bounds.Min); number <= grid.GetBucket(counter.bounds.Max); number++ {
				for _, code := range codes {
					prefixes = append(prefixes, number<<32|code)
				}
			}
		}
	}
	slices.Sort(prefixes)
	tuples := make([]int64, 0, 2*len(prefixes))
	for _, prefix := range slices.Compact(prefixes) {
		tuples = append(tuples, prefix>>32, int64(uint32(prefix)))
	}
	return projection.HasPrefix(2, tuples)
}

// findCounter returns nil if no requested slot of group has number.
func (l *loader) findCounter(group, number int64) *valueCounter {
	if int(group) >= len(l.counters) {
		return nil
	}
	counters := l.counters[group]
	for len(counters) > 1 {
		if half := len(counters) / 2; number < counters[half].bounds.Min {
			counters = counters[:half]
		} else {
			counters = counters[half:]
		}
	}
	if len(counters) == 0 || number < counters[0].bounds.Min || number > counters[0].bounds.Max {
		return nil
	}
	return &counters[0]
}

// addValues adds the cells that are in a requested slot, and returns the memory that the caller has to reserve.
func (l *loader) addValues(runs groupRuns, numbers, counts []int64) (byteCount int64) {
	l.countersMu.Lock()
	defer l.countersMu.Unlock()
	position := 0
	for run, end := range runs.ends {
		var counter *valueCounter
		for position < end {
			// The cells of one key and value are adjacent.
			number, count := numbers[position], counts[position]
			for position++; position < end && numbers[position] == number; position++ {
				count += counts[position]
			}
			if counter == nil || number < counter.bounds.Min || number > counter.bounds.Max {
				counter = l.findCounter(runs.groups[run], number)
			}
			if counter != nil {
				byteCount += counter.addValue(number, count)
			}
		}
	}
	return byteCount
}

// storeValues moves the counted values to the layer. A projection that contradicts the histogram fails the round.
func (l *loader) storeValues(ctx context.Context, cacheMemory *memory.Reservation) {
	for _, counters := range l.counters {
		for index := range counters {
			const slotBytes = 96
			counter := &counters[index]
			distinctCount := counter.countDistinct()
			segment.RaiseReadError(cacheMemory.Grow(ctx, slotBytes+numberCountBytes*int64(distinctCount)))
			values, valueCount := counter.listValues(distinctCount)
			if expected := uint64(l.counts[counter.group][counter.bucketIndex]); valueCount != expected {
				segment.RaiseReadError(fmt.Errorf("the day files have %d values in %v, but their histograms have %d", valueCount, counter.bounds, expected))
			}
			bufferpool.Put(counter.dense)
			l.values[counter.slot], counter.entries, counter.dense = values, nil, nil
		}
		dayscan.Yield(ctx)
	}
}
