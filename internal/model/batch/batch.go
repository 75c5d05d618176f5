// Package batch holds a batch of records in columnar form: the unit that is
// parsed, replicated, committed and retracted.
package batch

import (
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Batch is RowCount records. Every vector has RowCount elements, and a column
// without a vector is NULL in every row.
type Batch struct {
	RowCount int
	Vectors  []Vector
	// Layout is the layout of the batch's table. It travels with the batch, so that every
	// copy builds its segments alike, also after a restart and without the catalog.
	Layout schema.Layout
}

// New returns an empty batch with one vector per column of table, in the table's order.
func New(table *schema.Table) *Batch {
	vectors := make([]Vector, len(table.Columns))
	for index, column := range table.Columns {
		vectors[index] = Vector{Column: column.ID, Type: column.Type.GetStorageType()}
	}
	return &Batch{Vectors: vectors, Layout: table.Layout}
}

// FindVector returns the vector of column, or nil if the batch has none.
func (b *Batch) FindVector(column schema.ColumnID) *Vector {
	for index := range b.Vectors {
		if b.Vectors[index].Column == column {
			return &b.Vectors[index]
		}
	}
	return nil
}

// Vector is one column of a batch. A NULL row holds 0 or the empty text.
type Vector struct {
	Column schema.ColumnID
	// Type is the storage type of the column.
	Type value.Type
	// Numbers holds the physical int64 of each row, for every type but Text.
	Numbers []int64
	// TextEnds[row] is the offset in TextBytes at which the row's text ends.
	TextEnds  []uint32
	TextBytes []byte
	// NullRows lists the NULL rows in ascending order.
	NullRows []uint32
}

// Len returns the number of rows.
func (v *Vector) Len() int { return len(v.Numbers) + len(v.TextEnds) }

// AppendNumber appends a physical int64.
func (v *Vector) AppendNumber(number int64) { v.Numbers = append(v.Numbers, number) }

// AppendText appends a copy of text.
func (v *Vector) AppendText(text []byte) {
	v.TextBytes = append(v.TextBytes, text...)
	v.TextEnds = append(v.TextEnds, uint32(len(v.TextBytes)))
}

// AppendNull appends a NULL row.
func (v *Vector) AppendNull() {
	v.NullRows = append(v.NullRows, uint32(v.Len()))
	if v.Type == value.Text {
		v.AppendText(nil)
	} else {
		v.AppendNumber(0)
	}
}

// AppendVector appends the rows of other, which has the same type.
func (v *Vector) AppendVector(other *Vector) {
	for _, row := range other.NullRows {
		v.NullRows = append(v.NullRows, uint32(v.Len())+row)
	}
	for _, end := range other.TextEnds {
		v.TextEnds = append(v.TextEnds, uint32(len(v.TextBytes))+end)
	}
	v.Numbers, v.TextBytes = append(v.Numbers, other.Numbers...), append(v.TextBytes, other.TextBytes...)
}

// GetText returns the text of row, without copying it.
func (v *Vector) GetText(row int) []byte {
	start := uint32(0)
	if row > 0 {
		start = v.TextEnds[row-1]
	}
	return v.TextBytes[start:v.TextEnds[row]]
}
