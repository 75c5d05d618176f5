package sql

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// BindGeneration returns the expression of a generated column of table. Its inputs are column IDs.
// The catalog stores the SQL text, which is the format least likely to change between releases.
func BindGeneration(table *schema.Table, column schema.Column) (*expression.Node, error) {
	return bindGenerationIn(Environment{}, table, column)
}

// CheckGenerationLiterals returns an error if a generated column has a time literal whose value
// in the request's zone, or at the current time, is not the one that BindGeneration reads: in UTC and without a clock.
func CheckGenerationLiterals(table *schema.Table, column schema.Column, zone calendar.Zone, now time.Time) error {
	if column.GeneratedAs == "" {
		return nil
	}
	stored, storedErr := BindGeneration(table, column)
	requested, err := bindGenerationIn(Environment{Zone: zone, Now: now}, table, column)
	if err = cmp.Or(storedErr, err); err != nil || stored.Equal(requested) {
		return err
	}
	return newUnsupportedError("generated column %q: a time literal that depends on the session's time zone or on the clock is not supported: "+
		"write it with an offset or a zone, as in '2026-02-01 00:00 America/New_York'", column.Name)
}

func bindGenerationIn(environment Environment, table *schema.Table, column schema.Column) (*expression.Node, error) {
	p := parser{lexer: lexer{source: column.GeneratedAs}, isStoredText: true}
	p.advance()
	node := p.parseExpression()
	b := newBinder(context.Background(), environment)
	if b.UsesVersion0, b.AcceptedFixedOffset = column.EvaluatorVersion == 0, ""; b.UsesVersion0 {
		b.AcceptedFixedOffset = expression.AnyFixedOffset
	}
	b.Fail(p.err)
	s := &scope{binder: b, source: newTableRelation(table), clause: "a generation expression", unifiesArrayElements: b.UsesVersion0}
	bound := s.bindExpression(node)
	if !isAssignable(bound, column.Type) {
		b.Fail(newInvalidError("the column has type %s, but its expression has type %s", column.Type, bound.Type))
	}
	bound = b.Cast(bound, column.Type)
	for _, other := range table.Columns {
		if other.GeneratedAs != "" && bound.Contains(func(part *expression.Node) bool { return part.Input == int(other.ID) }) {
			b.Fail(newInvalidError("its expression cannot use the generated column %q", other.Name))
		}
	}
	if b.UsesSession || bound.IsLocal() {
		b.Fail(newInvalidError("its expression is not immutable: it depends on the clock, the session's time zone or a subquery"))
	}
	if b.Err != nil {
		return nil, fmt.Errorf("generated column %q: %w", column.Name, b.Err)
	}
	return bound, nil
}

// isAssignable reports whether PostgreSQL stores node in a column of columnType without a cast.
func isAssignable(node *expression.Node, columnType value.Type) bool {
	common, found := expression.FindCommonType(node, expression.NewNull(columnType))
	return found && common == columnType || columnType == value.Text || columnType == value.Varchar ||
		expression.IsNumberType(node.Type) && expression.IsNumberType(columnType)
}

// CheckGeneration returns an error if column is generated, but cannot be computed from the other columns of table.
func CheckGeneration(table *schema.Table, column schema.Column) error {
	if column.GeneratedAs == "" {
		return nil
	}
	if column.MaxLength > 0 {
		return newUnsupportedError("generated column %q of type %s is not supported: use text", column.Name, column.FormatType())
	}
	// Extents and retention rely on the time range of the records as they are written.
	if timeColumn, found := table.FindTimeColumn(); column.Type == value.Timestamp && (!found || timeColumn.Name == column.Name) {
		return newUnsupportedError("generated column %q is not supported as the table's time column, which is its first timestamptz column", column.Name)
	}
	_, err := BindGeneration(table, column)
	return err
}

// bindGenerations returns the expression of each generated column, unless earlierError is set.
func bindGenerations(table *schema.Table, earlierError error) (generations map[schema.ColumnID]*expression.Node, err error) {
	generations, err = map[schema.ColumnID]*expression.Node{}, earlierError
	for _, column := range table.Columns {
		if column.GeneratedAs != "" && err == nil {
			generations[column.ID], err = BindGeneration(table, column)
		}
	}
	return generations, err
}
