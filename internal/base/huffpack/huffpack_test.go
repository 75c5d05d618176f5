package huffpack

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/bitpack"
)

var distributions = map[string]struct {
	transform Transform
	// maxBits is the expected size of a value in a long page.
	maxBits   float64
	drawValue func(random *rand.Rand, previous uint32) uint32
}{
	"constant": {Identity, 0.1, func(*rand.Rand, uint32) uint32 { return bitpack.MaxValue }},
	"uniform":  {Identity, 26.5, func(random *rand.Rand, _ uint32) uint32 { return random.Uint32N(bitpack.MaxValue + 1) }},
	"bytes":    {Identity, 8.5, func(random *rand.Rand, _ uint32) uint32 { return random.Uint32N(256) }},
	"zipf": {Identity, 12, func(random *rand.Rand, _ uint32) uint32 {
		return uint32(math.Pow(30_000, random.Float64())) * 7919 % 30_000
	}},
	"mostly one value": {Identity, 0.6, func(random *rand.Rand, _ uint32) uint32 {
		if random.IntN(20) == 0 {
			return 8 + random.Uint32N(2)
		}
		return 7
	}},
	"rare outliers": {Identity, 0.2, func(random *rand.Rand, _ uint32) uint32 {
		return random.Uint32N(1000) * (random.Uint32N(400) / 399)
	}},
	"ascending, with jumps that wrap around": {Delta, 2, func(random *rand.Rand, previous uint32) uint32 {
		if random.IntN(100) == 0 {
			return random.Uint32N(bitpack.MaxValue + 1)
		}
		return (previous + random.Uint32N(2)) & bitpack.MaxValue
	}},
}

func drawValues(count int, drawValue func(*rand.Rand, uint32) uint32) []uint32 {
	random, values := rand.New(rand.NewPCG(uint64(count), 0)), make([]uint32, count)
	for index := range values {
		values[index] = drawValue(random, values[max(index-1, 0)])
	}
	return values
}

func TestDecodeInvertsAppend(t *testing.T) {
	encoder := new(Encoder)
	for name, distribution := range distributions {
		for _, count := range []int{1, 2, 3, 11, 12, 13, 255, 257, 1000, 4096, 16_384, MaxValues} {
			for _, transform := range []Transform{Identity, Delta} {
				values, decoded := drawValues(count, distribution.drawValue), make([]uint32, count)
				page := encoder.Append(nil, values, transform)
				description := fmt.Sprintf("%d values of %q with transform %d", count, name, transform)
				require.NoError(t, Decode(page, decoded), description)
				require.Equal(t, values, decoded, description)
				if count == MaxValues && transform == distribution.transform {
					require.Less(t, float64(8*len(page))/float64(count), distribution.maxBits, description)
				}
			}
		}
	}
}

func BenchmarkPage(b *testing.B) {
	for name, distribution := range distributions {
		encoder, values := new(Encoder), drawValues(16_384, distribution.drawValue)
		page := encoder.Append(nil, values, distribution.transform)
		for operation, run := range map[string]func(){
			"encode": func() { page = encoder.Append(page[:0], values, distribution.transform) },
			"decode": func() { require.NoError(b, Decode(page, values)) },
		} {
			b.Run(name+"/"+operation, func(b *testing.B) {
				for b.Loop() {
					run()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(values)), "ns/value")
			})
		}
	}
}
