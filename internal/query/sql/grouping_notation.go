package sql

import (
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// The parser gives some notations one syntax tree that PostgreSQL keeps apart, such as x IS NOT NULL and NOT (x IS NULL).
// Only expressions with the same keywords and operators are certain to be one key of grouping sets.

// isSameNotation is isSameSyntax for expressions that must also have the same keywords and operators.
func isSameNotation(a, b *syntax.Node) bool {
	return isSameSyntax(a, b) && slices.Equal(listNotations(a), listNotations(b))
}

// listNotations returns the keywords and operators of each operation within node, except for casts.
func listNotations(node *syntax.Node) []string {
	notations := slices.Concat(mapSlice(node.Operands, listNotations)...)
	if len(node.Operands) == 0 || normalizeCast(node).Kind == syntax.Cast {
		return notations
	}
	return append(notations, strings.Join(syntax.ListOwnTokens(node), " "))
}

// reparseNode parses the text of node. The result differs from node if a larger expression only implies it, as x IS NOT NULL does x IS NULL.
func reparseNode(node *syntax.Node) *syntax.Node {
	reparsed, _ := syntax.ParseExpression(node.Location.GetText()) // The statement has been parsed, so an error only means another tree.
	return reparsed
}
