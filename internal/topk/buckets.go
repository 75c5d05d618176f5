package topk

import (
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/keyhash"
	"github.com/shardstat/shardstat/internal/saturating"
)

// reportBuckets lists the largest weight of each bucket, less the residual.
func (o *Operator) reportBuckets(source Source, ranges []keyhash.Range, head header) []byte {
	encoder := newBucketEncoder()
	defer encoder.release()
	// The last bucket is incomplete, because the next chunk may continue it.
	buckets := encoder.pending[:0]
	source.ScanBounds(ranges, head.residual+1, func(entries []Entry) {
		buckets = appendBucketMaxima(buckets, entries, o.BucketBits, head.residual)
		if completeCount := len(buckets) - 1; o.MergeLimit == 0 && completeCount >= bucketBlockSize {
			encoder.add(buckets[:completeCount])
			head.taskEntryCount += uint64(completeCount)
			buckets = append(buckets[:0], buckets[completeCount])
		}
	})
	buckets = limitLength(buckets, o.MergeLimit, &head, getBucketExcess)
	encoder.add(buckets)
	head.taskEntryCount += uint64(len(buckets))
	encoder.pending = buckets
	return head.encodeReport(encoder.finish())
}

// appendBucketMaxima folds entries, which continue buckets in hash order, into buckets.
func appendBucketMaxima(buckets []bucket, entries []Entry, bitCount uint8, residual uint64) []bucket {
	last := len(buckets) - 1
	current := bucket{prefix: 1 << keyhash.Bits}
	if last >= 0 {
		current = buckets[last]
	}
	buckets = resize(buckets, len(buckets)+len(entries))
	for index := range entries {
		prefix := getPrefix(entries[index].Hash, bitCount)
		isNew := isLess(0, prefix^current.prefix)
		current = bucket{prefix, max(current.excess&(isNew-1), entries[index].Weight-residual)}
		last += int(isNew)
		buckets[last] = current
	}
	return buckets[:last+1]
}

// mergeBuckets merges reports. A final report, which covers every task, applies
// MinUpperBound; any other spends the residual that it is allowed.
func (o *Operator) mergeBuckets(reports [][]byte, isFinal bool) (header, []bucket, error) {
	head, lists, err := openReports(reports)
	if err != nil {
		return head, nil, err
	}
	var deduction, minExcess uint64
	if isFinal {
		minExcess = max(o.MinUpperBound, head.residual) - head.residual
	} else {
		deduction = max(o.getAllowedResidual(head), head.residual) - head.residual
		head.residual += deduction
	}
	var buckets []bucket
	err = mergeBucketLists(lists, func(chunk []bucket) {
		for _, merged := range chunk {
			if merged.excess >= minExcess && merged.excess > deduction {
				buckets = append(buckets, bucket{merged.prefix, merged.excess - deduction})
			}
		}
	})
	buckets = limitLength(buckets, o.MergeLimit, &head, getBucketExcess)
	return head, buckets, err
}

// splitBuckets merges lists into one report per piece of the request's range.
func (o *Operator) splitBuckets(head header, lists [][]byte, count int) ([][]byte, error) {
	pieces := make([][]byte, 0, count)
	encoder := newBucketEncoder()
	defer encoder.release()
	err := mergeBucketLists(lists, func(chunk []bucket) {
		for len(pieces) < count-1 {
			endPrefix := getPrefix(o.getBoundary(len(pieces)+1, count), o.BucketBits)
			length := sort.Search(len(chunk), func(i int) bool { return chunk[i].prefix >= endPrefix })
			if length == len(chunk) {
				break
			}
			encoder.add(chunk[:length])
			pieces, chunk = append(pieces, head.encodeReport(encoder.finish())), chunk[length:]
		}
		encoder.add(chunk)
	})
	for len(pieces) < count {
		pieces = append(pieces, head.encodeReport(encoder.finish()))
	}
	return pieces, err
}

func getBucketExcess(bucket *bucket) *uint64 { return &bucket.excess }

// limitLength shortens a report's entries to at most limit, unless limit is 0,
// by moving the largest excess that does not fit to the residual.
func limitLength[T any](entries []T, limit int, head *header, getExcess func(*T) *uint64) []T {
	if limit == 0 || len(entries) <= limit {
		return entries
	}
	excesses := make([]uint64, len(entries))
	for index := range entries {
		excesses[index] = *getExcess(&entries[index])
	}
	slices.Sort(excesses)
	deduction := excesses[len(excesses)-1-limit]
	head.residual = saturating.Add(head.residual, deduction)
	kept := entries[:0]
	for index := range entries {
		if excess := getExcess(&entries[index]); *excess > deduction {
			*excess -= deduction
			kept = append(kept, entries[index])
		}
	}
	return kept
}
