package bitpack

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawGaps(random *rand.Rand, count int, mean float64) []uint64 {
	gaps := make([]uint64, count)
	for index := range gaps {
		gaps[index] = uint64(random.ExpFloat64() * mean)
	}
	return gaps
}

func convertGaps(gaps []uint64, sequence Sequence) (numbers []uint64) {
	for _, gap := range gaps {
		if numbers = append(numbers, sequence.Min+gap); sequence.IsAscending {
			sequence.Min += gap + 1
		}
	}
	return numbers
}

func encodeBitByBit(gaps []uint64, shift byte) []byte {
	var lowBits, unaryBits []byte
	for _, gap := range gaps {
		for bit := range shift {
			lowBits = append(lowBits, byte(gap>>bit&1))
		}
		unaryBits = append(append(unaryBits, make([]byte, gap>>shift)...), 1)
	}
	encoded := []byte{shift}
	for _, part := range [][]byte{lowBits, unaryBits} {
		for index, bit := range part {
			if index%8 == 0 {
				encoded = append(encoded, 0)
			}
			encoded[len(encoded)-1] |= bit << (index % 8)
		}
	}
	return encoded
}

func TestRiceCoderEqualsNaiveCoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var coder RiceCoder
	for trial := range 4000 {
		sequence, gapBits, outlierBits := Sequence{Min: random.Uint64N(3)}, random.IntN(60), 64
		if trial%2 == 0 {
			sequence, gapBits, outlierBits = Sequence{Min: random.Uint64() >> (2 + random.IntN(63)), IsAscending: true}, random.IntN(47), 62
		}
		count := 1 + random.IntN(200)
		if trial%199 == 0 {
			count = MaxRiceCount
		}
		gaps := drawGaps(random, count, float64(uint64(1)<<gapBits)/2)
		if trial%3 == 0 {
			gaps[random.IntN(count)] = random.Uint64() >> (63 - random.IntN(outlierBits))
		}
		if trial < 48 { // The longest unary code of each shift.
			count, gaps = MaxRiceCount, make([]uint64, MaxRiceCount)
			gaps[random.IntN(count)] = MaxRiceCount<<(trial/2+1) - 1
		}
		numbers, decoded := convertGaps(gaps, sequence), make([]uint64, count+1)
		encoded := slices.Clone(coder.Encode(numbers, sequence))
		require.Equal(t, encodeBitByBit(gaps, encoded[0]), encoded, "trial %d", trial)
		require.True(t, coder.Decode(decoded[:count], sequence, encoded), "trial %d", trial)
		require.Equal(t, append(numbers, 0), decoded, "trial %d", trial)
	}
}

func TestRiceCoderRefusesMalformedInput(t *testing.T) {
	var coder RiceCoder
	numbers := drawGaps(rand.New(rand.NewPCG(1, 0)), 50, 100)
	encoded := slices.Clone(coder.Encode(numbers, Sequence{}))
	for length := range encoded {
		require.False(t, coder.Decode(numbers, Sequence{}, encoded[:length]), "length %d", length)
	}
	require.False(t, coder.Decode(numbers, Sequence{}, append(encoded, 1)))
	require.False(t, coder.Decode(numbers[:1], Sequence{}, []byte{maxRiceShift + 1, 0, 0, 0, 0, 0, 0, 0, 0, 1}))
	require.Panics(t, func() { coder.Encode([]uint64{0, 1 << 30, 900}, Sequence{IsAscending: true}) })
}

// BenchmarkRice codes one task's bucket prefixes in a sweep. One operation is 1,024 numbers.
func BenchmarkRice(b *testing.B) {
	const blockCount, blockSize = 64, 1024
	random, sequence := rand.New(rand.NewPCG(1, 0)), Sequence{IsAscending: true}
	var coder RiceCoder
	var numbers [blockCount][]uint64
	var encoded [blockCount][]byte
	for index := range blockCount {
		numbers[index] = convertGaps(drawGaps(random, blockSize, 550), sequence)
		encoded[index] = slices.Clone(coder.Encode(numbers[index], sequence))
	}
	b.Run("encode", func(b *testing.B) {
		for index := 0; b.Loop(); index = (index + 1) % blockCount {
			coder.Encode(numbers[index], sequence)
		}
	})
	b.Run("decode", func(b *testing.B) {
		for index := 0; b.Loop(); index = (index + 1) % blockCount {
			coder.Decode(numbers[0], sequence, encoded[index])
		}
	})
}
