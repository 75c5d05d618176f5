package topk

// A key's excess lacks the residuals of the tasks that have listed it: nearly the whole residual if the key is popular everywhere, and
// nearly none if it is regional. The K-th excess therefore underestimates the bound, and far more keys survive than need to. The
// overlap of two tasks' lists tells which kind of key prevails. If it misleads, a second verification follows. See journal/merge-critical-path.md.

// minOverlapK is the least K whose last keys are so many that they follow the average, and whose needless keys cost more than a rare extra round.
const minOverlapK = 256

// measureOverlap returns the share of the prefixes that the first and the last of lists have in common, or 0 if there are no two valid lists.
func measureOverlap(lists [][]byte) float64 {
	if len(lists) < 2 {
		return 0
	}
	first, last := lists[0], lists[len(lists)-1]
	totalCount := countDistinctPrefixes(first) + countDistinctPrefixes(last)
	sharedCount := max(totalCount-countDistinctPrefixes(first, last), 0)
	return min(2*float64(sharedCount)/float64(max(totalCount, 1)), 1)
}

// countDistinctPrefixes ignores an error, which the merge of all lists reports.
func countDistinctPrefixes(lists ...[]byte) (prefixCount int) {
	_ = mergeBucketLists(lists, 0, func(chunk bucketRun) { prefixCount += chunk.countBuckets() })
	return prefixCount
}
