package topk

import (
	"math"
	"math/bits"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/saturating"
)

// runAdder holds the scratch space for adding the excesses of runs by prefix.
type runAdder struct {
	outputs [2]bucketRun
	// The counters are all zero between calls. Each width is allocated when it is first needed.
	counters8  []uint8
	counters32 []uint32
	counters64 []uint64
	matches    [windowBytes / 64]uint64
	offsets    []uint16
}

const (
	// windowBytes is the size of the counters for one range of prefixes. An offset in it fits 16 bits.
	windowBytes = 64 << 10
	// maxCounterBytesPerBucket is the sparsest input for which counters beat pairwise merges.
	maxCounterBytesPerBucket = 384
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
	}
	return a.mergePairwise(runs, totalCount)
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
