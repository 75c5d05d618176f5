package sql

import "github.com/shardstat/shardstat/internal/query/expression"

// keywordFunctions lists, padded with spaces, the functions without parentheses whose names are valid names of columns.
const keywordFunctions = " current_catalog current_schema current_user localtime session_user user "

// bindKeyword binds one of keywordFunctions. column is the column or select item of that name, or nil.
// Whoever has such a column means it, whereas PostgreSQL calls the function, so neither is chosen silently.
func (s *scope) bindKeyword(node *syntaxNode, column *expression.Node) *expression.Node {
	// Describe does not know whether the request has a receipt, so it leaves the refusal to the execution.
	if column != nil && (s.PrefersColumns || s.inferredTypes != nil) {
		return column
	}
	result := s.bindCall(&syntaxNode{kind: call, name: node.name})
	if column != nil && !column.Equal(result) {
		return s.Fail(node.location.wrapError(newInvalidError(`%s is both a column and a function: write "%[1]s" for the column`, node.name)))
	}
	return result
}
