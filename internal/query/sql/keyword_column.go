package sql

import (
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// bindKeyword binds a function without parentheses, such as user, whose name is also valid for a column. column is the column or select item of that name, or nil.
// Whoever has such a column means it, whereas PostgreSQL calls the function, so neither is chosen silently.
func (s *scope) bindKeyword(node *syntax.Node, column *expression.Node) *expression.Node {
	// Describe does not know whether the request has a receipt, so it leaves the refusal to the execution.
	if column != nil && (s.PrefersColumns || s.inferredTypes != nil) {
		return column
	}
	result := s.bindCall(&syntax.Node{Kind: syntax.Call, Name: node.Name})
	if column != nil && !column.Equal(result) {
		return s.Fail(node.Location.WrapError(newInvalidError(`%s is both a column and a function: write "%[1]s" for the column`, node.Name)))
	}
	return result
}
