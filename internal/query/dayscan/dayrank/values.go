package dayrank

import (
	"context"
	"math"
	"math/rand/v2"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rankscan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Values is the rank.Source of one measure. Its methods raise a failure with segment.RaiseReadError.
type Values struct {
	cells *distributions
	added []*rankscan.Values
	// ctx is that of the rank.Source methods, which take none.
	ctx context.Context
}

var _ rank.Source = (*Values)(nil)

// NewValues returns the non-NULL values of column in the matching records, and the number of the task's records.
func NewValues(ctx context.Context, task *dayscan.Task, column plan.Column) (_ *Values, recordCount uint64, err error) {
	defer segment.RecoverReadError(&err)
	cells, added, recordCount := newDistributions(ctx, task, nil, column)
	v := &Values{cells: cells, ctx: ctx}
	v.added, err = dayscan.OpenScans(ctx, task, added, func(input scan.Input) (*rankscan.Values, error) { return rankscan.NewValues(ctx, input, column) })
	return v, recordCount, err
}

// WithContext returns a view of v whose calls depend on ctx instead of the context of NewValues.
func (v *Values) WithContext(ctx context.Context) *Values { return &Values{v.cells, v.added, ctx} }

// Close recycles the memory. No other call may be in progress or follow.
func (v *Values) Close() { dayscan.CloseScans(v.added) }

// SampleAll implements rank.Source.
func (v *Values) SampleAll(sampleSize int, seed uint64) rank.Section {
	valueCount := v.cells.countValues(0)
	for _, added := range v.added {
		valueCount += added.CountValues()
	}
	size := uint64(max(sampleSize, 1))
	stride := max((valueCount+size-1)/size, 1)
	section := v.readCells([]rank.BracketRequest{{Stride: stride}}, seed)[0]
	for index, added := range v.added {
		section.Add(new(added.WithContext(v.ctx).SampleAll(int((added.CountValues()+stride-1)/stride), mixSeed(seed, index))))
	}
	return section
}

func mixSeed(seed uint64, scanIndex int) uint64 { return seed + uint64(scanIndex+1)<<32 }

// ReadBrackets implements rank.Source.
func (v *Values) ReadBrackets(requests []rank.BracketRequest, seed uint64) []rank.Section {
	sections := v.readCells(requests, seed)
	for scanIndex, added := range v.added {
		for index, section := range added.WithContext(v.ctx).ReadBrackets(requests, mixSeed(seed, scanIndex)) {
			sections[index].Add(&section)
		}
	}
	return sections
}

// CountAround implements rank.Source.
func (v *Values) CountAround(pivots []value.Key) []rank.Position {
	return rank.CountWithBrackets(v, pivots)
}

func (v *Values) readCells(requests []rank.BracketRequest, seed uint64) []rank.Section {
	questions, sections := make([]grouped.BracketQuestion, len(requests)), make([]rank.Section, len(requests))
	for index, request := range requests {
		question := &questions[index]
		if question.Stride = request.Stride; request.BucketWidth > 0 {
			question.Stride = 1 // The buckets of a request have to be exact.
		}
		if question.HasLow = request.Bracket.Low.Valid; question.HasLow {
			question.Low = request.Bracket.Low.Key.Int()
		}
		if question.HasHigh = request.Bracket.High.Valid; question.HasHigh {
			question.High = request.Bracket.High.Key.Int()
		}
	}
	v.cells.answerQuestions(v.ctx, questions, func(describe func(int) *grouped.Distribution) {
		for index := range requests {
			sections[index] = newSection(&requests[index], describe(index), rand.New(rand.NewPCG(seed, uint64(index))))
		}
	})
	return sections
}

func newSection(request *rank.BracketRequest, described *grouped.Distribution, random *rand.Rand) rank.Section {
	section := rank.Section{Low: rank.Position{Below: described.Below, Equal: described.AtLow}, Buckets: make([]uint64, request.CountBuckets())}
	section.High = rank.Position{Below: described.Below + described.AtLow + described.Inside, Equal: described.AtHigh}
	if request.Bracket.Low.Valid && request.Bracket.Low == request.Bracket.High {
		section.High = section.Low
	}
	first, last := request.Bracket.GetNumberBounds()
	if histogram := &described.Histogram; len(histogram.Buckets) > 0 {
		section.HasHistogram, section.BucketShift = true, histogram.Grid.Shift
		for _, bucket := range histogram.Buckets {
			key := value.NewIntKey(min(max(histogram.Grid.GetBounds(bucket.Number).Min, first), last))
			section.Samples = append(section.Samples, rank.Sample{Key: key, Weight: bucket.Count})
		}
	}
	for _, run := range described.Runs {
		for index := 0; index < len(run) && request.BucketWidth > 0; index++ {
			section.Buckets[uint64(run[index].Number-first)/request.BucketWidth] += run[index].Count
		}
	}
	if request.Stride > 0 && len(described.Runs) > 0 {
		addSamples(&section, described, request.Stride, random)
	}
	return section
}

// addSamples adds every stride-th value, or all distinct values if those are no more. The search can then end in this round.
func addSamples(section *rank.Section, described *grouped.Distribution, stride uint64, random *rand.Rand) {
	distinctCount := uint64(0)
	for _, run := range described.Runs {
		distinctCount += uint64(len(run))
	}
	if distinctCount <= described.Inside/stride {
		stride = 1
	}
	section.Variance = rank.GetStrideVariance(stride, described.Inside)
	offset, previous := random.Uint64N(stride), int64(math.MinInt64)
	for _, run := range described.Runs {
		if len(run) > 0 && run[0].Number <= previous { // The values of another layer begin, and add an error of their own.
			section.Variance += rank.GetStrideVariance(stride, described.Inside)
		}
		for _, each := range run {
			if offset, previous = offset+each.Count, each.Number; offset >= stride {
				section.Samples = append(section.Samples, rank.Sample{Key: value.NewIntKey(each.Number), Weight: offset - offset%stride})
				offset %= stride
			}
		}
	}
}
