package pgwire

import (
	"cmp"
	"context"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardstat/shardstat/internal/query/sql"
)

// flushBytes is how much of a result is buffered before it is written.
const flushBytes = 64 << 10

// portal is a statement with its parameters and, once it has run, its unsent rows.
type portal struct {
	parsed     sql.Parsed
	parameters []sql.Parameter
	formats    []int16
	// statement is nil in the simple protocol.
	statement *preparedStatement
	result    *Result
	// parameterBytes and resultBytes are the parts of the session's memory that parameters and result hold.
	parameterBytes, resultBytes int64
	// savepointCount is the number of the transaction's savepoints that precede the portal. A rollback to one of them closes it.
	savepointCount int
}

// runPortal runs the portal's statement, once.
func (s *session) runPortal(ctx context.Context, portal *portal) error {
	if portal.result != nil && s.transaction != nil && s.transaction.hasFailed {
		return errFailedTransaction
	} else if portal.result != nil {
		return nil
	}
	reservedBytes := s.memory.results.GetBytes()
	result, err := s.runStatement(ctx, portal.parsed, portal.parameters)
	if err != nil {
		return err
	}
	if statement := portal.statement; statement != nil {
		if err := statement.fixColumns(result.Columns); err != nil {
			return err
		}
	}
	if !hasFormatCount(portal.formats, len(result.Columns)) {
		return newStateError(protocolViolation, "bind message has %d result formats, but the query has %d columns",
			len(portal.formats), len(result.Columns))
	}
	switch portal.parsed.Statement.(type) { // From here on, only the kind of a query is needed.
	case *sql.Select:
		portal.parsed = sql.Parsed{Statement: &sql.Select{}}
	case *sql.Explain:
		portal.parsed = sql.Parsed{Statement: &sql.Explain{}}
	}
	portal.parameters, portal.parameterBytes = nil, 0
	portal.resultBytes = s.memory.results.GetBytes() - reservedBytes
	portal.result = &Result{Columns: result.Columns, Rows: result.Rows, commandTag: result.commandTag}
	return nil
}

// describePortal runs a query to learn its columns, which saves a separate read of the catalog.
func (s *session) describePortal(ctx context.Context, portal *portal) error {
	if !returnsRows(portal.parsed.Statement) {
		s.backend.Send(&pgproto3.NoData{})
		return nil
	}
	if err := s.runPortal(ctx, portal); err != nil {
		return err
	}
	s.backend.Send(newRowDescription(portal.result.Columns, portal.formats))
	return nil
}

// executePortal sends the portal's next maxRows rows, or all of them if maxRows is 0.
func (s *session) executePortal(ctx context.Context, portal *portal, maxRows int) error {
	if portal.parsed.Statement == nil {
		s.backend.Send(&pgproto3.EmptyQueryResponse{})
		return nil
	}
	if err := s.runPortal(ctx, portal); err != nil {
		return err
	}
	rows := portal.result.Rows
	if maxRows > 0 {
		rows = rows[:min(maxRows, len(rows))]
	}
	portal.result.Rows = portal.result.Rows[len(rows):]
	encoder := rowEncoder{columns: portal.result.Columns, formats: portal.formats, zone: s.settings.getZone()}
	bufferedBytes := 0
	for _, row := range rows {
		message, size := encoder.encodeRow(row)
		s.backend.Send(message)
		if bufferedBytes += size; bufferedBytes >= flushBytes {
			if err := cmp.Or(s.flush(), ctx.Err()); err != nil {
				return err
			}
			bufferedBytes = 0
		}
	}
	if len(portal.result.Rows) > 0 {
		s.backend.Send(&pgproto3.PortalSuspended{})
	} else {
		s.memory.results.Shrink(portal.resultBytes)
		portal.result.Rows, portal.resultBytes = nil, 0
		tag := cmp.Or(portal.result.commandTag, getCommandTag(portal.parsed.Statement, len(rows)))
		s.backend.Send(&pgproto3.CommandComplete{CommandTag: []byte(tag)})
	}
	return nil
}

// estimateStatementBytes covers the text and, until runPortal has dropped it, the syntax tree.
func (p *portal) estimateStatementBytes() int64 {
	if p.result != nil && returnsRows(p.parsed.Statement) {
		return int64(len(p.statement.text))
	}
	return sql.EstimateMemory(len(p.statement.text))
}
