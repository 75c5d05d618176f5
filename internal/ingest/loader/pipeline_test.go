package loader

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStageReplaysBodiesBeyondMemory(t *testing.T) {
	var staged stage
	defer staged.close()
	var expected, actual []byte
	for index := range byte(4) {
		require.NoError(t, staged.addChunk(&chunk{body: bytes.Repeat([]byte{index}, maxStagedMemoryBytes/2-int(index))}))
		expected = append(expected, index, index)
	}
	require.NotNil(t, staged.overflow)
	require.NoError(t, staged.replayChunks(func(next *chunk) error {
		actual = append(actual, next.body[0], next.body[len(next.body)-1])
		return nil
	}))
	require.Equal(t, expected, actual)
}
