package rank

import (
	"math"
	"math/rand/v2"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// logNormalSource is a Source of valueCount sizes that is defined by its distribution, so it needs no memory.
type logNormalSource struct {
	valueCount uint64
	logMean    float64
	// phase, in [0, 1), keeps the values of different sources apart.
	phase float64
}

const (
	logSigma = 2.7
	maxSize  = 1 << 40
)

func (s logNormalSource) countBelow(number int64) uint64 {
	if number >= maxSize {
		return s.valueCount
	}
	share := math.Erfc((s.logMean-math.Log(float64(max(number, 0))))/(logSigma*math.Sqrt2)) / 2
	return uint64(share*float64(s.valueCount) + s.phase)
}

func (s logNormalSource) getPosition(number int64) Position {
	return Position{Below: s.countBelow(number), Equal: s.countBelow(number+1) - s.countBelow(number)}
}

func (s logNormalSource) getKey(rank uint64) value.Key {
	return value.NewIntKey(int64(sort.Search(maxSize, func(number int) bool { return s.countBelow(int64(number)+1) > rank })))
}

func (s logNormalSource) SampleAll(sampleSize int, seed uint64) Section {
	section := s.ReadBrackets([]BracketRequest{{Stride: s.valueCount / uint64(sampleSize)}}, seed)[0]
	// A filtered scan adds the variance of its random draw.
	section.Variance += math.Pow(float64(s.valueCount), 2) / float64(4*8*min(5*sampleSize, 1024))
	return section
}

func (s logNormalSource) ReadBrackets(requests []BracketRequest, seed uint64) (sections []Section) {
	for _, request := range requests {
		section := Section{High: Position{Below: s.valueCount}, Buckets: make([]uint64, request.CountBuckets())}
		if request.Bracket.Low.Valid {
			section.Low = s.getPosition(request.Bracket.Low.Key.Int())
		}
		if request.Bracket.High.Valid {
			section.High = s.getPosition(request.Bracket.High.Key.Int())
		}
		start, end := section.Low.Below+section.Low.Equal, section.High.Below
		if request.Stride > 0 && start < end {
			section.Variance = GetStrideVariance(request.Stride, end-start)
			for rank := start + seed%request.Stride; rank < end; rank += request.Stride {
				section.Samples = append(section.Samples, Sample{s.getKey(rank), request.Stride})
			}
		}
		first, last := request.Bracket.GetNumberBounds()
		for index := range section.Buckets {
			next := s.countBelow(min(first+int64(index+1)*int64(request.BucketWidth), last+1))
			section.Buckets[index], start = next-start, next
		}
		sections = append(sections, section)
	}
	return sections
}

func (s logNormalSource) CountAround(pivots []value.Key) (positions []Position) {
	for _, pivot := range pivots {
		positions = append(positions, s.getPosition(pivot.Int()))
	}
	return positions
}

func TestPercentilesOfAThousandLargeTasksTakeThreeRounds(t *testing.T) {
	t.Parallel()
	const taskCount, valueCount = 1000, 100_000_000
	random, cluster := rand.New(rand.NewPCG(0, 3)), &memoryCluster{fanOut: 32}
	for range taskCount {
		cluster.sources = append(cluster.sources, logNormalSource{valueCount, 10 + random.Float64()/10, random.Float64()})
	}
	for _, permille := range []uint64{500, 950, 990, 999} {
		percentile := plan.Aggregate{Fraction: plan.Fraction{Numerator: permille, Denominator: 1000}}
		cluster.roundCount = 0
		answers, err := Search(t.Context(), cluster, Query{Percentiles: []plan.Aggregate{percentile}, TaskCount: taskCount, Seed: random.Uint64()})
		require.NoError(t, err)
		var position Position
		for _, source := range cluster.sources {
			position.Add(source.CountAround([]value.Key{answers[0].Key})[0])
		}
		rank := percentile.GetRank(taskCount * valueCount)
		require.True(t, position.Below < rank && rank <= position.Below+position.Equal, "permille %d", permille)
		require.LessOrEqual(t, cluster.roundCount, 3, "permille %d", permille)
	}
}
