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

func TestReceiptSeesTheColumnCountThatItStores(t *testing.T) {
	table := &catalog.Table{Schema: &schema.Table{Name: "requests", Columns: []schema.Column{
		{ID: 1, Name: "pop", Type: value.Text}, {ID: 2, Name: "bytes", Type: value.Bigint},
	}}}
	statement, err := sql.Parse("SELECT count(*) FROM (SELECT DISTINCT * FROM requests) AS r")
	require.NoError(t, err)
	execution := &selectExecution{coordinator: new(Coordinator), firstTable: &queriedTable{view: &service.View{View: &state.View{Table: table, ColumnCount: 2}}}}
	execution.chooseColumns(t.Context(), statement.(*sql.Select), &storedReceipt{ColumnNames: []string{"count"}, TableColumnCount: 1})
	require.Len(t, execution.firstTable.Schema.Columns, 1)
}
