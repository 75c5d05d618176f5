package keyed

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

// Series is the groups that differ only in their last key, a time bucket, and whose aggregates are all counts or sums of integers.
// It is one entry, whose key is the other keys, so those are sent and hashed once. In place of the entry's states it has:
//
//	group count | first bucket | differences between the buckets | per aggregate: low halves, high halves, NULL flags
//
// The lists are bit-packed columns, so that no loop over the groups has a branch that depends on the data. Consecutive buckets take no bits.
// High halves and NULL flags are usually all 0, and so follow a flag that tells whether they are present.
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
	w.writer.PutUint(series.Buckets[0])
	for index, bucket := range series.Buckets[1:] {
		w.column[index] = bucket - series.Buckets[index]
	}
	putColumn(&w.writer, w.column[:count-1])
	for _, totals := range series.Totals {
		lows, highBits := w.column[:count], int64(0)
		for index, sum := range totals.Sums[:count] {
			lows[index], highBits = sum.Low, highBits|sum.High
		}
		putColumn(&w.writer, lows)
		w.putRareColumn(highBits != 0, func(group int) int64 { return totals.Sums[group].High })
		w.putRareColumn(slices.Contains(totals.IsNull, true), func(group int) int64 { return value.EncodeBoolean(totals.IsNull[group]) })
	}
	entries.addEncoded(key, w.writer.Buffer)
}

// resize returns elements with the given length, and arbitrary contents.
func resize[T any](elements []T, length int) []T { return slices.Grow(elements[:0], length)[:length] }

// putRareColumn is putColumn for numbers that are usually all 0, which !isUsed states.
func (w *SeriesWriter) putRareColumn(isUsed bool, getNumber func(group int) int64) {
	if w.writer.PutBool(isUsed); isUsed {
		for group := range w.column {
			w.column[group] = uint64(getNumber(group))
		}
		putColumn(&w.writer, w.column)
	}
}

// readRareColumn fills numbers, unless they are all 0.
func readRareColumn(reader *wire.Reader, numbers []uint64) (isUsed bool) {
	if isUsed = reader.ReadBool(); isUsed {
		readColumn(reader, numbers)
	}
	return isUsed
}

// readGroupCount fails reader unless it can hold that many distinct buckets.
func readGroupCount(reader *wire.Reader) int {
	count := reader.ReadUint()
	if count == 0 || count > blockLength*uint64(reader.CountRemainingBytes()) {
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
