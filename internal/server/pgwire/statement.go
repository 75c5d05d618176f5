package pgwire

import (
	"context"
	"strconv"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// transaction is a transaction block. It isolates nothing and scopes only settings.
type transaction struct {
	// The settings that ROLLBACK and COMMIT leave. SET LOCAL changes neither.
	onRollback, onCommit settings
	hasChangedSchema     bool
}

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
	case *sql.AddColumn:
		return "ALTER TABLE"
	case *sql.Set:
		return "SET"
	case *sql.Transaction:
		return statement.Tag
	case *sql.Deallocate:
		return "DEALLOCATE"
	}
	return "SHOW"
}

func (s *session) runStatement(ctx context.Context, parsed sql.Parsed, parameters []sql.Parameter) (*Result, error) {
	switch statement := parsed.Statement.(type) {
	case *sql.Set:
		return &Result{}, s.applySet(statement)
	case *sql.Show:
		definition, err := findSetting(statement.Name)
		return newTextResult([]string{definition.name}, [][]string{{s.settings[definition.name]}}), err
	case *sql.Transaction:
		s.applyTransaction(statement.Tag)
		return &Result{}, nil
	case *sql.Deallocate:
		if statement.Name == "" {
			clear(s.statements)
		}
		delete(s.statements, statement.Name)
		return &Result{}, nil
	}
	result, err := s.executor.Execute(ctx, s.settings.newRequest(parsed, parameters))
	if err != nil {
		return nil, err
	}
	if s.transaction != nil && !returnsRows(parsed.Statement) {
		s.transaction.hasChangedSchema = true
	}
	if result.Notice != "" {
		s.sendNotice("NOTICE", result.Notice)
	}
	return result, nil
}

func (s *session) applySet(statement *sql.Set) error {
	changed, err := s.settings.apply(statement, s.initialSettings)
	switch {
	case err != nil:
		return err
	case s.transaction == nil && statement.IsLocal:
		s.sendNotice("WARNING", "SET LOCAL has no effect outside a transaction block")
		return nil
	case s.transaction != nil && !statement.IsLocal:
		s.transaction.onCommit, err = s.transaction.onCommit.apply(statement, s.initialSettings)
	}
	s.settings = changed
	return err
}

func (s *session) applyTransaction(tag string) {
	switch block := s.transaction; {
	case tag == "BEGIN" && block == nil:
		s.transaction = &transaction{onRollback: s.settings, onCommit: s.settings}
	case tag == "COMMIT" && block != nil:
		s.settings, s.transaction = block.onCommit, nil
	case tag == "ROLLBACK" && block != nil:
		s.settings, s.transaction = block.onRollback, nil
		if block.hasChangedSchema {
			s.sendNotice("WARNING", "CREATE, ALTER and DROP took effect at once and were not rolled back")
		}
	}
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
