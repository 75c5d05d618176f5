package coordinator

import (
	"context"
	"runtime"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// estimateExpansionBytes returns what the texts of rows need beyond driver.EstimateResultBytes, which knows no types. Each is formatted and then encoded.
func estimateExpansionBytes(columns []sql.Column, rows [][]value.Value) (byteCount int64) {
	const copyCount = 2
	for index, column := range columns {
		if column.Type.GetElementType() != value.Numeric {
			continue
		}
		for _, row := range rows {
			byteCount += copyCount * int64(column.Type.CountExpansionBytes(row[index].Key))
		}
	}
	return byteCount
}

// formatRows returns the text of each cell, or nil for NULL. A large result is formatted on all cores.
func formatRows(columns []sql.Column, rows [][]value.Value) [][]*string {
	const minShareCells = 4096
	formatted, shareCount := make([][]*string, len(rows)), max(1, min(len(rows)*len(columns)/minShareCells, runtime.GOMAXPROCS(0)))
	_ = cpu.ForEach(context.Background(), shareCount, shareCount, func(share int) error { // No share fails.
		start, end := share*len(rows)/shareCount, (share+1)*len(rows)/shareCount
		formatShare(columns, rows[start:end], formatted[start:end])
		return nil
	})
	return formatted
}

// formatShare sets formatted to the texts of rows. A result can have millions of cells, so their texts share a few allocations.
func formatShare(columns []sql.Column, rows [][]value.Value, formatted [][]*string) {
	const chunkBytes, maxNumberBytes = 16 << 10, 64
	width := len(columns)
	pointers, texts := make([]*string, len(rows)*width), make([]string, len(rows)*width)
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
}
