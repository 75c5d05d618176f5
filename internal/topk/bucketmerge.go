package topk

import (
	"errors"
	"math"
	"math/bits"
	"sort"
	"sync"

	"github.com/shardstat/shardstat/internal/saturating"
	"github.com/shardstat/shardstat/internal/wire"
)

// bucketMerger merges encoded bucket lists one decoded block per list at a time,
// so its memory does not depend on their lengths.
type bucketMerger struct {
	decoder bucketDecoder
	inputs  []mergeInput
	runs    [][]bucket
	scratch [2][]bucket
	bitmap  []rankedWord
}

type mergeInput struct {
	cursor   bucketCursor
	buffer   []bucket
	pending  []bucket // the suffix of buffer that has not been merged
	finished bool     // cursor is at the end of its list
}

var bucketMergerPool = sync.Pool{New: func() any { return new(bucketMerger) }}

// mergeBucketLists calls emit with the union of lists in ascending chunks, with
// the excesses of equal prefixes added. emit may modify a chunk, but not retain it.
func mergeBucketLists(lists [][]byte, emit func([]bucket)) error {
	merger := bucketMergerPool.Get().(*bucketMerger)
	defer bucketMergerPool.Put(merger)
	merger.inputs = resize(merger.inputs, len(lists))
	for index, list := range lists {
		input := &merger.inputs[index]
		*input = mergeInput{cursor: bucketCursor{reader: wire.NewReader(list)}, buffer: input.buffer}
	}
	for merger.collectRuns() {
		emit(merger.mergeRuns())
	}
	var err error
	for index := range merger.inputs {
		err = errors.Join(err, merger.inputs[index].cursor.reader.Finish())
		merger.inputs[index].cursor.reader = nil
	}
	return err
}

// collectRuns takes from each input the buckets up to the smallest last prefix
// of any unfinished input, which no later block can precede. It reports whether it took any.
func (m *bucketMerger) collectRuns() bool {
	lastPrefix := uint64(math.MaxUint64)
	for index := range m.inputs {
		input := &m.inputs[index]
		for !input.finished && len(input.pending) < bucketBlockSize/2 {
			pendingCount := len(input.pending)
			input.buffer = m.decoder.appendBlock(append(input.buffer[:0], input.pending...), &input.cursor)
			input.pending, input.finished = input.buffer, len(input.buffer) == pendingCount
		}
		if !input.finished {
			lastPrefix = min(lastPrefix, input.pending[bucketBlockSize/2-1].prefix)
		}
	}
	m.runs = m.runs[:0]
	for index := range m.inputs {
		input := &m.inputs[index]
		count := sort.Search(len(input.pending), func(i int) bool { return input.pending[i].prefix > lastPrefix })
		if count > 0 {
			m.runs = append(m.runs, input.pending[:count])
			input.pending = input.pending[count:]
		}
	}
	return len(m.runs) > 0
}

// maxBitmapBitsPerBucket is the sparsest input for which a bitmap beats pairwise merges.
const maxBitmapBitsPerBucket = 256

func (m *bucketMerger) mergeRuns() []bucket {
	totalCount, firstPrefix, lastPrefix := 0, uint64(math.MaxUint64), uint64(0)
	for _, run := range m.runs {
		totalCount += len(run)
		firstPrefix, lastPrefix = min(firstPrefix, run[0].prefix), max(lastPrefix, run[len(run)-1].prefix)
	}
	if len(m.runs) > 2 && lastPrefix-firstPrefix < uint64(totalCount)*maxBitmapBitsPerBucket {
		return m.mergeByBitmap(firstPrefix, lastPrefix)
	}
	return m.mergePairwise(totalCount)
}

// rankedWord is 64 bits of a bitmap, with the number of bits set before them.
type rankedWord struct {
	bits, rank uint64
}

// mergeByBitmap marks every prefix in a bitmap. A prefix's rank in it is its
// index in the output, so the cost does not depend on the number of runs.
func (m *bucketMerger) mergeByBitmap(firstPrefix, lastPrefix uint64) []bucket {
	m.bitmap = resize(m.bitmap, int((lastPrefix-firstPrefix)/64+1))
	bitmap := m.bitmap
	clear(bitmap)
	for _, run := range m.runs {
		for _, next := range run {
			offset := next.prefix - firstPrefix
			bitmap[offset/64].bits |= 1 << (offset % 64)
		}
	}
	distinctCount := uint64(0)
	for index := range bitmap {
		bitmap[index].rank = distinctCount
		distinctCount += uint64(bits.OnesCount64(bitmap[index].bits))
	}
	m.scratch[0] = resize(m.scratch[0], int(distinctCount))
	output := m.scratch[0]
	clear(output)
	for _, run := range m.runs {
		for _, next := range run {
			offset := next.prefix - firstPrefix
			word := bitmap[offset/64]
			merged := &output[word.rank+uint64(bits.OnesCount64(word.bits&(1<<(offset%64)-1)))]
			*merged = bucket{next.prefix, saturating.Add(merged.excess, next.excess)}
		}
	}
	return output
}

// mergePairwise merges the runs, of totalCount buckets in all, two at a time until one is left.
func (m *bucketMerger) mergePairwise(totalCount int) []bucket {
	runs := m.runs
	for pass := 0; len(runs) > 1; pass++ {
		m.scratch[pass%2] = resize(m.scratch[pass%2], totalCount)
		output := m.scratch[pass%2]
		for index := 0; index < len(runs); index += 2 {
			var second []bucket
			if index+1 < len(runs) {
				second = runs[index+1]
			}
			count := mergeTwoRuns(output, runs[index], second)
			runs[index/2], output = output[:count], output[count:]
		}
		runs = runs[:(len(runs)+1)/2]
	}
	return runs[0]
}

// mergeTwoRuns writes the merge of first and second to output and returns its
// length. The order of hashes is unpredictable, so the loop uses masks, not branches.
func mergeTwoRuns(output, first, second []bucket) int {
	count, firstIndex, secondIndex := 0, 0, 0
	for firstIndex < len(first) && secondIndex < len(second) {
		a, b := first[firstIndex], second[secondIndex]
		takesFirst, takesSecond := 1-isLess(b.prefix, a.prefix), 1-isLess(a.prefix, b.prefix)
		output[count] = bucket{min(a.prefix, b.prefix), saturating.Add(a.excess&-takesFirst, b.excess&-takesSecond)}
		count, firstIndex, secondIndex = count+1, firstIndex+int(takesFirst), secondIndex+int(takesSecond)
	}
	count += copy(output[count:], first[firstIndex:])
	return count + copy(output[count:], second[secondIndex:])
}

// isLess returns 1 if a < b, and 0 otherwise.
func isLess(a, b uint64) uint64 {
	_, borrow := bits.Sub64(a, b, 0)
	return borrow
}
