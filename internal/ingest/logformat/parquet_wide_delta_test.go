package logformat

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// DuckDB wrote the file:
//
//	COPY (SELECT u::uinteger AS object_id, CASE WHEN i % 9 > 0 THEN (u - 2147483648)::integer END AS size
//	      FROM (SELECT i, (i * i + 1) * 2654435761 % 4294967296 AS u FROM range(300) t(i)))
//	TO 'wide_deltas.parquet' (PARQUET_VERSION V2)
func TestParquetDeltasOfMoreThan32Bits(t *testing.T) {
	file, err := os.ReadFile("testdata/wide_deltas.parquet")
	require.NoError(t, err)
	var expected []string
	for row := range int64(300) {
		unsigned, signed := (row*row+1)*2654435761%(1<<32), nullText
		if row%9 > 0 {
			signed = fmt.Sprint(unsigned - 1<<31)
		}
		expected = append(expected, fmt.Sprint(unsigned, "|", signed))
	}
	rows, _, err := readParquet(t, file, pairTable, Options{}, 0)
	require.NoError(t, err)
	require.Equal(t, expected, rows)
}
