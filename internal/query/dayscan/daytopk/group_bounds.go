package daytopk

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// reportBounds returns the reports of all parts of the task.
//
// An exploratory round takes two passes. The first reads only the leaders of each cluster, or else the tiers that have projections
// of their own. Whether those suffice is decided on the sum of all days, so a day that the window cuts, or in which a group is small,
// is read no deeper than the others. The second pass reads any tier, for the groups whose residual is too large.
func (l *Leaders) reportBounds(ctx context.Context, request *leaderRequest, isOnlyTask bool) [][]byte {
	if !slices.ContainsFunc(request.questions, func(question grouped.Question) bool { return question.IsExploratory() }) {
		reports, _ := l.runPass(ctx, request, boundPass{})
		return append(reports, l.reportAdded(ctx, request.Operator)...)
	}
	reports, dayResiduals := l.runPass(ctx, request, boundPass{isShallow: true})
	merged, summaries, err := request.MergeBounds(reports, request.questions)
	segment.RaiseReadError(err)
	deep := boundPass{isAsked: make([]bool, len(summaries)), allowedResiduals: dayResiduals}
	for index, summary := range summaries {
		// The second pass costs more than a few further candidates. The goal also has a margin for keys that lead only in this task.
		goal := request.questions[index].GetAllowedResidual(summary.RecordCount, summary.LeaderWeight)
		maxResidual := goal + goal/3
		if isOnlyTask {
			maxResidual = 2 * goal
		}
		deep.isAsked[index] = maybeDivideResidual(dayResiduals, index, maxResidual, goal)
		deep.hasLeaders = append(deep.hasLeaders, summary.LeaderWeight > 0)
	}
	reports = [][]byte{merged}
	if slices.Contains(deep.isAsked, true) {
		reports, _ = l.runPass(ctx, request, deep)
		reports = append(reports, request.RemoveSections(merged, deep.isAsked))
	}
	// The few rows of a cut hour have no leaders of their own, and would list every key.
	const addedDivisor = 16
	partCount, operator := uint64(0), *request.Operator
	for _, rows := range l.added {
		partCount += uint64(rows.WithContext(ctx).CountParts())
	}
	operator.MinResiduals = make([]uint64, len(summaries))
	for index, summary := range summaries {
		operator.MinResiduals[index] = summary.LeaderWeight / addedDivisor / max(partCount, 1)
	}
	return append(reports, l.reportAdded(ctx, &operator)...)
}

// maybeDivideResidual replaces the days' residuals of a question by their shares of goal, unless they add up to at most maxResidual.
func maybeDivideResidual(dayResiduals [][]uint64, questionIndex int, maxResidual, goal uint64) (isDivided bool) {
	sum := uint64(0)
	for _, residuals := range dayResiduals {
		sum = saturating.Add(sum, residuals[questionIndex])
	}
	if sum <= maxResidual {
		return false
	}
	// The shares are often below 1. Rounding their running sum lets some days keep a residual of 1.
	exactSum, roundedSum := 0.0, uint64(0)
	for _, residuals := range dayResiduals {
		exactSum += float64(residuals[questionIndex]) * float64(goal) / float64(sum)
		residuals[questionIndex] = min(uint64(exactSum), goal) - roundedSum
		roundedSum += residuals[questionIndex]
	}
	return true
}

// boundPass is one reading of all days. In the zero boundPass, each member derives its allowed residual from its own totals.
type boundPass struct {
	// isShallow marks the first pass.
	isShallow bool
	// The rest is nil, or has an element for each question. allowedResiduals has that for each day, and applies where hasLeaders is set.
	isAsked, hasLeaders []bool
	allowedResiduals    [][]uint64
}

// runPass returns the report of each day, and the residual that it has for each question.
func (l *Leaders) runPass(ctx context.Context, request *leaderRequest, pass boundPass) (reports [][]byte, residuals [][]uint64) {
	reports, residuals = make([][]byte, len(l.days)), make([][]uint64, len(l.days))
	isAsked := func(index int) bool { return pass.isAsked == nil || pass.isAsked[index] }
	l.forEachDay(ctx, request, isAsked, func(dayIndex int, reader *groupReader) {
		if reader.isSurplus { // Leaving its records in the other days only raises their bounds.
			reader.members, reader.codes = nil, nil
		}
		r := &boundReader{groupReader: reader, bounds: make([]memberBounds, len(reader.members)), residualDivisor: 1}
		if pass.allowedResiduals != nil {
			r.assignResiduals(pass.allowedResiduals[dayIndex], pass.hasLeaders)
		}
		listed := r.listKeys(ctx, pass.isShallow)
		defer bufferpool.Put(listed)
		reports[dayIndex], residuals[dayIndex] = r.reportBounds(listed, isAsked)
	})
	return reports, residuals
}

// shallowResidualDivisor lowers the residual of a day in the first pass. Popularity drifts, so
// the k-th totals of the days add up to more than that of the month, and the shallow tiers cost little.
const shallowResidualDivisor = 2

// memberBounds is the progress of one member.
type memberBounds struct {
	tierBounds
	// recordCount describes the tiers that have been read. leaderWeight is their k-th largest weight or 0, and leaderWeights has up to k of the largest, ascending.
	recordCount, leaderWeight uint64
	leaderWeights             []uint64
	// allowedResidual is the weight up to which the question does not need a key. It follows from the totals, unless isAssigned.
	allowedResidual uint64
	isAssigned      bool
	// droppedWeight is the largest weight of a key that was read and is not listed.
	droppedWeight uint64
}

// boundReader lists the heavy keys of each member.
type boundReader struct {
	*groupReader
	// bounds has an element for each member.
	bounds          []memberBounds
	residualDivisor uint64
}

// listKeys returns the hashed totals that the members need, in a slice from bufferpool.
func (r *boundReader) listKeys(ctx context.Context, isShallow bool) []keyTotal {
	if len(r.members) == 0 {
		return nil
	}
	if !isShallow {
		return r.listTiers(ctx, r.tierCount)
	}
	r.residualDivisor = shallowResidualDivisor
	if listed, isCovered := r.maybeListClusterLeaders(ctx); isCovered {
		return listed
	}
	return r.listTiers(ctx, r.shallowTierCount)
}

// listTiers reads the tiers of each member until its residual is allowed, or until endTier. Only the keys that it lists are hashed.
func (r *boundReader) listTiers(ctx context.Context, endTier int) []keyTotal {
	for index, bounds := range r.readBounds(ctx, r.codes) {
		r.bounds[index].tierBounds = bounds
	}
	return r.readTiers(ctx, endTier, tierVisitor{
		needsMore:    func(index int) bool { return r.getUnreadResidual(index) > r.bounds[index].allowedResidual },
		isEmpty:      func(index int) bool { return r.bounds[index].isEmpty[r.members[index].depth] },
		keepUnhashed: r.keepHeavyKeys, keepHashed: keepAll,
	})
}

// assignResiduals divides the allowed residual of each question for which isAssigned is set among its members.
func (r *boundReader) assignResiduals(allowedResiduals []uint64, isAssigned []bool) {
	memberCounts, remaining := make([]uint64, len(allowedResiduals)), slices.Clone(allowedResiduals)
	for _, each := range r.members {
		memberCounts[each.questionIndex]++
	}
	for index, each := range r.members {
		if question, bounds := each.questionIndex, &r.bounds[index]; isAssigned[question] {
			bounds.allowedResidual, bounds.isAssigned = remaining[question]/memberCounts[question], true
			remaining[question], memberCounts[question] = remaining[question]-bounds.allowedResidual, memberCounts[question]-1
		}
	}
}

// getListedWeight is at least 1, so that a list with a residual of 0 has all keys, even those whose sum is not positive.
func getListedWeight(total *keyTotal) uint64 { return max(total.getWeight(), 1) }

// getUnreadResidual returns a bound on getListedWeight of the keys of a member that have not been read.
func (r *boundReader) getUnreadResidual(memberIndex int) uint64 {
	if bounds, depth := &r.bounds[memberIndex], r.members[memberIndex].depth; slices.Contains(bounds.isEmpty[depth:], false) {
		return max(bounds.residuals[depth], 1)
	}
	return 0
}

// addTotals updates recordCount and leaderWeight by some more totals of the member.
func (b *memberBounds) addTotals(totals []keyTotal, leaderCount int) {
	for index := range totals {
		weight := totals[index].getWeight()
		if b.recordCount += uint64(totals[index].recordCount); weight <= b.leaderWeight || leaderCount == 0 {
			continue
		}
		position, _ := slices.BinarySearch(b.leaderWeights, weight)
		if len(b.leaderWeights) < leaderCount {
			b.leaderWeights = slices.Insert(slices.Grow(b.leaderWeights, min(leaderCount-len(b.leaderWeights), len(totals))), position, weight)
		} else {
			copy(b.leaderWeights, b.leaderWeights[1:position])
			b.leaderWeights[position-1] = weight
		}
		if len(b.leaderWeights) == leaderCount {
			b.leaderWeight = b.leaderWeights[0]
		}
	}
}

// keepHeavyKeys removes the totals that their members need not list, in place.
func (r *boundReader) keepHeavyKeys(totals []keyTotal) []keyTotal {
	kept := totals[:0]
	r.forEachMember(totals, func(memberIndex int, own []keyTotal) {
		bounds := &r.bounds[memberIndex]
		if bounds.addTotals(own, r.request.Ranking.K); !bounds.isAssigned {
			bounds.allowedResidual = r.members[memberIndex].GetAllowedResidual(bounds.recordCount, bounds.leaderWeight) / r.residualDivisor
		}
		for index := range own {
			if weight := getListedWeight(&own[index]); weight > bounds.allowedResidual {
				kept = append(kept, own[index])
			} else {
				bounds.droppedWeight = max(bounds.droppedWeight, weight)
			}
		}
	})
	return kept
}

// reportBounds returns the day's report, and its residual for each question.
func (r *boundReader) reportBounds(listed []keyTotal, isAsked func(questionIndex int) bool) (report []byte, residuals []uint64) {
	// listed has a run for each tier and member. A counting sort joins those of one member.
	ends, keys := make([]int, len(r.members)+1), bufferpool.Get[grouped.HashWeight](len(listed))[:len(listed)]
	defer bufferpool.Put(keys)
	r.forEachMember(listed, func(index int, own []keyTotal) { ends[index+1] += len(own) })
	parts, residuals := make([]grouped.Bounds, len(r.members)), make([]uint64, len(r.request.questions))
	for index, each := range r.members {
		ends[index+1] += ends[index]
		parts[index] = grouped.Bounds{
			QuestionIndex: each.questionIndex, RecordCount: r.bounds[index].recordCount,
			Residual: max(r.getUnreadResidual(index), r.bounds[index].droppedWeight), Keys: keys[ends[index]:ends[index]],
		}
		residuals[each.questionIndex] = saturating.Add(residuals[each.questionIndex], parts[index].Residual)
	}
	r.forEachMember(listed, func(memberIndex int, own []keyTotal) {
		for index := range own {
			parts[memberIndex].Keys = append(parts[memberIndex].Keys, grouped.HashWeight{Hash: uint64(own[index].hash), Weight: getListedWeight(&own[index])})
		}
	})
	return r.request.ReportBounds(r.request.questions, parts, isAsked), residuals
}
