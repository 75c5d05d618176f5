package topk

import (
	"context"
	"fmt"
	"math"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/saturating"
)

// copiesPerNode counts a node's own report, a relay's input and output, and a verifier's input.
const copiesPerNode = 3

// hashedKeyBytes keeps a slice within the keys that a task with the least memory can hold in hash order.
const hashedKeyBytes = 10

// MaxSliceShare is the part of Query.MemoryBytes that a large task may need to hold the keys of one slice in hash order.
const MaxSliceShare = 1.0 / 3

func (s *search) isSweepSmall() bool { return s.summary.RecordCount <= s.limits.pilotRecordCount }

// sweepIfSmall sums every bucket in one round, which for few records costs less than
// a pilot and a refinement. It relies on the estimates, unless a verification has disproved them.
func (s *search) sweepIfSmall(ctx context.Context) (bool, error) {
	if !s.isSweepSmall() || len(s.verified) > 0 || s.hasSweptDirectly {
		return false, nil
	}
	s.thresholdBound = 0
	// Keys of weight 1 are too many to list; if they matter, resolveTies finds them.
	bound := max(s.getLikelyBound(), 2)
	// At most about K pairs of keys share a bucket.
	bitCount := uint8(min(max(2*bits.Len64(s.summary.RecordCount)-bits.Len(uint(s.K)), minBitCount), keyhash.Bits))
	size := float64(s.summary.RecordCount) * bucketBytes
	request := Request{Range: keyhash.All, BucketBits: bitCount, MinUpperBound: bound}
	_, buckets, err := s.requestBuckets(ctx, fmt.Sprintf("%d-bit buckets", bitCount), request, Volume{TaskBytes: size, MergedBytes: size})
	if err != nil {
		return false, err
	}
	s.bounds = Bounds{bitCount: bitCount, residual: bound - 1}
	s.keepCandidates(buckets)
	return s.verifySurvivors(ctx)
}

// sweep bounds every key by its bucket, for distributions too flat for a threshold.
func (s *search) sweep(ctx context.Context) (bool, error) {
	s.thresholdBound = 0
	if err := s.verify(ctx, s.listLeaders()); err != nil || s.isProven() {
		return true, err
	}
	// An Update has the scale of an earlier snapshot, whose ends may no longer enclose the keys.
	s.discardScale()
	if isProven, err := s.sweepInKeyOrder(ctx); err != nil || isProven || s.hasUnresolvedTies {
		return isProven, err
	}
	return s.sweepWithPilot(ctx)
}

func (s *search) sweepWithPilot(ctx context.Context) (bool, error) {
	pilot, err := s.runPilot(ctx)
	if err != nil {
		return false, err
	}
	bound := max(s.getProvenBound(), pilot.estimateBound(s.K), 1)
	// Where the totals are close together, a lower bound costs little and leaves room for Update.
	const reusableKeyCount, minBoundShare = 128, 0.75
	if lowerBound := pilot.estimateBound(reusableKeyCount); float64(lowerBound) >= minBoundShare*float64(bound) {
		bound = min(bound, lowerBound)
	}
	leaders, leaderBits := s.verified, s.bounds.bitCount
	s.bounds, s.verified = Bounds{bitCount: keyhash.Bits, residual: bound - 1}, map[uint64]bool{}
	// Where too many keys tie at the bound to list, leave them to resolveTies.
	tieCount := pilot.countTies(bound)
	if s.hasTooManyTies(float64(tieCount) * pilot.getScale()) {
		s.bounds.residual = bound
	}
	if err := s.sweepAboveResidual(ctx, pilot); err != nil {
		return false, err
	}
	// An estimate would count a verified leader twice: in best and as a candidate.
	for _, candidate := range s.bounds.candidates {
		if leaders[getPrefix(keyhash.Hash(candidate.prefix), leaderBits)] {
			s.verified[candidate.prefix] = true
		}
	}
	if isProven, err := s.verifySurvivors(ctx); err != nil || isProven {
		return true, err
	}
	if tieCount = pilot.countTies(s.bounds.residual); tieCount == 0 {
		return false, nil
	}
	isProven, err := s.resolveTies(ctx, 2*s.K*len(pilot.keys)/tieCount)
	s.hasUnresolvedTies = err == nil && !isProven && s.hasTooManyTies(float64(tieCount)*s.measurePilotScale(pilot))
	return isProven, err
}

// sweepAboveResidual makes each key above the residual a candidate, or counts it exactly. It raises the residual if the candidates are too many.
func (s *search) sweepAboveResidual(ctx context.Context, pilot *pilot) (err error) {
	switch s.isReusable = true; {
	case pilot.sliceBits == 0:
		s.keepCandidates(pilot.keys)
	case s.hasManyHeavyCollisions(pilot):
		s.isReusable, err = false, s.sweepAndVerify(ctx, pilot)
	default:
		err = s.sweepSlices(ctx, pilot)
	}
	return err
}

// hasTooManyTies reports whether tieCount keys are more than a sweep lists as candidates.
func (s *search) hasTooManyTies(tieCount float64) bool {
	return tieCount > float64(s.limits.candidateLimit/2)
}

// measurePilotScale returns the number of keys above the residual for each such key of p, at most p.getScale(). They must all be in best.
// The result is far below p.getScale() if p is a slice in key order whose keys are heavier than the others.
func (s *search) measurePilotScale(p *pilot) float64 {
	var heavyKeyCount, sampledKeyCount float64
	for _, group := range s.best {
		if s.Order.getWeight(group.Total) > s.bounds.residual {
			heavyKeyCount++
		}
	}
	for _, key := range p.keys {
		if key.Excess > s.bounds.residual {
			sampledKeyCount++
		}
	}
	if sampledKeyCount == 0 {
		return p.getScale()
	}
	return min(heavyKeyCount/sampledKeyCount, p.getScale())
}

func (s *search) sweepSlices(ctx context.Context, pilot *pilot) error {
	plan, err := s.planSweep(ctx, pilot, saturating.Add(s.bounds.residual, 1))
	if err != nil {
		return err
	}
	request := Request{Range: keyhash.All, BucketBits: plan.bitCount}
	return s.forEachSlice(request, plan.bucketVolume, s.countSweepSlices(pilot, plan), func(slice Request, volume Volume) error {
		slice.MinUpperBound = saturating.Add(s.bounds.residual, 1)
		_, survivors, err := s.requestBuckets(ctx, fmt.Sprintf("%d-bit buckets", plan.bitCount), slice, volume)
		if err == nil && len(survivors) > 0 && plan.bitCount < keyhash.Bits {
			survivors, err = s.refine(ctx, slice, survivors, plan.meanBucketVolume)
		}
		s.keepCandidates(survivors)
		return err
	})
}

// countSweepSlices returns the number of slices that the memory of the tasks and of the driver needs.
func (s *search) countSweepSlices(pilot *pilot, plan sweepPlan) int {
	reportBytes := copiesPerNode * (plan.bucketVolume.TaskBytes + plan.refineVolume.TaskBytes)
	sliceCount := s.countSlices(max(reportBytes, pilot.pairCount*pilot.getScale()*hashedKeyBytes))
	if s.isLarge() && s.MemoryBytes > 0 {
		// Each slice costs rounds, so a large task fills more of its memory. It has an entry per segment and key, which only
		// its records bound. And it hashes numbers in up to minLargeSlices passes even if all would fit.
		const entryBytes, minLargeSlices = 14, 4
		taskBytes := max(reportBytes, float64(s.summary.RecordCount)*entryBytes) / s.Parallelism
		if s.scale.IsSet() { // A task keeps no entries, but the reports of several slices.
			taskBytes = concurrentSliceCount * reportBytes / s.Parallelism
		}
		sliceCount = min(sliceCount, max(int(math.Ceil(taskBytes/MaxSliceShare/s.MemoryBytes)), minLargeSlices))
	}
	// The driver holds the survivors of a slice.
	survivorLimit := float64(8 * s.limits.candidateLimit)
	return max(sliceCount, int(math.Ceil(plan.survivorCount/survivorLimit)))
}

// encodeSelection returns the Request.Selection of buckets, whose excesses it overwrites.
func encodeSelection(buckets []bucket) []byte {
	for index := range buckets {
		buckets[index].Excess = 1
	}
	return encodeBuckets(buckets)
}

// refine separates the keys of the buckets that survived request.
func (s *search) refine(ctx context.Context, request Request, survivors []bucket, meanBucket Volume) ([]bucket, error) {
	request.Selection, request.SelectionBits, request.BucketBits = encodeSelection(survivors), request.BucketBits, keyhash.Bits
	// A survivor has a heavy key, which most tasks list, besides those of any bucket.
	count, heavyPairCount := float64(len(survivors)), float64(min(request.MinUpperBound, uint64(s.TaskCount)))
	volume := Volume{
		TaskBytes:   count * (meanBucket.TaskBytes + heavyPairCount*refinedEntryBytes),
		MergedBytes: count * (meanBucket.MergedBytes + refinedEntryBytes),
	}
	_, refined, err := s.requestBuckets(ctx, "refine", request, volume)
	return refined, err
}

// keepCandidates adds the buckets above the residual, which rises if there are too many.
func (s *search) keepCandidates(buckets []bucket) {
	for _, bucket := range buckets {
		if bucket.Excess > s.bounds.residual {
			s.bounds.candidates = append(s.bounds.candidates, candidate{bucket.Item.prefix, bucket.Excess, bucket.Excess})
		}
	}
	s.bounds.limitCandidates(s.limits.candidateLimit)
}
