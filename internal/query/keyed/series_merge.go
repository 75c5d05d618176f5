package keyed

import (
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
)

// seriesMerger merges encoded series with the same key. It numbers their groups by their first occurrence.
type seriesMerger struct {
	Series
	// slots is an open-addressing table of group numbers plus one. It is at most half full.
	slots []uint32
	// column is the last one decoded, and groups has the group of each of its elements.
	column []uint64
	groups []uint32
}

const (
	// seriesGroupBytes is the memory of a group apart from its totals: its bucket, its slots, its scratch space, and what a rollup copies of it.
	seriesGroupBytes = 96
	// seriesTotalBytes is the memory of one total, with the spare capacity of its slices.
	seriesTotalBytes = 36
)

func (m *seriesMerger) reset(aggregateCount int) {
	// The next series is usually as long as the last one, and a table of that size spares it the growth.
	m.slots = m.slots[:min(len(m.slots), 2<<bits.Len(uint(len(m.Buckets))))]
	clear(m.slots)
	m.Buckets, m.Totals = m.Buckets[:0], resize(m.Totals, aggregateCount)
	for index := range m.Totals {
		m.Totals[index] = Totals{m.Totals[index].Sums[:0], m.Totals[index].IsNull[:0]}
	}
}

// reserveGroups makes room for extraCount more groups.
func (m *seriesMerger) reserveGroups(extraCount int) {
	m.Buckets = growByDoubling(m.Buckets, extraCount)
	groupCount := len(m.Buckets) + extraCount
	if 2*groupCount < len(m.slots) {
		return
	}
	m.slots = resize(m.slots, 4<<bits.Len(uint(groupCount)))
	clear(m.slots)
	for group, bucket := range m.Buckets {
		*m.findSlot(bucket) = uint32(group + 1)
	}
}

// findSlot returns the slot that refers to bucket, or the empty one that would. Consecutive numbers start at consecutive
// slots, which do not collide and share cache lines. After a collision, the step is an odd hash of the number.
func (m *seriesMerger) findSlot(bucket uint64) *uint32 {
	const goldenRatio = 0x9e3779b97f4a7c15
	for position := bucket; ; position += bucket*goldenRatio>>32 | 1 {
		if slot := &m.slots[position&uint64(len(m.slots)-1)]; *slot == 0 || m.Buckets[*slot-1] == bucket {
			return slot
		}
	}
}

// mergeGroups adds the columns of groupCount encoded groups.
func (m *seriesMerger) mergeGroups(reader *wire.Reader, groupCount int) error {
	m.reserveGroups(groupCount)
	m.column, m.groups = resize(m.column, groupCount), resize(m.groups, groupCount)
	if groupCount == 0 {
		return reader.Finish()
	}
	m.column[0] = reader.ReadUint()
	readColumn(reader, m.column[1:])
	bucket := uint64(0)
	for index, difference := range m.column {
		bucket += difference
		slot := m.findSlot(bucket)
		if *slot == 0 {
			m.Buckets = append(m.Buckets, bucket)
			*slot = uint32(len(m.Buckets))
		}
		m.groups[index] = *slot - 1
	}
	for index := range m.Totals {
		m.mergeTotals(reader, &m.Totals[index])
	}
	return reader.Finish()
}

func (m *seriesMerger) mergeTotals(reader *wire.Reader, totals *Totals) {
	oldCount, addedCount := len(totals.Sums), len(m.Buckets)-len(totals.Sums)
	sums, isNull := growByDoubling(totals.Sums, addedCount)[:len(m.Buckets)], growByDoubling(totals.IsNull, addedCount)[:len(m.Buckets)]
	for group := oldCount; group < len(sums); group++ {
		sums[group], isNull[group] = value.Int128{}, true
	}
	*totals = Totals{sums, isNull}
	column, groups := m.column, m.groups[:len(m.column)]
	readColumn(reader, column)
	for index, low := range column {
		sums[groups[index]] = sums[groups[index]].Add(value.Int128{Low: low})
	}
	if readRareColumn(reader, column) {
		for index, high := range column {
			sums[groups[index]].High += int64(high)
		}
	}
	hasNoNull := !readRareColumn(reader, column)
	for index, group := range groups {
		if hasNoNull || column[index] == 0 {
			isNull[group] = false
		}
	}
}
