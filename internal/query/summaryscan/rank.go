package summaryscan

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

// Values is a rank.Source for one round on one goroutine. Each period's histogram is one sorted run.
// The caller must check Err before it uses a result, and recover the failures of the segments' source.
type Values struct {
	ctx        context.Context
	histograms []histogram
	// rest has the ranges without histograms, and may be nil.
	rest rank.Source
	err  error
}

var _ rank.Source = (*Values)(nil)

// NewValues returns the non-NULL values of column, and the number of the task's records.
func NewValues(ctx context.Context, task Task, column plan.Column, open SourceOpener[rank.Source]) (_ *Values, recordCount uint64, _ error) {
	divided, err := divideTask(ctx, task, func(selected *selection) (*[]histogram, error) {
		if !selected.isOneGroupOfPeriods() || selected.groups[0] != summary.AllRecords || !slices.Contains(selected.HistogramColumns, column.ID) {
			return nil, nil
		}
		var histograms []histogram
		for periodIndex := range selected.Periods {
			if selected.periods.Contains(periodIndex) {
				stored, err := selected.ReadHistogram(column.ID, periodIndex)
				if err != nil {
					return nil, err
				}
				histograms = append(histograms, histogram{stored})
			}
		}
		return &histograms, nil
	})
	if err != nil {
		return nil, 0, err
	}
	v := &Values{ctx: ctx}
	for _, part := range divided.parts {
		v.histograms = append(v.histograms, *part...)
	}
	if len(divided.rest) > 0 {
		v.rest, recordCount, err = open(divided.rest)
	}
	return v, recordCount + divided.recordCount, err
}

// Err returns the first failure to read a summary, which wraps ErrUnused.
func (v *Values) Err() error { return v.err }

// CountValues implements rank.Source.
func (v *Values) CountValues() (valueCount uint64) {
	if v.rest != nil {
		valueCount = v.rest.CountValues()
	}
	for _, each := range v.histograms {
		valueCount += each.CountValues()
	}
	return valueCount
}

// ListRunSizes implements rank.Source.
func (v *Values) ListRunSizes() (sizes []uint64) {
	if v.rest != nil {
		sizes = slices.Clone(v.rest.ListRunSizes())
	}
	for _, each := range v.histograms {
		sizes = append(sizes, each.CountValues())
	}
	return sizes
}

// SampleAll implements rank.Source.
func (v *Values) SampleAll(sampleSize int, seed uint64) []rank.Sample {
	size := uint64(max(sampleSize, 1))
	stride := max((v.CountValues()+size-1)/size, 1)
	_, _, samples := v.sampleHistograms(rank.Bracket{}, stride, seed)
	if v.rest != nil {
		samples = append(samples, v.rest.SampleAll(int((v.rest.CountValues()+stride-1)/stride), seed)...)
	}
	return sortSamples(samples)
}

// CountAround implements rank.Source.
func (v *Values) CountAround(pivots []value.Key) []rank.Position {
	byHistogram := make([][]rank.Position, len(v.histograms))
	v.readHistograms(func(index int) (err error) {
		byHistogram[index] = make([]rank.Position, len(pivots))
		for pivotIndex := 0; pivotIndex < len(pivots) && err == nil; pivotIndex++ {
			byHistogram[index][pivotIndex], err = v.histograms[index].findPosition(pivots[pivotIndex].Int())
		}
		return err
	})
	if v.rest != nil {
		byHistogram = append(byHistogram, v.rest.CountAround(pivots))
	}
	positions := make([]rank.Position, len(pivots))
	for _, each := range byHistogram {
		for index, position := range each {
			positions[index].Add(position)
		}
	}
	return positions
}

// SampleBetween implements rank.Source.
func (v *Values) SampleBetween(bracket rank.Bracket, stride, seed uint64) (low, high rank.Position, samples []rank.Sample) {
	low, high, samples = v.sampleHistograms(bracket, max(stride, 1), seed)
	if v.rest != nil {
		restLow, restHigh, restSamples := v.rest.SampleBetween(bracket, stride, seed)
		low.Add(restLow)
		high.Add(restHigh)
		samples = append(samples, restSamples...)
	}
	return low, high, sortSamples(samples)
}

func (v *Values) sampleHistograms(bracket rank.Bracket, stride, seed uint64) (low, high rank.Position, samples []rank.Sample) {
	sections := make([]histogramSection, len(v.histograms))
	v.readHistograms(func(index int) (err error) {
		offset := rand.New(rand.NewPCG(^seed, uint64(index))).Uint64N(stride)
		sections[index], err = v.histograms[index].sampleBetween(bracket, stride, offset)
		return err
	})
	for _, section := range sections {
		low.Add(section.low)
		high.Add(section.high)
		samples = append(samples, section.samples...)
	}
	return low, high, samples
}

func (v *Values) readHistograms(read func(index int) error) {
	v.err = cmp.Or(v.err, readConcurrently(v.ctx, len(v.histograms), read))
}

func sortSamples(samples []rank.Sample) []rank.Sample {
	slices.SortFunc(samples, func(a, b rank.Sample) int { return cmp.Compare(a.Key, b.Key) })
	return samples
}
