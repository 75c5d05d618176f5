package aggregate

import (
	"bytes"
	"encoding/binary"

	"github.com/shardstat/shardstat/internal/model/value"
)

// NewGroupKey returns the key of cells.
func NewGroupKey(cells []value.Value) (key GroupKey) {
	for _, cell := range cells {
		key = key.AppendValue(cell)
	}
	return key
}

// Cut returns the first cell of k, which is a GroupKey itself, and the other cells.
func (k GroupKey) Cut() (first, rest GroupKey) {
	length, size := binary.Uvarint(k)
	end := min(uint64(max(size, 0))+max(length, 1)-1, uint64(len(k)))
	return k[:end], k[end:]
}

// GetContent returns the value.Key of a GroupKey that has one cell.
func (k GroupKey) GetContent() (content []byte, isValid bool) {
	length, size := binary.Uvarint(k)
	return k[max(size, 0):], length > 0
}

// AppendCells appends the cells of k to row. They share one allocation.
func (k GroupKey) AppendCells(row []value.Value) []value.Value {
	return appendCells(row, string(k))
}

// AppendCellViews is AppendCells without a copy. k must not change while the cells are in use.
func (k GroupKey) AppendCellViews(row []value.Value) []value.Value {
	return appendCells(row, string(viewAsKey(k)))
}

func appendCells(row []value.Value, key string) []value.Value {
	for key != "" {
		var cell value.Value
		cell, key = cutCell(key)
		row = append(row, cell)
	}
	return row
}

// AppendProjection appends those cells of key whose ascending indexes are given.
func (k GroupKey) AppendProjection(key GroupKey, indexes []int) GroupKey {
	for index := 0; len(indexes) > 0; index++ {
		var cell GroupKey
		if cell, key = key.Cut(); index == indexes[0] {
			k, indexes = append(k, cell...), indexes[1:]
		}
	}
	return k
}

// Compare orders keys with equally many cells by their cells, ascending with NULL last.
func (k GroupKey) Compare(other GroupKey) int {
	for len(k) > 0 {
		var cell, otherCell GroupKey
		cell, k = k.Cut()
		otherCell, other = other.Cut()
		content, isValid := cell.GetContent()
		otherContent, isOtherValid := otherCell.GetContent()
		switch order := bytes.Compare(content, otherContent); {
		case isValid && !isOtherValid:
			return -1
		case !isValid && isOtherValid:
			return 1
		case order != 0:
			return order
		}
	}
	return 0
}
