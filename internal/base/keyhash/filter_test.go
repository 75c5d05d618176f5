package keyhash

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFilterIntsEqualsHashingEachNumber(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		numbers, firstIndex := make([]int64, random.IntN(70)), random.Uint64N(1<<23)
		for index := range numbers {
			numbers[index] = int64(random.Uint64()) >> random.IntN(64)
		}
		start := Hash(random.Uint64N(1 << Bits))
		hashes := []Range{All, {Start: start, End: start + Hash(random.Uint64N(uint64(All.End-start)+1))}}[random.IntN(2)]
		if len(numbers) > 0 && random.IntN(3) == 0 {
			hash := Hasher{}.HashInt(numbers[0])
			hashes = []Range{{Start: hash, End: hash + 1}, {End: hash}}[random.IntN(2)]
		}
		expected := []uint64{}
		for index, number := range numbers {
			if hash := (Hasher{}).HashInt(number); hashes.Start <= hash && hash < hashes.End {
				expected = append(expected, uint64(hash)<<(64-Bits)|(firstIndex+uint64(index)))
			}
		}
		output := make([]uint64, len(numbers)+FilterPadding)
		require.Equal(t, expected, output[:FilterInts(numbers, firstIndex, hashes, output)])
		require.Equal(t, expected, output[:filterIntsPortable(numbers, firstIndex, hashes, output)])
	}
}
