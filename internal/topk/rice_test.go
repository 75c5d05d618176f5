package topk

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/wire"
)

func generateGaps(random *rand.Rand, count int, mean float64) []uint64 {
	gaps := make([]uint64, count)
	for index := range gaps {
		gaps[index] = uint64(random.ExpFloat64() * mean)
	}
	return gaps
}

func TestRiceCoderReturnsItsInput(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var coder riceCoder
	for trial := range 3000 {
		numbers := generateGaps(random, 1+random.IntN(200), float64(uint64(1)<<(trial%58)))
		if trial%3 == 0 {
			numbers[random.IntN(len(numbers))] = random.Uint64() >> random.IntN(64)
		}
		var writer wire.Writer
		coder.write(&writer, numbers)
		reader, decoded := wire.NewReader(writer.Buffer), make([]uint64, len(numbers))
		coder.read(reader, decoded)
		require.NoError(t, reader.Finish())
		require.Equal(t, numbers, decoded)
	}
}

// BenchmarkRice codes the gaps of one task's buckets in a sweep. One operation is a block.
func BenchmarkRice(b *testing.B) {
	const blockCount = 64
	gaps := generateGaps(rand.New(rand.NewPCG(1, 0)), blockCount*bucketBlockSize, 550)
	var coder riceCoder
	var writers [blockCount]wire.Writer
	b.Run("write", func(b *testing.B) {
		for index := 0; b.Loop(); index = (index + 1) % blockCount {
			writers[index].Buffer = writers[index].Buffer[:0]
			coder.write(&writers[index], gaps[index*bucketBlockSize:][:bucketBlockSize])
		}
	})
	b.Run("read", func(b *testing.B) {
		for index := 0; b.Loop(); index = (index + 1) % blockCount {
			coder.read(wire.NewReader(writers[index].Buffer), gaps[:bucketBlockSize])
		}
	})
}
