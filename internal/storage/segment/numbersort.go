package segment

import (
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/radix"
)

const signBit = 1 << 63

// numberRun is numbers whose codes are stored consecutively, from firstIndex on.
type numberRun struct {
	numbers    []int64
	firstIndex int
}

// numberSorter makes the dictionaries of number columns. It is safe for concurrent use. It reuses its buffers from column
// to column, because faulting in new memory takes longer than sorting in it.
type numberSorter struct {
	mu           sync.Mutex
	spareBuffers [][]radix.Item
}

// sortNumbers returns the distinct numbers of runs in ascending order, and sets their elements of codes.
func (s *numberSorter) sortNumbers(runs []numberRun, codes []uint32) []int64 {
	count, low, high, disorder := 0, int64(math.MaxInt64), int64(math.MinInt64), int64(0)
	for _, run := range runs {
		count += len(run.numbers)
		for _, number := range run.numbers {
			low, high = min(low, number), max(high, number)
			disorder |= high ^ number
		}
	}
	switch {
	case count == 0:
		return nil
	case uint64(high-low)/64 < uint64(count):
		return rankDenseNumbers(runs, low, high, codes)
	case disorder == 0:
		return rankAscendingNumbers(runs, count, codes)
	}
	buffer := s.takeBuffer(2 * count)
	defer s.returnBuffer(buffer)
	return rankSparseNumbers(runs, buffer[:count], buffer[count:], codes)
}

func (s *numberSorter) takeBuffer(size int) (buffer []radix.Item) {
	panics.RunLocked(&s.mu, func() {
		if last := len(s.spareBuffers) - 1; last >= 0 {
			buffer, s.spareBuffers[last], s.spareBuffers = s.spareBuffers[last], nil, s.spareBuffers[:last]
		}
	})
	if cap(buffer) < size {
		return make([]radix.Item, size)
	}
	return buffer[:size]
}

func (s *numberSorter) returnBuffer(buffer []radix.Item) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spareBuffers = append(s.spareBuffers, buffer)
}

// rankSparseNumbers is sortNumbers for any numbers. items and buffer have an element for each.
func rankSparseNumbers(runs []numberRun, items, buffer []radix.Item, codes []uint32) []int64 {
	remaining := items
	for _, run := range runs {
		for offset, number := range run.numbers {
			remaining[offset].Key, remaining[offset].Index = uint64(number)^signBit, uint32(run.firstIndex+offset)
		}
		remaining = remaining[len(run.numbers):]
	}
	radix.Sort(items, buffer)
	code, previous := 0, items[0].Key
	for _, item := range items {
		// Repeats are unpredictable, so this compiles to no branch.
		if item.Key != previous {
			code++
		}
		items[code].Key, codes[item.Index], previous = item.Key, uint32(code), item.Key
	}
	distinct := make([]int64, code+1)
	for code := range distinct {
		distinct[code] = int64(items[code].Key ^ signBit)
	}
	return distinct
}

// rankAscendingNumbers is sortNumbers for count numbers that are in order already, as times often are.
func rankAscendingNumbers(runs []numberRun, count int, codes []uint32) []int64 {
	distinct := make([]int64, 0, count)
	for _, run := range runs {
		for offset, number := range run.numbers {
			if len(distinct) == 0 || number != distinct[len(distinct)-1] {
				distinct = append(distinct, number)
			}
			codes[run.firstIndex+offset] = uint32(len(distinct) - 1)
		}
	}
	return slices.Clip(distinct)
}

// rankDenseNumbers is sortNumbers for numbers in a narrow range. A code is a rank in their bitmap.
func rankDenseNumbers(runs []numberRun, low, high int64, codes []uint32) []int64 {
	present := make(bitpack.Set, (high-low)/64+1)
	for _, run := range runs {
		for _, number := range run.numbers {
			present.Add(uint32(number - low))
		}
	}
	firstCodes, count := make([]uint32, len(present)), 0
	for word, members := range present {
		firstCodes[word] = uint32(count)
		count += bits.OnesCount64(members)
	}
	for _, run := range runs {
		for offset, number := range run.numbers {
			word, bit := uint64(number-low)/64, uint64(number-low)%64
			codes[run.firstIndex+offset] = firstCodes[word] + uint32(bits.OnesCount64(present[word]&(1<<bit-1)))
		}
	}
	distinct := make([]int64, 0, count)
	for offset := range present.ScanValues() {
		distinct = append(distinct, low+int64(offset))
	}
	return distinct
}
