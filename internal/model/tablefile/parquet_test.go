package tablefile

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
)

func TestParquetBytesDependOnlyOnTheRows(t *testing.T) {
	random, rows := rand.New(rand.NewPCG(1, 0)), make([][]value.Value, 20_000)
	for index := range rows {
		rows[index] = []value.Value{value.NewInt(random.Int64()), value.NewText(strings.Repeat("x", random.IntN(500)))}
		if random.IntN(3) == 0 {
			rows[index][random.IntN(2)] = value.Value{}
		}
	}
	writeFile := func(rowsPerCall int) []byte {
		var output bytes.Buffer
		writer := NewParquetWriter(&output, []Column{{"size", value.Bigint}, {"url", value.Text}}, 1<<20)
		for chunk := range slices.Chunk(rows, rowsPerCall) {
			require.NoError(t, writer.WriteRows(chunk))
		}
		require.NoError(t, writer.Close())
		return output.Bytes()
	}
	expected := writeFile(len(rows))
	for _, rowsPerCall := range []int{7, 1000, 7001} {
		require.True(t, bytes.Equal(expected, writeFile(rowsPerCall)), rowsPerCall)
	}
	file, err := parquet.OpenFile(bytes.NewReader(expected), int64(len(expected)))
	require.NoError(t, err)
	require.EqualValues(t, len(rows), file.NumRows())
	require.Greater(t, len(file.RowGroups()), 2)
}

func TestParquetBoundsDoNotExcludeNaN(t *testing.T) {
	var output bytes.Buffer
	writer := NewParquetWriter(&output, []Column{{"size", value.Bigint}, {"size", value.Double}, {"ratio", value.Real}}, 1<<20)
	for index, number := range []float64{1, math.NaN(), 2} {
		cell := value.NewInt(value.EncodeDouble(number))
		require.NoError(t, writer.WriteRows([][]value.Value{{value.NewInt(int64(index)), cell, cell}}))
	}
	require.NoError(t, writer.Close())
	file, err := parquet.OpenFile(bytes.NewReader(output.Bytes()), int64(output.Len()))
	require.NoError(t, err)
	for index, chunk := range file.Metadata().RowGroups[0].Columns {
		isInteger := index == 0
		require.Equal(t, isInteger, len(chunk.MetaData.Statistics.MaxValue) > 0, index)
		require.Equal(t, isInteger, chunk.ColumnIndexLength > 0, index)
	}
}
