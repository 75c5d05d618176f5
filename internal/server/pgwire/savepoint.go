package pgwire

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/query/sql"
)

// maxSavepoints bounds the memory of a transaction.
const maxSavepoints = 1000

// savepoint is all that a transaction can change. Drivers set one around a query that they expect may fail.
type savepoint struct {
	name               string
	settings, onCommit settings
	schemaChange       *Request
	// totalBytes is the memory of this savepoint and the earlier ones.
	totalBytes int64
}

func (t *transaction) countSavepointBytes() int64 {
	if len(t.savepoints) == 0 {
		return 0
	}
	return t.savepoints[len(t.savepoints)-1].totalBytes
}

func (s *session) addSavepoint(ctx context.Context, name string) error {
	const settingsMapBytes = 2 << 10
	block := s.transaction
	byteCount := int64(len(name)) + 2*settingsMapBytes + s.settings.countChangedBytes(s.initialSettings) + block.onCommit.countChangedBytes(s.initialSettings)
	if err := s.memory.statements.Grow(ctx, byteCount); err != nil {
		return err
	}
	block.savepoints = append(block.savepoints, savepoint{strings.Clone(name), s.settings, block.onCommit, block.schemaChange, block.countSavepointBytes() + byteCount})
	return nil
}

func (s *session) applySavepoint(ctx context.Context, statement *sql.Savepoint) error {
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
		return s.addSavepoint(ctx, statement.Name)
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
		block.savepoints, block.hasFailed = slices.Delete(block.savepoints, index+1, len(block.savepoints)), false
		maps.DeleteFunc(s.portals, func(_ string, open *portal) bool { return open.savepointCount > index })
	}
	return nil
}
