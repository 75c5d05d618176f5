package pgwire

import (
	"context"
	"errors"

	"github.com/shardstat/shardstat/internal/query/sql"
)

// transaction groups statements as PostgreSQL does: from BEGIN to COMMIT or ROLLBACK, and
// otherwise those of one Query message, or those before the next Sync.
//
// A transaction that does not commit has no effect. The catalog applies one schema change at a
// time and cannot undo it, so the change waits for the commit. A later statement of the same
// transaction would have to see the change, and is refused.
type transaction struct {
	// isExplicit is set by BEGIN. isMultiStatement is set in a Query message with several statements.
	isExplicit, isMultiStatement bool
	// hasFailed is set by an error. Only the end of the transaction is accepted after it.
	hasFailed bool
	// The settings that a rollback and a commit leave. SET LOCAL changes neither.
	onRollback, onCommit settings
	schemaChange         *Request
	// schemaChangeBytes is the session's reservation when it deferred schemaChange, which covers the syntax tree and the parameters.
	schemaChangeBytes int64
	savepoints        []savepoint
}

var (
	errFailedTransaction = newStateError(inFailedTransaction, "current transaction is aborted, commands ignored until end of transaction block")
	errAfterSchemaChange = newStateError(featureNotSupported,
		"a statement after CREATE, ALTER, DROP or INSERT in the same transaction is not supported, and was not run; "+
			"the earlier change takes effect only if the transaction commits: commit after each change, or send it by itself")
)

// ensureTransaction returns the current transaction, and starts an implicit one if there is none.
func (s *session) ensureTransaction() *transaction {
	if s.transaction == nil {
		s.transaction = &transaction{onRollback: s.settings, onCommit: s.settings}
		s.settings, _ = s.settings.withValue(readOnlySetting, s.settings[defaultReadOnlySetting]) // Both admit the same values.
	}
	return s.transaction
}

// isAborted reports whether an error has aborted the current transaction.
func (s *session) isAborted() bool { return s.transaction != nil && s.transaction.hasFailed }

// endsAbortedState reports whether statement is one that an aborted transaction accepts.
func endsAbortedState(statement sql.Statement) bool {
	switch statement := statement.(type) {
	case *sql.Transaction:
		return statement.Tag != "BEGIN"
	case *sql.Savepoint:
		return statement.Tag == "ROLLBACK"
	}
	return false
}

func (s *session) applyTransaction(ctx context.Context, statement *sql.Transaction) (_ *Result, err error) {
	block := s.transaction
	switch {
	case statement.Tag == "BEGIN" && block.hasFailed:
		return nil, errFailedTransaction
	case statement.Tag == "BEGIN":
		block.isExplicit = true
		if statement.ReadOnly != "" {
			s.settings, err = s.settings.withValue(readOnlySetting, statement.ReadOnly)
		}
		return &Result{}, err
	case statement.Tag == "COMMIT" && !block.hasFailed:
		return &Result{}, s.commitTransaction(ctx)
	}
	s.rollBackTransaction()
	return &Result{commandTag: "ROLLBACK"}, nil
}

// commitTransaction ends the current transaction. After an error, its settings are rolled back.
func (s *session) commitTransaction(ctx context.Context) error {
	block := s.transaction
	if block.schemaChange != nil {
		if _, err := s.executeRequest(ctx, *block.schemaChange); err != nil {
			s.rollBackTransaction()
			return err
		}
	}
	s.endTransaction(block.onCommit)
	return nil
}

func (s *session) commitImplicitTransaction(ctx context.Context) error {
	if s.transaction == nil || s.transaction.isExplicit {
		return nil
	}
	return s.commitTransaction(ctx)
}

func (s *session) rollBackTransaction() { s.endTransaction(s.transaction.onRollback) }

func (s *session) endTransaction(remaining settings) {
	s.settings, s.transaction = remaining, nil
	clear(s.portals)
}

// failStatement reports err, and aborts the current transaction.
func (s *session) failStatement(err error) {
	if _, isProtocolError := errors.AsType[*stateError](err); !isProtocolError {
		err = s.executor.RedactError(err)
	}
	s.backend.Send(newErrorResponse("ERROR", err))
	if block := s.transaction; block != nil && block.isExplicit {
		block.hasFailed = true
	} else if block != nil {
		s.rollBackTransaction()
	}
}

// getTransactionStatus returns the status byte of a ReadyForQuery message.
func (s *session) getTransactionStatus() byte {
	switch {
	case s.transaction == nil:
		return 'I'
	case s.transaction.hasFailed:
		return 'E'
	}
	return 'T'
}

func (s *session) applySet(statement *sql.Set) error {
	block := s.transaction
	changed, err := s.settings.apply(statement, s.initialSettings)
	switch {
	case err != nil:
		return err
	case !statement.IsLocal:
		block.onCommit, err = block.onCommit.apply(statement, s.initialSettings)
	case !block.isExplicit && !block.isMultiStatement:
		s.sendNotice("WARNING", "SET LOCAL can only be used in transaction blocks")
	}
	s.settings = changed
	return err
}
