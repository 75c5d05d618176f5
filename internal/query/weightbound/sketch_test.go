package weightbound

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/saturating"
)

// The residuals lie at and just below the weight of each code. The weights saturate some counters, and the codes share them in half of the seeds.
func TestSketchSelectsEveryCodeAboveTheResidual(t *testing.T) {
	const codeCount = 200
	for seed := range uint64(100) {
		random, expected := rand.New(rand.NewPCG(seed, 0)), make([]uint64, codeCount)
		weightBits := random.IntN(64)
		sketch := NewSketch(make([]uint16, CountSketchCounters(codeCount*int(seed%2))), 1<<random.IntN(weightBits+1))
		for range random.IntN(3 * codeCount) {
			code, weight := random.IntN(codeCount), []int64{0, -1, math.MinInt64, 1, math.MaxInt64 >> (63 - weightBits), random.Int64() >> (63 - weightBits)}[random.IntN(6)]
			sketch.AddWeights([]uint32{uint32(code)}, []int64{weight})
			expected[code] = saturating.Add(expected[code], uint64(max(weight, 0)))
		}
		copied := make(bitpack.Set, bitpack.CountSetWords(codeCount))
		for code, weight := range expected {
			if weight > 0 {
				heavy := sketch.SelectHeavy(weight - 1)
				heavy.CopyTo(copied)
				require.True(t, heavy.Contains(uint32(code)) && copied.GetBit(uint32(code)) != 0, "seed %d, code %d", seed, code)
			}
		}
	}
}

func TestSketchSelectsACodeWhoseManyRoundedWeightsJustExceedTheResidual(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 3))
		residual := 1 + random.Int64N(1<<random.IntN(50))
		sketch := NewSketch(make([]uint16, CountSketchCounters(1)), uint64(residual)>>random.IntN(12))
		for remaining := residual + 1; remaining > 0; {
			weight := min(remaining, 1+residual/(1+random.Int64N(300)))
			sketch.AddWeights([]uint32{7}, []int64{weight})
			remaining -= weight
		}
		require.True(t, sketch.SelectHeavy(uint64(residual)).Contains(7), "seed %d", seed)
	}
}

func TestSketchWithoutSharedCountersSelectsOnlyTheHeaviestCodes(t *testing.T) {
	const codeCount, limit = 100, 10
	sketch := NewSketch(make([]uint16, CountSketchCounters(codeCount)), 1<<10)
	for code := range codeCount {
		sketch.AddWeights([]uint32{uint32(code)}, []int64{int64(code) << 4})
	}
	residual := sketch.FindResidual(limit)
	require.Equal(t, uint64(codeCount-limit-1)<<4, residual)
	for code := range codeCount {
		require.Equal(t, code >= codeCount-limit, sketch.SelectHeavy(residual).Contains(uint32(code)), "code %d", code)
	}
}
