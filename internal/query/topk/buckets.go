package topk

import (
	"math"
	"slices"
)

// reportBuckets lists the largest weight of each bucket, less the residual.
func (o *Operator) reportBuckets(scanBounds func(visit func([]Entry)), head header) []byte {
	encoder := newBucketEncoder()
	defer encoder.release()
	// The last bucket is incomplete, because the next chunk may continue it.
	run, largest := encoder.pending.resize(0), newBucketLimiter(o.getMergeLimit(head.residual))
	defer largest.release()
	scanBounds(func(entries []Entry) {
		run = appendBucketMaxima(run, entries, o.BucketBits, head.residual)
		if completeCount := run.countBuckets() - 1; completeCount >= bucketBlockSize {
			complete, last := run.splitAt(completeCount)
			if o.MergeLimit > 0 {
				largest.addBuckets(complete, 1)
			} else {
				encoder.add(complete)
				head.taskEntryCount += uint64(completeCount)
			}
			run = run.resize(0).appendRun(last)
		}
	})
	if encoder.pending = run; o.MergeLimit > 0 {
		largest.addBuckets(run, 1)
		kept := largest.deductDropped(&head, 0)
		encoder.addBuckets(kept)
		head.taskEntryCount += uint64(len(kept))
	} else {
		encoder.add(run)
		head.taskEntryCount += uint64(run.countBuckets())
	}
	return head.encodeReport(encoder.finish())
}

// appendBucketMaxima folds entries, which continue run in hash order, into run.
func appendBucketMaxima(run bucketRun, entries []Entry, bitCount uint8, residual uint64) bucketRun {
	last := run.countBuckets() - 1
	current := newBucket(math.MaxUint64, 0) // -1, which precedes every prefix
	if last >= 0 {
		current = newBucket(run.prefixes[last], run.excesses[last])
	}
	run = run.resize(last + 1 + len(entries))
	prefixes, excesses := run.prefixes, run.excesses[:len(run.prefixes)]
	for index := range entries {
		// With a few keys per bucket, a branch here would be unpredictable.
		prefix := getPrefix(entries[index].Hash, bitCount)
		isNew := (current.Item.prefix - prefix) >> 63
		current = newBucket(prefix, max(current.Excess&(isNew-1), entries[index].Weight-residual))
		last += int(isNew)
		prefixes[last], excesses[last] = current.Item.prefix, current.Excess
	}
	return run.resize(last + 1)
}

// mergeBuckets merges reports. A final report, which covers every task, applies
// MinUpperBound; any other spends the residual that it is allowed.
func (o *Operator) mergeBuckets(reports [][]byte, isFinal bool) (header, []bucket, error) {
	head, lists, err := openReports(reports)
	// After a task has declined, every bucket would reach MinUpperBound.
	if err != nil || o.Scale.IsSet() && head.residual > 0 {
		return head, nil, err
	}
	if o.MeasuresOverlap && head.depth == 1 {
		head.sharedResidual = uint64(measureOverlap(lists) * float64(head.residual))
	}
	var deduction, minExcess uint64
	if isFinal {
		minExcess = max(o.MinUpperBound, head.residual) - head.residual
	} else {
		deduction = max(o.getAllowedResidual(head), head.residual) - head.residual
		minExcess = deduction + 1
	}
	limit := o.getMergeLimit(head.residual + deduction)
	if isFinal && limit == 0 {
		limit = o.FinalLimit
	}
	largest := newBucketLimiter(limit)
	defer largest.release()
	err = mergeBucketLists(lists, minExcess, func(chunk bucketRun) { largest.addBuckets(chunk, minExcess) })
	if o.MergeLimit == 0 && limit > 0 {
		largest.compact()
		head.maxDroppedExcess = max(head.maxDroppedExcess, largest.maxDroppedExcess)
		return head, slices.Clone(largest.buckets), err
	}
	buckets := largest.deductDropped(&head, deduction)
	if o.KeepsRankMargin && !isFinal {
		buckets = deductRankMargin(buckets, o.Rank, &head)
	}
	return head, slices.Clone(buckets), err
}

// splitBuckets merges lists into one report per piece of the request's range.
func (o *Operator) splitBuckets(head header, lists [][]byte, count int) ([][]byte, error) {
	pieces := make([][]byte, 0, count)
	encoder := newBucketEncoder()
	defer encoder.release()
	err := mergeBucketLists(lists, 0, func(chunk bucketRun) {
		for len(pieces) < count-1 {
			inside, outside := chunk.splitAt(chunk.countBelow(getPrefix(o.getBoundary(len(pieces)+1, count), o.BucketBits)))
			if outside.countBuckets() == 0 {
				break
			}
			encoder.add(inside)
			pieces, chunk = append(pieces, head.encodeReport(encoder.finish())), outside
		}
		encoder.add(chunk)
	})
	for len(pieces) < count {
		pieces = append(pieces, head.encodeReport(encoder.finish()))
	}
	return pieces, err
}
