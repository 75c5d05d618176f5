package keyed

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

// Series is the groups that differ only in their last key, a time bucket, and whose aggregates are all counts or sums of integers.
// It is one entry, whose key is the other keys, so those are sent and hashed once. In place of the entry's states it has:
//
//	group count | buckets | per aggregate: low halves, high halves, NULL flags
//
// Each of these is a column of one number per group, so that no loop over the groups has a branch that depends on the data:
//
//	width + hasBase | base, if hasBase | per group: the difference from base, in width bytes
type Series struct {
	// Buckets has the result of NumberBucket for each group, or NullBucket. They may be in any order.
	Buckets []uint64
	// Totals has one element per aggregate.
	Totals []Totals
}

// Totals is a count or a sum of integers for each of some groups. The sum of a group that IsNull is 0.
type Totals struct {
	Sums   []value.Int128
	IsNull []bool
}

// NullBucket is the number of the bucket of a NULL time.
const NullBucket = 0

// NumberBucket returns a number that identifies the bucket with the given start. Adjacent buckets have close numbers.
func NumberBucket(bucket *calendar.Bucket, start int64) uint64 {
	// The starts of two buckets differ by at least minDistance. A zone's offset changes by whole seconds.
	minDistance := bucket.Stride
	if bucket.Months > 0 || bucket.Zone != (calendar.ZoneReference{}) && bucket.Stride > calendar.Second {
		minDistance = calendar.Second
	}
	return uint64(start-math.MinInt64)/uint64(minDistance) + 1
}

// Slice returns the groups with start <= index < end. It reuses the memory of totals.
func (s *Series) Slice(start, end int, totals []Totals) Series {
	totals = totals[:0]
	for _, all := range s.Totals {
		totals = append(totals, Totals{all.Sums[start:end], all.IsNull[start:end]})
	}
	return Series{s.Buckets[start:end], totals}
}

// hasBase is added to the width of a column whose base is not 0.
const hasBase = 16

// SeriesWriter encodes one series at a time.
type SeriesWriter struct {
	writer wire.Writer
	column []uint64
}

// AddSeries adds series to entries. key has the cells of all keys but the bucket.
func (w *SeriesWriter) AddSeries(entries *Entries, key aggregate.GroupKey, series Series) {
	count := len(series.Buckets)
	w.writer.Buffer, w.column = w.writer.Buffer[:0], resize(w.column, count)
	w.writer.PutUint(uint64(count))
	w.putColumn(series.Buckets)
	for _, totals := range series.Totals {
		lows, highBits := w.column[:count], int64(0)
		for index, sum := range totals.Sums[:count] {
			lows[index], highBits = sum.Low, highBits|sum.High
		}
		w.putColumn(lows)
		w.putRareColumn(highBits != 0, func(group int) int64 { return totals.Sums[group].High })
		w.putRareColumn(slices.Contains(totals.IsNull, true), func(group int) int64 { return value.EncodeBoolean(totals.IsNull[group]) })
	}
	entries.addEncoded(key, w.writer.Buffer)
}

// resize returns elements with the given length, and arbitrary contents.
func resize[T any](elements []T, length int) []T { return slices.Grow(elements[:0], length)[:length] }

// putRareColumn is putColumn for numbers that are usually all 0, which !isUsed states.
func (w *SeriesWriter) putRareColumn(isUsed bool, getNumber func(group int) int64) {
	if !isUsed {
		w.writer.PutUint(0)
		return
	}
	for group := range w.column {
		w.column[group] = uint64(getNumber(group))
	}
	w.putColumn(w.column)
}

func (w *SeriesWriter) putColumn(numbers []uint64) {
	base, largest := numbers[0], numbers[0]
	for _, number := range numbers {
		base, largest = min(base, number), max(largest, number)
	}
	width := (bits.Len64(largest-base) + 7) / 8
	if base == 0 {
		w.writer.PutUint(uint64(width))
	} else {
		w.writer.PutUint(uint64(width + hasBase))
		w.writer.PutUint(base)
	}
	if width == 0 {
		return
	}
	// Each number is stored as a whole word, whose high bytes the next one overwrites.
	offset := len(w.writer.Buffer)
	buffer := slices.Grow(w.writer.Buffer, len(numbers)*width+8)[:offset+len(numbers)*width+8]
	for _, number := range numbers {
		binary.LittleEndian.PutUint64(buffer[offset:], number-base)
		offset += width
	}
	w.writer.Buffer = buffer[:offset]
}

// readColumn fills numbers, unless they are all 0.
func readColumn(reader *wire.Reader, numbers []uint64) (isZero bool) {
	header, base := reader.ReadUint(), uint64(0)
	if header == 0 {
		return true
	} else if header >= hasBase {
		base = reader.ReadUint()
	}
	width := int(min(header%hasBase, 8))
	data, mask := reader.ReadFixed(len(numbers)*width), uint64(math.MaxUint64)>>(64-8*width)
	for index := range numbers {
		if offset := index * width; offset+8 <= len(data) {
			numbers[index] = base + binary.LittleEndian.Uint64(data[offset:])&mask
			continue
		}
		var word [8]byte
		copy(word[:], data[min(index*width, len(data)):])
		numbers[index] = base + binary.LittleEndian.Uint64(word[:])&mask
	}
	return false
}

// readGroupCount fails reader unless it can hold that many distinct buckets.
func readGroupCount(reader *wire.Reader) int {
	count := reader.ReadUint()
	if count > uint64(reader.CountRemainingBytes()) {
		reader.Fail()
		return 0
	}
	return int(count)
}

func countSeriesGroups(lists []Entries) (groupCount int) {
	for index := range lists {
		reader := wire.NewReader(lists[index].Buffer)
		for range lists[index].Count {
			reader.ReadBytes()
			groupCount += readGroupCount(wire.NewReader(reader.ReadBytes()))
		}
	}
	return groupCount
}
