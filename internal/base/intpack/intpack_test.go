package intpack

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type distribution struct {
	// draw returns the value that follows previous.
	draw func(random *rand.Rand, previous int64) int64
	// maxBits limits the encoded bits per value of a full sequence.
	maxBits  float64
	isDouble bool
}

func encodeDouble(number float64) int64 {
	return int64(math.Copysign(1, number)) * int64(math.Float64bits(math.Abs(number)))
}

// drawOneOf returns rare with the probability 1/divisor, and otherwise usual.
func drawOneOf(random *rand.Rand, divisor int, rare, usual int64) int64 {
	if random.IntN(divisor) == 0 {
		return rare
	}
	return usual
}

var distributions = map[string]distribution{
	"constant": {draw: func(*rand.Rand, int64) int64 { return -7 }, maxBits: 0.1},
	"uniform":  {draw: func(r *rand.Rand, _ int64) int64 { return 1e12 + r.Int64N(1<<13) }, maxBits: 13.1},
	"any bits": {draw: func(r *rand.Rand, _ int64) int64 { return int64(r.Uint64()) }, maxBits: 64.1},
	"any size": {draw: func(r *rand.Rand, _ int64) int64 { return int64(r.Uint64()) >> r.IntN(64) }, maxBits: 64.1},
	"extremes": {draw: func(r *rand.Rand, _ int64) int64 { return []int64{math.MinInt64, math.MaxInt64, 0, -1}[r.IntN(4)] }, maxBits: 64.1},
	"counts":   {draw: func(r *rand.Rand, _ int64) int64 { return drawOneOf(r, 50, r.Int64N(1<<20), 1) }, maxBits: 1.5},
	"mode":     {draw: func(r *rand.Rand, _ int64) int64 { return drawOneOf(r, 10, r.Int64N(256), 100) }, maxBits: 2.2},
	"sizes":    {draw: func(r *rand.Rand, _ int64) int64 { return int64(math.Exp(10 + 2*r.NormFloat64())) }, maxBits: 19},
	"runs":     {draw: func(r *rand.Rand, previous int64) int64 { return drawOneOf(r, 4, r.Int64N(1<<20), previous) }, maxBits: 7},
	"keys": {draw: func(r *rand.Rand, previous int64) int64 {
		return drawOneOf(r, 300, r.Int64N(1<<25), previous+drawOneOf(r, 3, 1+r.Int64N(64), 0))
	}, maxBits: 4},
	"decimals": {draw: func(r *rand.Rand, _ int64) int64 {
		return drawOneOf(r, 200, math.MaxInt64, encodeDouble(float64(r.Int64N(4096)-2000)/1000))
	}, maxBits: 12.5, isDouble: true},
	"doubles": {draw: func(r *rand.Rand, _ int64) int64 {
		return drawOneOf(r, 9, math.MinInt64, encodeDouble(r.NormFloat64()))
	}, maxBits: 64.1, isDouble: true},
}

// drawValues fills the whole buffer, so that a kernel that uses values beyond its count fails.
func (d distribution) drawValues(random *rand.Rand) *Buffer {
	values, previous := new(Buffer), int64(0)
	for index := range values {
		previous = d.draw(random, previous)
		values[index] = previous
	}
	return values
}

func (d distribution) encode(encoder *Encoder, values *Buffer, count int) []byte {
	if d.isDouble {
		return encoder.AppendDoubles(nil, values, count)
	}
	return encoder.Append(nil, values, count)
}

func TestDecodeInvertsAppend(t *testing.T) {
	var encoder Encoder
	var decoder Decoder
	for name, source := range distributions {
		random, decoded := rand.New(rand.NewPCG(1, 2)), new(Buffer)
		for _, count := range append(random.Perm(MaxCount)[:100], 0, 1, 2, 7, 8, 9, 63, 64, 65, MaxCount) {
			values := source.drawValues(random)
			encoder.FavorsSpeed = count%2 == 1
			data := source.encode(&encoder, values, count)
			require.Equal(t, []byte("rest"), decoder.Decode(append(data, "rest"...), count, decoded), name)
			require.True(t, slices.Equal(values[:count], decoded[:count]), "%s, count %d", name, count)
			start := random.IntN(count + 1)
			end, partial := start+random.IntN(count-start+1), source.drawValues(random)
			require.Empty(t, decoder.DecodeRange(data, count, start, end, partial), name)
			require.True(t, slices.Equal(values[start:end], partial[start:end]), "%s, range [%d, %d) of %d", name, start, end, count)
			if count == MaxCount {
				require.LessOrEqual(t, float64(8*len(data))/MaxCount, source.maxBits, name)
			}
		}
	}
}

func TestEveryWidthIsDecoded(t *testing.T) {
	random, values, decoded := rand.New(rand.NewPCG(3, 4)), new(Buffer), new(Buffer)
	for width := range 65 {
		count := 1 + random.IntN(MaxCount)
		for index := range values {
			values[index] = math.MinInt64 + int64(random.Uint64()>>(64-width))
		}
		require.Empty(t, new(Decoder).Decode(appendPacked(nil, values, count), count, decoded))
		require.True(t, slices.Equal(values[:count], decoded[:count]), "width %d", width)
	}
}

func TestFiltersEqualNaiveEvaluation(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 200 {
		values, count, set := new(Buffer), random.IntN(MaxCount+1), make([]uint64, random.IntN(4))
		for index := range values {
			values[index] = drawOneOf(random, 20, int64(random.Uint64()), random.Int64N(300)-20)
		}
		for index := range set {
			set[index] = random.Uint64()
		}
		low, high := min(values[0], values[1]), max(values[0], values[1])
		var selection Bitmap
		selection.SetFirst(count)
		MatchRange(values, count, low, high, &selection)
		MatchSet(values, count, set, &selection)
		expected := slices.DeleteFunc(slices.Clone(values[:count]), func(number int64) bool {
			return number < max(low, 0) || number > high || number >= int64(64*len(set)) || set[number/64]>>(number%64)&1 == 0
		})
		selected := new(Buffer)
		require.Equal(t, expected, selected[:Compress(&selection, values, count, selected)])
	}
}

func BenchmarkCodec(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(distributions)) {
		source, encoder, decoder := distributions[name], new(Encoder), new(Decoder)
		values, decoded := source.drawValues(rand.New(rand.NewPCG(1, 2))), new(Buffer)
		data := source.encode(encoder, values, MaxCount)
		measure := func(run func()) func(*testing.B) {
			return func(b *testing.B) {
				for b.Loop() {
					run()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/MaxCount, "ns/value")
				b.ReportMetric(float64(8*len(data))/MaxCount, "bits/value")
			}
		}
		b.Run("encode/"+name, measure(func() { source.encode(encoder, values, MaxCount) }))
		b.Run("decode/"+name, measure(func() { decoder.Decode(data, MaxCount, decoded) }))
	}
}
