package batch

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
)

// SelectRows returns a batch with the given ascending rows of b, which is b itself if those are all.
func (b *Batch) SelectRows(rows []uint32) *Batch {
	if len(rows) == b.RowCount {
		return b
	}
	selected := &Batch{RowCount: len(rows), Layout: b.Layout}
	for index := range b.Vectors {
		source := &b.Vectors[index]
		vector := Vector{Column: source.Column, Type: source.Type}
		for _, row := range rows {
			switch {
			case source.IsNull(row):
				vector.AppendNull()
			case source.Type == value.Text:
				vector.AppendText(source.GetText(int(row)))
			default:
				vector.AppendNumber(source.Numbers[row])
			}
		}
		selected.Vectors = append(selected.Vectors, vector)
	}
	return selected
}

// IsNull reports whether the value of row is NULL.
func (v *Vector) IsNull(row uint32) bool {
	_, isNull := slices.BinarySearch(v.NullRows, row)
	return isNull
}
