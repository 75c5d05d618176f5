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
type Writer interface {
	WriteRows(rows [][]value.Value) error
	Close() error
}
