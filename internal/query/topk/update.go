package topk

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/saturating"
)

// Update is Search for a snapshot that extends an earlier one. bounds came from
// the earlier search with the same filter, key and weight, and increase is the
// largest weight of any key in the added records alone. No key has grown by more,
// so only the few candidates within increase of the bound are counted again.
// Update falls back to a full search if the bounds have become too loose.
func Update(ctx context.Context, cluster Cluster, query Query, bounds *Bounds, increase uint64) (Result, error) {
	return newSearch(cluster, query, defaultLimits.shiftSizes(query.SizeShift)).update(ctx, bounds, increase)
}

func (s *search) update(ctx context.Context, bounds *Bounds, increase uint64) (Result, error) {
	adoptBounds := func(context.Context) (bool, error) {
		s.bounds = Bounds{
			bitCount:   bounds.bitCount,
			candidates: slices.Clone(bounds.candidates),
			residual:   saturating.Add(bounds.residual, increase),
		}
		s.verified, s.scale = map[uint64]bool{}, bounds.scale
		for index := range s.bounds.candidates {
			candidate := &s.bounds.candidates[index]
			candidate.upperBound = saturating.Add(candidate.upperBound, increase)
		}
		return false, nil
	}
	result, err := s.runSteps(ctx, s.findHeavyHitters, s.findNullSums, adoptBounds, s.checkAdoptedScale, s.verifySurvivors, s.sweep, s.shuffle)
	if s.scale.IsSet() && isScaleUnsuitable(err) {
		return newSearch(s.cluster, s.Query, s.limits).run(ctx)
	}
	return result, err
}
