package state

import (
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// The heap bytes of each record, without the texts of a column. Those of an extent include its part of a manifest.
const tableBytes, columnBytes, extentBytes, workerBytes = 1024, 128, 640, 1024

// MemoryEstimator estimates the heap bytes of one Machine. After Machine.Restore it must be reset to its zero value.
type MemoryEstimator struct {
	// schemaBytes is the size of the tables as of schemaRevision and tableCount.
	schemaBytes    int64
	schemaRevision catalog.Revision
	tableCount     int
}

// EstimateBytes returns the size of m, and the part that tables and columns take. It takes constant time unless one of those has changed.
func (e *MemoryEstimator) EstimateBytes(m *Machine) (totalBytes, schemaBytes int64) {
	if e.schemaRevision != m.SchemaRevision || e.tableCount != len(m.tables) {
		*e = MemoryEstimator{schemaRevision: m.SchemaRevision, tableCount: len(m.tables)}
		for _, t := range m.tables {
			e.schemaBytes += tableBytes + estimateColumnBytes(t.Definition.Schema.Columns...)
		}
	}
	return e.schemaBytes + int64(len(m.extents))*extentBytes + int64(len(m.workers))*workerBytes, e.schemaBytes
}

func estimateColumnBytes(columns ...schema.Column) (byteCount int64) {
	for index := range columns {
		byteCount += int64(columnBytes + len(columns[index].Name) + len(columns[index].GeneratedAs))
	}
	return byteCount
}

// EstimateSchemaGrowth returns the bytes that command would add to an empty catalog as a table or a column, or 0.
func EstimateSchemaGrowth(command Command) int64 {
	switch command := command.(type) {
	case *CreateTable:
		return tableBytes + estimateColumnBytes(command.Columns...)
	case *AddColumn:
		return estimateColumnBytes(command.Column)
	}
	return 0
}

// CanGrowSchema is false for a command whose table or column exists already, or that adds a column to a missing table.
func (m *Machine) CanGrowSchema(command Command) bool {
	switch command := command.(type) {
	case *CreateTable:
		return m.tablesByName[command.Name] == nil
	case *AddColumn:
		if t := m.tablesByName[command.Table]; t != nil {
			_, exists := t.Definition.Schema.FindColumn(command.Column.Name)
			return !exists
		}
	}
	return false
}
