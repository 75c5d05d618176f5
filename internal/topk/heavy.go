package topk

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/keyhash"
	"github.com/shardstat/shardstat/internal/saturating"
)

// maxKWithIntKeys is the largest K whose first round sends integer keys.
const maxKWithIntKeys = 16

// findHeavyHitters asks each task for its heaviest keys. For a small K it asks
// for the keys themselves, which can prove the answer in this one round.
// Otherwise it asks for hashes, which allow a much longer list for the same bytes.
func (s *search) findHeavyHitters(ctx context.Context) (bool, error) {
	if !s.IsWeighted && (s.K == 1 || !s.Format.IsText && s.K <= maxKWithIntKeys) {
		limit := s.limits.keyLimit + s.K
		return false, s.findHeavyKeys(ctx, Request{TaskLimit: limit, MergeLimit: 4 * limit})
	}
	// Tasks may all list the same keys, but with many tasks the lists only have to give an estimate.
	taskLimit := max(s.limits.bucketLimit, s.K/2+4*s.K/s.TaskCount)
	return false, s.findHeavyBuckets(ctx, "heavy hitters", Request{TaskLimit: taskLimit, MergeLimit: max(4*s.limits.bucketLimit, 4*s.K)})
}

func (s *search) findHeavyKeys(ctx context.Context, request Request) error {
	request.Kind, request.Range = Keys, keyhash.All
	entryBytes := s.KeyBytes + 2*totalBytes
	volume := Volume{TaskBytes: float64(s.TaskCount*request.TaskLimit) * entryBytes, MergedBytes: float64(request.MergeLimit) * entryBytes}
	head, entries, err := s.requestKeys(ctx, "heavy hitters", request, volume)
	s.summary = head.summary
	s.replaceBounds(head, nil)
	var exact []keyEntry
	for _, entry := range entries {
		lowerBound, upperBound := entry.total.Sum.Clamp(), saturating.Add(entry.excess, head.residual)
		if lowerBound == upperBound {
			exact = append(exact, entry)
			continue
		}
		prefix := getPrefix(s.Format.hashKey(entry.key), s.bounds.bitCount)
		s.bounds.candidates = append(s.bounds.candidates, candidate{prefix, upperBound, lowerBound})
	}
	s.addVerified(exact)
	// Of the keys that share a prefix, the largest upper bound stands for all.
	slices.SortFunc(s.bounds.candidates, func(a, b candidate) int {
		return cmp.Or(comparePrefixes(a, b), cmp.Compare(b.upperBound, a.upperBound))
	})
	s.bounds.candidates = slices.CompactFunc(s.bounds.candidates, func(a, b candidate) bool { return a.prefix == b.prefix })
	return err
}

// findHeavyBuckets replaces the bounds by those of a request with limits.
func (s *search) findHeavyBuckets(ctx context.Context, method string, request Request) error {
	request.Range, request.BucketBits = keyhash.All, s.bounds.bitCount
	taskLength, mergedLength := float64(request.TaskLimit), float64(request.MergeLimit)
	if request.ResidualRate > 0 {
		// At most 1/ResidualRate keys exceed a report's residual; skewed data has a small share of that.
		taskLength = min(mergedLength, 1/float64(request.ResidualRate)/8, float64(s.summary.RecordCount)/float64(s.TaskCount))
		mergedLength = taskLength
	}
	volume := Volume{TaskBytes: float64(s.TaskCount) * taskLength * bucketBytes, MergedBytes: mergedLength * bucketBytes}
	head, buckets, err := s.requestBuckets(ctx, method, request, volume)
	s.summary = head.summary
	s.replaceBounds(head, buckets)
	return err
}

// residualShare is the part of the bound that a threshold round leaves to the tasks'
// residuals. A larger share shortens the reports and leaves more survivors.
const residualShare = 0.45

// pruneByThreshold asks for the keys above a threshold proportional to each
// report's weight, so that the residuals add up to residualShare of the bound.
func (s *search) pruneByThreshold(ctx context.Context) (bool, error) {
	// An estimate far below the residual is too low, and would lengthen the reports.
	if s.estimateBound() < s.bounds.residual/4 {
		if err := s.tighten(ctx, s.listLeaders()); err != nil {
			return false, err
		}
	}
	bound := s.estimateBound()
	rate := residualShare * float64(max(bound, 1)) / float64(max(s.summary.Weight, 1))
	if !s.isThresholdPromising(rate) {
		return false, nil
	}
	// A bucket may hold a few records of other keys, as long as they weigh little against the bound.
	const noiseBits = 7
	bitCount := max(bits.Len64(s.summary.RecordCount)-1, bits.Len64(uint64(min(1/rate, 1<<keyhash.Bits)))+noiseBits)
	if bitCount < int(s.bounds.bitCount) && len(s.verified) == 0 {
		s.bounds.bitCount = uint8(bitCount)
	}
	request := Request{ResidualRate: float32(rate), MergeLimit: s.limits.candidateLimit}
	if err := s.findHeavyBuckets(ctx, "threshold", request); err != nil {
		return false, err
	}
	s.thresholdBound = bound
	return s.verifySurvivors(ctx)
}

// isThresholdPromising reports whether reports with the given ResidualRate are likely to stay short.
func (s *search) isThresholdPromising(rate float64) bool {
	recordCount, limit := float64(s.summary.RecordCount), float64(s.limits.candidateLimit)
	if min(1/rate, recordCount) <= limit {
		return true // no report can be longer
	}
	// With little data, the top of the tree can afford to do all the pruning.
	if recordCount <= float64(4*s.limits.pilotRecordCount) && rate*recordCount >= 8 {
		return true
	}
	// A residual of twice the mean record's weight removes the long tail of most distributions.
	// Where tasks are small, it is enough that rows reach it.
	taskRecordCount := recordCount / float64(s.TaskCount)
	rowRecordCount := taskRecordCount * math.Sqrt(float64(s.TaskCount))
	return rate*taskRecordCount >= 2 || taskRecordCount <= limit/2 && rate*rowRecordCount >= 1.5
}

// runTPUT is the three-round baseline, with keys in every round and no limit on
// a report's length. It leaves sums, and bounds that give no threshold, to the shuffle.
func (s *search) runTPUT(ctx context.Context) (bool, error) {
	if s.IsWeighted {
		return s.findHeavyHitters(ctx)
	}
	if err := s.findHeavyKeys(ctx, Request{TaskLimit: s.K}); err != nil {
		return false, err
	}
	bound := s.estimateBound()
	if bound <= uint64(s.TaskCount) {
		return false, nil
	}
	if err := s.findHeavyKeys(ctx, Request{ResidualRate: float32(float64(bound-1) / float64(s.summary.Weight))}); err != nil {
		return false, err
	}
	err := s.verify(ctx, s.listSurvivors(bound))
	return s.isProven(), err
}
