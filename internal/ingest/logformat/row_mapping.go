package logformat

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// rowMapping is what turns cells into rows. It is immutable.
type rowMapping struct {
	options  *Options
	binder   *binder
	bindings []binding
	// constants holds one row for each column of Options.ConstantByColumn, and each that usedPartition fills.
	constants []batch.Vector
	// usedPartition has the fields of Options.Partition that fill a column.
	usedPartition Partition
	// isLog is set for the formats that servers write. They have "-" for a missing number, and
	// may contain any byte that a client sent, so invalid text is escaped as \xNN instead of refused.
	isLog bool
	// timeColumn is the zero ID if the table has none.
	timeColumn schema.ColumnID
}

// initMapping sets everything but the bindings, which depend on the header.
func (m *rowMapping) initMapping(binder *binder, format Format) error {
	m.options, m.binder, m.isLog = binder.options, binder, format != CSV && format != Parquet
	if err := binder.checkOptions(); err != nil {
		return err
	}
	timeColumn, _ := binder.table.FindTimeColumn()
	m.timeColumn = timeColumn.ID
	for _, column := range binder.table.Columns {
		if text, isConstant := m.options.ConstantByColumn[column.Name]; isConstant {
			if err := m.addConstant(column, cell{kind: decodedCell, text: []byte(text)}); err != nil {
				return newInputError("--set, column %q: value %s %w", column.Name, quoteExcerpt(text), err)
			}
		}
	}
	if format.IsAccessLog() {
		return binder.checkAccessLogColumns()
	}
	return nil
}

func (m *rowMapping) addConstant(column schema.Column, source cell) error {
	vector := newVector(column, 1)
	if err := (&builder{rowMapping: m}).appendCell(&vector, &column, &source); err != nil {
		return err
	}
	m.constants = append(m.constants, vector)
	return nil
}

func (m *rowMapping) isBound(column schema.Column) bool {
	return slices.ContainsFunc(m.bindings, func(binding binding) bool { return binding.column.ID == column.ID })
}

// getFixedRowBytes returns the size of a row, apart from text that comes from the input.
func (m *rowMapping) getFixedRowBytes() int {
	return max(cellBytes*len(m.bindings)+m.getConstantRowBytes(), cellBytes)
}

func (m *rowMapping) getConstantRowBytes() int {
	rowBytes := cellBytes * len(m.constants)
	for _, constant := range m.constants {
		rowBytes += len(constant.TextBytes)
	}
	return rowBytes
}

// getMaxChunkRecords returns a record count that leaves most of a batch for text.
func (m *rowMapping) getMaxChunkRecords() int {
	count := max(1, batch.MaxMemoryBytes/8/m.getFixedRowBytes())
	if m.options.Quarantine {
		return min(count, MaxRejects)
	}
	return count
}
