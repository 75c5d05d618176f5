package coordinator

import (
	"unsafe"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// formatRows returns the text of each cell, or nil for NULL. A result can have millions of cells, so their texts share a few allocations.
func formatRows(columns []sql.Column, rows [][]value.Value) [][]*string {
	const chunkBytes, maxNumberBytes = 16 << 10, 64
	width := len(columns)
	formatted, pointers, texts := make([][]*string, len(rows)), make([]*string, len(rows)*width), make([]string, len(rows)*width)
	var chunk []byte
	for rowIndex, row := range rows {
		formatted[rowIndex] = pointers[rowIndex*width:][:width:width]
		for index, cell := range row {
			text, cellType := &texts[rowIndex*width+index], columns[index].Type
			switch {
			case !cell.Valid:
				continue
			case cellType == value.Text:
				*text = string(cell.Key)
			default:
				if cap(chunk)-len(chunk) < maxNumberBytes {
					chunk = make([]byte, 0, min(chunkBytes, maxNumberBytes*len(texts)))
				}
				chunk = cellType.AppendFormat(chunk, cell.Key)
				*text, chunk = unsafe.String(unsafe.SliceData(chunk), len(chunk)), chunk[len(chunk):] // Those bytes are not written again.
			}
			formatted[rowIndex][index] = text
		}
	}
	return formatted
}
