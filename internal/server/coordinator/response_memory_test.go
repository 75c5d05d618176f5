package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/sql"
)

func TestTextOfANumericResultIsReserved(t *testing.T) {
	statement, err := sql.Parse("SELECT ARRAY[1e999, 1e999, 1e999, 1e999] FROM generate_series(1, 100)")
	require.NoError(t, err)
	bound, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{})
	require.NoError(t, err)
	var textBytes int64
	for _, cells := range formatRows(bound.Columns, bound.Rows) {
		textBytes += int64(len(*cells[0]))
	}
	if reservedBytes := driver.EstimateResultBytes(bound.Rows) + estimateExpansionBytes(bound.Columns, bound.Rows); textBytes > reservedBytes {
		err = fmt.Errorf("the result's text exceeds its reservation: %d bytes, %d reserved", textBytes, reservedBytes)
	}
	require.NoError(t, err)
}
