package topk

import (
	"context"
	"math"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// residualShare is the part of the bound that a threshold round leaves to the tasks'
// residuals. A larger share shortens the reports and leaves more survivors.
const residualShare = 0.45

// pruneByThreshold asks for the keys above a threshold proportional to each
// report's weight, so that the residuals add up to residualShare of the bound.
func (s *search) pruneByThreshold(ctx context.Context) (bool, error) {
	if isProven, err := s.improveEstimate(ctx); err != nil || isProven {
		return isProven, err
	}
	bound, rate := s.estimateBound(), s.chooseResidualRate()
	// A bucket may hold a few records of other keys, as long as they weigh little against the bound.
	const noiseBits = 7
	bitCount := max(bits.Len64(s.summary.RecordCount)-1, bits.Len64(uint64(min(1/rate, 1<<keyhash.Bits)))+noiseBits)
	// MinUpperBound spares the driver most candidates, and still allows for an estimate that is a quarter too high.
	request := Request{ResidualRate: float32(rate), MergeLimit: s.limits.candidateLimit, MinUpperBound: max(bound-bound/4, 1)}
	if !s.isThresholdPromising(rate) {
		if isPromising, err := s.sampleThreshold(ctx, request); err != nil || !isPromising {
			return false, err
		}
	}
	if bitCount < int(s.bounds.bitCount) && len(s.verified) == 0 && !s.isLarge() {
		s.bounds.bitCount = uint8(bitCount)
	}
	if err := s.findHeavyBuckets(ctx, "threshold", request); err != nil {
		return false, err
	}
	s.bounds.residual, s.thresholdBound = max(s.bounds.residual, request.MinUpperBound-1), bound
	return s.verifySurvivors(ctx)
}

func (s *search) chooseResidualRate() float64 {
	return residualShare * float64(max(s.estimateBound(), 1)) / float64(max(s.summary.Weight, 1))
}

// improveEstimate spends a round on the bound where too low a threshold would cost more.
func (s *search) improveEstimate(ctx context.Context) (bool, error) {
	switch {
	case s.isLarge() && len(s.verified) == 0 && !s.hasFewRecords():
		// The tasks may have to read all their rows for a lower threshold.
		return s.verifyLeaders(ctx)
	case !s.isLarge() && s.estimateBound() < s.bounds.residual/4:
		if err := s.tightenBounds(ctx, s.listLeaders()); err != nil || !s.canPruneUnlisted(s.estimateBound()) {
			return false, err
		}
		return s.verifySurvivors(ctx)
	}
	return false, nil
}

// verifyLeadersIfClose allows for the residual that an estimate lacks. A count that most tasks
// list exceeds its estimate by nearly all of the residual, while a sum often comes from a few tasks.
func (s *search) verifyLeadersIfClose(ctx context.Context) (bool, error) {
	if s.IsWeighted || len(s.verified) > 0 || s.estimateBound() <= s.bounds.residual/2 {
		return false, nil
	}
	return s.verifyLeaders(ctx)
}

// verifyLeaders proves a bound. Unlike tightenBounds, it usually leaves no key to verify once that bound prunes.
func (s *search) verifyLeaders(ctx context.Context) (bool, error) {
	if err := s.verify(ctx, s.listLeaders()); err != nil || !s.canPruneUnlisted(s.estimateBound()) {
		return false, err
	}
	return s.verifySurvivors(ctx)
}

// isThresholdPromising reports whether the summary alone suggests that reports with the given ResidualRate stay short.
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

// sampleThreshold runs request on a slice of the hash space. It reports whether the
// tasks' reports were short, and the residual low enough to prune.
func (s *search) sampleThreshold(ctx context.Context, request Request) (bool, error) {
	// A large task without a residual lists all its keys, which are then rarely few.
	taskRecordCount := float64(s.summary.RecordCount) / float64(s.TaskCount)
	hasLongReports := float64(request.ResidualRate)*taskRecordCount < 1 && taskRecordCount > float64(4*s.limits.candidateLimit)
	if hasLongReports || s.isSweepSmall() {
		return false, nil
	}
	// The residual does not depend on the range, and MergeLimit shrinks with it.
	sliceBits := uint8(bits.Len(uint(request.MergeLimit)) / 2)
	request.Range, request.BucketBits = keyhash.Range{End: getPrefixStart(1, sliceBits)}, s.bounds.bitCount
	request.MergeLimit >>= sliceBits
	reportBytes := float64(request.MergeLimit) * bucketBytes
	head, _, err := s.requestBuckets(ctx, "threshold sample", request, Volume{TaskBytes: float64(s.TaskCount) * reportBytes, MergedBytes: reportBytes})
	return head.taskEntryCount <= uint64(s.TaskCount*request.MergeLimit/2) && head.residual < s.estimateBound(), err
}
