package store

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

type countingReader struct {
	io.ReaderAt
	readCount int
}

func (r *countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.readCount++
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestReadaheadEqualsDirectReads(t *testing.T) {
	random, shared := rand.New(rand.NewPCG(1, 0)), &readahead{}
	var files [2]readaheadFile
	for index := range files {
		data := make([]byte, 6*readaheadBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(data)
		files[index] = readaheadFile{shared, bytes.NewReader(data)}
	}
	for range 2000 {
		file, offset, size := &files[random.IntN(2)], random.Int64N(6*readaheadBytes+100), 1+random.IntN(readaheadBytes>>random.IntN(8))
		expected, actual := make([]byte, size), make([]byte, size)
		expectedCount, expectedErr := file.source.ReadAt(expected, offset)
		actualCount, actualErr := file.ReadAt(actual, offset)
		require.Equal(t, expectedErr, actualErr)
		require.Equal(t, expected[:expectedCount], actual[:actualCount])
	}
}

func TestReadaheadCoalescesInterleavedSections(t *testing.T) {
	const pageBytes, windowsPerSection = 4096, 4
	source := &countingReader{ReaderAt: bytes.NewReader(make([]byte, 2*windowsPerSection*readaheadBytes))}
	file := &readaheadFile{&readahead{}, source}
	for offset := int64(0); offset < windowsPerSection*readaheadBytes; offset += pageBytes {
		for section := range int64(2) {
			_, err := file.ReadAt(make([]byte, pageBytes), section*windowsPerSection*readaheadBytes+offset)
			require.NoError(t, err)
		}
	}
	require.Equal(t, 2*windowsPerSection, source.readCount)
}
