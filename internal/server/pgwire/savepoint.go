package pgwire

import (
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/query/sql"
)

// maxSavepoints bounds the memory of a transaction.
const maxSavepoints = 1000

// savepoint is all that a transaction can change. Drivers set one around a query that they expect may fail.
type savepoint struct {
	name               string
	settings, onCommit settings
	schemaChange       *Request
}

func (s *session) applySavepoint(statement *sql.Savepoint) error {
	block := s.transaction
	index := len(block.savepoints) - 1
	for index >= 0 && block.savepoints[index].name != statement.Name {
		index--
	}
	switch {
	case !block.isExplicit:
		return newStateError(noActiveTransaction, "%s can only be used in transaction blocks", statement.Tag)
	case block.hasFailed && statement.Tag != "ROLLBACK":
		return errFailedTransaction
	case statement.Tag == "SAVEPOINT" && len(block.savepoints) == maxSavepoints:
		return newStateError(programLimitExceeded, "the transaction already has %d savepoints", maxSavepoints)
	case statement.Tag == "SAVEPOINT":
		block.savepoints = append(block.savepoints, savepoint{statement.Name, s.settings, block.onCommit, block.schemaChange})
	case index < 0:
		return newStateError(invalidSavepoint, "savepoint %q does not exist", statement.Name)
	case statement.Tag == "RELEASE":
		block.savepoints = slices.Delete(block.savepoints, index, len(block.savepoints))
		for _, open := range s.portals {
			open.savepointCount = min(open.savepointCount, index)
		}
	default:
		saved := block.savepoints[index]
		s.settings, block.onCommit, block.schemaChange = saved.settings, saved.onCommit, saved.schemaChange
		block.savepoints, block.hasFailed = block.savepoints[:index+1], false
		maps.DeleteFunc(s.portals, func(_ string, open *portal) bool { return open.savepointCount > index })
	}
	return nil
}
