package topk

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/panics"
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
	parts, volume, err := divideIntoSlices(Request{Range: keyhash.All, BucketBits: bitCount}, plan.bucketVolume, s.countSweepSlices(p, plan))
	if err != nil {
		return err
	}
	keysPerPair := float64(len(p.keys)) / p.pairCount
	return s.forEachOverlappingSlice(ctx, parts, func(ctx context.Context, own *search, slice Request, startNextSlice func()) error {
		// The keys of the earlier slices raise the bound for this one.
		slice.MinUpperBound = max(saturating.Add(s.bounds.residual, 1), own.getProvenBound())
		_, survivors, err := own.requestBuckets(ctx, fmt.Sprintf("%d-bit buckets", bitCount), slice, volume)
		if startNextSlice(); err != nil || len(survivors) == 0 {
			return err
		}
		keyCount := 2 * float64(len(survivors))
		selected := Request{Range: slice.Range, Selection: encodeSelection(survivors), SelectionBits: bitCount}
		return own.countExactly(ctx, "verify slice", selected, keyCount/keysPerPair, keyCount)
	})
}

// concurrentSliceCount slices with a KeyScale run at once, so that the tasks work on one while the rounds of the other end. With
// the usual hashes a task has the memory for only one.
const concurrentSliceCount = 2

// forEachOverlappingSlice calls run for each of parts, with a subsearch whose best groups then join those of s. The first
// slice runs alone until it calls startNextSlice, which staggers all later ones.
func (s *search) forEachOverlappingSlice(
	ctx context.Context, parts []Request, run func(ctx context.Context, own *search, slice Request, startNextSlice func()) error,
) error {
	var mu sync.Mutex
	lanes, ctx := panics.NewErrorGroupWithContext(ctx)
	// takeSlice exchanges the best groups of own and s.
	takeSlice := func(own *search) (slice Request, isTaken bool) {
		mu.Lock()
		defer mu.Unlock()
		s.best = s.Order.selectBest(append(s.best, own.best...), s.K)
		if own.best = slices.Clone(s.best); len(parts) > 0 {
			slice, parts, isTaken = parts[0], parts[1:], true
		}
		return slice, isTaken
	}
	var startLane func(index int)
	startLane = func(index int) {
		own, startNextSlice := s.newSubsearch(), func() {}
		if own.scale, own.isOverlapping = s.scale, index > 0; s.scale.IsSet() && index+1 < concurrentSliceCount {
			startNextSlice = sync.OnceFunc(func() { startLane(index + 1) })
		}
		lanes.Go(func() error {
			for slice, isTaken := takeSlice(own); isTaken; slice, isTaken = takeSlice(own) {
				if err := run(ctx, own, slice, startNextSlice); err != nil {
					return err
				}
			}
			return nil
		})
	}
	startLane(0)
	return lanes.Wait()
}
