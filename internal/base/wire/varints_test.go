package wire

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListsOfIntsEqualSingleVarints(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		numbers, base := make([]int64, 1+random.IntN(20)), int64(random.Uint64())>>random.IntN(64)
		var expected, actual Writer
		for index := range numbers {
			numbers[index] = base + int64(random.Uint64())>>random.IntN(64)
			expected.PutInt(numbers[index] - base)
		}
		actual.PutInts(numbers, base)
		require.Equal(t, expected.Buffer, actual.Buffer)
		reader := NewReader(actual.Buffer)
		require.Equal(t, numbers, reader.AppendInts(nil, base))
		require.NoError(t, reader.Finish())

		reader = NewReader(append(actual.Buffer, continuationBit))
		reader.AppendInts(nil, base)
		require.ErrorIs(t, reader.Finish(), ErrMalformed)
	}
}
