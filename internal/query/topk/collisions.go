package topk

import (
	"context"
	"fmt"
	"math"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/saturating"
)

// Among 10^9 keys, half a million pairs have equal hashes. If the keys are near-uniform, each
// pair outweighs the best single key. No refinement separates them, and they are too many to keep as
// candidates. The search then counts the survivors of each slice by their keys, while the tasks still hold that slice.

// estimateCollisions returns the number of pairs among keyCount keys that have equal hashes.
func (s *search) estimateCollisions(keyCount float64) float64 {
	return keyCount * keyCount / math.Exp2(float64(keyhash.Bits+1-s.Format.Hasher.DroppedBits))
}

// hasManyHeavyCollisions reports whether pairs of keys with equal hashes would crowd the real candidates out.
func (s *search) hasManyHeavyCollisions(p *pilot) bool {
	// Neighbors in hash order are a random pair.
	heavyPairCount := 0
	for index := 1; index < len(p.keys); index++ {
		if saturating.Add(p.keys[index-1].Excess, p.keys[index].Excess) > s.bounds.residual {
			heavyPairCount++
		}
	}
	const maxLimitShare = 4
	heavyShare := float64(heavyPairCount) / float64(max(len(p.keys), 1))
	return heavyShare*s.estimateCollisions(float64(len(p.keys))*p.getScale()) > float64(s.limits.candidateLimit)/maxLimitShare
}

// sweepAndVerify counts every key above the residual exactly, and keeps no candidate.
func (s *search) sweepAndVerify(ctx context.Context, p *pilot) error {
	// One more bit halves the keys that share a bucket. Each costs every task as much as a few hundred buckets do.
	const bucketsPerKey = 256
	bitCount := uint8(min(math.Ceil(math.Log2(float64(len(p.keys))*p.getScale()*bucketsPerKey)), keyhash.Bits))
	plan := p.newSweepPlan(bitCount, p.sumBuckets(bitCount, saturating.Add(s.bounds.residual, 1)))
	request, keysPerPair := Request{Range: keyhash.All, BucketBits: bitCount}, float64(len(p.keys))/p.pairCount
	return s.forEachSlice(request, plan.bucketVolume, s.countSweepSlices(p, plan), func(slice Request, volume Volume) error {
		// The keys of the earlier slices raise the bound for this one.
		slice.MinUpperBound = max(saturating.Add(s.bounds.residual, 1), s.getProvenBound())
		_, survivors, err := s.requestBuckets(ctx, fmt.Sprintf("%d-bit buckets", bitCount), slice, volume)
		if err != nil || len(survivors) == 0 {
			return err
		}
		keyCount := 2 * float64(len(survivors))
		selected := Request{Range: slice.Range, Selection: encodeSelection(survivors), SelectionBits: bitCount}
		return s.countExactly(ctx, "verify slice", selected, keyCount/keysPerPair, keyCount)
	})
}
