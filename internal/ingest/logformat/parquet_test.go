package logformat

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func writeParquet[Row any](t testing.TB, rows []Row, options ...parquet.WriterOption) []byte {
	var file bytes.Buffer
	require.NoError(t, parquet.Write(&file, rows, options...))
	return file.Bytes()
}

func readParquet(t testing.TB, file []byte, table *schema.Table, options Options, startRow int64) (rows []string, rejects []Reject, err error) {
	reader, err := OpenParquet(bytes.NewReader(file), int64(len(file)), table, options)
	if err != nil {
		return nil, nil, err
	}
	for startRow < reader.CountRows() {
		chunk, err := reader.ReadChunk(startRow, 1000)
		if err != nil {
			return nil, nil, err
		}
		result, err := chunk.Parse()
		if err != nil {
			return nil, nil, err
		}
		rows, rejects, startRow = append(rows, listRows(t, table, result.Batch)...), append(rejects, result.Rejects...), chunk.EndRow
	}
	return rows, rejects, nil
}

type parquetPair struct {
	ObjectID *string `parquet:"Object_ID,dict"`
	Size     uint64  `parquet:"size"`
}

func TestParquetReadsAcrossPagesAndRowGroups(t *testing.T) {
	var rows []parquetPair
	var expected []string
	for index := range 10_000 {
		row, object := parquetPair{Size: uint64(index)}, nullText
		if index%7 != 0 {
			object = fmt.Sprint("/", index%100)
			row.ObjectID = &object
		}
		rows, expected = append(rows, row), append(expected, fmt.Sprint(object, "|", index))
	}
	file := writeParquet(t, rows, parquet.MaxRowsPerRowGroup(1500), parquet.PageBufferSize(512), parquet.Compression(&parquet.Zstd))
	for _, startRow := range []int64{0, 4501} {
		actual, _, err := readParquet(t, file, pairTable, Options{}, startRow)
		require.NoError(t, err)
		require.Equal(t, expected[startRow:], actual)
	}
}

func TestParquetTypes(t *testing.T) {
	type request struct {
		URI string `parquet:"uri"`
	}
	type row struct {
		Nanos   time.Time        `parquet:"nanos,timestamp(nanosecond)"`
		Local   int64            `parquet:"local,timestamp(millisecond:local)"`
		Legacy  deprecated.Int96 `parquet:"legacy"`
		Day     int32            `parquet:"day,date"`
		Price   int64            `parquet:"price,decimal(3:18)"`
		Count   float64          `parquet:"count"`
		Request request          `parquet:"request"`
		Tags    []string         `parquet:"tags,list"`
	}
	file := writeParquet(t, []row{{
		Nanos: time.Unix(-1, 999), Local: 9 * 3600_000, Legacy: deprecated.Int96{2000, 0, 2440589}, Day: 2,
		Price: -1500, Count: 1e15, Request: request{URI: "/a"}, Tags: []string{"x", "y"},
	}})
	table := newTable(
		schema.Column{Name: "nanos", Type: value.Timestamp}, schema.Column{Name: "local", Type: value.Timestamp},
		schema.Column{Name: "legacy", Type: value.Timestamp}, schema.Column{Name: "day", Type: value.Timestamp},
		schema.Column{Name: "price", Type: value.Double}, schema.Column{Name: "count", Type: value.Bigint},
		schema.Column{Name: "uri", Type: value.Text},
	)
	rows, _, err := readParquet(t, file, table, parseQuery(t, "map=uri=request.uri&ignore=tags&time_zone=Asia/Tokyo"), 0)
	require.NoError(t, err)
	require.Equal(t, []string{"1969-12-31T23:59:59Z|1970-01-01T00:00:00Z|1970-01-02T00:00:00.000002Z|1970-01-02T15:00:00Z|-1.5|1000000000000000|/a"}, rows)

	_, _, err = readParquet(t, file, table, parseQuery(t, "map=uri=request.uri"), 0)
	require.ErrorContains(t, err, `field "tags.list.element" matches no column`)
	_, _, err = readParquet(t, file, table, parseQuery(t, "map=uri=tags.list.element&ignore=*"), 0)
	require.ErrorContains(t, err, "is a list or a map")
}

func TestParquetBadValue(t *testing.T) {
	file := writeParquet(t, []parquetPair{{Size: 1}, {Size: 1 << 63}})
	_, _, err := readParquet(t, file, pairTable, Options{}, 0)
	require.ErrorContains(t, err, `row 2, column "size": value "9223372036854775808" is outside the range`)

	rows, rejects, err := readParquet(t, file, pairTable, Options{Quarantine: true}, 0)
	require.NoError(t, err)
	require.Equal(t, []string{"<NULL>|1"}, rows)
	require.Len(t, rejects, 1)
	require.Equal(t, `size="9223372036854775808"`, rejects[0].Record)

	_, _, err = readParquet(t, file[:len(file)-1], pairTable, Options{}, 0)
	require.ErrorContains(t, err, "invalid Parquet file")
}
