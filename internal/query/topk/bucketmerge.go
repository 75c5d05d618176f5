package topk

import (
	"errors"
	"math"
	"sync"

	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/base/wire"
)

// bucketMerger merges encoded bucket lists one decoded block per list at a time,
// so its memory does not depend on their lengths.
type bucketMerger struct {
	coder  blockCoder
	adder  runAdder
	inputs []mergeInput
	runs   []bucketRun
}

type mergeInput struct {
	cursor   bucketCursor
	buffer   bucketRun
	pending  bucketRun // the suffix of buffer that has not been merged
	finished bool      // cursor is at the end of its list
	// appendCounts, if it is set, replaces cursor. See mergeCounts.
	appendCounts func(bucketRun) bucketRun
}

// minPendingCount is the number of buckets up to which an input decodes another block.
const minPendingCount = bucketBlockSize / 4

var bucketMergerPool = sync.Pool{New: func() any { return new(bucketMerger) }}

// mergeBucketLists calls emit with the union of lists in ascending chunks, with the excesses
// of equal prefixes added. It may omit the buckets below minExcess. emit must not retain a chunk.
func mergeBucketLists(lists [][]byte, minExcess uint64, emit func(bucketRun)) error {
	merger := bucketMergerPool.Get().(*bucketMerger)
	merger.inputs = resize(merger.inputs, len(lists))
	for index, list := range lists {
		input := &merger.inputs[index]
		*input = mergeInput{cursor: bucketCursor{reader: wire.NewReader(list)}, buffer: input.buffer}
	}
	merger.mergeInputs(minExcess, emit)
	var err error
	for index := range merger.inputs {
		err = errors.Join(err, merger.inputs[index].cursor.reader.Finish())
		merger.inputs[index].cursor.reader = nil
	}
	bucketMergerPool.Put(merger) // Not deferred: after a panic, its counters may not be zero.
	return err
}

// mergeCounts is mergeBucketLists for the record counts of one task. An input extends a run by at least
// one bucket, or by none at its end. It may also add to the last bucket of the run, which is never merged before that end.
func mergeCounts(inputs []func(bucketRun) bucketRun, emit func(bucketRun)) {
	const maxCount = 1 << 40
	merger := bucketMergerPool.Get().(*bucketMerger)
	merger.inputs = resize(merger.inputs, len(inputs))
	for index, appendCounts := range inputs {
		input := &merger.inputs[index]
		*input = mergeInput{cursor: bucketCursor{maxExcess: maxCount}, buffer: input.buffer, appendCounts: appendCounts}
	}
	merger.mergeInputs(0, emit)
	for index := range merger.inputs {
		merger.inputs[index].appendCounts = nil
	}
	bucketMergerPool.Put(merger)
}

func (m *bucketMerger) mergeInputs(minExcess uint64, emit func(bucketRun)) {
	for maxExcess := m.collectRuns(); len(m.runs) > 0; maxExcess = m.collectRuns() {
		emit(m.adder.addRuns(m.runs, minExcess, maxExcess))
	}
}

// collectRuns takes from each input the buckets that no undecoded block of any
// input can precede. It returns an upper bound on the excesses of their sum.
func (m *bucketMerger) collectRuns() (maxExcess uint64) {
	endPrefix := uint64(math.MaxUint64)
	for index := range m.inputs {
		input := &m.inputs[index]
		for !input.finished && input.pending.countBuckets() <= minPendingCount {
			pendingCount := input.pending.countBuckets()
			if input.buffer = input.buffer.resize(0).appendRun(input.pending); input.appendCounts != nil {
				input.buffer = input.appendCounts(input.buffer)
			} else {
				input.buffer = m.coder.appendBlock(input.buffer, &input.cursor)
			}
			input.pending, input.finished = input.buffer, input.buffer.countBuckets() == pendingCount
		}
		if !input.finished {
			endPrefix = min(endPrefix, input.pending.prefixes[minPendingCount-1]+1)
		}
	}
	m.runs = m.runs[:0]
	for index := range m.inputs {
		input := &m.inputs[index]
		if run, rest := input.pending.splitAt(input.pending.countBelow(endPrefix)); run.countBuckets() > 0 {
			m.runs, input.pending = append(m.runs, run), rest
			maxExcess = saturating.Add(maxExcess, input.cursor.maxExcess)
		}
	}
	return maxExcess
}
