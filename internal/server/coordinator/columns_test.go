package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/sql"
)

func TestReceiptOfAnEarlierReleaseSeesTheColumnsOfItsAnswer(t *testing.T) {
	table := &catalog.Table{Schema: &schema.Table{Name: "requests", Columns: []schema.Column{
		{ID: 1, Name: "pop", Type: value.Text}, {ID: 2, Name: "bytes", Type: value.Bigint}, {ID: 3, Name: "region", Type: value.Text},
	}}}
	for _, test := range []struct {
		sql                        string
		resultWidth, expectedCount int
	}{
		{"SELECT *, bytes * 2 FROM requests", 3, 2},
		{"SELECT *, bytes * 2 FROM requests", 4, 3},
		{"SELECT lower(pop) AS region, sum(bytes) FROM requests GROUP BY region", 2, 2},
	} {
		statement, err := sql.Parse(test.sql)
		require.NoError(t, err)
		execution := &selectExecution{coordinator: new(Coordinator), view: &service.View{View: &state.View{Table: table, ColumnCount: 3}}}
		execution.chooseColumns(t.Context(), statement.(*sql.Select), &storedReceipt{ColumnNames: make([]string, test.resultWidth)})
		require.Len(t, execution.environment.Table.Columns, test.expectedCount, test.sql)
	}
}

func TestReceiptSeesTheColumnCountThatItStores(t *testing.T) {
	table := &catalog.Table{Schema: &schema.Table{Name: "requests", Columns: []schema.Column{
		{ID: 1, Name: "pop", Type: value.Text}, {ID: 2, Name: "bytes", Type: value.Bigint},
	}}}
	statement, err := sql.Parse("SELECT count(*) FROM (SELECT DISTINCT * FROM requests) AS r")
	require.NoError(t, err)
	execution := &selectExecution{coordinator: new(Coordinator), view: &service.View{View: &state.View{Table: table, ColumnCount: 2}}}
	execution.chooseColumns(t.Context(), statement.(*sql.Select), &storedReceipt{ColumnNames: []string{"count"}, TableColumnCount: 1})
	require.Len(t, execution.environment.Table.Columns, 1)
}
