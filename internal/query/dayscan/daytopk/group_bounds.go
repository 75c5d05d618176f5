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
			goal, maxResidual = 2*goal, 2*goal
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
		r := &boundReader{groupReader: reader, bounds: bufferpool.GetZeroed[memberBounds](len(reader.members)), residualDivisor: 1}
		defer bufferpool.Put(r.bounds)
		if pass.allowedResiduals != nil {
			r.assignResiduals(pass.allowedResiduals[dayIndex], pass.hasLeaders)
		}
		r.listKeys(ctx, pass.isShallow)
		defer bufferpool.Put(r.listed)
		reports[dayIndex], residuals[dayIndex] = r.reportBounds(isAsked)
	})
	return reports, residuals
}

// shallowResidualDivisor lowers the residual of a day in the first pass. Popularity drifts, so
// the k-th totals of the days add up to more than that of the month, and the shallow tiers cost little.
const shallowResidualDivisor = 2

// memberBounds is the progress of one member.
type memberBounds struct {
	// recordCount describes the keys that have been read. leaderWeight is their k-th largest weight, or 0.
	recordCount, leaderWeight uint64
	// allowedResidual is the weight up to which the question does not need a key. It follows from the totals, unless isAssigned.
	allowedResidual uint64
	isAssigned      bool
	// droppedWeight is the largest weight of a key that was read and is not listed. unreadWeight is at least that of the keys that were not read.
	droppedWeight, unreadWeight uint64
	// The member's keys are boundReader.listed[start:end].
	start, end int
}

// boundReader lists the heavy keys of each member.
type boundReader struct {
	*groupReader
	// bounds has an element for each member.
	bounds          []memberBounds
	residualDivisor uint64
	// listed is from bufferpool.
	listed []grouped.HashWeight
}

// listKeys sets r.listed to the keys that the members need.
func (r *boundReader) listKeys(ctx context.Context, isShallow bool) {
	switch {
	case len(r.members) == 0:
	case !isShallow:
		if !r.maybeListUntiered(ctx) {
			r.listTiers(ctx, r.tierCount)
		}
	default:
		if r.residualDivisor = shallowResidualDivisor; !r.maybeListClusterLeaders(ctx) {
			r.listTiers(ctx, r.shallowTierCount)
		}
	}
}

// listTiers reads the tiers of each member until its residual is allowed, or until endTier. Only the keys that it lists are hashed.
func (r *boundReader) listTiers(ctx context.Context, endTier int) {
	stored, leaders := r.readBounds(ctx, r.codes), make([]largestWeights, len(r.members))
	getUnreadWeight := func(index int) uint64 {
		if depth := r.members[index].depth; slices.Contains(stored[index].isEmpty[depth:], false) {
			return getListedWeight(stored[index].residuals[depth])
		}
		return 0
	}
	totals := r.readTiers(ctx, endTier, tierVisitor{
		needsMore:    func(index int) bool { return getUnreadWeight(index) > r.bounds[index].allowedResidual },
		isEmpty:      func(index int) bool { return stored[index].isEmpty[r.members[index].depth] },
		keepUnhashed: func(totals []keyTotal) []keyTotal { return r.keepHeavyKeys(totals, leaders) }, keepHashed: keepAll,
	})
	defer bufferpool.Put(totals)
	for index := range r.bounds {
		r.bounds[index].unreadWeight = getUnreadWeight(index)
	}
	r.listTotals(totals)
}

// listTotals sets r.listed to the hashed totals. Those may have several runs of one member, which a counting sort joins.
func (r *boundReader) listTotals(totals []keyTotal) {
	r.forEachMember(totals, func(index int, own []keyTotal) { r.bounds[index].end += len(own) })
	start := 0
	for index := range r.bounds {
		bounds := &r.bounds[index]
		bounds.start, bounds.end, start = start, start, start+bounds.end
	}
	r.listed = bufferpool.Get[grouped.HashWeight](len(totals))[:len(totals)]
	r.forEachMember(totals, func(memberIndex int, own []keyTotal) {
		bounds := &r.bounds[memberIndex]
		for index := range own {
			r.listed[bounds.end+index] = grouped.HashWeight{Hash: uint64(own[index].hash), Weight: getListedWeight(own[index].getWeight())}
		}
		bounds.end += len(own)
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
func getListedWeight(weight uint64) uint64 { return max(weight, 1) }

// largestWeights is up to k of the largest weights of a member. Once it has k, it is a min-heap.
type largestWeights []uint64

// addWeight takes a weight above the previous result, and returns the k-th largest one, or 0 if there are fewer.
func (l *largestWeights) addWeight(weight uint64, k int) uint64 {
	if len(*l) < k {
		if *l = append(*l, weight); len(*l) < k {
			return 0
		}
		slices.Sort(*l)
		return (*l)[0]
	}
	heap, position := *l, 0
	for child := 1; child < k; position, child = child, 2*child+1 {
		if child+1 < k && heap[child+1] < heap[child] {
			child++
		}
		if heap[child] >= weight {
			break
		}
		heap[position] = heap[child]
	}
	heap[position] = weight
	return heap[0]
}

// updateAllowedResidual follows a change of the member's recordCount or leaderWeight, and returns its allowedResidual.
func (r *boundReader) updateAllowedResidual(memberIndex int) uint64 {
	bounds := &r.bounds[memberIndex]
	if !bounds.isAssigned {
		bounds.allowedResidual = r.members[memberIndex].GetAllowedResidual(bounds.recordCount, bounds.leaderWeight) / r.residualDivisor
	}
	return bounds.allowedResidual
}

// keepHeavyKeys removes the totals that their members need not list, in place. leaders has an element for each member.
func (r *boundReader) keepHeavyKeys(totals []keyTotal, leaders []largestWeights) []keyTotal {
	kept, k := totals[:0], r.request.Ranking.K
	r.forEachMember(totals, func(memberIndex int, own []keyTotal) {
		bounds := &r.bounds[memberIndex]
		for index := range own {
			if bounds.recordCount += uint64(own[index].recordCount); k > 0 && own[index].getWeight() > bounds.leaderWeight {
				bounds.leaderWeight = leaders[memberIndex].addWeight(own[index].getWeight(), k)
			}
		}
		allowedResidual := r.updateAllowedResidual(memberIndex)
		for index := range own {
			if weight := getListedWeight(own[index].getWeight()); weight > allowedResidual {
				kept = append(kept, own[index])
			} else {
				bounds.droppedWeight = max(bounds.droppedWeight, weight)
			}
		}
	})
	return kept
}

// reportBounds returns the day's report, and its residual for each question.
func (r *boundReader) reportBounds(isAsked func(questionIndex int) bool) (report []byte, residuals []uint64) {
	parts, residuals := make([]grouped.Bounds, len(r.members)), make([]uint64, len(r.request.questions))
	for index, each := range r.members {
		bounds := &r.bounds[index]
		parts[index] = grouped.Bounds{
			QuestionIndex: each.questionIndex, RecordCount: bounds.recordCount,
			Residual: max(bounds.unreadWeight, bounds.droppedWeight), Keys: r.listed[bounds.start:bounds.end],
		}
		residuals[each.questionIndex] = saturating.Add(residuals[each.questionIndex], parts[index].Residual)
	}
	return r.request.ReportBounds(r.request.questions, parts, isAsked), residuals
}
