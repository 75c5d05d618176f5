package keyed

import (
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// A series is the groups that differ only in their last key, a time bucket. It is one entry, whose key
// is the other keys, so those are sent and hashed once. In place of the entry's states it has:
//
//	group count | per group: bucket, then states
//
// A bucket is one of these headers, or headerSeconds plus its zigzag difference in seconds from the previous one.
const (
	headerNull = iota
	// headerMicroseconds is followed by the difference in microseconds.
	headerMicroseconds
	headerSeconds

	microsecondsPerSecond = 1e6
)

// Bucket is the start of a time bucket in microseconds. The zero Bucket is NULL.
type Bucket struct {
	Start   int64
	IsValid bool
}

// SeriesWriter encodes one series at a time.
type SeriesWriter struct {
	writer        wire.Writer
	previousStart int64
}

// StartSeries must be followed by groupCount calls of AddGroup, and then by FinishSeries.
func (w *SeriesWriter) StartSeries(groupCount int) {
	w.writer.Buffer, w.previousStart = w.writer.Buffer[:0], 0
	w.writer.PutCount(groupCount)
}

// AddGroup appends the group of one bucket. The buckets may be in any order.
func (w *SeriesWriter) AddGroup(bucket Bucket, aggregates []plan.Aggregate, states []aggregate.State) {
	difference := bucket.Start - w.previousStart
	switch seconds := difference / microsecondsPerSecond; {
	case !bucket.IsValid:
		w.writer.PutUint(headerNull)
	case seconds*microsecondsPerSecond == difference:
		w.writer.PutUint(headerSeconds + uint64(seconds<<1^seconds>>63))
	default:
		w.writer.PutUint(headerMicroseconds)
		w.writer.PutInt(difference)
	}
	w.previousStart = bucket.Start
	for index := range aggregates {
		states[index].Encode(&w.writer, &aggregates[index])
	}
}

// FinishSeries adds the series to entries. key has the cells of all keys but the bucket.
func (w *SeriesWriter) FinishSeries(entries *Entries, key aggregate.GroupKey) {
	entries.addEncoded(key, w.writer.Buffer)
}

func readBucket(reader *wire.Reader, previous Bucket) Bucket {
	switch header := reader.ReadUint(); header {
	case headerNull:
		return Bucket{}
	case headerMicroseconds:
		return Bucket{previous.Start + reader.ReadInt(), true}
	default:
		zigzag := header - headerSeconds
		return Bucket{previous.Start + (int64(zigzag>>1)^-int64(zigzag&1))*microsecondsPerSecond, true}
	}
}

func countSeriesGroups(lists []Entries) (groupCount int) {
	for index := range lists {
		reader := wire.NewReader(lists[index].Buffer)
		for range lists[index].Count {
			reader.ReadBytes()
			groupCount += wire.NewReader(reader.ReadBytes()).ReadCount()
		}
	}
	return groupCount
}

// series is the merge of encoded series with the same key. Its groups are numbered by their first occurrence.
type series struct {
	aggregates []plan.Aggregate
	buckets    []Bucket
	states     []aggregate.State
	// slots is an open-addressing table of group numbers plus one. It is at most a quarter full, which keeps its branches predictable.
	slots []uint32
}

// seriesGroupBytes is the memory of a group apart from its states: its bucket, its slots, and what a rollup copies of it.
const seriesGroupBytes = 80

func (s *series) reset() { s.buckets, s.states, s.slots = s.buckets[:0], s.states[:0], s.slots[:0] }

func (s *series) getStates(group int) []aggregate.State {
	return s.states[group*len(s.aggregates):][:len(s.aggregates)]
}

// reserveGroups makes room for extraCount more groups.
func (s *series) reserveGroups(extraCount int) {
	const slotsPerGroup, growthFactor = 4, 2
	s.buckets, s.states = growByDoubling(s.buckets, extraCount), growByDoubling(s.states, extraCount*len(s.aggregates))
	minSlotCount := slotsPerGroup * (len(s.buckets) + extraCount)
	if minSlotCount < len(s.slots) {
		return
	}
	slotCount := growthFactor << bits.Len(uint(minSlotCount))
	s.slots = slices.Grow(s.slots[:0], slotCount)[:slotCount]
	clear(s.slots)
	for group, bucket := range s.buckets {
		*s.findSlot(bucket) = uint32(group + 1)
	}
}

// findSlot returns the slot that refers to bucket, or the empty one that would.
func (s *series) findSlot(bucket Bucket) *uint32 {
	const goldenRatio = 0x9e3779b97f4a7c15
	hash := uint64(bucket.Start) * goldenRatio
	for position, _ := bits.Mul64((hash^hash>>32)*goldenRatio, uint64(len(s.slots))); ; position++ {
		if slot := &s.slots[position&uint64(len(s.slots)-1)]; *slot == 0 || s.buckets[*slot-1] == bucket {
			return slot
		}
	}
}

// mergeGroups adds groupCount encoded groups, for which there must be room.
func (s *series) mergeGroups(reader *wire.Reader, groupCount int) error {
	var bucket Bucket
	for range groupCount {
		bucket = readBucket(reader, bucket)
		slot := s.findSlot(bucket)
		if *slot == 0 {
			s.buckets = append(s.buckets, bucket)
			*slot = uint32(len(s.buckets))
			for range s.aggregates {
				s.states = append(s.states, aggregate.State{})
			}
		}
		for index, states := 0, s.getStates(int(*slot-1)); index < len(states); index++ {
			states[index].MergeEncoded(reader, &s.aggregates[index])
		}
	}
	return reader.Finish()
}
