package state

import (
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// CheckDefinition returns errcode.NotFound unless the table exists and has the given definition, or that is zero.
func (m *Machine) CheckDefinition(id schema.TableID, definition schema.DefinitionDigest) error {
	t, err := m.findTableByID(id)
	if err == nil && definition != 0 && definition != t.Definition.Schema.ComputeDigest() {
		return errcode.New(errcode.NotFound, "table %q no longer has the definition %s", t.getName(), definition)
	}
	return err
}

func (t *table) getNextColumnID() schema.ColumnID {
	return max(t.MinColumnID, t.Definition.Schema.GetMaxColumnID()+1)
}

// maybeSkipLostColumnIDs keeps a new column from getting the ID of a lost one, which a segment with both surviving and
// lost batches still has. MinExtent changes whenever commands may have been lost. The next command does the
// skipping, and not StartGeneration, which has no version and must keep the effect that it had in earlier releases.
func (tx *transaction) maybeSkipLostColumnIDs() {
	// A skip takes at most this fraction of the unused IDs, so that they never run out. The first 16 cover every possible column.
	const unusedIDDivisor = 16
	if tx.version < version3 || tx.MinExtent == 0 || tx.MinExtent == tx.ColumnsSkippedAt {
		return
	}
	tx.ColumnsSkippedAt = tx.MinExtent
	for _, t := range tx.tables {
		nextID, possibleCount := t.getNextColumnID(), schema.ColumnID(catalog.MaxColumnCount-len(t.Definition.Schema.Columns))
		t.MinColumnID = nextID + min(possibleCount, (schema.FirstComputedID-nextID-possibleCount)/unusedIDDivisor)
		tx.saveTable(t)
	}
}
