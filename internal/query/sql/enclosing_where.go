package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// conditionBinder returns conjuncts that enclosing queries apply to each row of a subquery or view with the given columns.
// It omits those that read a column whose node is nil.
type conditionBinder func(columns []namedColumn) []*expression.Node

// enclosingWhere makes those conjuncts available to the joins of that subquery. Its zero value has none.
type enclosingWhere struct {
	bindOnOutputs conditionBinder
	items         []syntax.SelectItem
	// isPartOfFrom is set for a side of a join, and mergedNames has the USING columns of the joins that contain that side.
	isPartOfFrom bool
	mergedNames  []string
}

// newEnclosingWhere returns the zero value unless each row of query depends on only one row of its FROM clause.
func newEnclosingWhere(query *Select, bindOnOutputs conditionBinder) enclosingWhere {
	if bindOnOutputs == nil || query.IsDistinct || query.Limit != nil || !hasRowForEachMatch(query) {
		return enclosingWhere{}
	}
	return enclosingWhere{bindOnOutputs: bindOnOutputs, items: query.Items}
}

func (e enclosingWhere) passToSide(clause *syntax.JoinClause, isNullable bool) enclosingWhere {
	if isNullable {
		return enclosingWhere{}
	}
	e.isPartOfFrom, e.mergedNames = true, slices.Concat(e.mergedNames, clause.UsingColumns)
	return e
}

// bindEnclosing returns the conjuncts of e that read only select items which are plain references to columns, those of an item of FROM.
func (b *binder) bindEnclosing(e enclosingWhere, columns []namedColumn) []*expression.Node {
	if e.bindOnOutputs == nil {
		return nil
	}
	var outputs []namedColumn
	for _, item := range e.items {
		node := item.Node
		switch {
		case node.Kind == syntax.Star && e.isPartOfFrom: // The positions of the outputs are unknown.
			return nil
		case node.Kind == syntax.Star:
			for _, column := range columns {
				if column.isVisibleAs(node.Qualifier) {
					outputs = append(outputs, namedColumn{name: column.name, node: column.node})
				}
			}
		case node.Kind != syntax.ColumnReference, node.IsBareName() && slices.Contains(e.mergedNames, node.Name):
			outputs = append(outputs, namedColumn{name: item.GetColumnName()})
		default:
			outputs = append(outputs, namedColumn{name: item.GetColumnName(), node: b.findColumn(&relation{columns: columns}, node)})
		}
	}
	return e.bindOnOutputs(outputs)
}

// newConditionBinder returns the conditionBinder of item, to which where applies. It is nil in a pass that only checks names and types.
func (b *binder) newConditionBinder(item *syntax.FromItem, where whereClause) conditionBinder {
	if b.plansNothing || len(where.offered) == 0 && where.enclosing.bindOnOutputs == nil {
		return nil
	}
	literalZone, literalTime := b.Builder.LiteralZone, b.Builder.Now
	return func(columns []namedColumn) []*expression.Node {
		innerZone, innerTime := b.Builder.LiteralZone, b.Builder.Now // A view has its own.
		b.Builder.LiteralZone, b.Builder.Now = literalZone, literalTime
		defer func() { b.Builder.LiteralZone, b.Builder.Now = innerZone, innerTime }()
		applyAliases(item, columns)
		_, conjuncts := b.bindOffered(where, &relation{columns: columns})
		return append(conjuncts, b.bindEnclosing(where.enclosing, columns)...)
	}
}
