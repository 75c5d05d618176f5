package keyed

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/narrowing"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// pairKey is the number of an outer group and then an argument. Its byte order is by group, and then by argument.
type pairKey []byte

const groupNumberBytes = 4

func (k pairKey) appendPair(group int, content []byte) pairKey {
	return append(binary.BigEndian.AppendUint32(k, uint32(group)), content...)
}

func (k pairKey) splitPair() (group int, content []byte) {
	return int(binary.BigEndian.Uint32(k)), k[groupNumberBytes:]
}

// pairCounts has the number of rows of each distinct pairKey.
type pairCounts struct {
	keys   keyindex.Index
	counts []uint64
}

func (p *pairCounts) addCount(key pairKey, count uint64) {
	index, isNew := p.keys.Add(key)
	if isNew {
		p.counts = append(p.counts, 0)
	}
	p.counts[index] += count
}

// countBytes includes the order and the gap counts that a rankSearch adds.
func (p *pairCounts) countBytes() int {
	const bytesPerPair = 8 + 4 + 8
	return p.keys.CountBytes() + cap(p.counts)*bytesPerPair
}

// extendTo returns states with an element at index.
func extendTo[T any](states []T, index int) []T {
	return append(states, make([]T, max(0, index+1-len(states)))...)
}

// rankSearch computes a percentile. A pass counts distinct arguments until maxBytes are full. Those are then its pivots, and it
// counts each further argument in the gap between two of them. If the rank lies in a gap, the next pass considers only that gap.
// Arguments arrive in the order of the inner groups' hashes, so the pivots are a random sample, and the second pass is usually the last.
type rankSearch struct {
	call     plan.Aggregate
	maxBytes int
	groups   []rankState
	key      pairKey

	pivots pairCounts
	// order has the indexes of pivots in ascending order of their keys. It is nil until pivots is full.
	order []uint32
	// gapCounts[i] is the number of rows of the group of pivot order[i] that lie between it and the previous pivot.
	gapCounts []uint64
}

// rankState is the search within one outer group. Its rank is 0 during the first pass, which counts the group's arguments.
type rankState struct {
	narrowing.Target[value.Key]
	// rowCount is the number of rows that the current pass has seen inside the bracket.
	rowCount uint64
}

func (s *rankSearch) addArgument(group int, content []byte, count uint64) error {
	s.groups = extendTo(s.groups, group)
	state := &s.groups[group]
	if !state.GetBracket().Contains(value.Key(unsafe.String(unsafe.SliceData(content), len(content)))) {
		return nil
	}
	state.rowCount += count
	if s.key = s.key[:0].appendPair(group, content); s.order == nil {
		if s.pivots.addCount(s.key, count); s.pivots.countBytes() > s.maxBytes {
			s.sortPivots()
		}
		return nil
	}
	position, isPivot := slices.BinarySearchFunc(s.order, s.key, func(index uint32, key pairKey) int { return bytes.Compare(s.getPivot(index), key) })
	switch {
	case isPivot:
		s.pivots.counts[s.order[position]] += count
	case position < len(s.order) && bytes.HasPrefix(s.getPivot(s.order[position]), s.key[:groupNumberBytes]):
		s.gapCounts[position] += count
	}
	return nil
}

func (s *rankSearch) getPivot(index uint32) pairKey { return s.pivots.keys.GetKey(int(index)) }

func (s *rankSearch) sortPivots() {
	s.order, s.gapCounts = make([]uint32, len(s.pivots.counts)), make([]uint64, len(s.pivots.counts))
	for index := range s.order {
		s.order[index] = uint32(index)
	}
	slices.SortFunc(s.order, func(a, b uint32) int { return bytes.Compare(s.getPivot(a), s.getPivot(b)) })
}

func (s *rankSearch) finishPass() (isComplete bool, _ error) {
	for group := range s.groups {
		state := &s.groups[group]
		if state.GetRank() == 0 && state.rowCount > 0 {
			state.Target = narrowing.NewTarget[value.Key](s.call.GetRank(state.rowCount), state.rowCount)
		}
		if minCount := state.GetRank() - state.CountExcludedBelow(); !state.HasAnswer() && minCount > state.rowCount {
			return false, errcode.New(errcode.Internal, "a repeated exchange returned %d arguments, expected at least %d", state.rowCount, minCount)
		}
		state.rowCount = 0
	}
	if s.order == nil {
		s.sortPivots()
	}
	locatedGroup := -1
	for position, index := range s.order {
		group, content := s.getPivot(index).splitPair()
		if group != locatedGroup && s.groups[group].applyNextPivot(value.Key(content), s.gapCounts[position], s.pivots.counts[index]) {
			locatedGroup = group
		}
	}
	s.pivots, s.order, s.gapCounts = pairCounts{}, nil, nil
	return !slices.ContainsFunc(s.groups, func(state rankState) bool { return state.GetRank() > 0 && !state.HasAnswer() }), nil
}

// applyNextPivot applies the smallest pivot inside the bracket, which gapCount rows inside the bracket precede and pivotCount
// rows equal. It reports whether the answer is at most that pivot, in which case the group's later pivots lie outside the bracket.
func (s *rankState) applyNextPivot(pivot value.Key, gapCount, pivotCount uint64) (isLocated bool) {
	belowCount := s.CountExcludedBelow() + gapCount
	s.ApplyPivot(pivot, belowCount, pivotCount)
	return s.GetRank() <= belowCount+pivotCount
}

func (s *rankSearch) getResult(group int) value.Value {
	if s.groups = extendTo(s.groups, group); !s.groups[group].HasAnswer() {
		return value.Value{}
	}
	return value.New(s.groups[group].GetAnswer())
}

func (s *rankSearch) countBytes() int {
	return s.pivots.countBytes() + cap(s.groups)*int(unsafe.Sizeof(rankState{}))
}

// maxFrequencyPasses is the number of hash buckets of a frequencySearch. More passes would rarely end within a query's timeout.
const maxFrequencyPasses = 64

// frequencySearch computes a mode or a distinct count. A pass counts the pairs in
// bucketCount hash buckets from firstBucket on, and halves that range whenever maxBytes are full.
type frequencySearch struct {
	call     plan.Aggregate
	maxBytes int
	groups   []frequencyState
	key      pairKey

	firstBucket, bucketCount uint64
	pairs                    pairCounts
}

// frequencyState describes the arguments of one outer group in the buckets of the finished passes.
type frequencyState struct {
	mode                     value.Value
	modeCount, distinctCount uint64
}

func (s *frequencySearch) isInPass(key pairKey) bool {
	// The seed makes the bucket independent of the slot in a keyindex.Index.
	const seed = 1
	return xxh3.HashSeed(key, seed)%maxFrequencyPasses-s.firstBucket < s.bucketCount
}

func (s *frequencySearch) addArgument(group int, content []byte, count uint64) error {
	if s.key = s.key[:0].appendPair(group, content); !s.isInPass(s.key) {
		return nil
	}
	s.groups = extendTo(s.groups, group)
	if s.pairs.addCount(s.key, count); s.pairs.countBytes() <= s.maxBytes {
		return nil
	}
	if s.bucketCount == 1 {
		return errcode.New(errcode.TooLarge, "the distinct values of a mode or a distinct count over groups need more than %d passes of %s, "+
			"which is what the worker's --memory allows for them", maxFrequencyPasses, memory.Size(s.maxBytes).Describe())
	}
	full := s.pairs
	s.pairs, s.bucketCount = pairCounts{}, s.bucketCount/2
	for index, count := range full.counts {
		if key := full.keys.GetKey(index); s.isInPass(key) {
			s.pairs.addCount(key, count)
		}
	}
	return nil
}

func (s *frequencySearch) finishPass() (isComplete bool, _ error) {
	for index, count := range s.pairs.counts {
		group, content := pairKey(s.pairs.keys.GetKey(index)).splitPair()
		state := &s.groups[group]
		state.distinctCount++
		if count > state.modeCount || count == state.modeCount && string(content) > string(state.mode.Key) == s.call.Descending {
			state.mode, state.modeCount = value.New(value.Key(content)), count
		}
	}
	s.pairs, s.firstBucket = pairCounts{}, s.firstBucket+s.bucketCount
	return s.firstBucket >= maxFrequencyPasses, nil
}

func (s *frequencySearch) getResult(group int) value.Value {
	if s.groups = extendTo(s.groups, group); s.call.Function == plan.CountDistinct {
		return value.NewInt(int64(s.groups[group].distinctCount))
	}
	return s.groups[group].mode
}

func (s *frequencySearch) countBytes() int {
	return s.pairs.countBytes() + cap(s.groups)*int(unsafe.Sizeof(frequencyState{}))
}
