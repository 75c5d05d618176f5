// Package tablefile writes rows as a CSV or a Parquet file, in a stream.
package tablefile

import (
	"github.com/shardstat/shardstat/internal/model/value"
)

// Column describes one cell of each row.
type Column struct {
	Name string
	Type value.Type
}

// Writer writes one file. The file is complete once Close has succeeded.
// Its bytes depend only on the rows, not on how the calls of WriteRows divide them.
type Writer interface {
	WriteRows(rows [][]value.Value) error
	// EstimateMemory returns the bytes that the writer and a buffer of its next output need, apart from those of the rows of one call.
	EstimateMemory() int
	Close() error
}
