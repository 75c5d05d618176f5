package pgwire

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// psql implements \dt and \d as queries on pg_catalog, which does not exist here.
// This file recognizes those queries by their select lists and answers them directly.

// catalogAnswer answers a query, given the tables that its conditions select.
type catalogAnswer func(tables []*schema.Table, text string) *Result

// emptyQueryPrefixes start the queries for policies, statistics, publications and inheritance, which no table has.
var emptyQueryPrefixes = []string{"SELECT pol.polname,", "SELECT oid, stxrelid", "SELECT pubname\n", "SELECT c.oid::pg_catalog.regclass"}

// findCatalogQuery returns nil unless text is one of psql's queries.
func findCatalogQuery(text string) catalogAnswer {
	startsWith := func(prefix string) bool { return strings.HasPrefix(text, prefix) }
	switch {
	case !strings.Contains(text, "FROM pg_catalog.pg_"):
		return nil
	case startsWith(`SELECT n.nspname as "Schema",` + "\n" + `  c.relname as "Name",`):
		return listRelations
	case startsWith("SELECT c.oid,\n  n.nspname,"):
		return listOIDs
	case startsWith("SELECT c.relchecks,"):
		return describeRelation
	case startsWith("SELECT a.attname,"):
		return listAttributes
	case slices.ContainsFunc(emptyQueryPrefixes, startsWith):
		return func([]*schema.Table, string) *Result { return newTextResult([]string{"name"}, nil) }
	}
	return nil
}

func answerCatalogQuery(ctx context.Context, executor Executor, answer catalogAnswer, text string) (*Result, error) {
	tables, err := executor.ListTables(ctx)
	if err != nil {
		return nil, err
	}
	namePattern, err := regexp.Compile(findLiteralAfter(text, "c.relname OPERATOR(pg_catalog.~) "))
	if err != nil {
		return nil, newStateError(invalidValue, "invalid table name pattern: %v", err)
	}
	oid := findLiteralAfter(text, "c.oid = ") + findLiteralAfter(text, "a.attrelid = ")
	return answer(slices.DeleteFunc(slices.Clone(tables), func(table *schema.Table) bool {
		return !namePattern.MatchString(table.Name) || oid != "" && oid != formatOID(table)
	}), text), nil
}

// findLiteralAfter returns the first quoted literal that directly follows prefix, or "".
func findLiteralAfter(text, prefix string) string {
	_, rest, _ := strings.Cut(text, prefix+"'")
	literal, _, _ := strings.Cut(rest, "'")
	return literal
}

func formatOID(table *schema.Table) string { return strconv.FormatUint(uint64(table.ID), 10) }

func listRelations(tables []*schema.Table, text string) *Result {
	var rows [][]string
	for _, table := range tables {
		if strings.Contains(text, "c.relkind IN ('r'") { // Not \dv or \di.
			rows = append(rows, []string{"public", table.Name, "table", "shardstat"})
		}
	}
	slices.SortFunc(rows, slices.Compare)
	return newTextResult([]string{"Schema", "Name", "Type", "Owner"}, rows)
}

func listOIDs(tables []*schema.Table, _ string) *Result {
	var rows [][]string
	for _, table := range tables {
		rows = append(rows, []string{formatOID(table), "public", table.Name})
	}
	return newTextResult([]string{"oid", "nspname", "relname"}, rows)
}

// describeRelation describes an ordinary table without constraints, indexes, rules or triggers.
func describeRelation(tables []*schema.Table, _ string) *Result {
	properties := []string{"0", "r", "f", "f", "f", "f", "f", "f", "f", "", "0", "", "p", "d", "columnar"}
	return newTextResult(make([]string, len(properties)), slices.Repeat([][]string{properties}, len(tables)))
}

// listAttributes returns each column's name and type, and NULL for most of the other properties that \d+ shows.
func listAttributes(tables []*schema.Table, _ string) *Result {
	const propertyCount, storageIndex = 11, 7
	result := newTextResult(make([]string, propertyCount), nil)
	for _, table := range tables {
		for _, column := range table.Columns {
			cells := make([]value.Value, propertyCount)
			cells[0], cells[1] = value.NewText(column.Name), value.NewText(column.Type.String())
			cells[storageIndex] = value.New("p") // Plain.
			result.Rows = append(result.Rows, cells)
		}
	}
	return result
}
