package wire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompressRoundTrips(t *testing.T) {
	checkRoundTrips(t, Compress)
	checkRoundTrips(t, CompressQuickly)
}

func checkRoundTrips(t *testing.T, compress func([]byte) []byte) {
	var buffer []byte
	for _, size := range []int{0, 1, minCompressedBytes - 1, minCompressedBytes, 1 << 20, minCompressedBytes + 1} {
		payload := bytes.Repeat([]byte{byte(size)}, size)
		compressed := compress(bytes.Clone(payload))
		actual, err := Decompress(compressed)
		require.NoError(t, err)
		require.True(t, bytes.Equal(payload, actual), "size %d", size)
		actual, err = DecompressInto(&buffer, compressed)
		require.NoError(t, err)
		require.True(t, bytes.Equal(payload, actual), "size %d with a reused buffer", size)
		if size >= minCompressedBytes {
			require.Less(t, len(compressed), size/10)
			_, err = Decompress(append(compressed[:len(compressed)/2], compressed[len(compressed)-1]))
			require.ErrorIs(t, err, ErrMalformed)
		}
	}
}
