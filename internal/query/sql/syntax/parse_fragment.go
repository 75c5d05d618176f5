package syntax

import "strconv"

// These functions read parts of a text again, for the checks that depend on how an expression is spelled.

// ParseExpression parses the expression at the start of text. The node is not nil after an error either.
func ParseExpression(text string) (*Node, error) {
	p := parser{lexer: lexer{source: text}}
	p.advance()
	node := p.parseExpression()
	if p.token.kind != endToken {
		p.failExpected("the end of the expression")
	}
	return node, p.err
}

// IsWrittenAsKeywordCall reports whether the text of the node starts with keyword, without quotes or a schema, and a parenthesis.
func (n *Node) IsWrittenAsKeywordCall(keyword string) bool {
	p := parser{lexer: lexer{source: n.Location.GetText()}}
	p.advance()
	return p.isAtSequence(keyword, "(")
}

// ListOwnTokens returns the tokens of node that are outside of its operands, except for parentheses.
func ListOwnTokens(node *Node) (texts []string) {
	operandEnds := map[int]int{} // Both the start and the end are offsets in the text of node.
	for _, operand := range node.Operands {
		operandEnds[operand.Location.Start-node.Location.Start] = operand.Location.End - node.Location.Start
	}
	l := lexer{source: node.Location.GetText()}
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

// ParameterUse is one $n in the SQL text.
type ParameterUse struct{ Offset, Number int }

// ListParameterUses returns the uses in the order of source.
func ListParameterUses(source string) (uses []ParameterUse) {
	l := lexer{source: source}
	for next, err := l.readToken(); err == nil && next.kind != endToken; next, err = l.readToken() {
		if next.kind == parameterToken {
			number, _ := strconv.Atoi(next.text) // The parser has checked it.
			uses = append(uses, ParameterUse{Offset: next.start, Number: number})
		}
	}
	return uses
}
