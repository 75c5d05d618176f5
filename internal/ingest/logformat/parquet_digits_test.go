package logformat

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestParquetNumberKeepsItsDigitsInANumericColumn(t *testing.T) {
	type row struct {
		Float   *float32 `parquet:"float"`
		Decimal int64    `parquet:"decimal,optional,decimal(2:18)"`
	}
	file := writeParquet(t, []row{{new(float32(2.675)), 150}, {new(float32(12345.67)), -200}, {}})
	table := newTable(
		schema.Column{Name: "float", Type: value.Numeric}, schema.Column{Name: "cents", Type: value.Numeric, Precision: 10, Scale: 2},
		schema.Column{Name: "label", Type: value.Text}, schema.Column{Name: "exact", Type: value.Double},
		schema.Column{Name: "decimal", Type: value.Numeric},
	)
	rows, _, err := readParquet(t, file, table, parseQuery(t, "map=float=float&map=cents=float&map=label=float&map=exact=float"), 0)
	require.NoError(t, err)
	require.Equal(t, []string{"2.675|2.68|2.675|2.674999952316284|1.50", "12345.67|12345.67|12345.67|12345.669921875|-2.00", "<NULL>|<NULL>|<NULL>|<NULL>|<NULL>"}, rows)
}
