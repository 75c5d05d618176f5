// Package dayrank answers the rounds of a search for percentiles from day files, with or without groups.
//
// The first round reads a histogram of each group, on a fixed logarithmic grid, and reports it in place of a sample. The search then
// guesses whole buckets. Their values are read once, from all days together, and serve the remaining rounds. Every count is exact:
// the histograms give the number of values below a bucket, and the values of a bucket give the positions within it.
package dayrank

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/logbucket"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// maxLoadedDivisor limits the share of a group's values that is read for a sample, apart from the buckets of the bracket's bounds.
const maxLoadedDivisor = 64

// distributions is the non-NULL values of each group in the cells of a task, less the excluded rows. It is safe for concurrent use.
type distributions struct {
	task *dayscan.Task
	keys groupKeys
	// layers is in ascending order of the shift.
	layers []*layer
	// grid is that of the estimates.
	grid logbucket.Grid

	// mu guards the values of the layers, and the parts.
	mu sync.Mutex
}

// newDistributions reads the histograms. It also returns the rows that the segments have to add, and the number of the task's records.
func newDistributions(ctx context.Context, task *dayscan.Task, groupBy []plan.GroupKey, column plan.Column) (*distributions, []dayscan.Rows, uint64) {
	// Divide asks for no part of a day whose filter is false, so newPart cannot make this check.
	if column.Type == value.Text {
		segment.RaiseReadError(dayscan.ErrUnused)
	}
	d := &distributions{task: task}
	divided, err := dayscan.Divide(ctx, task, func(day *dayscan.Day) (*part, dayscan.Remainder) {
		if created := newPart(ctx, day, groupBy, column, &d.keys); created != nil {
			return created, dayscan.Remainder{Added: created.Cover.Added}
		}
		return nil, dayscan.Remainder{}
	})
	segment.RaiseReadError(err)
	// A histogram has hundreds of buckets. If those of many groups together exceed the records, the segments are faster.
	const usualBucketCount, minGroupLimit = 512, 1024
	if slices.ContainsFunc(divided.Parts, func(each *part) bool {
		return each.GroupLimit >= minGroupLimit && uint64(each.GroupLimit)*usualBucketCount > divided.RecordCount
	}) {
		segment.RaiseReadError(dayscan.ErrUnused)
	}
	slices.SortStableFunc(divided.Parts, func(a, b *part) int { return int(a.grid.Shift) - int(b.grid.Shift) })
	layers := make([]*layer, len(divided.Parts))
	for index, each := range divided.Parts {
		if len(d.layers) == 0 || each.grid != d.grid {
			d.grid, d.layers = each.grid, append(d.layers, newLayer(each.grid))
		}
		layers[index] = d.layers[len(d.layers)-1]
		layers[index].parts = append(layers[index].parts, each)
	}
	task.ForEach(ctx, len(divided.Parts), func(index int) {
		source, add := divided.Parts[index], func(cells histogramCells) {
			if byteCount := layers[index].addCells(cells); byteCount > 0 {
				segment.RaiseReadError(task.CacheMemory.Grow(ctx, byteCount))
			}
		}
		for _, scan := range source.histogramScans.Added {
			source.readHistogram(ctx, scan, add)
		}
		for _, scan := range source.histogramScans.Subtracted {
			source.readHistogram(ctx, scan, func(cells histogramCells) {
				cells.counts = slices.Clone(cells.counts)
				for position, count := range cells.counts {
					cells.counts[position] = -count
				}
				add(cells)
			})
		}
		source.histogramScans = dayscan.SignedScans{}
		add(source.listExcluded(ctx))
	})
	for _, each := range d.layers {
		each.finish()
	}
	return d, divided.Added, divided.RecordCount
}

// chooseMajorityGrid replaces the coarsest grid by that of the layer with the most values. The estimates
// are then inexact, but two cut days no longer make each of thousands of groups read several buckets of each day.
func (d *distributions) chooseMajorityGrid() {
	maxCount := uint64(0)
	for _, each := range d.layers {
		valueCount := uint64(0)
		for group := range each.counts {
			valueCount += each.countValues(group)
		}
		if valueCount > maxCount {
			d.grid, maxCount = each.grid, valueCount
		}
	}
}

func (d *distributions) countValues(group int) (valueCount uint64) {
	for _, each := range d.layers {
		valueCount += each.countValues(group)
	}
	return valueCount
}

// bracketPlan is how a question is answered.
type bracketPlan struct {
	*grouped.BracketQuestion
	group int
	// bounds is the bracket with its bounds.
	bounds      dayscan.Range
	isEstimated bool
}

// planBracket estimates a bracket if the question allows it, and if many values lie between the buckets of its bounds.
func (d *distributions) planBracket(question *grouped.BracketQuestion) bracketPlan {
	group, isFound := d.keys.index.Find(question.Group)
	if !isFound {
		group = d.keys.index.CountKeys()
	}
	p := bracketPlan{BracketQuestion: question, group: group, bounds: dayscan.Range{Min: math.MinInt64, Max: math.MaxInt64}}
	edges := p.bounds
	if question.HasLow {
		p.bounds.Min, edges.Min = question.Low, d.grid.GetBounds(d.grid.GetBucket(question.Low)).Max
	}
	if question.HasHigh {
		p.bounds.Max, edges.Max = question.High, d.grid.GetBounds(d.grid.GetBucket(question.High)).Min
	}
	// Even a small group has values in hundreds of buckets. With many groups, another round costs less than reading all of those.
	if isWholeGroup := len(question.Group) > 0 && !question.HasLow && !question.HasHigh; question.Stride <= 1 && !isWholeGroup {
		return p
	}
	interiorCount, isLoaded := uint64(0), true
	for _, each := range d.layers {
		for target, count := range each.scanSlots(group) {
			if extremes := each.buckets[target.bucketIndex].extremes; extremes.Min > edges.Min && extremes.Max < edges.Max {
				interiorCount, isLoaded = interiorCount+count, isLoaded && each.getValues(target) != nil
			}
		}
	}
	p.isEstimated = !isLoaded && interiorCount > d.countValues(group)/maxLoadedDivisor
	return p
}

// needsValues reports whether the answer depends on the values of a bucket with the given extremes.
func (p *bracketPlan) needsValues(extremes dayscan.Range) bool {
	if extremes.Max < p.bounds.Min || extremes.Min > p.bounds.Max {
		return false
	}
	return !p.isEstimated || !p.Contains(extremes.Min) || !p.Contains(extremes.Max)
}

// answerQuestions loads what questions need, and then calls report with the function that answers the question at an index.
// Each answer is valid until the next one.
func (d *distributions) answerQuestions(ctx context.Context, questions []grouped.BracketQuestion, report func(describe func(int) *grouped.Distribution)) {
	cpu.Lock(ctx, &d.mu)
	defer d.mu.Unlock()
	plans := make([]bracketPlan, len(questions))
	for index := range questions {
		plans[index] = d.planBracket(&questions[index])
	}
	d.loadValues(ctx, plans)
	var answer grouped.Distribution
	var estimate layerEstimate
	answer.Histogram.Grid, estimate.grid = d.grid, d.grid
	report(func(index int) *grouped.Distribution {
		answer = grouped.Distribution{Runs: answer.Runs[:0], Histogram: answer.Histogram}
		answer.Histogram.Buckets = answer.Histogram.Buckets[:0]
		for _, each := range d.layers {
			estimate.finer, estimate.buckets = answer.Histogram.Buckets, estimate.buckets[:0]
			plans[index].addLayer(each, &answer, &estimate)
			answer.Histogram.AddBuckets(estimate.buckets)
		}
		return &answer
	})
}

func (d *distributions) loadValues(ctx context.Context, plans []bracketPlan) {
	scratch := memory.GetReservation(ctx).NewSibling("the values of the query's percentiles")
	defer scratch.Release()
	var loaders []*loader
	for _, each := range d.layers {
		var slots []slot
		for index := range plans {
			slots = plans[index].appendMissingSlots(slots, each)
		}
		if len(slots) > 0 {
			loaders = append(loaders, newLoader(ctx, each, slots, scratch))
		}
	}
	for _, each := range loaders {
		d.task.ForEach(ctx, len(each.parts), func(index int) { each.readPart(ctx, each.parts[index]) })
		each.storeValues(ctx, d.task.CacheMemory)
	}
}

func (p *bracketPlan) appendMissingSlots(slots []slot, source *layer) []slot {
	if p.isEstimated && !p.HasLow && !p.HasHigh {
		return slots
	}
	for target := range source.scanSlots(p.group) {
		if p.needsValues(source.buckets[target.bucketIndex].extremes) && source.getValues(target) == nil {
			slots = append(slots, target)
		}
	}
	return slots
}

// addLayer adds the values that the group has in source to answer, or if they are estimated, only their counts, and the rest to estimate.
func (p *bracketPlan) addLayer(source *layer, answer *grouped.Distribution, estimate *layerEstimate) {
	for target, count := range source.scanSlots(p.group) {
		stored := source.buckets[target.bucketIndex]
		switch {
		case stored.extremes.Max < p.bounds.Min:
			answer.Below += count
			continue
		case stored.extremes.Min > p.bounds.Max:
			continue
		case p.needsValues(stored.extremes):
			var inside []grouped.NumberCount
			if inside, count = p.cutValues(source.getValues(target), answer); !p.isEstimated {
				answer.Runs = append(answer.Runs, inside)
			}
		}
		if answer.Inside += count; p.isEstimated && count > 0 {
			covered := dayscan.Range{Min: max(stored.extremes.Min, p.bounds.Min), Max: min(stored.extremes.Max, p.bounds.Max)}
			estimate.addCount(covered, count)
		}
	}
}

// cutValues returns the values inside the bracket and their count, and adds the others to the counts of answer.
func (p *bracketPlan) cutValues(values []grouped.NumberCount, answer *grouped.Distribution) (inside []grouped.NumberCount, insideCount uint64) {
	for ; len(values) > 0 && p.HasLow && values[0].Number <= p.Low; values = values[1:] {
		if values[0].Number == p.Low {
			answer.AtLow += values[0].Count
		} else {
			answer.Below += values[0].Count
		}
	}
	for index, each := range values {
		if p.HasHigh && each.Number >= p.High {
			if each.Number == p.High {
				answer.AtHigh += each.Count
			}
			return values[:index], insideCount
		}
		insideCount += each.Count
	}
	return values, insideCount
}

// layerEstimate converts the ascending buckets that one group has in one layer to another grid.
type layerEstimate struct {
	grid logbucket.Grid
	// finer is the rest of the group's histogram in the finer layers.
	finer, buckets []grouped.NumberCount
}

// addCount adds count values of the range covered. If that is several buckets, it divides them as the finer layers do.
func (e *layerEstimate) addCount(covered dayscan.Range, count uint64) {
	first, last := e.grid.GetBucket(covered.Min), e.grid.GetBucket(covered.Max)
	for len(e.finer) > 0 && e.finer[0].Number < first {
		e.finer = e.finer[1:]
	}
	end, weight := 0, uint64(0)
	for ; end < len(e.finer) && e.finer[end].Number <= last; end++ {
		weight += e.finer[end].Count
	}
	if end == 0 {
		e.buckets = append(e.buckets, grouped.NumberCount{Number: first + (last-first)/2, Count: count})
	}
	for _, each := range e.finer[:end] {
		share := min(uint64(float64(count)*(float64(each.Count)/float64(weight))+0.5), count)
		e.buckets, count, weight = append(e.buckets, grouped.NumberCount{Number: each.Number, Count: share}), count-share, weight-each.Count
	}
}
