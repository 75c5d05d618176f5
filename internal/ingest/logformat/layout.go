package logformat

import (
	"github.com/shardstat/shardstat/internal/model/batch"
)

// layout is what turns cells into rows. It is immutable.
type layout struct {
	options  *Options
	bindings []binding
	// constants holds one row for each column of Options.ConstantByColumn.
	constants []batch.Vector
	// isAccessLog selects \xNN escapes instead of an error for bytes that are not valid text.
	isAccessLog bool
}

// initLayout sets everything but the bindings, which depend on the header.
func (l *layout) initLayout(binder *binder, format Format) error {
	l.options, l.isAccessLog = binder.options, format.IsAccessLog()
	if err := binder.checkOptions(); err != nil {
		return err
	}
	converter := l.newBuilder(0)
	for _, column := range binder.table.Columns {
		if text, isConstant := l.options.ConstantByColumn[column.Name]; isConstant {
			vector := newVector(column, 1)
			if err := converter.appendCell(&vector, &cell{kind: decodedCell, text: []byte(text)}); err != nil {
				return newInputError("option set, column %q: value %s %w", column.Name, quoteExcerpt(text), err)
			}
			l.constants = append(l.constants, vector)
		}
	}
	if l.isAccessLog {
		return binder.checkAccessLogColumns()
	}
	return nil
}

// getFixedRowBytes returns the size of a row, apart from text that comes from the input.
func (l *layout) getFixedRowBytes() int {
	rowBytes := cellBytes * (len(l.bindings) + len(l.constants))
	for _, constant := range l.constants {
		rowBytes += len(constant.TextBytes)
	}
	return max(rowBytes, cellBytes)
}

// getMaxChunkRecords returns a record count that leaves most of a batch for text.
func (l *layout) getMaxChunkRecords() int {
	count := max(1, batch.MaxMemoryBytes/8/l.getFixedRowBytes())
	if l.options.Quarantine {
		return min(count, MaxRejects)
	}
	return count
}
