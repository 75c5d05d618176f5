package state

import (
	"github.com/shardstat/shardstat/internal/base/errcode"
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
