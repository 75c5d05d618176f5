package segmentv1

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/crc32c"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/recordstats"
	"github.com/shardstat/shardstat/internal/model/value"
)

// countingReader adds the size of each read to byteCount.
type countingReader struct {
	data      []byte
	byteCount *int
}

func (r countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	*r.byteCount += len(buffer)
	return bytes.NewReader(r.data).ReadAt(buffer, offset)
}

func TestHasOtherTimesReadsEachChunkOnceForUnorderedCodes(t *testing.T) {
	// The rows of one batch alternate between the first and the last code. The time of a code equals the code.
	const distinctCount, rowCount = 1 << 16, packedBlockSize
	contents := make([][]byte, leadingSectionCount+sectionsPerColumn)
	contents[1] = make([]byte, columnHeaderSize)
	binary.LittleEndian.PutUint32(contents[1], uint32(value.Timestamp)<<16|1)
	binary.LittleEndian.PutUint32(contents[1][8:], distinctCount)
	columnContents := contents[leadingSectionCount:]
	columnContents[codeBlocksSection] = make([]byte, packedHeaderSize)
	binary.LittleEndian.PutUint32(columnContents[codeBlocksSection][4:], distinctCount-1)
	columnContents[codeDataSection] = bytes.Repeat([]byte{0, 0, 0xff, 0xff}, rowCount/2)
	for code := range int64(distinctCount) {
		columnContents[digestsSection] = binary.LittleEndian.AppendUint64(columnContents[digestsSection], keyhash.Mix(code))
	}

	for bounds, expected := range map[recordstats.TimeBounds]bool{
		{Column: 1, Max: distinctCount - 1}: false, {Column: 1, Max: distinctCount - 2}: true, {Column: 1, Min: 1, Max: distinctCount}: true,
	} {
		file, readBytes := &File{batchStarts: []uint32{0, rowCount}}, 0
		for _, data := range contents {
			added := &section{file: file, source: io.NewSectionReader(countingReader{data, &readBytes}, 0, int64(len(data))), size: len(data)}
			require.NoError(t, added.verify(uint64(crc32c.Compute(data)), make([]byte, chunkSize)))
			file.sections = append(file.sections, added)
		}
		fileBytes := readBytes
		hasOtherTimes, err := file.HasOtherTimes(0, 1, bounds)
		require.NoError(t, err)
		require.Equal(t, expected, hasOtherTimes, "bounds %v", bounds)
		require.LessOrEqual(t, readBytes-fileBytes, fileBytes)
	}
}
