package scan

import (
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// directory is the heaviest keys of a whole segment. Their weights there bound those in any selection. It refers to a page.
type directory struct {
	digests []segment.Digest
	// Either counts or sums has the weight of each digest.
	counts []uint32
	sums   []uint64
	// residual bounds every other key.
	residual uint64
	// isExact states that the weights are the totals of the segment, and that the part has all or nearly all of its rows.
	isExact bool
}

// openDirectory returns false if the segment has none for the part's key and weight.
func (p *totalsPart) openDirectory() (directory, bool) {
	if p.weight == nil {
		frequent := p.key.ReadFrequentValues()
		return directory{digests: frequent.Digests, counts: frequent.Counts, residual: uint64(frequent.MaxOtherCount), isExact: p.hasFewRejectedRows()}, true
	}
	heavy, isStored := p.key.ReadHeavyValues(p.weight.GetID())
	minNumber, _ := p.weight.GetNumberBounds()
	isExact := p.rows.isComplete() && minNumber >= 0 && p.weight.Sum.High == 0 || p.hasFewRejectedRows() && p.getCellKind() == narrowCell
	return directory{digests: heavy.Digests, sums: heavy.Sums, residual: heavy.MaxOtherSum, isExact: isExact}, isStored
}

// listKeys returns the keys with low < weight <= high, with those weights, in ascending order of code. low <= high.
func (d *directory) listKeys(low, high uint64) []keyTotal {
	if d.sums != nil {
		return listWeights(d.digests, d.sums, low, high)
	}
	return sortByCode(listWeights(d.digests, d.counts, low, high))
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
	if len(totals) < minLength {
		slices.SortFunc(totals, compareCodes)
		return totals
	}
	buffer := getBuffer[keyTotal](len(totals))
	defer putBuffer(buffer)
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
	if len(d.digests) <= limit {
		return 0
	}
	largest := cutoff.New(limit)
	for _, count := range d.counts {
		largest.AddWeight(uint64(count))
	}
	for _, sum := range d.sums {
		largest.AddWeight(sum)
	}
	return largest.GetResidual()
}

// chooseResiduals returns the residual that meets the goal, and the largest one that is still likely to prove the answer.
// findResidual(n) is about the weight of the key that follows the n heaviest.
func (g leaderGoal) chooseResiduals(findResidual func(limit int) uint64) (ideal, tolerable uint64) {
	ideal = max(g.residual, findResidual(g.limit))
	if g.rank == 0 {
		return ideal, max(ideal, g.maxResidual)
	}
	// The margins allow for keys that are popular on a few workers only: their totals grow less than the sum of all residuals.
	const rankMargin, firstMargin = 8, 64
	last := findResidual(g.rank - 1)
	ideal = max(ideal, min(last/rankMargin, findResidual(0)/firstMargin))
	return ideal, max(ideal, last/g.minMargin)
}

// Approximate costs in nanoseconds, which choose between a directory and a scan.
const (
	scannedBlockCost = 20
	scannedRowCost   = 4
	visitedKeyCost   = 120
)

// searchDirectory visits keys by descending bound, until the next bound is a low enough residual.
// It returns false if a scan is cheaper, or if the directory ends too early.
func (p *totalsPart) searchDirectory(ctx context.Context, goal leaderGoal) (keyList, bool) {
	keys, isStored := p.openDirectory()
	if !isStored {
		return keyList{}, false
	}
	floor := max(keys.residual, goal.residual)
	if keys.isExact && len(p.query.keyPatterns) == 0 {
		residual := max(floor, keys.findResidual(goal.limit))
		leaders := keyList{residual: residual, isComplete: residual == 0 && p.weight == nil}
		leaders.totals = p.subtractRejectedRows(ctx, keys.listKeys(residual, math.MaxUint64))
		return leaders, residual > keys.residual || p.isTolerable(&leaders, goal)
	}
	next, isPromising := p.planSearch(&keys, goal)
	if !isPromising {
		return keyList{}, false
	}
	leaders, tester := emptyKeyList, p.newKeyTester()
	for leaders.residual > floor {
		next = max(next, floor)
		batch := tester.keepMatches(keys.listKeys(next, leaders.residual))
		if keys.isExact {
			batch = p.subtractRejectedRows(ctx, batch)
		} else {
			batch = p.computeTotals(ctx, batch)
		}
		leaders = keyList{totals: append(leaders.totals, batch...), residual: next}
		ideal, _ := goal.chooseResiduals((&keyList{totals: leaders.totals}).findResidual)
		if next <= ideal {
			break
		}
		// The ideal residual rises with each batch, but only runs make several batches as cheap as one.
		if next = ideal; p.runs != nil || keys.isExact {
			next = max(ideal, leaders.residual/2)
		}
	}
	leaders.totals, leaders.isComplete = sortByCode(leaders.totals), leaders.residual == 0 && p.weight == nil
	return leaders, p.isTolerable(&leaders, goal)
}

func (p *totalsPart) isTolerable(leaders *keyList, goal leaderGoal) bool {
	// No scan lowers a residual of one row, which a flat column has.
	if p.weight == nil && leaders.residual <= 1 && goal.rank > 0 && p.key.DistinctCount > goal.scanLimit && p.hasFewRejectedRows() {
		return true
	}
	_, tolerable := goal.chooseResiduals((&keyList{totals: leaders.totals}).findResidual)
	return leaders.residual <= tolerable
}

// planSearch returns the residual of the first batch. It assumes that the filter keeps an equal share of each key.
func (p *totalsPart) planSearch(keys *directory, goal leaderGoal) (residual uint64, isPromising bool) {
	rowCount := p.rows.segment.CountRows()
	share := float64(p.rows.maxCount) / float64(rowCount)
	scanCost := bitpack.CountBlocks(rowCount)*scannedBlockCost + p.rows.maxCount*scannedRowCost
	// Without runs, a directory spares only the counting of the light keys' rows.
	const minShareWithoutRuns = 1.0 / 16
	if keys.residual > goal.residual && p.rows.maxCount <= goal.scanLimit || p.runs == nil && share < minShareWithoutRuns {
		return 0, false
	}
	ideal, tolerable := goal.chooseResiduals(func(limit int) uint64 { return scaleWeight(keys.findResidual(limit), share) })
	if tolerable < keys.residual || keys.findResidual(scanCost/visitedKeyCost) > ideal && !keys.isExact {
		return 0, false
	}
	if p.runs == nil {
		return ideal - ideal/4, true
	}
	return ideal, true
}

func scaleWeight(weight uint64, factor float64) uint64 {
	return uint64(min(float64(weight)*factor, math.MaxInt64))
}
