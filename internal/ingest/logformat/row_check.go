package logformat

import (
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// RowCheck computes the generated columns for the last row of its vectors. badValue makes that row a bad record, and err ends the parse.
type RowCheck func() (badValue, err error)

// RowCheckFactory returns a RowCheck for use by one goroutine. vectors has those of the table's other columns that the input can fill.
type RowCheckFactory func(table *schema.Table, vectors []*batch.Vector) RowCheck

// checkGeneratedColumns discards the pending row if a column of Options.CheckedTable cannot be computed for it.
func (b *builder) checkGeneratedColumns(cells []cell) error {
	if b.options.CheckedTable == nil || b.options.NewRowCheck == nil {
		return nil
	}
	if b.checkRow == nil {
		var vectors []*batch.Vector
		for _, list := range [][]batch.Vector{b.vectors, b.constants} {
			for index := range list {
				vectors = append(vectors, &list[index])
			}
		}
		b.checkRow = b.options.NewRowCheck(b.options.CheckedTable, vectors)
	}
	badValue, err := b.checkRow()
	if badValue == nil {
		return err
	}
	b.discardPartialRow()
	return &recordError{cause: badValue, cells: cells}
}

// CheckGeneratedColumns makes a record for which a generated column of table fails a bad one, if
// bad records are quarantined. Otherwise it is enough that the worker refuses the record's batch.
func (o *Options) CheckGeneratedColumns(table *schema.Table) {
	if o.Quarantine && table.OmitGeneratedColumns() != table {
		o.CheckedTable = table
	}
}
