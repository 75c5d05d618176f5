// Package rankscan implements rank.Source on a task's segments: it counts and samples the values of one column.
//
// A dictionary is sorted, so the order of codes is the order of values, and the package ranks codes. For each segment it uses the
// stored counts if the filter rejects few rows, sorts the codes if it selects few, and scans the column otherwise.
//
// Positions and bucket counts are exact. Samples are random, and only guide the search. The guarantees of package scan apply.
//
// A condition on columns with few values, such as a status, is evaluated on their ranked codes. A range on the ranked column itself only
// limits the codes, and rejects no row. A scan counts the codes within the first bracket, which contains all later ones.
package rankscan

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Values is the rank.Source of one column. A whole search reads each selected value
// about once: in the first round with bracket requests, whose brackets contain all later ones.
type Values struct {
	parts       []valuePart
	valueCount  uint64
	parallelism int
	// ctx stops the scans of the rank.Source methods, which take none.
	ctx context.Context
}

var _ rank.Source = (*Values)(nil)

// NewValues returns the non-NULL values of column in the matching records of input.
// If ctx ends, calls return early, and the caller must discard their results.
func NewValues(ctx context.Context, input scan.Input, column plan.Column) (_ *Values, err error) {
	defer segment.RecoverReadError(&err)
	values := &Values{parts: make([]valuePart, len(input.Slices)), parallelism: input.Parallelism, ctx: ctx}
	scan.RunParallel(ctx, len(values.parts), input.Parallelism, func(index int) {
		if ctx.Err() == nil {
			values.parts[index] = newValuePart(ctx, &input, input.Slices[index], column)
		}
	})
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	values.parts = slices.DeleteFunc(values.parts, func(part valuePart) bool { return part.valueCount == 0 })
	for _, part := range values.parts {
		values.valueCount += uint64(part.valueCount)
	}
	if values.shareCores(); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return values, nil
}

// shareCores gives each scanned part as many cores as its share of the scanned pages. A part with several may then sort its codes.
func (v *Values) shareCores() {
	countPages := func(part valuePart) int {
		if part.scanned == nil || part.scanned.rows == nil {
			return 0
		}
		return len(part.scanned.rows.PageRowCounts)
	}
	pageCount := 0
	for _, part := range v.parts {
		pageCount += countPages(part)
	}
	for index, part := range v.parts {
		if count := countPages(part); count > 0 {
			part.scanned.parallelism = max(v.parallelism*count/pageCount, 1)
			v.parts[index].maybeSortCodes(v.ctx)
		}
	}
}

// WithContext returns a view of v whose calls depend on ctx instead of the context of NewValues.
func (v *Values) WithContext(ctx context.Context) *Values {
	view := *v
	view.ctx = ctx
	return &view
}

// SampleAll implements rank.Source. Each part adds its own stride's variance, so
// a small sample is drawn with a finer stride, and the caller reduces the merged result.
func (v *Values) SampleAll(sampleSize int, seed uint64) rank.Section {
	const maxRefinedSize = 1024
	size, largePartCount := uint64(max(sampleSize, 1)), 0
	for _, part := range v.parts {
		if uint64(part.valueCount)*size*4 >= v.valueCount {
			largePartCount++
		}
	}
	size = max(size, min(size*uint64(math.Sqrt(float64(largePartCount))), maxRefinedSize))
	stride := max((v.valueCount+size-1)/size, 1)
	return v.addSections(1, seed, func(part *valuePart, random *rand.Rand) []rank.Section {
		return []rank.Section{part.sampleAll(v.ctx, stride, random)}
	})[0]
}

// ReadBrackets implements rank.Source.
func (v *Values) ReadBrackets(requests []rank.BracketRequest, seed uint64) []rank.Section {
	shared := make([]sharedRequest, len(requests))
	for index, request := range requests {
		shared[index] = sharedRequest{BracketRequest: request, buckets: make([]uint64, request.CountBuckets())}
	}
	sections := v.addSections(len(requests), seed, func(part *valuePart, random *rand.Rand) []rank.Section {
		return part.readBrackets(v.ctx, shared, random)
	})
	for index := range sections {
		sections[index].Buckets = shared[index].buckets
	}
	return sections
}

// addSections returns the sums of the sectionCount sections that read returns for each part.
func (v *Values) addSections(sectionCount int, seed uint64, read func(*valuePart, *rand.Rand) []rank.Section) []rank.Section {
	byPart, sums := make([][]rank.Section, len(v.parts)), make([]rank.Section, sectionCount)
	scan.RunParallel(v.ctx, len(v.parts), v.parallelism, func(index int) {
		byPart[index] = read(&v.parts[index], rand.New(rand.NewPCG(seed, uint64(index))))
	})
	for _, sections := range byPart {
		for index := range sections {
			sums[index].Add(&sections[index])
		}
	}
	return sums
}

// CountAround implements rank.Source.
func (v *Values) CountAround(pivots []value.Key) []rank.Position {
	return rank.CountWithBrackets(v, pivots)
}

// CountValues returns the number of non-NULL values.
func (v *Values) CountValues() uint64 { return v.valueCount }

// Close recycles the memory. No other call may be in progress or follow.
func (v *Values) Close() {
	for _, part := range v.parts {
		part.release()
	}
	v.parts = nil
}
