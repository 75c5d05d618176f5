package pgcatalog

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestViewDefinitionFunctionReturnsTheQuery(t *testing.T) {
	view := &schema.Table{ID: 1, Name: "totals", ViewQuery: "SELECT 1 AS total", Columns: []schema.Column{{Name: "total", Type: value.Bigint}}}
	system := New(t.Context(), func(context.Context) ([]*schema.Table, error) { return []*schema.Table{view}, nil }, nil, nil)
	statement, err := sql.Parse("SELECT pg_get_viewdef(oid) FROM pg_class WHERE relname = 'totals'")
	require.NoError(t, err)
	bound, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{System: system})
	require.NoError(t, err)
	require.Len(t, bound.Rows, 1)
	if definition := bound.Rows[0][0]; definition.Valid {
		require.Equal(t, value.NewText(view.ViewQuery), definition)
	} else {
		err = errors.New("pg_get_viewdef returns NULL")
	}
	knownbug.ExpectFailure(t, "returns NULL", err)
}
