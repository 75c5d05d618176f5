package pgwire

import (
	"context"
	"strconv"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// returnsRows reports whether statement has a result set. Such a statement has no side effect.
func returnsRows(statement sql.Statement) bool {
	switch statement.(type) {
	case *sql.Select, *sql.Explain, *sql.ShowTables, *sql.ShowColumns, *sql.Show:
		return true
	}
	return false
}

func getCommandTag(statement sql.Statement, rowCount int) string {
	switch statement := statement.(type) {
	case *sql.Select:
		return "SELECT " + strconv.Itoa(rowCount)
	case *sql.Explain:
		return "EXPLAIN"
	case *sql.CreateTable:
		return "CREATE TABLE"
	case *sql.DropTable:
		return "DROP TABLE"
	case *sql.CreateView:
		return "CREATE VIEW"
	case *sql.DropView:
		return "DROP VIEW"
	case *sql.Insert:
		return "INSERT 0 " + strconv.Itoa(len(statement.Rows))
	case *sql.AddColumn, *sql.DropColumn, *sql.SetReplicas, *sql.SetProjectionColumns:
		return "ALTER TABLE"
	case *sql.Set:
		if statement.IsReset {
			return "RESET"
		}
		return "SET"
	case *sql.Transaction:
		if statement.IsStartTransaction {
			return "START TRANSACTION"
		}
		return statement.Tag
	case *sql.Savepoint:
		return statement.Tag
	case *sql.Deallocate:
		if statement.Name == "" {
			return "DEALLOCATE ALL" // By this tag and the next, pgJDBC learns that its statements are gone.
		}
		return "DEALLOCATE"
	case *sql.DiscardAll:
		return "DISCARD ALL"
	case *sql.CloseAll:
		return "CLOSE CURSOR ALL"
	case *sql.Unlisten:
		return "UNLISTEN"
	}
	return "SHOW"
}

func (s *session) runStatement(ctx context.Context, portal *portal) (*Result, error) {
	block, parsed := s.ensureTransaction(), portal.parsed
	if statement, isTransaction := parsed.Statement.(*sql.Transaction); isTransaction {
		return s.applyTransaction(ctx, statement)
	}
	if statement, isSavepoint := parsed.Statement.(*sql.Savepoint); isSavepoint {
		return &Result{}, s.applySavepoint(ctx, statement)
	}
	if block.hasFailed {
		return nil, errFailedTransaction
	}
	if err := s.authorize(); err != nil {
		return nil, err
	}
	switch statement := parsed.Statement.(type) {
	case *sql.Set:
		return &Result{}, s.applySet(statement)
	case *sql.Show:
		definition, err := findSetting(statement.Name)
		return newTextResult([]string{definition.name}, [][]string{{s.settings[definition.name]}}), err
	case *sql.Deallocate:
		if statement.Name == "" {
			clear(s.statements)
		} else if _, err := s.findStatement(statement.Name); err != nil {
			return nil, err
		}
		delete(s.statements, statement.Name)
		return &Result{}, nil
	case *sql.CloseAll:
		clear(s.portals)
		return &Result{}, nil
	case *sql.DiscardAll:
		if block.isExplicit || block.isMultiStatement {
			const activeTransaction = "25001"
			return nil, newStateError(activeTransaction, "DISCARD ALL cannot run inside a transaction block")
		}
		clear(s.statements)
		clear(s.portals)
		return &Result{}, s.applySet(&sql.Set{Name: "all", IsDefault: true})
	case *sql.Unlisten: // No session listens.
		return &Result{}, nil
	}
	request := s.settings.newRequest(parsed, portal.parameters)
	if prepared := portal.statement; prepared != nil && prepared.literalZone.String() != request.Zone.String() {
		request.LiteralZone = &prepared.literalZone
	}
	switch {
	case block.schemaChange != nil:
		return nil, errAfterSchemaChange
	case returnsRows(parsed.Statement):
		return s.executeRequest(ctx, request)
	case s.settings[readOnlySetting] == "on":
		return nil, newStateError(readOnlyTransaction, "cannot execute %s in a read-only transaction", getCommandTag(parsed.Statement, 0))
	}
	block.schemaChange, block.schemaChangeBytes = &request, s.memory.statements.GetBytes()
	return &Result{}, nil
}

func (s *session) executeRequest(ctx context.Context, request Request) (*Result, error) {
	request.ResultMemory, request.Session = s.memory.results, s.describeSession()
	result, err := s.executor.Execute(ctx, request)
	if _, isQuery := request.Statement.(*sql.Select); isQuery && err == nil && request.Session.TerminatedIDs != nil { // EXPLAIN may evaluate a call too.
		s.terminatePeers(request.Session.TerminatedIDs)
	}
	if err == nil && result.Notice != "" {
		s.sendNotice("NOTICE", result.Notice)
	}
	return result, err
}

func newTextResult(columnNames []string, rows [][]string) *Result {
	result := &Result{}
	for _, name := range columnNames {
		result.Columns = append(result.Columns, sql.Column{Name: name, Type: value.Text})
	}
	for _, texts := range rows {
		cells := make([]value.Value, len(texts))
		for index, text := range texts {
			cells[index] = value.NewText(text)
		}
		result.Rows = append(result.Rows, cells)
	}
	return result
}
