package worker

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

func TestReadBodyReservesWhatItAllocates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		maxBytes := rapid.Int64Range(1, 4*initialBodyBytes).Draw(t, "maxBytes")
		bodyBytes := rapid.OneOf(rapid.Int64Range(0, 2*maxBytes), rapid.Int64Range(maxBytes-1, maxBytes+1)).Draw(t, "bodyBytes")
		expectedBytes := rapid.SampledFrom([]int64{0, bodyBytes}).Draw(t, "expectedBytes")
		original := bytes.Repeat([]byte("abcdefg"), int(bodyBytes))[:bodyBytes]
		wrap := rapid.SampledFrom([]func(io.Reader) io.Reader{iotest.HalfReader, iotest.DataErrReader}).Draw(t, "wrap")

		reservation := memory.NewBudget(memory.MinSize).NewReservation(memory.Ingest, "the batch")
		body, err := readBody(reservation, wrap(bytes.NewReader(original)), expectedBytes, maxBytes)
		if bodyBytes > maxBytes {
			require.Equal(t, errcode.TooLarge, errcode.Get(err))
		} else {
			require.NoError(t, err)
			require.True(t, bytes.Equal(original, body))
			require.EqualValues(t, cap(body), reservation.GetBytes())
		}
	})
}

func TestFullBudgetRefusesBeforeReading(t *testing.T) {
	budget := memory.NewBudget(memory.MinSize)
	first, second := budget.NewReservation(memory.Ingest, "a"), budget.NewReservation(memory.Ingest, "b")
	size := budget.GetMaxReservationBytes(memory.Ingest) - 1
	require.NoError(t, first.TryGrow(size))
	body := bytes.NewReader(make([]byte, size))
	_, err := readBody(second, body, size, 2*size)
	require.Equal(t, errcode.Overloaded, errcode.Get(err))
	_, err = readBody(second, body, size+1, 2*size)
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
	first.Release()
	read, err := readBody(second, body, size, 2*size)
	require.NoError(t, err)
	require.Len(t, read, int(size))
}

func TestCompressedBodyNeedsItsHeaderAndFitsTheBudget(t *testing.T) {
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	read := func(content []byte, encoding string) ([]byte, error) {
		request := &BatchRequest{Body: bytes.NewReader(encoder.EncodeAll(content, nil)), Encoding: encoding, Format: logformat.CSV}
		return readRequestBody(memory.NewBudget(2*memory.MinSize).NewReservation(memory.Ingest, "the batch"), request)
	}
	body, err := read([]byte("a\n"), ZstdEncoding)
	require.NoError(t, err)
	require.Equal(t, "a\n", string(body))
	_, err = read([]byte("a\n"), "")
	require.ErrorContains(t, err, "no header Content-Encoding: zstd")
	_, err = read(make([]byte, 32<<20), ZstdEncoding)
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
}
