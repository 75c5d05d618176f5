package worker

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"pgregory.net/rapid"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

func TestReadBodyReservesWhatItAllocates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const budgetBytes = 1 << 20
		maxBytes := rapid.Int64Range(1, 4*initialBodyBytes).Draw(t, "maxBytes")
		bodyBytes := rapid.OneOf(rapid.Int64Range(0, 2*maxBytes), rapid.Int64Range(maxBytes-1, maxBytes+1)).Draw(t, "bodyBytes")
		expectedBytes := rapid.SampledFrom([]int64{0, bodyBytes}).Draw(t, "expectedBytes")
		original := bytes.Repeat([]byte("abcdefg"), int(bodyBytes))[:bodyBytes]
		wrap := rapid.SampledFrom([]func(io.Reader) io.Reader{iotest.HalfReader, iotest.DataErrReader}).Draw(t, "wrap")

		memory := reservation{budget: semaphore.NewWeighted(budgetBytes)}
		body, err := memory.readBody(wrap(bytes.NewReader(original)), expectedBytes, maxBytes)
		if bodyBytes > maxBytes {
			require.Equal(t, errcode.TooLarge, errcode.Get(err))
		} else {
			require.NoError(t, err)
			require.True(t, bytes.Equal(original, body))
			require.EqualValues(t, cap(body), memory.byteCount)
		}
		memory.release()
		require.True(t, memory.budget.TryAcquire(budgetBytes))
	})
}

func TestFullBudgetRefusesBeforeReading(t *testing.T) {
	budget := semaphore.NewWeighted(1000)
	first, second := reservation{budget: budget}, reservation{budget: budget}
	require.NoError(t, first.grow(600))
	body := bytes.NewReader(make([]byte, 600))
	_, err := second.readBody(body, 600, 1000)
	require.Equal(t, errcode.Overloaded, errcode.Get(err))
	first.release()
	read, err := second.readBody(body, 600, 1000)
	require.NoError(t, err)
	require.Len(t, read, 600)
}
