package topk

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/saturating"
)

// Cutoff selects the groups that reach both of its weights. A NULL sum has the weight 0, and at least one field must be set.
type Cutoff struct {
	MinWeight uint64
	// Rank, unless it is 0, stands for the weight of the group at that rank.
	Rank int
}

// ListHeavyGroups returns at least the groups that cutoff selects, best first. It takes one sweep, and ignores Order and Method.
// isComplete is false, and there are no groups, if the sweep cannot prove that, as for query.K groups or more, or for a cutoff of 0.
func ListHeavyGroups(ctx context.Context, cluster Cluster, query Query, cutoff Cutoff) (_ []Group, isComplete bool, _ error) {
	return newSearch(cluster, query, defaultLimits.shiftSizes(query.SizeShift)).listHeavyGroups(ctx, cutoff)
}

func (s *search) listHeavyGroups(ctx context.Context, cutoff Cutoff) (_ []Group, isComplete bool, _ error) {
	s.Order = Order{}
	if isSwept, err := s.sweepForCutoff(ctx, cutoff); err != nil || !isSwept {
		return nil, false, err
	}
	// The bounds cover every key from sweptWeight on. The upper bound at the rank is usually exact, and selects far fewer candidates.
	sweptWeight := saturating.Add(s.bounds.residual, 1)
	minWeights := []uint64{sweptWeight}
	if cutoff.Rank > 0 {
		likelyWeight := findKthLargest(listUpperBounds(s.bounds.candidates), cutoff.Rank)
		minWeights = []uint64{max(likelyWeight, sweptWeight), sweptWeight}
	}
	for _, minWeight := range minWeights {
		if err := s.verify(ctx, s.listSurvivors(minWeight)); err != nil {
			return nil, false, err
		}
		groups := s.listVerifiedGroups(minWeight)
		if minWeight <= s.bounds.residual || len(groups) >= s.K { // The residual is saturated, or best has dropped groups.
			break
		}
		if minWeight <= cutoff.MinWeight || cutoff.Rank > 0 && len(groups) >= cutoff.Rank {
			return groups, true, nil
		}
	}
	return nil, false, nil
}

// sweepForCutoff sets the bounds, with a residual that is probably below cutoff. It does not sweep if the pilot predicts K groups or more.
func (s *search) sweepForCutoff(ctx context.Context, cutoff Cutoff) (isSwept bool, _ error) {
	// Only the summary of this round is used.
	request := Request{Rank: 1, TaskLimit: s.limits.keyLimit, MergeLimit: s.limits.keyLimit}
	if err := s.findHeavyBuckets(ctx, "heavy hitters", request); err != nil {
		return false, err
	}
	pilot, err := s.runPilot(ctx)
	if err != nil {
		return false, err
	}
	minWeight := max(cutoff.MinWeight, 1)
	if cutoff.Rank > 0 {
		minWeight = max(minWeight, pilot.estimateBound(cutoff.Rank))
		if pilot.estimateKeyCount(minWeight) >= float64(s.K) { // The estimate is low, so the heavier keys may still fill the rank.
			minWeight = saturating.Add(minWeight, 1)
		}
	}
	if pilot.estimateKeyCount(minWeight) >= float64(s.K) {
		return false, nil
	}
	s.bounds = Bounds{bitCount: keyhash.Bits, residual: minWeight - 1}
	return true, s.sweepAboveResidual(ctx, pilot)
}

// listVerifiedGroups returns the groups of best and the NULL key, as far as they reach minWeight, best first.
func (s *search) listVerifiedGroups(minWeight uint64) []Group {
	groups := slices.Clone(s.best)
	if s.IncludesNullKey && s.summary.NullKeyRecordCount > 0 {
		groups = append(groups, Group{Total: s.summary.NullKeyTotal})
	}
	groups = slices.DeleteFunc(groups, func(group Group) bool { return s.Order.getWeight(group.Total) < minWeight })
	return s.Order.selectBest(groups, len(groups))
}

// estimateKeyCount returns the expected number of keys whose weight is at least minWeight.
func (p *pilot) estimateKeyCount(minWeight uint64) float64 {
	return float64(len(p.sumBuckets(keyhash.Bits, minWeight))) * p.getScale()
}
