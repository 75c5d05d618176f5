package reference

import (
	"math/big"
	"math/bits"
	"strconv"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

const histogramBits = 14

// rankSelector finds a percentile by radix selection: each pass counts the next
// histogramBits bits of the values that begin with the bits found so far.
type rankSelector struct {
	permille int
	// The answer is in [lowerBound, lowerBound + 2^unknownBits).
	lowerBound  uint64
	unknownBits int
	// rank is the answer's 1-based rank among the values in that range, or 0 before the first pass ends.
	rank      int
	histogram [1 << histogramBits]uint32
}

func newRankSelector(maxValue int64, permille int) *rankSelector {
	return &rankSelector{permille: permille, unknownBits: bits.Len64(uint64(maxValue))}
}

func (s *rankSelector) getShift() int { return max(0, s.unknownBits-histogramBits) }

func (s *rankSelector) startPass() int { return 0 }

func (s *rankSelector) addRows(records *workload.Records, rows []int32) {
	values, lowerBound, rangeSize, shift := records.Values, s.lowerBound, uint64(1)<<s.unknownBits, s.getShift()
	for _, row := range rows {
		if offset := uint64(values[row]) - lowerBound; offset < rangeSize {
			s.histogram[offset>>shift]++
		}
	}
}

func (s *rankSelector) finishPass() (Answer, bool) {
	if s.rank == 0 {
		valueCount := 0
		for _, count := range s.histogram[:] {
			valueCount += int(count)
		}
		if valueCount == 0 {
			return Answer{{Null}}, true
		}
		s.rank = max(1, (valueCount*s.permille+999)/1000)
	}
	bucket := 0
	for ; s.rank > int(s.histogram[bucket]); bucket++ {
		s.rank -= int(s.histogram[bucket])
	}
	clear(s.histogram[:])
	s.unknownBits = s.getShift()
	s.lowerBound += uint64(bucket) << s.unknownBits
	return Answer{{strconv.FormatUint(s.lowerBound, 10)}}, s.unknownBits == 0
}

// summer answers a count or a sum.
type summer struct {
	kind            workload.Kind
	rowCount        int
	sumHigh, sumLow uint64
}

func (s *summer) startPass() int { return 0 }

func (s *summer) addRows(records *workload.Records, rows []int32) {
	s.rowCount += len(rows)
	high, low := s.sumHigh, s.sumLow
	for _, row := range rows {
		var carry uint64
		low, carry = bits.Add64(low, uint64(records.Values[row]), 0)
		high += carry
	}
	s.sumHigh, s.sumLow = high, low
}

func (s *summer) finishPass() (Answer, bool) {
	switch {
	case s.kind == workload.Count:
		return Answer{{strconv.Itoa(s.rowCount)}}, true
	case s.rowCount == 0:
		return Answer{{Null}}, true
	}
	sum := new(big.Int).SetUint64(s.sumHigh)
	return Answer{{sum.Lsh(sum, 64).Add(sum, new(big.Int).SetUint64(s.sumLow)).String()}}, true
}
