package topk

import "sort"

// bucketRun holds buckets with ascending prefixes by column, for vector instructions.
type bucketRun struct {
	prefixes, excesses []uint64
}

func (r bucketRun) appendTo(buckets []bucket) []bucket {
	for index, prefix := range r.prefixes {
		buckets = append(buckets, newBucket(prefix, r.excesses[index]))
	}
	return buckets
}

func (r bucketRun) countBuckets() int { return len(r.prefixes) }

func (r bucketRun) countBelow(prefix uint64) int {
	return sort.Search(len(r.prefixes), func(index int) bool { return r.prefixes[index] >= prefix })
}

// splitAt returns the first count buckets and the others.
func (r bucketRun) splitAt(count int) (head, tail bucketRun) {
	return bucketRun{r.prefixes[:count], r.excesses[:count]}, bucketRun{r.prefixes[count:], r.excesses[count:]}
}

func (r bucketRun) appendRun(other bucketRun) bucketRun {
	return bucketRun{append(r.prefixes, other.prefixes...), append(r.excesses, other.excesses...)}
}

func (r bucketRun) resize(count int) bucketRun {
	return bucketRun{resize(r.prefixes, count), resize(r.excesses, count)}
}
