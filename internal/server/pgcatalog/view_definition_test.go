package pgcatalog

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/sql"
)

func TestViewDefinitionFunctionReturnsTheQuery(t *testing.T) {
	view := &schema.Table{ID: 1, Name: "totals", ViewQuery: "SELECT 1 AS total", Columns: []schema.Column{{Name: "total", Type: value.Bigint}}}
	table := &schema.Table{ID: 2, Name: "requests", Columns: view.Columns}
	system := New(t.Context(), func(context.Context) ([]*schema.Table, error) { return []*schema.Table{view, table}, nil }, nil, nil)
	for text, expected := range map[string]value.Value{
		"SELECT pg_get_viewdef(oid) FROM pg_class WHERE relname = 'totals'":   value.NewText(view.ViewQuery),
		"SELECT pg_get_viewdef('totals'::regclass, true)":                     value.NewText(view.ViewQuery),
		"SELECT pg_get_viewdef('totals')":                                     value.NewText(view.ViewQuery),
		"SELECT pg_get_viewdef(oid) FROM pg_class WHERE relname = 'requests'": {},
	} {
		statement, err := sql.Parse(text)
		require.NoError(t, err)
		bound, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{System: system})
		require.NoError(t, err)
		require.Equal(t, [][]value.Value{{expected}}, bound.Rows, text)
	}
}
