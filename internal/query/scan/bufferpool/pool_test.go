package bufferpool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/query/topk"
)

func TestBuffersReturnToTheirClass(t *testing.T) {
	for size := 1; size < 1<<16; size += 1 + size/50 {
		buffer := Get[topk.Entry](size)
		requestedBytes := CountBytes(buffer[:size:size])
		require.LessOrEqual(t, GetAllocatedBytes(requestedBytes), max(requestedBytes+requestedBytes/4, minBufferBytes))
		require.Equal(t, findClass(requestedBytes), findClass(CountBytes(buffer)))
		Put(buffer)
	}
}
