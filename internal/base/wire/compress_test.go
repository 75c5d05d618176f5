package wire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompressRoundTrips(t *testing.T) {
	for _, size := range []int{0, 1, minCompressedBytes - 1, minCompressedBytes, 1 << 20} {
		payload := bytes.Repeat([]byte{byte(size)}, size)
		compressed := Compress(bytes.Clone(payload))
		actual, err := Decompress(compressed)
		require.NoError(t, err)
		require.True(t, bytes.Equal(payload, actual), "size %d", size)
		if size >= minCompressedBytes {
			require.Less(t, len(compressed), size/10)
			_, err = Decompress(append(compressed[:len(compressed)/2], formDeflated))
			require.ErrorIs(t, err, ErrMalformed)
		}
	}
}
