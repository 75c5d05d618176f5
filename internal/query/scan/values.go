package scan

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Values is the rank.Source of one column. Segments are sampled independently
// with one stride, so a sample's rank error is one stride per segment.
type Values struct {
	parts       []*valuePart
	valueCount  uint64
	parallelism int
	budget      *memoryBudget
	// ctx stops the scans of the rank.Source methods, which take none.
	ctx context.Context
}

var _ rank.Source = (*Values)(nil)

// NewValues returns the non-NULL values of column in the matching records of input.
// If ctx ends, calls return early, and the caller must discard their results.
func NewValues(ctx context.Context, input Input, column plan.Column) (_ *Values, err error) {
	defer segment.RecoverReadError(&err)
	selections, err := selectRows(ctx, input)
	if err != nil {
		return nil, err
	}
	values := &Values{parts: make([]*valuePart, len(selections)), parallelism: input.Parallelism, ctx: ctx}
	values.budget = &memoryBudget{limitBytes: defaultCacheBytes, reservation: input.CacheMemory}
	runParallel(ctx, len(selections), input.Parallelism, func(index int) {
		values.parts[index] = newValuePart(selections[index], column, values.budget)
	})
	for _, part := range values.parts {
		values.valueCount += uint64(part.valueCount)
	}
	return values, nil
}

// WithContext returns a view of v whose calls depend on ctx instead of the context of NewValues.
func (v *Values) WithContext(ctx context.Context) *Values {
	view := *v
	view.ctx = ctx
	return &view
}

// CountValues implements rank.Source.
func (v *Values) CountValues() uint64 { return v.valueCount }

// ListRunSizes implements rank.Source.
func (v *Values) ListRunSizes() []uint64 {
	sizes := make([]uint64, len(v.parts))
	for index, part := range v.parts {
		sizes[index] = uint64(part.valueCount)
	}
	return sizes
}

// SampleAll implements rank.Source.
func (v *Values) SampleAll(sampleSize int, seed uint64) []rank.Sample {
	size := uint64(max(sampleSize, 1))
	stride := max((v.valueCount+size-1)/size, 1)
	samples := make([][]rank.Sample, len(v.parts))
	runParallel(v.ctx, len(v.parts), v.parallelism, func(index int) {
		samples[index] = v.parts[index].sampleAll(v.ctx, stride, newRandom(seed, index))
	})
	return mergeSamples(samples)
}

// CountAround implements rank.Source.
func (v *Values) CountAround(pivots []value.Key) []rank.Position {
	if len(pivots) == 0 {
		return nil
	}
	byPart := make([][]rank.Position, len(v.parts))
	runParallel(v.ctx, len(v.parts), v.parallelism, func(index int) { byPart[index] = v.parts[index].countAround(v.ctx, pivots) })
	positions := make([]rank.Position, len(pivots))
	for _, partPositions := range byPart {
		for index, position := range partPositions {
			positions[index].Add(position)
		}
	}
	return positions
}

// SampleBetween implements rank.Source.
func (v *Values) SampleBetween(bracket rank.Bracket, stride, seed uint64) (low, high rank.Position, samples []rank.Sample) {
	bounds, byPart := make([][2]rank.Position, len(v.parts)), make([][]rank.Sample, len(v.parts))
	runParallel(v.ctx, len(v.parts), v.parallelism, func(index int) {
		bounds[index][0], bounds[index][1], byPart[index] = v.parts[index].sampleBetween(v.ctx, bracket, max(stride, 1), newRandom(seed, index))
	})
	for _, positions := range bounds {
		low.Add(positions[0])
		high.Add(positions[1])
	}
	return low, high, mergeSamples(byPart)
}

// Close recycles the memory. No other call may be in progress or follow.
func (v *Values) Close() {
	for _, part := range v.parts {
		part.release()
	}
	v.parts = nil
}

func newRandom(seed uint64, partIndex int) *rand.Rand {
	return rand.New(rand.NewPCG(seed, uint64(partIndex)))
}

func mergeSamples(byPart [][]rank.Sample) []rank.Sample {
	samples := slices.Concat(byPart...)
	slices.SortFunc(samples, func(a, b rank.Sample) int { return cmp.Compare(a.Key, b.Key) })
	return samples
}
