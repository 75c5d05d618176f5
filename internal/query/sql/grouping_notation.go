package sql

import (
	"slices"
	"strings"
)

// The parser gives some notations one syntax tree that PostgreSQL keeps apart, such as x IS NOT NULL and NOT (x IS NULL).
// Only expressions with the same keywords and operators are certain to be one key of grouping sets.

// isSameNotation is isSameSyntax for expressions that must also have the same keywords and operators.
func isSameNotation(a, b *syntaxNode) bool {
	return isSameSyntax(a, b) && slices.Equal(listNotations(a), listNotations(b))
}

// listNotations returns the keywords and operators of each operation within node, except for casts.
func listNotations(node *syntaxNode) []string {
	notations := slices.Concat(mapSlice(node.operands, listNotations)...)
	if len(node.operands) == 0 || normalizeCast(node).kind == cast {
		return notations
	}
	return append(notations, strings.Join(listOwnTokens(node), " "))
}

// listOwnTokens returns the tokens of node that are outside of its operands, except for parentheses.
func listOwnTokens(node *syntaxNode) (texts []string) {
	operandEnds := map[int]int{} // Both the start and the end are offsets in the text of node.
	for _, operand := range node.operands {
		operandEnds[operand.location.start-node.location.start] = operand.location.end - node.location.start
	}
	l := lexer{source: node.location.getText()}
	for {
		switch next, err := l.readToken(); {
		case err != nil || next.kind == endToken:
			return texts
		case operandEnds[next.start] > next.start:
			l.offset = min(operandEnds[next.start], len(l.source))
		case next.kind != symbolToken || next.text != "(" && next.text != ")":
			texts = append(texts, next.text)
		}
	}
}

// reparseNode parses the text of node. The result differs from node if a larger expression only implies it, as x IS NOT NULL does x IS NULL.
func reparseNode(node *syntaxNode) *syntaxNode {
	p := parser{lexer: lexer{source: node.location.getText()}}
	p.advance()
	return p.parseExpression()
}
