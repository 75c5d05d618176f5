package scan_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestReaderWithoutRoomForItsDictionaryReadsTheSameNumbers(t *testing.T) {
	const rowCount = 1000
	column := scantest.BuildNumberSlice(t, rowCount).Segment.GetColumn(segmenttest.Columns[1].ID)
	decoding, limited := scan.NewNumberReader(column, rowCount), scan.NewNumberReader(column, rowCount)
	require.EqualValues(t, 8*rowCount, decoding.LimitDictionary(8*rowCount))
	require.Zero(t, limited.LimitDictionary(8*rowCount-1))
	codes := []uint32{5, 0, rowCount - 1, column.GetNullCode()}
	require.Equal(t, decoding.ReadNumbers(codes), limited.ReadNumbers(codes))
}
