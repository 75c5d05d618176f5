package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// droppedColumn is what the snapshots before Revision need to see a dropped column again. Its values stay in the stored records.
type droppedColumn struct {
	Revision catalog.Revision `cbor:"1,keyasint"`
	Column   schema.Column    `cbor:"2,keyasint"`
	// Index is the column's index in the table just before the drop.
	Index int `cbor:"3,keyasint,omitempty"`
	// AddedAt is the column's element of table.ColumnsAddedAt, or 0 if it had none.
	AddedAt catalog.Revision `cbor:"4,keyasint,omitempty"`
}

// DropColumn has no result.
type DropColumn struct {
	Table  string `cbor:"1,keyasint"`
	Column string `cbor:"2,keyasint"`
	// CheckedDefinition is the definition in which the proposer has found no generated column that reads the column.
	CheckedDefinition schema.DefinitionDigest `cbor:"3,keyasint"`
	IfExists          bool                    `cbor:"4,keyasint,omitempty"`
}

func (c *DropColumn) apply(tx *transaction) (any, error) { //nolint:unparam // Command fixes the signature.
	t, err := tx.findTable(c.Table)
	if err != nil {
		return nil, err
	}
	reduced := *t.Definition.Schema
	index := slices.IndexFunc(reduced.Columns, func(column schema.Column) bool { return column.Name == c.Column })
	if index < 0 && c.IfExists {
		return nil, nil
	} else if index < 0 {
		return nil, errcode.New(errcode.InvalidInput, "column %q of table %q does not exist", c.Column, c.Table)
	}
	if err := cmp.Or(c.checkTable(t), tx.checkNoDependentView(c.Table, c.Column)); err != nil {
		return nil, err
	}
	dropped := droppedColumn{Revision: tx.Revision, Column: reduced.Columns[index], Index: index}
	if addedIndex := index - len(reduced.Columns) + len(t.ColumnsAddedAt); addedIndex >= 0 {
		dropped.AddedAt = t.ColumnsAddedAt[addedIndex]
		t.ColumnsAddedAt = slices.Concat(t.ColumnsAddedAt[:addedIndex], t.ColumnsAddedAt[addedIndex+1:])
	}
	t.DroppedColumns, t.MinColumnID = append(t.DroppedColumns, dropped), t.getNextColumnID()
	reduced.Columns = slices.Delete(slices.Clone(reduced.Columns), index, index+1)
	for _, option := range append(reduced.Layout.Projections.ListReferences(), &reduced.Layout.KeyColumn, &reduced.Layout.ClusterColumn) {
		if *option == dropped.Column.ID {
			*option = 0
		}
	}
	tx.setColumnChecks(t, &reduced, nil) // A generated column that is being added may read the dropped one.
	return nil, nil
}

func (c *DropColumn) checkTable(t *table) error {
	const maxDroppedColumnCount = catalog.MaxColumnCount
	definition, problem := t.Definition.Schema, ""
	switch timeColumn, _ := definition.FindTimeColumn(); {
	case definition.ComputeDigest() != c.CheckedDefinition:
		return errcode.New(errcode.Conflict, "table %q was changed while column %q was dropped; repeat the statement", c.Table, c.Column)
	case timeColumn.Name == c.Column:
		problem = "it is the time column, by which the records are stored and expire"
	case t.isRejectsTable():
		problem = "workers write rejected records to that table"
	case !slices.ContainsFunc(definition.OmitGeneratedColumns().Columns, func(column schema.Column) bool { return column.Name != c.Column }):
		problem = "the table needs a column that is not generated"
	case len(t.DroppedColumns) >= maxDroppedColumnCount:
		problem = fmt.Sprintf("the limit is %d dropped columns", maxDroppedColumnCount)
	default:
		return nil
	}
	return errcode.New(errcode.InvalidInput, "cannot drop column %q of table %q: %s", c.Column, c.Table, problem)
}

// listColumnsSince returns the current columns together with those that were dropped after revision, and how many of
// the first ones existed at revision. Later commands only append to that list, so a receipt can name a prefix of it.
func (t *table) listColumnsSince(revision catalog.Revision) (columns []schema.Column, existingCount int) {
	columns, laterCount := t.Definition.Schema.Columns, 0
	for _, addedAt := range t.ColumnsAddedAt {
		if addedAt >= revision {
			laterCount++
		}
	}
	for _, dropped := range slices.Backward(t.DroppedColumns) {
		if dropped.Revision <= revision {
			break
		}
		if columns = slices.Insert(slices.Clone(columns), dropped.Index, dropped.Column); dropped.AddedAt != 0 && dropped.AddedAt >= revision {
			laterCount++
		}
	}
	return columns, len(columns) - laterCount
}
