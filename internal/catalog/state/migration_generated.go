package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
)

// migrateGeneratedColumns gives a new ID to each generated column whose stored values may be the results of functions
// that have been corrected since. No record has a value under that ID, so queries compute the column as after AddColumn.
func (tx *transaction) migrateGeneratedColumns(t *table) {
	isOutdated := func(column schema.Column) bool {
		return column.GeneratedAs != "" && column.EvaluatorVersion < schema.EvaluatorVersion
	}
	if !slices.ContainsFunc(t.Definition.Schema.Columns, isOutdated) {
		return
	}
	definition, migrated, nextID := *t.Definition, *t.Definition.Schema, t.getNextColumnID()
	definition.Schema, migrated.Columns = &migrated, slices.Clone(migrated.Columns)
	for index := range migrated.Columns {
		column := &migrated.Columns[index]
		if !isOutdated(*column) {
			continue
		}
		for _, reference := range append(migrated.Layout.Projections.ListReferences(), &migrated.Layout.KeyColumn, &migrated.Layout.ClusterColumn) {
			if *reference == column.ID {
				*reference = nextID
			}
		}
		column.ID, column.EvaluatorVersion, column.HasOlderRecords, column.AcceptsFixedOffsets = nextID, schema.EvaluatorVersion, true, true
		nextID++
	}
	tx.redefineTable(t, &definition)
}
