package pgwire

import (
	"context"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// sessionMemory is a session's part of the node's budget.
type sessionMemory struct {
	// statements covers the text in progress, the prepared statements, the parameters, the settings and the transaction, and results the rows that are not sent yet.
	statements, results *memory.Reservation
	// preparedBytes is the part of statements that the prepared statements hold.
	preparedBytes int64
}

func newSessionMemory(budget *memory.Budget) sessionMemory {
	return sessionMemory{
		statements: budget.NewReservation(memory.SQL, "the SQL of the session, its prepared statements and their parameters"),
		results:    budget.NewReservation(memory.Query, "the query's result on the coordinator"),
	}
}

func (m sessionMemory) release() {
	m.statements.Release()
	m.results.Release()
}

// parseStatements parses text once there is memory for it. trimMemory returns what is not kept.
func (s *session) parseStatements(ctx context.Context, text string) ([]sql.Parsed, error) {
	if err := checkEncoding(text); err != nil {
		return nil, err
	}
	if err := s.memory.statements.Grow(ctx, sql.EstimateMemory(len(text))); err != nil {
		return nil, err
	}
	return sql.ParseAll(text)
}

func (s *session) countPreparedBytes() (byteCount int) {
	for name, statement := range s.statements {
		byteCount += statement.countBytes(name)
	}
	return byteCount
}

// countStateBytes returns the memory of the settings and the transaction.
func (s *session) countStateBytes() int64 {
	byteCount, block := s.settings.countChangedBytes(s.initialSettings), s.transaction
	if block == nil {
		return byteCount
	}
	if block.schemaChange != nil {
		byteCount += block.schemaChangeBytes
	}
	return byteCount + block.onRollback.countChangedBytes(s.initialSettings) + block.onCommit.countChangedBytes(s.initialSettings) + block.countSavepointBytes()
}

// trimMemory reduces the reservations to what the session keeps after message.
func (s *session) trimMemory(message pgproto3.FrontendMessage) {
	var portalBytes, resultBytes int64
	for _, open := range s.portals {
		portalBytes += open.parameterBytes + open.estimateStatementBytes() + open.bindSettings.countChangedBytes(s.initialSettings)
		resultBytes += open.resultBytes
	}
	s.memory.results.Shrink(max(0, s.memory.results.GetBytes()-resultBytes))
	switch message.(type) {
	case *pgproto3.Query, *pgproto3.Parse, *pgproto3.Close:
		s.memory.preparedBytes = int64(s.countPreparedBytes())
	}
	s.memory.statements.Shrink(max(0, s.memory.statements.GetBytes()-s.memory.preparedBytes-portalBytes-s.countStateBytes()))
}
