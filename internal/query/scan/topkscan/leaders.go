package topkscan

import (
	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// boundList bounds every key of a task: by the entry of its hash, or else by residual.
//
// It merges the parts as the cluster merges tasks. Each part lists its keys above a threshold, and the
// thresholds add up to the residual. No key is looked up in the parts that do not list it.
type boundList struct {
	// entries is in ascending order of full-width hash.
	entries  []topk.Entry
	residual uint64
	// weights is nil until findResidual has needed it.
	weights *cutoff.Histogram
}

const (
	// rowsPerExtraLeader limits the keys that a task hashes, beyond its parts' limits, to get a lower residual.
	rowsPerExtraLeader = 2048
	// leaderBytes is the memory of a listed key while the parts are merged.
	leaderBytes = 96
	// defaultMinLargeRowCount is the size of a task from which a search sweeps a small selection directly.
	defaultMinLargeRowCount = 1 << 22
)

// FindResidual implements topk.Source.
func (t *Totals) FindResidual(limit, rank int) uint64 {
	t.lock()
	defer t.unlock()
	// A part lists more keys than the task, because chance reorders them. That matters less for a long list.
	const maxExtraKeys = 512
	depth, rowCount := limit+min(limit/2, maxExtraKeys), t.countSegmentRows()
	if t.maybeSkipLeaders() {
		return t.leaders.residual
	}
	// With very many parts, memory limits the lists. The residual is then higher, and later rounds may have to lower it.
	depth = min(depth, max(int(min(t.layout.maxBytes/leaderBytes, segment.MaxRows))/max(len(t.parts), 1), 1))
	maxDepth := max(depth, min(t.getMaxLeaderCount(), rowCount/rowsPerExtraLeader)/max(len(t.parts), 1))
	scratch := t.reserveLeaders(maxDepth * len(t.parts))
	defer scratch.Release()
	t.findPartLeaders(leaderGoal{limit: depth, scanLimit: maxDepth, rank: rank})
	for isFirst := true; ; isFirst, depth = false, min(4*depth, maxDepth) {
		thresholds, _ := t.chooseThresholds(t.parts, depth, rank)
		if !isFirst && sumWeights(thresholds) >= t.leaders.residual-t.leaders.residual/8 {
			break
		}
		t.leaders = t.mergeHeads(thresholds)
		// Longer lists help only if the thresholds, not the limit, set the residual, and if that is close to the answer.
		residual := t.leaders.findResidual(limit)
		if depth == maxDepth || t.leaders.residual <= residual-residual/4 || rank > 0 && residual <= t.leaders.findResidual(rank-1)/4 {
			break
		}
	}
	t.sharpenLeaders(rank)
	return t.leaders.findResidual(limit)
}

// countSegmentRows returns the size of the task, whatever its filter selects.
func (t *Totals) countSegmentRows() (rowCount int) {
	for _, part := range t.parts {
		rowCount += part.rows.segment.CountRows()
	}
	return rowCount
}

// findPartLeaders starts with the parts that have the most matching rows. Their thresholds tell which keys of the others are too light
// to be listed, so that those need not be summed, sorted or hashed. A time window leaves a few late rows in each later segment.
func (t *Totals) findPartLeaders(goal leaderGoal) {
	const minMajorShare = 0.75
	rowCounts, maxRowCount := make([]float64, len(t.parts)), 0.0
	for index, part := range t.parts {
		rowCounts[index] = part.rows.estimateCount()
		maxRowCount = max(maxRowCount, rowCounts[index])
	}
	isMajor := func(index int) bool { return rowCounts[index] >= minMajorShare*maxRowCount }
	t.forEachPart(func(index int) {
		if isMajor(index) {
			t.parts[index].findLeaders(t.ctx, goal)
		}
	})
	var majors []*totalsPart
	isCut, cutCount := make([]bool, len(t.parts)), uint64(0)
	for index, part := range t.parts {
		if isMajor(index) {
			majors = append(majors, part)
		} else if isCut[index] = part.needsRowTests(); isCut[index] {
			cutCount++
		}
	}
	thresholds, minThreshold := t.chooseThresholds(majors, goal.limit, goal.rank)
	// A part that the window cuts tests the rows of as many keys as a whole one lists at that threshold, so it gets at least as much.
	// Together those parts add at most a quarter to the residual.
	const minCutPartDivisor = 8
	cutThreshold := sumWeights(thresholds) / uint64(max(2*len(majors)/3, minCutPartDivisor))
	t.forEachPart(func(index int) {
		if part, minorGoal := t.parts[index], goal; !isMajor(index) {
			if minorGoal.residual = minThreshold; isCut[index] {
				minorGoal.residual = max(minThreshold, cutThreshold/((cutCount+1)/2))
			}
			part.findLeaders(t.ctx, minorGoal)
		}
	})
}

// needsRowTests reports whether the filter has to be evaluated on the columns of the segment, and not only on its late rows.
func (p *totalsPart) needsRowTests() bool {
	return !p.hasFewRejectedRows() && (p.subset == nil || !p.subset.hasExactTotals) && rowfilter.FindLateWindow(p.rows.filter.ListOperands()) == nil
}

// chooseThresholds lets each of parts list depth keys. A part with few matching rows lists fewer, as far as that hardly raises the residual:
// minThreshold is affordable for every part of the task. Light keys are the costliest to list, because they lie anywhere in the dictionary.
func (t *Totals) chooseThresholds(parts []*totalsPart, depth, rank int) (thresholds []uint64, minThreshold uint64) {
	thresholds, rankWeight := make([]uint64, len(parts)), uint64(0)
	for index, part := range parts {
		if thresholds[index] = part.head.findResidual(depth); rank > 0 && len(part.head.totals) >= rank {
			rankWeight = saturating.Add(rankWeight, part.head.findResidual(rank-1))
		}
	}
	const maxResidualShare, maxRankShare = 6, 12
	minThreshold = max(sumWeights(thresholds)/maxResidualShare, rankWeight/maxRankShare) / uint64(max(len(t.parts), 1))
	for index := range thresholds {
		thresholds[index] = max(thresholds[index], minThreshold)
	}
	return thresholds, minThreshold
}

// unlock also settles what the call has left in the parts.
func (t *Totals) unlock() {
	defer t.mu.Unlock()
	for _, part := range t.parts {
		part.settleKeys()
	}
}

func (t *Totals) getMaxLeaderCount() int { return int(min(t.layout.maxBytes/8/leaderBytes, 1<<20)) }

func (t *Totals) reserveLeaders(count int) *memory.Allowance {
	keyCount := 0
	for _, part := range t.parts {
		keyCount += min(part.key.DistinctCount, part.rows.maxCount)
	}
	scratch := memory.NewAllowance(t.ctx)
	segment.RaiseReadError(scratch.Cover(int64(min(count, keyCount)) * leaderBytes))
	return scratch
}

func sumWeights(weights []uint64) (sum uint64) {
	for _, weight := range weights {
		sum = saturating.Add(sum, weight)
	}
	return sum
}

// findResidual returns the smallest residual of at least l.residual that at most limit entries exceed.
func (l *boundList) findResidual(limit int) uint64 {
	if l.weights == nil {
		l.weights = new(cutoff.Histogram)
		for _, entry := range l.entries {
			l.weights.AddWeight(entry.Weight)
		}
	}
	return max(l.residual, l.weights.FindResidual(limit))
}

// mergeHeads lists the keys that exceed their part's threshold, which is at least the residual of its head.
func (t *Totals) mergeHeads(thresholds []uint64) *boundList {
	// On several cores, the other parts change meanwhile, and their reads overlap anyway.
	mayPrefetch := t.parallelism == 1
	t.forEachPart(func(index int) {
		if mayPrefetch && t.parts[index].rows.segment.HasReadFromDisk() {
			t.prefetchHeadHashes(t.parts[index:], thresholds[index:])
			mayPrefetch = false
		}
		t.parts[index].hashHead(saturating.Add(thresholds[index], 1))
	})
	keyCount, maxPartKeyCount := 0, 0
	for _, part := range t.parts {
		keyCount, maxPartKeyCount = keyCount+len(part.head.totals), max(maxPartKeyCount, len(part.head.totals))
	}
	excesses := bufferpool.Get[topk.Entry](keyCount + 1)
	defer bufferpool.Put(excesses)
	for index, part := range t.parts {
		excesses = appendExcesses(excesses, part.head.totals, thresholds[index])
	}
	residual := sumWeights(thresholds)
	// The parts list many of the same keys, unless they list all.
	if residual > 0 {
		keyCount = min(len(excesses), 2*maxPartKeyCount)
	}
	return &boundList{entries: sumExcesses(excesses, keyCount, residual), residual: residual}
}

// appendExcesses appends the keys above threshold, with the weight above that. excesses has room for one more than totals.
func appendExcesses(excesses []topk.Entry, totals []keyTotal, threshold uint64) []topk.Entry {
	count, excesses := len(excesses), excesses[:cap(excesses)]
	for index := range totals {
		weight := totals[index].getWeight()
		excesses[count] = topk.Entry{Hash: totals[index].digest.GetHash(), Weight: weight - threshold}
		count += int(convertToBit(weight > threshold))
	}
	return excesses[:count]
}
