package sql

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// BindGeneration returns the expression of a generated column of table. Its inputs are column IDs.
// The catalog stores the SQL text, which is the format least likely to change between releases.
//
// It reserves no memory, which CheckGeneration has done once. So an error is one of the expression, unless ctx has ended.
func BindGeneration(ctx context.Context, table *schema.Table, column schema.Column) (*expression.Node, error) {
	return bindGenerationIn(memory.WithReservation(ctx, nil), Environment{}, table, column)
}

// CheckGenerationLiterals returns an error if a generated column has a time literal whose value
// in the request's zone, or at the current time, is not the one that BindGeneration reads: in UTC and without a clock.
func CheckGenerationLiterals(ctx context.Context, table *schema.Table, column schema.Column, zone calendar.Zone, now time.Time) error {
	if column.GeneratedAs == "" {
		return nil
	}
	stored, storedErr := BindGeneration(ctx, table, column)
	requested, err := bindGenerationIn(ctx, Environment{Zone: zone, Now: now}, table, column)
	if err = cmp.Or(storedErr, err); err != nil || stored.Equal(requested) {
		return err
	}
	return newUnsupportedError("generated column %q: a time literal that depends on the session's time zone or on the clock is not supported: "+
		"write it with an offset or a zone, as in '2026-02-01 00:00 America/New_York'", column.Name)
}

func bindGenerationIn(ctx context.Context, environment Environment, table *schema.Table, column schema.Column) (*expression.Node, error) {
	node, err := syntax.ParseExpression(column.GeneratedAs)
	b := newBinder(ctx, environment)
	defer b.ReleaseConstants()
	// Workers bind the expression without a session, so the zone of this one must not make a name valid.
	if b.AcceptedFixedOffset = ""; column.AcceptsFixedOffsets {
		b.AcceptedFixedOffset = expression.AnyFixedOffset
	}
	b.Fail(err)
	s := &scope{binder: b, source: newTableRelation(table), clause: "a generation expression"}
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
		expression.IsNumberType(node.Type) && expression.IsNumberType(columnType) ||
		expression.IsTimeType(node.Type) && columnType == value.Date || node.Type == value.Inet && columnType == value.Cidr
}

// CheckGeneration returns an error if column is generated, but cannot be computed from the other columns of table.
func CheckGeneration(ctx context.Context, table *schema.Table, column schema.Column) error {
	if column.GeneratedAs == "" {
		return nil
	}
	if column.MaxLength > 0 || column.Precision > 0 {
		return newUnsupportedError("generated column %q of type %s is not supported: use %s", column.Name, column.FormatType(),
			map[value.Type]value.Type{value.Varchar: value.Text, value.Numeric: value.Numeric}[column.Type])
	}
	// Extents and retention rely on the time range of the records as they are written.
	if timeColumn, found := table.FindTimeColumn(); column.Type == value.Timestamp && (!found || timeColumn.Name == column.Name) {
		return newUnsupportedError("generated column %q is not supported as the table's time column, which is its first timestamptz column", column.Name)
	}
	_, err := bindGenerationIn(ctx, Environment{}, table, column)
	return err
}

// parserCheckTimeout bounds the checks of generated columns in one text. The parser has no request's timeout,
// and checks them only to give an error its position: the execution repeats the check.
const parserCheckTimeout = 100 * time.Millisecond

// newParserCheck returns CheckGeneration for the parser of one text.
func newParserCheck() func(*schema.Table, schema.Column) error {
	deadline := sync.OnceValue(func() time.Time { return time.Now().Add(parserCheckTimeout) })
	return func(table *schema.Table, column schema.Column) error {
		ctx, cancel := context.WithDeadline(context.Background(), deadline())
		defer cancel()
		if err := CheckGeneration(ctx, table, column); ctx.Err() == nil {
			return err
		}
		return nil
	}
}

// newPlanner returns a planner that completes query, which reads table.
func (b *binder) newPlanner(table *schema.Table, query *plan.Query) *planner {
	p := &planner{binder: b, Table: table, Retention: b.tables[table.ID].Retention, query: query, generations: map[schema.ColumnID]*expression.Node{}}
	for _, column := range table.Columns {
		if column.GeneratedAs == "" {
			continue
		}
		if generation, err := BindGeneration(b.ctx, table, column); err == nil {
			p.generations[column.ID] = generation
		}
		b.Fail(b.ctx.Err())
	}
	return p
}

// getGeneration returns the expression of a generated column. An earlier release may have accepted an expression
// that is refused now. That must fail only the queries that read the column.
func (p *planner) getGeneration(column schema.Column) *expression.Node {
	if generation := p.generations[column.ID]; generation != nil {
		return generation
	}
	_, err := BindGeneration(p.ctx, p.Table, column)
	p.Fail(fmt.Errorf("%w; an earlier release accepted this expression, so add a column with a valid one and query that", err))
	return expression.NewNull(column.Type)
}
