package bitpack

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawMask(random *rand.Rand) Mask {
	if random.IntN(3) == 0 {
		return NewMask(random.IntN(2 * BlockSize))
	}
	return Mask{random.Uint64(), random.Uint64() & random.Uint64(), 0, random.Uint64()}
}

func drawValues(random *rand.Rand, count, width int) []uint32 {
	base := random.Uint32N(MaxValue + 2 - 1<<width)
	values := make([]uint32, count)
	for index := range values {
		values[index] = base + random.Uint32N(1<<width)
	}
	return values
}

func selectMatching(mask Mask, matches func(index int) bool) (result Mask) {
	for index := range Set(mask[:]).ScanValues() {
		if matches(index) {
			result[index/64] |= 1 << (index % 64)
		}
	}
	return result
}

func TestArrayReturnsPackedValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for width := range maxWidth + 1 {
		values := append(drawValues(random, random.IntN(3*BlockSize), width), drawValues(random, random.IntN(BlockSize), width/2)...)
		array := Pack(values)
		require.Equal(t, values, array.AppendAll([]uint32{7}, len(values))[1:])
		for index, value := range values {
			require.Equal(t, value, array.Get(index))
		}
	}
}

// The Array methods use the vectorized kernels where the processor has them.
func TestKernelsEqualNaiveEvaluation(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	set := make(Set, CountSetWords(MaxValue+1))
	for word := range set {
		set[word] = random.Uint64()
	}
	for trial := range 2000 {
		values, mask := drawValues(random, BlockSize, trial%(maxWidth+1)), drawMask(random)
		array := Pack(values)
		block := array.Blocks[0]
		a, b := values[0]+random.Uint32N(2), values[1]+random.Uint32N(2)
		bounds := []Range{{min(a, b), max(a, b)}, {a, a}, {0, a / 2}, AllValues}[random.IntN(4)]

		expected := selectMatching(mask, func(index int) bool { return bounds.Min <= values[index] && values[index] <= bounds.Max })
		actual, portable := mask, mask
		array.Match(0, bounds, &actual)
		matchPortable(array.getBits(block), block.getWidth(), block.Min, bounds, &portable)
		require.Equal(t, []Mask{expected, expected}, []Mask{actual, portable})

		expectedValues, below := []uint32{}, selectMatching(mask, func(index int) bool { return values[index] < bounds.Min })
		for index := range Set(expected[:]).ScanValues() {
			require.Equal(t, index, expected.FindSelected(len(expectedValues)))
			expectedValues = append(expectedValues, values[index])
		}
		var output [BlockSize]uint32
		count, belowCount := array.Extract(0, bounds, &mask, output[:])
		require.Equal(t, []any{expectedValues, below.Count()}, []any{output[:count], belowCount})
		clear(output[:])
		count, belowCount = extractPortable(array.getBits(block), block.getWidth(), block.Min, bounds, &mask, &output)
		require.Equal(t, []any{expectedValues, below.Count()}, []any{output[:count], belowCount})

		var filter Filter
		for _, value := range values[:random.IntN(BlockSize)] {
			filter.Add(value)
			require.True(t, filter.MayContain(value))
		}
		expectedValues = slices.DeleteFunc(expectedValues, func(value uint32) bool { return !filter.MayContain(value) })
		require.Equal(t, expectedValues, output[:array.ExtractFiltered(0, bounds, &filter, &mask, output[:])])

		expected = selectMatching(mask, func(index int) bool { return set.GetBit(values[index]) == 1 })
		actual, portable = mask, mask
		array.MatchSet(0, set, &actual)
		matchSetPortable(array.getBits(block), block.getWidth(), block.Min, set, &portable)
		require.Equal(t, []Mask{expected, expected}, []Mask{actual, portable})
	}
}

func TestBlockOperationsEqualThoseOfEachBlock(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 0))
	for trial := range 500 {
		masks, width := make([]Mask, 1+random.IntN(MaxMaskCount)), trial%(maxWidth+1)
		values := drawValues(random, len(masks)*BlockSize, width)
		for block := 0; trial%3 == 0 && block < len(masks); block++ {
			// These blocks have their own widths, and many lie wholly below, within or above the bounds.
			copy(values[block*BlockSize:], drawValues(random, BlockSize, random.IntN(maxWidth+1)))
		}
		for range len(masks) << random.IntN(9) / 2 {
			ViewSet(masks).Add(random.Uint32N(uint32(len(values))))
		}
		first, last := values[0], values[len(values)-1]
		array, bounds := Pack(values), []Range{{min(first, last), max(first, last)}, {first, first}, {0, first}, {first, MaxValue}}[random.IntN(4)]
		expectedValues, expectedBelowCount, expectedMasks := []uint32{}, 0, make([]Mask, len(masks))
		for index := range ViewSet(masks).ScanValues() {
			if expectedBelowCount += convertToInt(values[index] < bounds.Min); values[index] >= bounds.Min && values[index] <= bounds.Max {
				expectedValues = append(expectedValues, values[index])
				ViewSet(expectedMasks).Add(uint32(index))
			}
		}
		output := make([]uint32, len(expectedValues)+BlockSize)
		for _, extractBlocks := range []func(Range, []Mask, []uint32) (int, int){array.ExtractBlocks, array.ExtractFewBlocks} {
			clear(output)
			count, belowCount := extractBlocks(bounds, masks, output)
			require.Equal(t, []any{expectedValues, expectedBelowCount}, []any{output[:count], belowCount})
		}
		firstBlock := random.IntN(len(masks))
		array.MatchBlocks(firstBlock, bounds, masks[firstBlock:])
		require.Equal(t, expectedMasks[firstBlock:], masks[firstBlock:])
	}
}

func checkMatchAtLeast[T Counter](t *testing.T, random *rand.Rand) {
	counters := make([]T, BlockSize)
	for index := range counters {
		counters[index] = T(random.Uint64())
	}
	expected := selectMatching(fullMask, func(index int) bool { return counters[index] >= counters[0] })
	actual, portable := drawMask(random), drawMask(random)
	MatchAtLeast(counters, counters[0], actual[:])
	matchAtLeastPortable(counters, counters[0], portable[:])
	require.Equal(t, []Mask{expected, expected}, []Mask{actual, portable})
}

func TestMatchAtLeastEqualsComparison(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	for range 200 {
		checkMatchAtLeast[uint8](t, random)
		checkMatchAtLeast[uint32](t, random)
		checkMatchAtLeast[uint64](t, random)
	}
}

func TestAppendValuesEqualsScanValues(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 0))
	for trial := range 200 {
		set, expected := make(Set, random.IntN(1100)), []uint16{7}
		for range len(set) * (1 << (trial % 11)) / 2 {
			set.Add(uint32(random.IntN(64 * len(set))))
		}
		for value := range set.ScanValues() {
			expected = append(expected, uint16(value))
		}
		require.True(t, slices.Equal(expected, set.AppendValues([]uint16{7})), "trial %d", trial)
	}
}

func TestSetAddRangeAddsExactlyItsValues(t *testing.T) {
	for low := range uint32(130) {
		for high := low; high < 200; high += 3 {
			expected, actual := make(Set, 4), make(Set, 4)
			for value := low; value <= high; value++ {
				expected.Add(value)
			}
			actual.AddRange(Range{low, high})
			require.Equal(t, expected, actual)
		}
	}
}

func TestSortedArrayReturnsPackedValues(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 0))
	for width := range 65 {
		numbers := []int64{math.MinInt64, math.MaxInt64}[:random.IntN(3)]
		for range random.IntN(600) {
			numbers = append(numbers, int64(random.Uint64())>>(64-width))
		}
		slices.Sort(numbers)
		array := PackSorted(numbers)
		var indexes []uint32
		for index, number := range numbers {
			require.Equal(t, number, array.Get(index))
			indexes = append(indexes, uint32(index))
		}
		gathered := slices.Repeat([]int64{-1}, len(numbers)+1)
		array.Gather(append(indexes, uint32(len(numbers))), uint32(len(numbers)), gathered)
		require.Equal(t, append(numbers, 0), gathered)
		clear(gathered)
		array.Decode(0, gathered[:len(numbers)])
		require.Equal(t, append(numbers, 0), gathered)
	}
}

func BenchmarkKernels(b *testing.B) {
	random := rand.New(rand.NewPCG(5, 0))
	array := Pack(drawValues(random, BlockSize, 19))
	block, set := array.Blocks[0], make(Set, CountSetWords(MaxValue+1))
	data, bounds := array.getBits(block), Range{block.Min + 1<<17, block.Min + 3<<17}
	var output [BlockSize]uint32
	var mask Mask
	for _, kernel := range []struct {
		name string
		run  func()
	}{
		{"match", func() { match(data, 19, block.Min, bounds, &mask) }},
		{"match/portable", func() { matchPortable(data, 19, block.Min, bounds, &mask) }},
		{"matchSet", func() { matchSet(data, 19, block.Min, set, &mask) }},
		{"matchSet/portable", func() { matchSetPortable(data, 19, block.Min, set, &mask) }},
		{"extract", func() { extract(data, 19, block.Min, bounds, &mask, &output) }},
		{"extract/portable", func() { extractPortable(data, 19, block.Min, bounds, &mask, &output) }},
	} {
		b.Run(kernel.name, func(b *testing.B) {
			for b.Loop() {
				mask = fullMask
				kernel.run()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*BlockSize), "ns/value")
		})
	}
}

func BenchmarkDecodeSorted(b *testing.B) {
	random, numbers := rand.New(rand.NewPCG(6, 0)), make([]int64, 4096)
	for index := 1; index < len(numbers); index++ {
		numbers[index] = numbers[index-1] + 1 + random.Int64N(100)
	}
	array := PackSorted(numbers)
	for b.Loop() {
		array.Decode(0, numbers)
	}
}
