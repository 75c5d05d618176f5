package topk

import (
	"math"
	"math/bits"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/saturating"
)

// runAdder holds the scratch space for adding the excesses of runs by prefix.
type runAdder struct {
	outputs [2]bucketRun
	// The counters are all zero between calls. Each width is allocated when it is first needed.
	counters8  []uint8
	counters32 []uint32
	counters64 []uint64
	// slotKeys has the complement of the prefix that each of counters64 counts in addInSlots. It is all zero between calls too.
	slotKeys []uint64
	matches  [windowBytes / 64]uint64
	offsets  []uint16
}

const (
	// windowBytes is the size of the counters for one range of prefixes. An offset in it fits 16 bits.
	windowBytes = 64 << 10
	// maxCounterBytesPerBucket is the sparsest input for which counters beat pairwise merges.
	maxCounterBytesPerBucket = 384
	// minSlotRunCount is the number of runs from which addInSlots beats pairwise merges.
	minSlotRunCount = 5
)

// addRuns consumes runs, which are not empty, and returns their sum, valid until the next call.
// No excess of the sum exceeds maxExcess. It may omit the buckets below minExcess.
func (a *runAdder) addRuns(runs []bucketRun, minExcess, maxExcess uint64) bucketRun {
	totalCount, firstPrefix, lastPrefix := 0, uint64(math.MaxUint64), uint64(0)
	for _, run := range runs {
		totalCount += run.countBuckets()
		firstPrefix, lastPrefix = min(firstPrefix, run.prefixes[0]), max(lastPrefix, run.prefixes[run.countBuckets()-1])
	}
	maxCounterBytes := uint64(totalCount) * maxCounterBytesPerBucket / (lastPrefix - firstPrefix + 1)
	minExcess = max(1, min(minExcess, maxExcess))
	switch {
	case len(runs) <= 2:
	case maxCounterBytes >= 1 && maxExcess <= math.MaxUint8:
		return addInCounters(a, &a.counters8, runs, firstPrefix, lastPrefix, uint8(minExcess))
	case maxCounterBytes >= 4 && maxExcess <= math.MaxUint32:
		return addInCounters(a, &a.counters32, runs, firstPrefix, lastPrefix, uint32(minExcess))
	case maxCounterBytes >= 8 && maxExcess < math.MaxUint64:
		return addInCounters(a, &a.counters64, runs, firstPrefix, lastPrefix, minExcess)
	case len(runs) >= minSlotRunCount && maxExcess < math.MaxUint64:
		if sum, isAdded := a.addInSlots(runs, firstPrefix, lastPrefix, totalCount); isAdded {
			return sum
		}
	}
	return a.mergePairwise(runs, totalCount)
}

// addInSlots adds sparse prefixes in a hash table whose slots ascend with them, so the cost does not depend on the number of runs.
// It returns false, and leaves runs as they are, if the prefixes are too many or too unevenly spread.
func (a *runAdder) addInSlots(runs []bucketRun, firstPrefix, lastPrefix uint64, totalCount int) (_ bucketRun, isAdded bool) {
	// Distinct prefixes take a fifth less time in a table that is a quarter full than in one that is half full.
	const minSlotsPerBucket, maxSlotsPerBucket = 2, 4
	slotsPerBucket := min(max((windowBytes-maxDisplacement)/totalCount, minSlotsPerBucket), maxSlotsPerBucket)
	slotCount := (slotsPerBucket*totalCount + maxDisplacement + 63) &^ 63
	if slotCount > windowBytes {
		return bucketRun{}, false
	}
	a.slotKeys, a.counters64 = resize(a.slotKeys, slotCount), resize(a.counters64, slotCount)
	table := slotTable{a.slotKeys, a.counters64, firstPrefix, uint64(slotsPerBucket*totalCount) << keyhash.Bits / (lastPrefix - firstPrefix + 1)}
	for index := range runs {
		if !table.addRun(&runs[index]) {
			clear(a.slotKeys)
			clear(a.counters64)
			return bucketRun{}, false
		}
	}
	matches := bitpack.Set(a.matches[:slotCount/64])
	bitpack.MatchAtLeast(table.counters, 1, matches)
	a.offsets = matches.AppendValues(a.offsets[:0])
	a.outputs[0] = a.outputs[0].resize(len(a.offsets))
	table.drain(a.offsets, &a.outputs[0])
	return a.outputs[0], true
}

// addInCounters gives every prefix of one window at a time a counter, so the cost does not depend on the number of runs.
func addInCounters[T bitpack.Counter](a *runAdder, buffer *[]T, runs []bucketRun, firstPrefix, lastPrefix uint64, minExcess T) bucketRun {
	*buffer = resize(*buffer, windowBytes/int(unsafe.Sizeof(minExcess)))
	output := a.outputs[0].resize(0)
	for start := firstPrefix; start <= lastPrefix; start += uint64(len(*buffer)) {
		counters := (*buffer)[:min(uint64(len(*buffer)), (lastPrefix-start)|63+1)]
		for index := range runs {
			_, runs[index] = runs[index].splitAt(addToCounters(counters, start, &runs[index]))
		}
		matches := bitpack.Set(a.matches[:len(counters)/64])
		bitpack.MatchAtLeast(counters, minExcess, matches)
		a.offsets = matches.AppendValues(a.offsets[:0])

		count := output.countBuckets()
		output = output.resize(count + len(a.offsets))
		_, added := output.splitAt(count)
		readCounters(counters, start, a.offsets, &added)
		clear(counters)
	}
	a.outputs[0] = output
	return output
}

// addToCounters returns the number of leading buckets of run that have a counter.
// It and readCounters are not inlined, so that their loops do not share registers with the caller.
//
//go:noinline
func addToCounters[T bitpack.Counter](counters []T, start uint64, run *bucketRun) int {
	excesses := run.excesses[:len(run.prefixes)]
	for index, prefix := range run.prefixes {
		if prefix-start >= uint64(len(counters)) {
			return index
		}
		counters[prefix-start] += T(excesses[index])
	}
	return len(excesses)
}

//go:noinline
func readCounters[T bitpack.Counter](counters []T, start uint64, offsets []uint16, output *bucketRun) {
	prefixes, excesses := output.prefixes[:len(offsets)], output.excesses[:len(offsets)]
	for index, offset := range offsets {
		prefixes[index], excesses[index] = start+uint64(offset), uint64(counters[offset])
	}
}

// mergePairwise merges runs, of totalCount buckets in all, two at a time until one is left.
func (a *runAdder) mergePairwise(runs []bucketRun, totalCount int) bucketRun {
	for pass := 0; len(runs) > 1; pass++ {
		a.outputs[pass%2] = a.outputs[pass%2].resize(totalCount)
		output := a.outputs[pass%2]
		for index := 0; index < len(runs); index += 2 {
			var second bucketRun
			if index+1 < len(runs) {
				second = runs[index+1]
			}
			runs[index/2], output = output.splitAt(mergeTwoRuns(output, runs[index], second))
		}
		runs = runs[:(len(runs)+1)/2]
	}
	return runs[0]
}

// mergeTwoRuns writes the merge of first and second to output and returns its
// length. The order of hashes is unpredictable, so the loop uses masks, not branches.
func mergeTwoRuns(output, first, second bucketRun) int {
	count, firstIndex, secondIndex := 0, 0, 0
	for firstIndex < len(first.prefixes) && secondIndex < len(second.prefixes) {
		a, b := first.prefixes[firstIndex], second.prefixes[secondIndex]
		takesFirst, takesSecond := 1-isLess(b, a), 1-isLess(a, b)
		output.prefixes[count] = min(a, b)
		output.excesses[count] = saturating.Add(first.excesses[firstIndex]&-takesFirst, second.excesses[secondIndex]&-takesSecond)
		count, firstIndex, secondIndex = count+1, firstIndex+int(takesFirst), secondIndex+int(takesSecond)
	}
	_, first = first.splitAt(firstIndex)
	_, second = second.splitAt(secondIndex)
	return output.resize(count).appendRun(first).appendRun(second).countBuckets()
}

// isLess returns 1 if a < b, and 0 otherwise.
func isLess(a, b uint64) uint64 {
	_, borrow := bits.Sub64(a, b, 0)
	return borrow
}
