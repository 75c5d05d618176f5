package rank

import (
	"context"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// sortedSource is a Source over sorted keys. If isMisleading, its samples are as bad as possible.
type sortedSource struct {
	keys         []value.Key
	isMisleading bool
}

func (s sortedSource) SampleAll(sampleSize int, seed uint64) Section {
	return s.ReadBrackets([]BracketRequest{{Stride: uint64(max(1, (len(s.keys)+sampleSize-1)/sampleSize))}}, seed)[0]
}

func (s sortedSource) sample(keys []value.Key, stride, seed uint64) []Sample {
	var samples []Sample
	for index := seed % stride; index < uint64(len(keys)); index += stride {
		key := keys[index]
		if s.isMisleading && stride > 1 {
			key = keys[0]
		}
		samples = append(samples, Sample{key, stride})
	}
	return samples
}

func (s sortedSource) CountAround(pivots []value.Key) []Position {
	var positions []Position
	for _, pivot := range pivots {
		below := sort.Search(len(s.keys), func(i int) bool { return s.keys[i] >= pivot })
		through := sort.Search(len(s.keys), func(i int) bool { return s.keys[i] > pivot })
		positions = append(positions, Position{uint64(below), uint64(through - below)})
	}
	return positions
}

func (s sortedSource) ReadBrackets(requests []BracketRequest, seed uint64) (sections []Section) {
	for _, request := range requests {
		section := Section{High: Position{Below: uint64(len(s.keys))}, Buckets: make([]uint64, request.CountBuckets())}
		if request.Bracket.Low.Valid {
			section.Low = s.CountAround([]value.Key{request.Bracket.Low.Key})[0]
		}
		if request.Bracket.High.Valid {
			section.High = s.CountAround([]value.Key{request.Bracket.High.Key})[0]
		}
		keys := s.keys[min(section.Low.Below+section.Low.Equal, section.High.Below):section.High.Below]
		if request.Stride > 0 {
			section.Samples, section.Variance = s.sample(keys, request.Stride, seed), GetStrideVariance(request.Stride, uint64(len(keys)))
		}
		for index := 0; request.BucketWidth > 0 && index < len(keys); index++ {
			first, _ := request.Bracket.GetNumberBounds()
			section.Buckets[uint64(keys[index].Int()-first)/request.BucketWidth]++
		}
		sections = append(sections, section)
	}
	return sections
}

type memoryCluster struct {
	sources    []Source
	fanOut     int
	isText     bool
	roundCount int
}

func (c *memoryCluster) RunRound(_ context.Context, round Round) ([][]byte, error) {
	c.roundCount++
	operator := Operator{IsText: c.isText}
	if err := wire.Unmarshal(wire.Marshal(round.Request), &operator.Request); err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(1, 1))
	var rows [][]byte
	for row := range slices.Chunk(c.sources, c.fanOut) {
		var reports [][]byte
		for _, source := range row {
			reports = append(reports, operator.Report(source, random.Uint64()))
		}
		merged, err := operator.Merge(reports)
		if err != nil {
			return nil, err
		}
		rows = append(rows, merged)
	}
	return rows, nil
}

func drawElement[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func findExpected(sorted []value.Key, percentile plan.Aggregate) value.Value {
	if len(sorted) == 0 {
		return value.Value{}
	}
	product := new(big.Rat).SetFrac(new(big.Int).SetUint64(percentile.Fraction.Numerator), new(big.Int).SetUint64(percentile.Fraction.Denominator))
	product.Mul(product, big.NewRat(int64(len(sorted)), 1))
	index := sort.Search(len(sorted), func(i int) bool { return big.NewRat(int64(i+1), 1).Cmp(product) >= 0 })
	if percentile.Descending {
		index = len(sorted) - 1 - index
	}
	return value.New(sorted[index])
}

func generateCluster(random *rand.Rand, query Query, valueCount int, isMisleading bool) (*memoryCluster, []value.Key) {
	generateNumber := drawElement(random,
		func(int) int64 { return int64(random.Uint64()) },
		func(int) int64 { return int64(math.Exp(8 + 2*random.NormFloat64())) },
		func(int) int64 { return drawElement[int64](random, math.MinInt64, -1, math.MaxInt64) },
		func(index int) int64 { return int64(index) })
	chooseTask := drawElement(random,
		func(int) int { return random.IntN(query.TaskCount) },
		func(index int) int { return index * query.TaskCount / valueCount },
		func(index int) int { return random.IntN(query.TaskCount) * (index % 10 / 9) })
	cluster, sources := &memoryCluster{fanOut: 8, isText: query.IsText}, make([]sortedSource, query.TaskCount)
	var all []value.Key
	for index := range valueCount {
		key := value.NewIntKey(generateNumber(index))
		if query.IsText {
			key = value.Key(fmt.Sprint(key.Int())[1:])
		}
		source := &sources[chooseTask(index)]
		source.keys, source.isMisleading, all = append(source.keys, key), isMisleading, append(all, key)
	}
	for _, source := range sources {
		slices.Sort(source.keys)
		cluster.sources = append(cluster.sources, source)
	}
	slices.Sort(all)
	return cluster, all
}

func TestSearchMatchesNaiveTwin(t *testing.T) {
	for seed := range uint64(800) {
		random := rand.New(rand.NewPCG(seed, 1))
		query := Query{
			IsText: random.IntN(4) == 0, TaskCount: drawElement(random, 1, 3, 40), Seed: seed,
			Bisection: random.IntN(8) == 0, sampleCount: drawElement(random, 2, 50, 400),
		}
		for range 1 + random.IntN(3) {
			denominator := drawElement[uint64](random, 1, 2, 100, math.MaxUint64-1)
			query.Percentiles = append(query.Percentiles, plan.Aggregate{
				Fraction: plan.Fraction{Numerator: random.Uint64N(denominator + 1), Denominator: denominator}, Descending: random.IntN(3) == 0,
			})
		}
		cluster, sorted := generateCluster(random, query, drawElement(random, 0, 1, 2, 100, 3000), !query.IsText && random.IntN(3) == 0)
		answers, err := Search(t.Context(), cluster, query)
		require.NoError(t, err)
		for index, percentile := range query.Percentiles {
			require.Equal(t, findExpected(sorted, percentile), answers[index], "seed %d", seed)
		}
		if !query.IsText && !query.Bisection {
			require.LessOrEqual(t, cluster.roundCount, 12, "seed %d", seed)
		}
	}
}

func TestMedianTakesFewRounds(t *testing.T) {
	for seed := range uint64(12) {
		query := Query{Percentiles: []plan.Aggregate{{Fraction: plan.Fraction{Numerator: 1, Denominator: 2}}}, TaskCount: 64, Seed: seed}
		cluster, sorted := generateCluster(rand.New(rand.NewPCG(seed, 2)), query, 100_000, false)
		answers, err := Search(t.Context(), cluster, query)
		require.NoError(t, err)
		require.Equal(t, findExpected(sorted, query.Percentiles[0]), answers[0])
		require.LessOrEqual(t, cluster.roundCount, 3, "seed %d", seed)
	}
}

func TestPercentilesThatDivideOneSampleMatchNaiveTwin(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 4))
		query := Query{IsText: random.IntN(2) == 0, TaskCount: drawElement(random, 2, 8, 100), Seed: seed}
		for range drawElement(random, 2, 8, 30) {
			query.Percentiles = append(query.Percentiles, plan.Aggregate{Fraction: plan.Fraction{Numerator: random.Uint64N(101), Denominator: 100}})
		}
		cluster, sorted := generateCluster(random, query, 50_000, !query.IsText && random.IntN(2) == 0)
		query.RecordCount = uint64(len(sorted))
		answers, err := Search(t.Context(), cluster, query)
		require.NoError(t, err)
		for index, percentile := range query.Percentiles {
			require.Equal(t, findExpected(sorted, percentile), answers[index], "seed %d", seed)
		}
		require.LessOrEqual(t, cluster.roundCount, 12, "seed %d", seed)
	}
}
