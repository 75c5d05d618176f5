package pgwire

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/pgcatalog"
)

// preparedStatement is the outcome of a Parse message. It keeps no syntax tree, which is many times larger than the text,
// because drivers cache hundreds of statements in each session.
type preparedStatement struct {
	text string
	// literalZone is the session's time zone at Parse.
	literalZone calendar.Zone
	// parameterOIDs holds 0 for an undeclared type until the statement is described.
	parameterOIDs []uint32
	isDescribed   bool
	// returnsRows and endsAbortedState are the results of the functions with those names.
	returnsRows, endsAbortedState bool
	// columns holds the result columns of the statement's first description or execution.
	columns []sql.Column
}

// countBytes returns the memory that a statement with the given name holds.
func (p *preparedStatement) countBytes(name string) int {
	const overheadBytes = 1024
	return overheadBytes + len(name) + len(p.text) + 4*len(p.parameterOIDs)
}

// fixColumns fails if the statement had other columns before. A driver decodes all later rows by the first description.
func (p *preparedStatement) fixColumns(columns []sql.Column) error {
	// The value of a parameter can turn a numeric into a plain sum of integers, which has the same type for the client.
	isNumeric := func(column sql.Column) bool { return column.Type == value.Numeric || column.Type == value.WideInteger }
	isEqual := func(a, b sql.Column) bool {
		return a.Name == b.Name && (a.Type == b.Type || isNumeric(a) && isNumeric(b))
	}
	if p.columns != nil && !slices.EqualFunc(p.columns, columns, isEqual) {
		return errChangedColumns
	}
	p.columns = columns
	return nil
}

func (s *session) handleExtendedMessage(ctx context.Context, message pgproto3.FrontendMessage) error {
	switch message := message.(type) {
	case *pgproto3.Parse:
		return s.handleParse(ctx, message)
	case *pgproto3.Bind:
		return s.handleBind(ctx, message)
	case *pgproto3.Describe:
		return s.handleDescribe(ctx, message)
	case *pgproto3.Execute:
		portal, err := s.findPortal(message.Portal)
		if err != nil {
			return err
		}
		return s.executePortal(ctx, portal, int(message.MaxRows))
	case *pgproto3.Close:
		if message.ObjectType == 'S' {
			delete(s.statements, message.Name)
		} else {
			delete(s.portals, message.Name)
		}
		s.backend.Send(&pgproto3.CloseComplete{})
		return nil
	}
	return newStateError(protocolViolation, "unexpected message %T", message)
}

func (s *session) findStatement(name string) (*preparedStatement, error) {
	if statement := s.statements[name]; statement != nil {
		return statement, nil
	}
	return nil, newStateError(undefinedStatement, "prepared statement %q does not exist", name)
}

func (s *session) findPortal(name string) (*portal, error) {
	if portal := s.portals[name]; portal != nil {
		return portal, nil
	}
	return nil, newStateError(undefinedPortal, "portal %q does not exist", name)
}

func (s *session) handleParse(ctx context.Context, message *pgproto3.Parse) error {
	if message.Name == "" {
		delete(s.statements, "")
	} else if s.statements[message.Name] != nil {
		return newStateError(duplicateStatement, "prepared statement %q already exists", message.Name)
	}
	if len(message.Query)+s.countPreparedBytes() > MaxPreparedBytes {
		return newStateError(programLimitExceeded, "the session's prepared statements exceed %d bytes", MaxPreparedBytes)
	}
	parsed, err := s.parsePreparedText(ctx, message.Query)
	if err != nil {
		return err
	}
	if parsed.Statement != nil && s.isAborted() && !endsAbortedState(parsed.Statement) {
		return errFailedTransaction
	}
	statement := &preparedStatement{
		text: message.Query, literalZone: s.settings.getZone(), parameterOIDs: make([]uint32, max(parsed.ParameterCount, len(message.ParameterOIDs))),
	}
	if err := s.memory.statements.Grow(ctx, int64(statement.countBytes(message.Name))); err != nil {
		return err
	}
	copy(statement.parameterOIDs, message.ParameterOIDs)
	statement.returnsRows, statement.endsAbortedState = returnsRows(parsed.Statement), endsAbortedState(parsed.Statement)
	s.statements[message.Name] = statement
	s.backend.Send(&pgproto3.ParseComplete{})
	return nil
}

// parsePreparedText returns a nil Statement for empty text.
func (s *session) parsePreparedText(ctx context.Context, text string) (sql.Parsed, error) {
	statements, err := s.parseStatements(ctx, text)
	if len(statements) > 1 {
		err = errcode.New(errcode.SyntaxError, "cannot insert multiple commands into a prepared statement")
	}
	if err != nil || len(statements) == 0 {
		return sql.Parsed{}, err
	}
	return statements[0], nil
}

func (s *session) handleDescribe(ctx context.Context, message *pgproto3.Describe) error {
	if message.ObjectType != 'S' {
		portal, err := s.findPortal(message.Name)
		if err != nil {
			return err
		}
		return s.describePortal(ctx, portal)
	}
	statement, err := s.findStatement(message.Name)
	if err != nil {
		return err
	}
	if s.isAborted() && statement.returnsRows {
		return errFailedTransaction
	}
	if err := s.describeStatement(ctx, statement); err != nil {
		return err
	}
	s.backend.Send(&pgproto3.ParameterDescription{ParameterOIDs: statement.parameterOIDs})
	s.backend.Send(newRowDescription(statement.columns, nil))
	return nil
}

// describeStatement determines the columns and the parameter types of statement, once.
func (s *session) describeStatement(ctx context.Context, statement *preparedStatement) (err error) {
	if statement.isDescribed {
		return nil
	}
	prepared, err := s.parsePreparedText(ctx, statement.text)
	if err != nil {
		return err
	}
	defer s.memory.statements.Shrink(sql.EstimateMemory(len(statement.text)))
	var columns []sql.Column
	switch parsed := prepared.Statement.(type) {
	case *sql.Select, *sql.Insert:
		err = s.runDescription(ctx, prepared, func(ctx context.Context) (err error) {
			columns, err = s.describeQuery(ctx, parsed, statement.parameterOIDs)
			return err
		})
	case *sql.Explain:
		err = s.runDescription(ctx, prepared, func(ctx context.Context) error {
			_, err := s.describeQuery(ctx, parsed.Select, statement.parameterOIDs)
			return err
		})
		columns = newTextResult([]string{"QUERY PLAN"}, nil).Columns
	case *sql.ShowTables, *sql.ShowColumns, *sql.Show:
		var result *Result
		if result, err = s.runStatement(ctx, &portal{parsed: prepared}); err == nil {
			columns = result.Columns
		}
	}
	if err == nil {
		err = statement.fixColumns(columns)
	}
	statement.isDescribed = err == nil
	return err
}

// runDescription calls describe, which binds some of parsed, under the session's statement_timeout.
func (s *session) runDescription(ctx context.Context, parsed sql.Parsed, describe func(context.Context) error) error {
	return s.executor.RunDescription(ctx, s.settings.newRequest(parsed, nil), describe)
}

// describeQuery returns the columns of a SELECT, or none for an INSERT, and replaces each undeclared type in parameterOIDs.
func (s *session) describeQuery(ctx context.Context, statement sql.Statement, parameterOIDs []uint32) (columns []sql.Column, err error) {
	declared := make([]sql.Parameter, len(parameterOIDs))
	for index, oid := range parameterOIDs {
		if declared[index], err = findParameterType(s.types, oid); err != nil {
			return nil, err
		}
	}
	query, isSelect := statement.(*sql.Select)
	catalog, release, err := s.executor.OpenCatalog(ctx, s.settings.newRequest(sql.Parsed{}, declared), query)
	if err != nil {
		return nil, err
	}
	defer release()
	environment := sql.Environment{
		Catalog: catalog, Now: time.Now(), Zone: s.settings.getZone(), Parameters: declared, System: pgcatalog.New(ctx, s.executor.ListTables, s.settings, nil),
	}
	ctx = memory.WithReservation(ctx, s.memory.results) // It covers the folded constants, until trimMemory returns them.
	var inferred []sql.Parameter
	if isSelect {
		columns, inferred, err = sql.Describe(ctx, query, environment)
	} else {
		inferred, err = sql.DescribeInsert(ctx, statement.(*sql.Insert), environment)
	}
	for index, parameter := range inferred {
		if declared[index].Type == sql.Unknown {
			parameterOIDs[index] = getParameterOID(s.types, parameter)
		}
	}
	return columns, err
}

func (s *session) handleBind(ctx context.Context, message *pgproto3.Bind) error {
	statement, err := s.findStatement(message.PreparedStatement)
	if err != nil {
		return err
	}
	if len(message.Parameters) != len(statement.parameterOIDs) || !hasFormatCount(message.ParameterFormatCodes, len(message.Parameters)) {
		return newStateError(protocolViolation, "bind message supplies %d parameters in %d formats, but prepared statement %q requires %d",
			len(message.Parameters), len(message.ParameterFormatCodes), message.PreparedStatement, len(statement.parameterOIDs))
	}
	if s.isAborted() && (!statement.endsAbortedState || len(message.Parameters) > 0) {
		return errFailedTransaction
	}
	if message.DestinationPortal != "" && s.portals[message.DestinationPortal] != nil {
		return newStateError(duplicatePortal, "portal %q already exists", message.DestinationPortal)
	}
	if delete(s.portals, message.DestinationPortal); len(s.portals) == MaxPortals {
		return newStateError(programLimitExceeded, "the session already has %d portals", MaxPortals)
	}
	if slices.ContainsFunc(statement.parameterOIDs, isUndeclared) {
		if err := s.describeStatement(ctx, statement); err != nil {
			return err
		}
	}
	bound := &portal{statement: statement, formats: slices.Clone(message.ResultFormatCodes), bindSettings: s.settings}
	if s.transaction != nil {
		bound.savepointCount = len(s.transaction.savepoints)
	}
	if bound.parsed, err = s.parsePreparedText(ctx, statement.text); err != nil {
		return err
	}
	for index, data := range message.Parameters {
		if err := s.appendParameter(ctx, bound, statement.parameterOIDs[index], getFormat(message.ParameterFormatCodes, index), data); err != nil {
			return fmt.Errorf("parameter $%d: %w", index+1, err)
		}
	}
	s.portals[message.DestinationPortal] = bound
	s.backend.Send(&pgproto3.BindComplete{})
	return nil
}

// appendParameter decodes the next parameter of bound once there is memory for it.
func (s *session) appendParameter(ctx context.Context, bound *portal, oid uint32, format int16, data []byte) error {
	byteCount := estimateParameterMemory(s.types, oid, format, data)
	if err := s.memory.statements.Grow(ctx, byteCount); err != nil {
		return err
	}
	parameter, err := decodeParameter(s.types, oid, format, data)
	bound.parameters, bound.parameterBytes = append(bound.parameters, parameter), bound.parameterBytes+byteCount
	return err
}
