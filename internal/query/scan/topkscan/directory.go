package topkscan

import (
	"context"
	"math"
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// directory lists the heaviest keys of a whole segment, or of a stored subset of its rows that includes all matching rows. A weight
// adds up only positive values, so removing rows cannot raise it, and a key's weight in the directory is an upper bound of its weight
// in the part. Its codes ascend. A directory refers to a page, so it must not outlive a round.
type directory struct {
	segment.Directory
	// subset is nil for a whole segment.
	subset *rowSubset
	// isExact states that the weights are the totals of the directory's rows, and that the part has all or nearly all of those.
	isExact bool
	// hasOnlyTermKeys states that the directory and its residual cover only the keys with a term that a pattern requires.
	hasOnlyTermKeys bool
	// histogram is nil until findResidual has needed it.
	histogram *cutoff.Histogram
}

// openDirectory returns false if the segment has none for the part's key and weight. A computed subset
// has no stored directory, so compute must return one that has the keys that the caller needs.
func (p *totalsPart) openDirectory(compute func(computedSubset) segment.Directory) (directory, bool) {
	switch {
	case p.subset == nil:
		return p.openWholeDirectory()
	case p.subset.computed != nil:
		return directory{Directory: compute(p.subset.computed), subset: p.subset, isExact: p.subset.hasExactTotals}, true
	}
	return p.subset.readStoredDirectory(p.weight != nil), true
}

func (p *totalsPart) openWholeDirectory() (directory, bool) {
	if p.weight == nil {
		return directory{Directory: p.key.ReadFrequentDirectory(), isExact: p.areSegmentWeightsExact()}, true
	}
	heavy, isStored := p.key.ReadHeavyValues(p.weight.GetID())
	stored := segment.Directory{Digests: heavy.Digests, Sums: heavy.Sums, Residual: heavy.MaxOtherSum}
	return directory{Directory: stored, isExact: p.areSegmentWeightsExact()}, isStored
}

// areSegmentWeightsExact returns directory.isExact for the weights of keys in the whole segment.
func (p *totalsPart) areSegmentWeightsExact() bool {
	if p.weight == nil {
		return p.hasFewRejectedRows()
	}
	minNumber, _ := p.weight.GetNumberBounds()
	return p.rows.isComplete() && minNumber >= 0 && p.weight.Sum.High == 0 || p.hasFewRejectedRows() && p.getCellKind() == narrowCell
}

// maybeOpenTermDirectory returns false unless one of the patterns has a directory that reaches well beyond the goal's rank.
func (p *totalsPart) maybeOpenTermDirectory(goal leaderGoal) (directory, bool) {
	const minKeysPerRank = 2
	var measure schema.ColumnID
	if p.weight != nil {
		measure = p.weight.GetID()
	}
	if p.subset != nil {
		return directory{}, false
	}
	for _, pattern := range p.patterns {
		if keys, isStored := pattern.MaybeReadDirectory(measure); isStored && (keys.Residual <= 1 || len(keys.Digests) >= minKeysPerRank*goal.rank) {
			return directory{Directory: keys, isExact: p.areSegmentWeightsExact(), hasOnlyTermKeys: true}, true
		}
	}
	return directory{}, false
}

// correctWeights takes ascending keys with their weights in an exact directory. It returns those whose totals in the part are positive.
func (p *totalsPart) correctWeights(ctx context.Context, keys *directory, totals []keyTotal) []keyTotal {
	if keys.subset == nil {
		return p.subtractRejectedRows(ctx, totals)
	}
	if len(totals) == 0 || keys.subset.rejected.maxCount == 0 {
		return totals
	}
	return p.subtractRows(ctx, p.listRows(ctx, &keys.subset.rejected), totals)
}

// readListedTotals is computeTotals for the keys that an exact directory decides. It also returns the other keys.
func (p *totalsPart) readListedTotals(ctx context.Context, listed *directory, keys []keyTotal) (totals, others []keyTotal) {
	index := 0
	for _, key := range keys {
		switch index = listed.seekCode(index, key.getCode()); {
		case listed.getCode(index) != key.getCode():
			if listed.Residual > 0 || p.weight != nil {
				others = append(others, key)
			}
		case listed.getWeight(index) > 0:
			totals = append(totals, keyTotal{value.Int128{Low: listed.getWeight(index)}, key.digest})
		}
	}
	if p.weight == nil {
		return p.correctWeights(ctx, listed, totals), others
	}
	// A sum that falls to 0 does not tell whether the key has a matching row.
	positive := p.correctWeights(ctx, listed, slices.Clone(totals))
	_, zeros := separateKnownKeys(totals, positive, nil)
	return positive, sortByCode(append(others, zeros...))
}

// seekCode returns the first index from start on whose code is at least code. It doubles its steps, because seeks may be short or long.
func (d *directory) seekCode(start int, code uint32) int {
	end := start + 1
	for end < len(d.Digests) && d.Digests[end-1].GetCode() < code {
		end += end - start
	}
	window := d.Digests[start:min(end, len(d.Digests))]
	return start + sort.Search(len(window), func(offset int) bool { return window[offset].GetCode() >= code })
}

// getCode returns math.MaxUint32 past the last key.
func (d *directory) getCode(index int) uint32 {
	if index == len(d.Digests) {
		return math.MaxUint32
	}
	return d.Digests[index].GetCode()
}

func (d *directory) getWeight(index int) uint64 {
	if d.Sums != nil {
		return d.Sums[index]
	}
	return uint64(d.Counts[index])
}

// listKeys returns the keys with low < weight <= high, with those weights, in ascending order of code. low <= high.
func (d *directory) listKeys(low, high uint64) []keyTotal {
	if d.Sums != nil {
		return listWeights(d.Digests, d.Sums, low, high)
	}
	return listWeights(d.Digests, d.Counts, low, high)
}

func listWeights[T uint32 | uint64](digests []segment.Digest, weights []T, low, high uint64) []keyTotal {
	count := 0
	for _, weight := range weights {
		if uint64(weight)-low-1 < high-low {
			count++
		}
	}
	totals := make([]keyTotal, count+1)
	count = 0
	for index, weight := range weights {
		if totals[count] = (keyTotal{value.Int128{Low: uint64(weight)}, digests[index]}); uint64(weight)-low-1 < high-low {
			count++
		}
	}
	return totals[:count]
}

// sortByCode sorts totals in place. It is a radix sort with an even number of passes.
func sortByCode(totals []keyTotal) []keyTotal {
	const digitBits, minLength = codeBits / 2, 128
	if slices.IsSortedFunc(totals, compareCodes) {
		return totals
	}
	if len(totals) < minLength {
		slices.SortFunc(totals, compareCodes)
		return totals
	}
	buffer := bufferpool.Get[keyTotal](len(totals))
	defer bufferpool.Put(buffer)
	source, target := totals, buffer[:len(totals)]
	for shift := uint(0); shift < codeBits; shift += digitBits {
		var offsets [1 << digitBits]uint32
		for index := range source {
			offsets[source[index].getCode()>>shift%(1<<digitBits)]++
		}
		start := uint32(0)
		for digit, count := range &offsets {
			offsets[digit], start = start, start+count
		}
		for _, total := range source {
			offset := &offsets[total.getCode()>>shift%(1<<digitBits)]
			target[*offset] = total
			*offset++
		}
		source, target = target, source
	}
	return totals
}

// findResidual returns a residual that at most limit of the listed keys exceed.
func (d *directory) findResidual(limit int) uint64 {
	if len(d.Digests) <= limit {
		return 0
	}
	if d.histogram == nil {
		d.histogram = new(cutoff.Histogram)
		for _, count := range d.Counts {
			d.histogram.AddWeight(uint64(count))
		}
		for _, sum := range d.Sums {
			d.histogram.AddWeight(sum)
		}
	}
	return d.histogram.FindResidual(limit)
}
