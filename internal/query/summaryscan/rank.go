package summaryscan

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
)

// Values is a rank.Source for one round on one goroutine.
// The caller must check Err before it uses a result, and recover the failures of the segments' source.
type Values struct {
	ctx        context.Context
	histograms []histogram
	// segments has the records outside the histograms.
	segments []rank.Source
	err      error
}

var _ rank.Source = (*Values)(nil)

// histogramPart is the whole periods of a selection.
type histogramPart struct {
	*selection
	histograms []histogram
}

// NewValues returns the non-NULL values of column, and the number of the task's records.
func NewValues(ctx context.Context, task Task, column plan.Column, open SourceOpener[rank.Source]) (_ *Values, recordCount uint64, _ error) {
	divided, err := divideTask(ctx, task, func(selected *selection) (*histogramPart, error) { return readHistogramPart(selected, column) })
	if err != nil {
		return nil, 0, err
	}
	v := &Values{ctx: ctx}
	for _, part := range divided.parts {
		if v.histograms = append(v.histograms, part.histograms...); part.cutPeriods == 0 {
			continue
		}
		source, _, err := open([]snapshot.BatchRange{part.batches}, part.newCutFilter())
		if err != nil {
			return nil, 0, err
		}
		v.segments = append(v.segments, source)
	}
	if len(divided.rest) == 0 {
		return v, divided.recordCount, nil
	}
	source, recordCount, err := open(divided.rest, task.Filter)
	v.segments = append(v.segments, source)
	return v, recordCount + divided.recordCount, err
}

// readHistogramPart returns nil unless histograms have most of the selection. What the window cuts is then usually a period of late records.
func readHistogramPart(selected *selection, column plan.Column) (*histogramPart, error) {
	if len(selected.groups) > 1 || selected.countRecords(selected.cutPeriods) > selected.countRecords(selected.periods) {
		return nil, nil
	}
	part := &histogramPart{selection: selected}
	for periodIndex := range selected.Periods {
		if selected.periods.Contains(periodIndex) {
			stored, isFound, err := selected.ReadHistogram(column.ID, selected.groups[0], periodIndex)
			if !isFound || err != nil {
				return nil, err
			}
			part.histograms = append(part.histograms, histogram{stored})
		}
	}
	return part, nil
}

// Err returns the first failure to read a summary, which wraps ErrUnused.
func (v *Values) Err() error { return v.err }

// SampleAll implements rank.Source.
func (v *Values) SampleAll(sampleSize int, seed uint64) rank.Section {
	valueCount, pageCount := uint64(0), 0
	for _, each := range v.histograms {
		valueCount, pageCount = valueCount+each.CountValues(), pageCount+len(each.Pages)
	}
	// A sample that is finer than the pages reads all of them. If they are many, a wider bracket in the next round costs less.
	const maxSampledPages, minInterpolatedPages = 128, 8
	// The errors of the histograms add up, so the sample is finer than asked, as far as their page indexes alone allow.
	const oversampling, maxSamplesPerHistogram = 4, 512
	stride := (max(valueCount, 1) - 1) / uint64(max(sampleSize, 1))
	section := v.readHistogramBrackets(seed, func(each histogram) rank.BracketRequest {
		request := rank.BracketRequest{Stride: max(stride/oversampling, min(2*stride, each.CountValues()/maxSamplesPerHistogram), 1)}
		if stride > 0 && pageCount > maxSampledPages && len(each.Pages) >= minInterpolatedPages {
			request.Stride = max(request.Stride, each.CountValues()/uint64(len(each.Pages)))
		}
		return request
	})
	for _, source := range v.segments {
		section.Add(new(source.SampleAll(sampleSize, seed)))
	}
	return section
}

// ReadBrackets implements rank.Source.
func (v *Values) ReadBrackets(requests []rank.BracketRequest, seed uint64) []rank.Section {
	sections := make([]rank.Section, len(requests))
	for index, request := range requests {
		sections[index].Buckets = make([]uint64, request.CountBuckets())
		sections[index].Add(new(v.readHistogramBrackets(seed, func(histogram) rank.BracketRequest { return request })))
	}
	for _, source := range v.segments {
		for index, section := range source.ReadBrackets(requests, seed) {
			sections[index].Add(&section)
		}
	}
	return sections
}

func (v *Values) readHistogramBrackets(seed uint64, getRequest func(histogram) rank.BracketRequest) (sum rank.Section) {
	var mu sync.Mutex
	v.readHistograms(func(index int) error {
		request := getRequest(v.histograms[index])
		offset := rand.New(rand.NewPCG(^seed, uint64(index))).Uint64N(max(request.Stride, 1))
		section, err := v.histograms[index].readBracket(request, offset)
		mu.Lock()
		defer mu.Unlock()
		sum.Add(&section)
		return err
	})
	return sum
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
	for _, source := range v.segments {
		byHistogram = append(byHistogram, source.CountAround(pivots))
	}
	positions := make([]rank.Position, len(pivots))
	for _, each := range byHistogram {
		for index, position := range each {
			positions[index].Add(position)
		}
	}
	return positions
}

func (v *Values) readHistograms(read func(index int) error) {
	v.err = cmp.Or(v.err, readConcurrently(v.ctx, len(v.histograms), read))
}
