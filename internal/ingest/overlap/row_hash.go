package overlap

import (
	"context"
	"encoding/binary"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// rowHasher hashes the values of some columns, in the form that an export prints.
//
// It ignores the differences between the parsers of different releases: the spelling of a text, and whether a missing
// value is NULL, 0 or the empty text. No load records which column has its hosts, so every text is compared as one.
type rowHasher struct {
	columns []schema.Column
	buffer  []byte
}

// hashRow takes one cell per column, which is empty for NULL.
func (h *rowHasher) hashRow(cells []string) uint64 {
	h.buffer = h.buffer[:0]
	for index, cell := range cells {
		if h.columns[index].Type.GetStorageType() == value.Text {
			cell = logformat.NormalizeRevisedText(h.columns[index].Name, strings.ReplaceAll(cell, "\r", "")) // The CSV reader drops a CR before a line feed.
		} else if cell == "0" {
			cell = ""
		}
		h.buffer = append(binary.AppendUvarint(h.buffer, uint64(len(cell))), cell...)
	}
	return xxh3.Hash(h.buffer)
}

// formatCell returns a value as an export prints it. vector may be nil.
func formatCell(column schema.Column, vector *batch.Vector, row int) string {
	switch {
	case !hasValue(vector, row):
		return ""
	case vector.Type == value.Text:
		return column.Type.Format(value.Key(vector.GetText(row)))
	}
	return column.Type.Format(value.NewIntKey(vector.Numbers[row]))
}

// scanRowHashes calls visit with the hash of each row of scan that has a time in times.
func scanRowHashes(ctx context.Context, table *schema.Table, scan Scan, times client.TimeRange, columns []schema.Column, visit func(uint64)) error {
	hasher, cells, vectors := rowHasher{columns: columns}, make([]string, len(columns)), make([]*batch.Vector, len(columns))
	return scan(ctx, func(records *batch.Batch) error {
		for index, column := range columns {
			vectors[index] = records.FindVector(column.ID)
		}
		selectRows(table, records, times, func(row int) {
			for index, vector := range vectors {
				cells[index] = formatCell(columns[index], vector, row)
			}
			visit(hasher.hashRow(cells))
		})
		return ctx.Err()
	})
}
