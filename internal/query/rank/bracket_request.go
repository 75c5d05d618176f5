package rank

import "math"

const (
	// fetchFactor is the multiple of the sample size below which a bracket is fetched whole.
	fetchFactor = 4
	// sampleNarrowing is the factor by which a sample almost always narrows its bracket. If a fetch can follow, buckets save no round.
	sampleNarrowing = 24
	// A bracket request of numbers has minBucketCount buckets, or up to maxUnitBuckets if that gives each integer its own and so ends the search.
	minBucketCount = 512
	maxUnitBuckets = 1024
	// With fewer than minBucketTasks tasks, a round costs less than counting buckets that do not end the search.
	minBucketTasks = 4
	// After sampledRounds rounds, bracket requests of numbers ignore the samples. Buckets alone
	// remove 9 bits of an integer's range a round, so every such search ends within 5 + 7 = 12 rounds.
	sampledRounds = 5
	// A round through many tasks costs more than larger reports do. A bracket request may then have bucketsPerTask buckets per task, and a
	// last one sparseBucketsPerTask, if each task has at most maxSparseValues values in it.
	bucketsPerTask, sparseBucketsPerTask = 4, 32
	maxSparseValues                      = 4096
	// One sparse bucket is allowed per valuesPerSparseBucket values. Fewer values take no more rounds without them, and often have slower links.
	valuesPerSparseBucket = 1 << 21
	// bucketSkew is the assumed ratio between the count of the answer's bucket and the mean.
	bucketSkew = 3
	// If the bracket requests of a round could fetch over maxFetchShare of the records, they divide one sample, by at
	// most maxSampleDivisor. A larger divisor adds rounds and saves few bytes; see journal/bugs/queries-over-one-percent.md.
	maxFetchShare    = 0.01
	maxSampleDivisor = 8
)

// chooseBracketSampleCount returns the sample size for each of the bracketCount bracket requests of a round.
func (s *search) chooseBracketSampleCount(bracketCount int) int {
	if s.TaskCount == 1 || float64(bracketCount*fetchFactor*s.sampleCount) <= maxFetchShare*float64(s.RecordCount) {
		return s.sampleCount
	}
	return max(s.sampleCount/min(bracketCount, maxSampleDivisor), min(s.sampleCount, minSampleCount))
}

// chooseBracketRequest prefers what ends the search: a bucket for each integer, or all values. Otherwise it
// asks for buckets, which narrow a smooth distribution most, and for a sample, which narrows any distribution.
func (s *search) chooseBracketRequest(t *target, roundIndex, sampleCount int) BracketRequest {
	request, count := BracketRequest{Bracket: t.guess, Stride: 1}, t.guessCount
	isLate := roundIndex >= sampledRounds && !s.IsText
	if isLate {
		request.Bracket, count = t.getRemaining(), t.CountCandidates()
	}
	if count > fetchFactor*uint64(sampleCount) {
		request.Stride = count / uint64(sampleCount)
	}
	if s.IsText || !isLate && (!request.Bracket.Low.Valid || !request.Bracket.High.Valid) {
		return request
	}
	// A guess with no integer between its bounds asks only for their positions.
	switch first, last := request.Bracket.GetNumberBounds(); {
	case first > last || request.Bracket.Low.Valid && request.Bracket.Low == request.Bracket.High:
	case uint64(last-first) < maxUnitBuckets,
		uint64(last-first) < s.getMaxSparseBuckets() && request.Stride > 1 && count <= uint64(maxSparseValues*s.TaskCount):
		request.Stride, request.BucketWidth = 0, 1
	case s.TaskCount < minBucketTasks && !isLate:
	case request.Stride > 1 && uint64(last-first) < maxUnitBuckets*maxUnitBuckets:
		// The next round can give each integer of a bucket its own, and both rounds have the fewest buckets at the square root.
		request.Stride, request.BucketWidth = 0, uint64(math.Sqrt(float64(last-first)))+1
	case request.Stride > sampleNarrowing*fetchFactor || isLate && request.Stride > 1:
		// The sample is now only a safeguard, so it has the least useful size.
		request.BucketWidth, request.Stride = uint64(last-first)/s.chooseBucketCount(uint64(last-first), count)+1, count/uint64(min(sampleCount, max(minSamplesPerTask*s.TaskCount, minBucketCount/4)))
	}
	return request
}

// getMaxSparseBuckets returns the widest bracket whose integers may get a bucket each, if the tasks have few values in it.
func (s *search) getMaxSparseBuckets() uint64 {
	return max(maxUnitBuckets, min(s.valueCount/valuesPerSparseBucket, uint64(sparseBucketsPerTask*s.TaskCount)))
}

// chooseBucketCount divides a bracket of width integers and count values, if possible so finely that the next round is the last.
func (s *search) chooseBucketCount(width, count uint64) uint64 {
	forSparseBuckets := max(width/s.getMaxSparseBuckets()+1, bucketSkew*count/uint64(maxSparseValues*s.TaskCount))
	forFetch := bucketSkew * count / (fetchFactor * uint64(s.sampleCount))
	return max(minBucketCount, min(forSparseBuckets, forFetch, uint64(bucketsPerTask*s.TaskCount)))
}
