package pgwire

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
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
	// bindSettings are the session's settings at Bind, or nil in the simple protocol. runSettings are those that result was computed with.
	bindSettings, runSettings settings
	// hasExecuted is set by the first successful Execute, after which result is final.
	hasExecuted bool
	// hasFailed is set once an Execute has lost some of the rows.
	hasFailed bool
	// fetchDeadline ends the session if result still has rows then. Each Execute extends it.
	fetchDeadline time.Time
	// parameterBytes and resultBytes are the parts of the session's memory that parameters and result hold.
	parameterBytes, resultBytes int64
	// savepointCount is the number of the transaction's savepoints that precede the portal. A rollback to one of them closes it.
	savepointCount int
}

// runPortal runs the portal's statement, unless it has a result.
func (s *session) runPortal(ctx context.Context, portal *portal) error {
	if portal.result != nil && s.isAborted() {
		return errFailedTransaction
	} else if portal.result != nil {
		return nil
	}
	reservedBytes := s.memory.results.GetBytes()
	result, err := s.runStatement(ctx, portal)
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
	portal.runSettings = s.settings
	portal.resultBytes = s.memory.results.GetBytes() - reservedBytes
	portal.result = &Result{Columns: result.Columns, Rows: result.Rows, commandTag: result.commandTag}
	portal.fetchDeadline = time.Now().Add(writeTimeout)
	return nil
}

// startPortal computes the result for the first Execute. The settings of that message apply, also if Describe has run the query with others.
func (s *session) startPortal(ctx context.Context, portal *portal) error {
	if returnsRows(portal.parsed.Statement) && !s.isAborted() {
		if err := s.checkParameters(ctx, portal); err != nil {
			return err
		}
		if portal.result != nil && !maps.Equal(portal.runSettings, s.settings) {
			s.memory.results.Shrink(portal.resultBytes)
			portal.result, portal.resultBytes = nil, 0
		}
	}
	if err := s.runPortal(ctx, portal); err != nil {
		return err
	}
	switch portal.parsed.Statement.(type) { // From here on, only the kind of a query is needed.
	case *sql.Select:
		portal.parsed = sql.Parsed{Statement: &sql.Select{}}
	case *sql.Explain:
		portal.parsed = sql.Parsed{Statement: &sql.Explain{}}
	}
	portal.parameters, portal.parameterBytes, portal.hasExecuted = nil, 0, true
	return nil
}

// checkParameters fails if the time zone has changed since Bind, and the value of a parameter with it.
// PostgreSQL would read that in the zone of Bind, but a receipt has only the zones of Parse and Execute.
func (s *session) checkParameters(ctx context.Context, portal *portal) (err error) {
	if len(portal.parameters) == 0 || portal.bindSettings[timeZoneSetting] == s.settings[timeZoneSetting] {
		return nil
	}
	reservedBytes := s.memory.results.GetBytes()
	defer func() { s.memory.results.Shrink(s.memory.results.GetBytes() - reservedBytes) }()
	environment := sql.Environment{Parameters: portal.parameters, Now: time.Now()}
	var values [2][]value.Value
	for index, zoneSettings := range []settings{portal.bindSettings, s.settings} {
		environment.Zone = zoneSettings.getZone()
		err = s.runDescription(ctx, portal.parsed, func(ctx context.Context) (err error) {
			values[index], err = sql.EvaluateParameters(memory.WithReservation(ctx, s.memory.results), environment)
			return err
		})
		if err != nil {
			return err
		}
	}
	if !slices.Equal(values[0], values[1]) {
		return newStateError(featureNotSupported, "changing TimeZone from %q to %q between Bind and Execute is not supported "+
			"if a parameter is a time without an offset", portal.bindSettings[timeZoneSetting], s.settings[timeZoneSetting])
	}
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
	if !portal.hasExecuted {
		if err := s.startPortal(ctx, portal); err != nil {
			return err
		}
	} else if s.isAborted() {
		return errFailedTransaction
	}
	if portal.hasFailed {
		const objectNotInPrerequisiteState = "55000"
		return newStateError(objectNotInPrerequisiteState, "the portal cannot be run, because an earlier fetch from it has failed")
	}
	if len(portal.result.Rows) > 0 {
		if err := s.authorize(); err != nil {
			return err
		}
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
				portal.hasFailed = true
				s.dropRows(portal)
				return err
			}
			bufferedBytes = 0
		}
	}
	if len(portal.result.Rows) > 0 {
		portal.fetchDeadline = time.Now().Add(writeTimeout)
		s.backend.Send(&pgproto3.PortalSuspended{})
	} else {
		s.dropRows(portal)
		tag := cmp.Or(portal.result.commandTag, getCommandTag(portal.parsed.Statement, len(rows)))
		s.completeCommand(portal, tag)
	}
	return nil
}

func (s *session) dropRows(portal *portal) {
	s.memory.results.Shrink(portal.resultBytes)
	portal.result.Rows, portal.resultBytes = nil, 0
}

// authorize closes the portals of a revoked token, whose rows would otherwise keep their memory.
func (s *session) authorize() error {
	err := s.executor.Authorize()
	if err != nil {
		clear(s.portals)
	}
	return err
}

// findFetchDeadline returns the earliest fetchDeadline of a portal with unsent rows, or the zero time.
func (s *session) findFetchDeadline() (deadline time.Time) {
	for _, open := range s.portals {
		if open.result != nil && len(open.result.Rows) > 0 && (deadline.IsZero() || open.fetchDeadline.Before(deadline)) {
			deadline = open.fetchDeadline
		}
	}
	return deadline
}

// estimateStatementBytes covers the text and, until startPortal has dropped it, the syntax tree.
func (p *portal) estimateStatementBytes() int64 {
	if p.hasExecuted && returnsRows(p.parsed.Statement) {
		return int64(len(p.statement.text))
	}
	return sql.EstimateMemory(len(p.statement.text))
}
