// Package sql compiles a subset of PostgreSQL's dialect. Whatever lies outside the subset is an error that names it.
//
// Parse turns text into a Statement. Bind then takes a SELECT through four stages:
//
//  1. The binder turns the statement into a relation: a list of steps, such as filters and groupings, on one table's records.
//     A view is the relation of its query, and a join adds steps and expressions that search a lookup, so the later stages need not know either.
//  2. The binder runs each subquery whose value shapes that relation. Before the first, a dry pass checks the whole statement.
//  3. The planner moves the leading steps into the scan, as predicates on stored columns where it can and as derived
//     columns elsewhere. It groups before a join where that pays, and recognizes which groups the result depends on.
//  4. The retention check refuses a plan that names a period of which a part has expired.
package sql

import (
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// Parse parses exactly one statement, with an optional trailing semicolon.
func Parse(text string) (syntax.Statement, error) {
	statements, err := ParseAll(text)
	if err != nil {
		return nil, err
	}
	if len(statements) != 1 {
		return nil, errcode.New(errcode.SyntaxError, "expected one SQL statement, found %d", len(statements))
	}
	return statements[0].Statement, nil
}

// ParseAll parses any number of statements separated by semicolons.
func ParseAll(text string) ([]syntax.Parsed, error) { return syntax.ParseAll(text, newParserCheck()) }

// MaxTextBytes is the largest text that Parse and ParseAll accept.
const MaxTextBytes = syntax.MaxTextBytes

// GetErrorPosition returns the 1-based position, in characters of the SQL text, that err is about, or 0.
func GetErrorPosition(err error) int { return syntax.GetErrorPosition(err) }

// Parsed is a statement with its own part of the SQL text.
type Parsed = syntax.Parsed

// Statement and its implementations are documented in package syntax, whose expression trees concern only the binder.
//
//nolint:revive // An alias needs no second comment.
type (
	Statement   = syntax.Statement
	Select      = syntax.Select
	Explain     = syntax.Explain
	CreateTable = syntax.CreateTable
	CreateView  = syntax.CreateView
	DropView    = syntax.DropView
	DropColumn  = syntax.DropColumn
	Insert      = syntax.Insert
	DropTable   = syntax.DropTable
	AddColumn   = syntax.AddColumn
	SetReplicas = syntax.SetReplicas
	ShowTables  = syntax.ShowTables
	ShowColumns = syntax.ShowColumns
	Set         = syntax.Set
	Show        = syntax.Show
	Transaction = syntax.Transaction

	SetProjectionColumns = syntax.SetProjectionColumns
	Savepoint            = syntax.Savepoint
	CloseAll             = syntax.CloseAll
	DiscardAll           = syntax.DiscardAll
	Unlisten             = syntax.Unlisten
	Deallocate           = syntax.Deallocate
)
