package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
)

func TestSetProjectionColumnsReplacesOnlyTheNamedListsAndSealsTheOpenExtents(t *testing.T) {
	f := newFixture(t, 2, nil)
	getSchema := func() *schema.Table { return f.machine.tablesByName[testTable].Definition.Schema }
	first, extent := getSchema().Columns[0], f.writeExtent(0)
	newCommand := func(lists map[string][]string) *SetProjectionColumns {
		return &SetProjectionColumns{Table: testTable, Lists: lists}
	}
	onlyFirst := [schema.MaxProjectionColumns]schema.ColumnID{first.ID}

	run[any](f, newCommand(map[string][]string{schema.ProjectedOption: {first.Name}}))
	require.Equal(t, catalog.Sealed, f.commit(extent, 1, catalog.BatchSummary{}).Status)
	run[any](f, newCommand(map[string][]string{schema.UnprojectedOption: nil}))
	f.requireError(errcode.InvalidInput, newCommand(map[string][]string{schema.UnprojectedOption: {first.Name}}))
	f.requireError(errcode.InvalidInput, newCommand(map[string][]string{schema.ProjectedOption: {"absent"}}))
	f.requireError(errcode.NotFound, &SetProjectionColumns{Table: "other"})
	require.Equal(t, schema.ProjectionColumns{Included: onlyFirst}, getSchema().Layout.Projections)

	run[any](f, newCommand(map[string][]string{schema.ProjectedOption: nil, schema.UnprojectedOption: {first.Name}}))
	require.Equal(t, schema.ProjectionColumns{Excluded: onlyFirst}, getSchema().Layout.Projections)
}
