package wire

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVarintsEqualThoseOfTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 20_000 {
		number := random.Uint64() >> random.IntN(65)
		var writer Writer
		writer.PutUint(number)
		writer.PutInt(int64(number))
		writer.PutInt(-int64(number))
		require.Equal(t, binary.AppendVarint(binary.AppendVarint(binary.AppendUvarint(nil, number), int64(number)), -int64(number)), writer.Buffer)

		// These payloads include truncated, padded and overflowing varints.
		payload := make([]byte, random.IntN(13))
		for index := range payload {
			payload[index] = byte(random.IntN(128)>>random.IntN(8) | min(random.IntN(8), 1)*continuationBit)
		}
		expected, size := binary.Uvarint(payload)
		reader := NewReader(payload)
		require.Equal(t, expected, reader.ReadUint(), "%x", payload)
		require.Equal(t, size <= 0, reader.failed, "%x", payload)
		if size > 0 {
			require.Equal(t, len(payload)-size, reader.CountRemainingBytes(), "%x", payload)
		}
	}
}
