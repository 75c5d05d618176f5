package wire

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChunkedCopiesKeepEveryByte(t *testing.T) {
	for _, size := range []int{1, copyChunkBytes, copyChunkBytes + 1, 3*copyChunkBytes + 7} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		var writer Writer
		writer.PutBytes(data)
		writer.Grow(2 * size)
		writer.PutBytes(data)
		reader := NewReader(Clone(writer.Buffer))
		require.Equal(t, data, reader.ReadBytes())
		require.Equal(t, data, reader.ReadBytes())
		require.NoError(t, reader.Finish())
	}
}
