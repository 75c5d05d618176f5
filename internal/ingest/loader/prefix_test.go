package loader

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDigestRoundTripsAndNamesUnknownVersion(t *testing.T) {
	content, random := newPrefix(), rand.New(rand.NewPCG(1, 2))
	for range 50 {
		data := []byte(strconv.Itoa(random.Int()))
		content.extendWithRecords(data, []int{1, 5, len(data)}, liveCheckpointCount)
	}
	checkpoints, err := decodeDigest(content.encodeDigest(), content.length)
	require.NoError(t, err)
	require.Len(t, content.checkpoints, liveCheckpointCount)
	require.Equal(t, append(slices.Clone(content.checkpoints), checkpoint{offset: content.length, sum: content.getSum()}), checkpoints)

	_, err = decodeDigest("02"+content.encodeDigest()[2:], content.length)
	require.ErrorContains(t, err, "version 2 is not supported")
	_, err = decodeDigest(content.encodeDigest(), content.length-1)
	require.ErrorContains(t, err, "malformed")
}
