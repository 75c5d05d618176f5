package summaryscan

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/query/topk"
)

// leaderList bounds every key of a task, with the guarantees of a weightbound.List. The Weight of each entry is its excess.
type leaderList struct {
	excesses []topk.Entry
	residual uint64
	// maxOmittedExcess bounds the entries that excesses leaves out. The list bounds no key below that.
	maxOmittedExcess uint64
}

// FindResidual implements topk.Source.
func (t *Totals) FindResidual(limit, rank int) uint64 {
	leaders := t.listLeaders(max(limit, rank))
	// A search needs the weight at its rank to exceed the residual. Otherwise it would spend rounds to find that out.
	if t.listResidual > 0 && findWeightAtRank(leaders.excesses, max(rank, 1)) <= t.listResidual {
		return t.openWhole().FindResidual(limit, rank)
	}
	if t.rest != nil {
		restResidual := t.rest.FindResidual(limit, rank)
		t.rest.ScanBounds([]keyhash.Range{keyhash.All}, restResidual, func(entries []topk.Entry) {
			for _, entry := range entries {
				leaders.excesses = append(leaders.excesses, topk.Entry{Hash: entry.Hash, Weight: entry.Weight - restResidual})
			}
		})
		leaders.excesses, leaders.residual = sumByHash(leaders.excesses), saturating.Add(leaders.residual, restResidual)
	}
	t.leaders = leaders
	excess := findWeightAtRank(leaders.excesses, limit+1)
	if rank == 1 {
		// A mode asks for the exact totals of all that exceed the result. Those near the lists' residual would be missing from some lists.
		const listedRatio, leaderRatio = 2, 4
		excess = max(excess, listedRatio*min(t.listResidual, findWeightAtRank(leaders.excesses, 1)/leaderRatio/listedRatio))
	}
	return saturating.Add(leaders.residual, excess)
}

// listLeaders returns a list that has at least the count largest excesses. A single key list is not
// copied as a whole, which would be most of what a mode allocates.
func (t *Totals) listLeaders(count int) *leaderList {
	if len(t.parts) != 1 || t.rest != nil {
		return &leaderList{excesses: t.listExcesses(), residual: t.listResidual}
	}
	part, largest := t.parts[0], cutoff.New(count)
	var excesses []topk.Entry
	for index, hash := range part.Hashes {
		weight := part.getWeight(index, part.periods|part.cutPeriods)
		if excess := weight - min(weight, part.Residual); excess > largest.GetResidual() {
			largest.AddWeight(excess)
			excesses = addEntry(excesses, topk.Entry{Hash: hash, Weight: excess})
		}
	}
	return &leaderList{excesses: excesses, residual: t.listResidual, maxOmittedExcess: largest.GetResidual()}
}

// listExcesses returns, in ascending order of hash, by how much the listed keys exceed the residuals of their lists.
// Days mostly list the same keys, so adding one list at a time needs little more memory than one list.
func (t *Totals) listExcesses() (sums []topk.Entry) {
	var previous []topk.Entry
	for _, part := range t.parts {
		previous, sums = sums, slices.Grow(previous[:0], max(len(sums), len(part.Hashes)))
		remaining := previous
		for index, hash := range part.Hashes {
			weight := part.getWeight(index, part.periods|part.cutPeriods)
			if weight <= part.Residual {
				continue
			}
			for ; len(remaining) > 0 && remaining[0].Hash <= hash; remaining = remaining[1:] {
				sums = append(sums, remaining[0])
			}
			sums = addEntry(sums, topk.Entry{Hash: hash, Weight: weight - part.Residual})
		}
		sums = append(sums, remaining...)
	}
	return sums
}

// addEntry adds an entry whose hash is at least the last one of sums.
func addEntry(sums []topk.Entry, entry topk.Entry) []topk.Entry {
	if last := len(sums) - 1; last >= 0 && sums[last].Hash == entry.Hash {
		sums[last].Weight = saturating.Add(sums[last].Weight, entry.Weight)
		return sums
	}
	return append(sums, entry)
}

// sumByHash returns one entry per hash, in ascending order.
func sumByHash(entries []topk.Entry) (sums []topk.Entry) {
	order := make([]radix.Item, len(entries))
	for index, entry := range entries {
		order[index] = radix.Item{Key: uint64(entry.Hash), Index: uint32(index)}
	}
	radix.Sort(order, make([]radix.Item, len(order)))
	for _, item := range order {
		sums = addEntry(sums, entries[item.Index])
	}
	return sums
}

// findWeightAtRank returns the rank-th largest weight or slightly more, or 0 if there are fewer.
func findWeightAtRank(entries []topk.Entry, rank int) uint64 {
	largest := cutoff.New(rank - 1)
	for _, entry := range entries {
		largest.AddWeight(entry.Weight)
	}
	return largest.GetResidual()
}

// ScanBounds implements topk.Source.
func (t *Totals) ScanBounds(ranges []keyhash.Range, residual uint64, visit func([]topk.Entry)) {
	switch {
	case t.hasCuts && residual == 0 && t.canLookUp(ranges): // The lists would be valid, but the caller expects exact weights.
		t.lookUpBounds(ranges).visitBounds(ranges, residual, visit)
	case t.leaders != nil && residual >= saturating.Add(t.leaders.residual, t.leaders.maxOmittedExcess):
		t.leaders.visitBounds(ranges, residual, visit)
	case t.whole == nil && t.rest == nil && residual >= t.listResidual:
		(&leaderList{excesses: t.listExcesses(), residual: t.listResidual}).visitBounds(ranges, residual, visit)
	case t.canLookUp(ranges):
		t.lookUpBounds(ranges).visitBounds(ranges, residual, visit)
	case t.whole == nil && residual/2 >= t.listResidual && residual > 0:
		t.streamBounds(ranges, residual, visit)
	default:
		t.openWhole().ScanBounds(ranges, residual, visit)
	}
}

// visitBounds visits the hashes in ranges whose bounds exceed residual, which is at least that of the list.
func (l *leaderList) visitBounds(ranges []keyhash.Range, residual uint64, visit func([]topk.Entry)) {
	var entries []topk.Entry
	for _, entry := range l.excesses {
		if entry.Weight = saturating.Add(entry.Weight, l.residual); entry.Weight > residual && keyhash.IsInRanges(ranges, entry.Hash) {
			entries = append(entries, entry)
		}
	}
	if len(entries) > 0 {
		visit(entries)
	}
}

// lookUpBounds returns a list without a residual, which is valid in ranges.
func (t *Totals) lookUpBounds(ranges []keyhash.Range) *leaderList {
	var weights []topk.Entry
	t.lookUp(ranges, func(part *listPart, index int) {
		weights = append(weights, topk.Entry{Hash: part.Hashes[index], Weight: part.getWeight(index, part.periods)})
	}, func(source topk.Source, uncovered []keyhash.Range) {
		source.ScanBounds(uncovered, 0, func(entries []topk.Entry) { weights = append(weights, entries...) })
	})
	return &leaderList{excesses: sumByHash(weights)}
}

// streamBounds adds the lists to the bounds of rest, which may be too many to hold. rest gets
// half of what the lists leave of residual. With all of it, every listed key would be visited.
func (t *Totals) streamBounds(ranges []keyhash.Range, residual uint64, visit func([]topk.Entry)) {
	restResidual, listed := (residual-t.listResidual)/2, t.listExcesses()
	var pending []topk.Entry
	flushBelow := func(end keyhash.Hash) {
		for ; len(listed) > 0 && listed[0].Hash < end; listed = listed[1:] {
			pending = append(pending, listed[0])
		}
		sums := sumByHash(pending)
		// The next chunk may continue the last hash of this one.
		if pending = pending[:0]; len(sums) > 0 && sums[len(sums)-1].Hash == end {
			pending, sums = append(pending, sums[len(sums)-1]), sums[:len(sums)-1]
		}
		(&leaderList{excesses: sums, residual: t.listResidual + restResidual}).visitBounds(ranges, residual, visit)
	}
	t.rest.ScanBounds(ranges, restResidual, func(entries []topk.Entry) {
		for _, entry := range entries {
			pending = append(pending, topk.Entry{Hash: entry.Hash, Weight: entry.Weight - restResidual})
		}
		if len(entries) > 0 {
			flushBelow(entries[len(entries)-1].Hash)
		}
	})
	flushBelow(keyhash.All.End)
}
