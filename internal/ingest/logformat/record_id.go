package logformat

import (
	"errors"
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

var errMissingID = errors.New("is NULL, empty or a hyphen, so it cannot be the record's ID")

// isMissingID is true for what servers log in place of a missing value. As an ID, it would discard all such records but one.
func isMissingID(text []byte) bool { return len(text) == 0 || string(text) == "-" }

func (m *rowMapping) findBinding(column schema.ColumnID) int {
	return slices.IndexFunc(m.bindings, func(binding binding) bool { return binding.column.ID == column })
}

// checkRecordID discards the pending row if it lacks a value in Options.IDColumn.
func (b *builder) checkRecordID(cells []cell) error {
	if b.options.IDColumn == 0 {
		return nil
	}
	index := b.findBinding(b.options.IDColumn)
	if index < 0 {
		b.discardPartialRow()
		return newRecordError("no field of the record fills the ID column")
	}
	if vector := &b.vectors[index]; !isLastRowNull(vector) && (vector.Type != value.Text || !isMissingID(vector.GetText(b.rowCount))) {
		return nil
	}
	b.discardPartialRow()
	return &recordError{column: b.bindings[index].column.Name, value: b.bindings[index].selectCell(cells).text, cause: errMissingID}
}

// identifyReject sets reject.ID and reject.RecordTime from cells, which may be nil.
func (b *builder) identifyReject(reject *Reject, cells []cell) {
	if b.options.IDColumn == 0 || cells == nil {
		return
	}
	reject.ID = b.convertCell(b.options.IDColumn, cells)
	if key := b.convertCell(b.timeColumn, cells); key != "" {
		reject.RecordTime = new(key.Int())
	}
}

// convertCell returns the value that a valid record with cells would have in column, or the empty key if that is missing or invalid.
func (b *builder) convertCell(column schema.ColumnID, cells []cell) value.Key {
	index := b.findBinding(column)
	if index < 0 {
		return ""
	}
	binding := &b.bindings[index]
	vector, source := newVector(binding.column, 1), *binding.selectCell(cells)
	if binding.extractPart != nil {
		source.text = binding.extractPart(source.text)
	}
	switch {
	case b.appendCell(&vector, &binding.column, &source) != nil || isLastRowNull(&vector):
		return ""
	case vector.Type != value.Text:
		return value.NewIntKey(vector.Numbers[0])
	case isMissingID(vector.TextBytes):
		return ""
	}
	return value.Key(vector.TextBytes)
}
