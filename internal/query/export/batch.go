package export

import (
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/records"
)

// BatchBytes bounds CountBytes of the rows of one call of Config.WriteRows, unless that has a single row.
const BatchBytes = 128 << 10

// CountBytes returns the memory of rows.
func CountBytes(rows ...[]value.Value) (byteCount int) {
	for _, row := range rows {
		for _, cell := range row {
			byteCount += records.CellBytes + len(cell.Key)
		}
	}
	return byteCount
}

// ListBatch returns the rows from startIndex that fit BatchBytes, at least 1 and at most maxCount. After the last of rows, it repeats them.
func ListBatch(rows [][]value.Value, startIndex, maxCount int) (batch [][]value.Value) {
	for byteCount := 0; len(batch) < maxCount; {
		row := rows[(startIndex+len(batch))%len(rows)]
		if byteCount += CountBytes(row); byteCount > BatchBytes && batch != nil {
			break
		}
		batch = append(batch, row)
	}
	return batch
}
