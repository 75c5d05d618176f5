package sql

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// RowCondition hides the records of a table that do not satisfy it. The planner puts it first in the filter of every plan of
// that table, after all rewrites. It cannot fail, so by the rule of plan.DerivedColumn no error concerns a hidden record.
type RowCondition struct {
	// The inputs of node are column IDs.
	node *expression.Node
}

// BindRowCondition returns the condition that text states on table, or nil if it is always true.
// Nothing that a request can set affects its meaning: its literals are read in UTC.
func BindRowCondition(ctx context.Context, table *schema.Table, text string) (*RowCondition, error) {
	return bindRowConditionAt(ctx, time.Time{}, table, text)
}

// CheckRowConditionLiterals returns an error if a valid condition has a literal that depends on the clock, such as 'today'.
func CheckRowConditionLiterals(ctx context.Context, table *schema.Table, text string, now time.Time) error {
	stored, err := BindRowCondition(ctx, table, text)
	if err != nil {
		return err
	}
	current, err := bindRowConditionAt(ctx, now, table, text)
	if err != nil && (ctx.Err() != nil || errcode.Get(err) == errcode.Overloaded) {
		return err
	}
	if err == nil && (stored == nil) == (current == nil) && (stored == nil || stored.node.Equal(current.node)) {
		return nil
	}
	return newUnsupportedError("a time literal that depends on the clock is not supported in a row condition")
}

func bindRowConditionAt(ctx context.Context, now time.Time, table *schema.Table, text string) (*RowCondition, error) {
	written, err := syntax.ParseExpression(text)
	if err != nil {
		return nil, err
	} else if containsWrittenNode(written, func(node *syntax.Node) bool { return node.Kind == syntax.Subquery }) {
		return nil, newUnsupportedError("a subquery is not supported in a row condition: list its values")
	}
	b := newBinder(ctx, Environment{Now: now})
	defer b.ReleaseConstants()
	b.tables[table.ID] = &Table{Schema: table}
	node := (&scope{binder: b, source: newTableRelation(table), clause: "a row condition"}).bindCondition(written)
	switch {
	case b.Err != nil:
		return nil, b.Err
	case b.UsesSession || node.IsLocal():
		return nil, newUnsupportedError("a row condition must not depend on the clock or on the session's time zone")
	case b.newPlanner(table, &plan.Query{}).canConditionFail(node):
		return nil, newUnsupportedError("a row condition must not be able to fail, as a cast of text or a division by a column can, " +
			"because its error would reveal a hidden row")
	case b.Err != nil || node.Equal(expression.NewBoolean(true)):
		return nil, b.Err
	}
	return &RowCondition{node: node}, nil
}

// ListColumns returns the ascending IDs of the columns that c, which may be nil, reads.
func (c *RowCondition) ListColumns() []schema.ColumnID {
	if c == nil {
		return nil
	}
	return slices.Sorted(slices.Values(mapSlice(c.node.ListInputs(), func(input *expression.Node) schema.ColumnID { return schema.ColumnID(input.Input) })))
}

// prependRowCondition returns the conjuncts of the table's row condition, followed by conditions.
func (p *planner) prependRowCondition(conditions []*expression.Node) []*expression.Node {
	if condition := p.tables[p.Table.ID].RowCondition; condition != nil {
		return slices.Concat(listConjuncts(condition.node), conditions)
	}
	return conditions
}

// estimateRecordCount returns the size of table for the choice of a join's lookup, whose other side is other, which may be nil.
// That choice shows in EXPLAIN, in the order of rows and in refusals, so it must not depend on the number of hidden records.
func (b *binder) estimateRecordCount(table, other *Table) uint64 {
	isRestrictedLog := func(table *Table) bool {
		if table == nil || table.RowCondition == nil {
			return false
		}
		_, hasTimeColumn := table.Schema.FindTimeColumn()
		return hasTimeColumn
	}
	switch {
	case table.RowCondition == nil && table == b.resizedTable:
		return math.MaxInt64
	case table.RowCondition == nil:
		return table.countRecords()
	case other == nil, other == table, isRestrictedLog(table) && !isRestrictedLog(other):
		return plan.MaxLookupRows // A log counts as larger than any lookup, which saves the usual join a count of its records.
	case table == b.resizedTable:
		return 1
	case table.IsPartial:
		return plan.MaxLookupRows
	case !isRestrictedLog(table) && isRestrictedLog(other) && table.countRecords()+1 < plan.MaxLookupRows:
		return 1 // The visible records are at most as many, and so give the same choice.
	}
	return max(1, b.countVisibleRecords(table))
}

// countVisibleRecords returns 0 in a dry run. Its plan is no subquery of the statement, whose window it must not widen.
func (b *binder) countVisibleRecords(table *Table) uint64 {
	recordCount, isKnown := b.visibleRecordCounts[table.Schema.ID]
	if isKnown || b.isDryRun || b.Err != nil {
		return recordCount
	}
	p := b.newPlanner(table.Schema, &plan.Query{Table: table.Schema.ID, Aggregates: []plan.Aggregate{{Function: plan.Count}}})
	p.planFilter(nil)
	if timeColumn, found := table.Schema.FindTimeColumn(); found {
		p.hideExpiredRecords(plan.Column{ID: timeColumn.ID, Type: value.Timestamp})
	}
	p.query.Window = nil // The condition may name an expired period.
	rows, err := b.RunSubquery(b.ctx, p.query)
	if b.Fail(err); err == nil {
		b.visibleRecordCounts[table.Schema.ID] = uint64(rows[0][0].Key.Int())
	}
	return b.visibleRecordCounts[table.Schema.ID]
}
