package syntax

import (
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/query/expression"
)

// maxValueListLength is the most elements of an IN list, an array, VALUES or CASE.
const maxValueListLength = 100_000

// The functions below follow PostgreSQL's operator precedence, loosest first.

func (p *parser) parseExpression() *Node {
	defer p.enterLevel()()
	return p.parseJunction(expression.Or, func() *Node { return p.parseJunction(expression.And, p.parseNegation) })
}

func (p *parser) parseJunction(keyword string, parseOperand func() *Node) *Node {
	start := p.token.start
	operands := []*Node{parseOperand()}
	for p.accept(keyword) {
		operands = append(operands, parseOperand())
	}
	if len(operands) == 1 {
		return operands[0]
	}
	// As in PostgreSQL, (a AND b) AND c is a AND b AND c. That decides which keys of grouping sets it reads.
	if first := operands[0]; first.IsCall(keyword) && first.Collation == "" && slices.Contains(ListOwnTokens(first), keyword) {
		operands = slices.Concat(first.Operands, operands[1:])
	}
	return p.newNode(start, Call, keyword, operands...)
}

func (p *parser) parseNegation() *Node {
	start := p.token.start
	if !p.accept("not") {
		return p.parseTest()
	}
	defer p.enterLevel()()
	return p.negateIf(true, start, p.parseNegation())
}

func (p *parser) negateIf(isNegated bool, start int, node *Node) *Node {
	if isNegated {
		return p.newNode(start, Call, expression.Not, node)
	}
	return node
}

// parseTest parses the forms of IS.
func (p *parser) parseTest() *Node {
	start := p.token.start
	node := p.parseComparison()
	for p.isAt("is", "isnull", "notnull") {
		keyword := p.advance().text
		switch isNegated := keyword == "notnull" || keyword == "is" && p.accept("not"); {
		case keyword != "is" || p.accept("null") || p.accept("unknown"):
			node = p.negateIf(isNegated, start, p.newNode(start, Call, expression.IsNull, node))
		case p.isAt("true", "false"):
			node = p.negateIf(!isNegated, start, p.newNode(start, Call, "is distinct from", node, p.parsePrimary()))
		case p.accept("distinct", "from"):
			node = p.negateIf(isNegated, start, p.newNode(start, Call, "is distinct from", node, p.parseComparison()))
		default:
			p.failExpected("NULL, TRUE, FALSE or DISTINCT FROM")
		}
	}
	return node
}

func (p *parser) parseComparison() *Node {
	start := p.token.start
	left := p.parseMembership()
	if !p.isAt("=", "<>", "<", "<=", ">", ">=") {
		return left
	}
	return p.parseRightOperand(start, p.advance().text, left, p.parseMembership)
}

// parseRightOperand parses what follows an operator: an operand, ANY (...) or ALL (...).
func (p *parser) parseRightOperand(start int, operator string, left *Node, parseOperand func() *Node) *Node {
	if !p.isAt("any", "some", "all") {
		return p.newOperator(start, operator, left, parseOperand())
	}
	isAll := p.advance().text == "all"
	elements, isSubquery := p.parseCandidates(func() []*Node {
		p.expect("(")
		defer p.expect(")")
		return []*Node{p.parseExpression()}
	})
	if isAll {
		operator = NegateOperator(operator)
	}
	node := p.newNode(start, Quantified, operator, left, elements[0])
	node.IsSubqueryComparison = isSubquery
	return p.negateIf(isAll, start, node)
}

// parseCandidates parses what follows IN, ANY or ALL: a subquery in any number of parentheses, or else what parseValues does.
func (p *parser) parseCandidates(parseValues func() []*Node) (elements []*Node, isSubquery bool) {
	if p.isAtSubquery() {
		return []*Node{p.parseSubquery(p.token.start, "array")}, true
	}
	elements = parseValues()
	if isSubquery = len(elements) == 1 && elements[0].Kind == Subquery && elements[0].Name == ""; isSubquery {
		elements[0].Name = "array"
	}
	return elements, isSubquery
}

// newOperator returns a binary operator. One that starts with "!" is the negation of the rest.
func (p *parser) newOperator(start int, operator string, left, right *Node) *Node {
	if left.IsCall(RowConstructor) && ContainsWord(" = <> < <= > >= ", operator) {
		return p.newRowComparison(start, operator, left, right)
	}
	operator, isNegated := strings.CutPrefix(operator, "!")
	return p.negateIf(isNegated, start, p.newNode(start, Call, operator, left, right))
}

// NegateOperator returns the operator that is false exactly when operator is true.
func NegateOperator(operator string) string {
	if negated, found := map[string]string{"=": "<>", "<>": "=", "<": ">=", ">=": "<", ">": "<=", "<=": ">"}[operator]; found {
		return negated
	}
	return strings.TrimPrefix("!"+operator, "!!")
}

// parseMembership parses [NOT] BETWEEN, [NOT] IN, [NOT] LIKE, [NOT] ILIKE and [NOT] SIMILAR TO.
func (p *parser) parseMembership() *Node {
	start := p.token.start
	node := p.parseOtherOperators()
	isNegated := p.accept("not")
	switch {
	case p.accept("between"):
		node = p.parseBetween(start, node)
	case p.accept("in"):
		elements, isSubquery := p.parseCandidates(func() []*Node { return p.parseExpressionList(maxValueListLength) })
		if isSubquery {
			node = p.newNode(start, Quantified, "=", node, elements[0])
			node.IsSubqueryComparison = true
		} else {
			node = p.newValueList(start, node, elements)
		}
	case p.isAt("like", "ilike"):
		operator := map[string]string{"like": expression.Like, "ilike": "~~*"}[p.advance().text]
		if isNegated {
			operator = NegateOperator(operator)
		}
		return p.parseRightOperand(start, operator, node, p.parseLikePattern)
	case p.accept("similar", "to"):
		node = p.newNode(start, Call, "~", node, p.newNode(start, Call, expression.SimilarPattern, p.parseOtherOperators()))
		if p.isAt("escape") {
			p.failUnsupported("SIMILAR TO with ESCAPE")
		}
	case isNegated:
		p.failExpected("BETWEEN, IN or LIKE")
	}
	return p.negateIf(isNegated, start, node)
}

func (p *parser) parseBetween(start int, operand *Node) *Node {
	isSymmetric := !p.accept("asymmetric") && p.accept("symmetric")
	lower := p.parseOtherOperators()
	p.expect("and")
	upper := p.parseOtherOperators()
	newRangeTest := func(lower, upper *Node) *Node {
		return p.newNode(start, Call, expression.And, p.newNode(start, Call, ">=", operand, lower), p.newNode(start, Call, "<=", operand, upper))
	}
	if isSymmetric {
		return p.newNode(start, Call, expression.Or, newRangeTest(lower, upper), newRangeTest(upper, lower))
	}
	return newRangeTest(lower, upper)
}

func (p *parser) parseLikePattern() *Node {
	start := p.token.start
	pattern := p.parseOtherOperators()
	if p.accept("escape") {
		return p.newNode(start, Call, "like_escape", pattern, p.parseOtherOperators())
	}
	return pattern
}

func (p *parser) isAtOtherOperator() bool {
	return p.token.kind == symbolToken && strings.Contains(operatorCharacters, p.token.text[:1]) &&
		!p.isAt("+", "-", "*", "/", "%", "^", "=", "<>", "<", "<=", ">", ">=")
}

// parseOtherOperators parses the operators that have no precedence of their own, such as || and ~.
func (p *parser) parseOtherOperators() *Node {
	start := p.token.start
	node := p.parseSum()
	for {
		var operator string
		switch {
		case p.isAtOtherOperator():
			operator = p.advance().text
		case p.accept("operator", "("):
			p.accept("pg_catalog", ".")
			if p.token.kind != symbolToken {
				p.failExpected("an operator")
			}
			operator = p.advance().text
			p.expect(")")
		default:
			return node
		}
		node = p.parseRightOperand(start, operator, node, p.parseSum)
	}
}

func (p *parser) parseSum() *Node {
	parsePower := func() *Node { return p.parseLeftAssociative(p.parseAtTimeZone, "^") }
	return p.parseLeftAssociative(func() *Node { return p.parseLeftAssociative(parsePower, "*", "/", "%") }, "+", "-")
}

func (p *parser) parseLeftAssociative(parseOperand func() *Node, operators ...string) *Node {
	start := p.token.start
	node := parseOperand()
	for p.isAt(operators...) {
		operator := p.advance().text
		node = p.newNode(start, Call, operator, node, parseOperand())
	}
	return node
}

func (p *parser) parseAtTimeZone() *Node {
	start := p.token.start
	node := p.parsePrefixed()
	for {
		switch {
		case p.accept("at", "time", "zone"):
			node = p.newFunctionCall(start, "timezone", p.parsePrefixed(), node)
		case p.isAt("collate"):
			node.Collation += p.parseCollation()
		default:
			return node
		}
	}
}

// parsePrefixed makes the minus sign of a number part of it, so that -2147483648 is an integer.
func (p *parser) parsePrefixed() *Node {
	start := p.token.start
	if !p.isAt("+", "-") && !p.isAtOtherOperator() {
		return p.parseSuffixed()
	}
	defer p.enterLevel()()
	if p.isAtOtherOperator() {
		return p.newNode(start, Call, p.advance().text, p.parseSum())
	}
	operator, operand := p.advance().text, p.parsePrefixed()
	if operator == "-" && operand.Kind == NumberLiteral {
		return p.newNode(start, NumberLiteral, strings.TrimPrefix("-"+operand.Name, "--"))
	}
	return p.newNode(start, Call, operator, operand)
}

// parseSuffixed parses casts and subscripts.
func (p *parser) parseSuffixed() *Node {
	start := p.token.start
	for node := p.parsePrimary(); ; {
		switch label := node.label; {
		case p.accept("::"):
			castType := p.parseTypeName()
			p.maybeParseIntervalUnit(node, castType)
			node = p.newCast(start, node, castType)
		case p.accept("["):
			node = p.parseSubscript(start, node)
			node.label = label
		default:
			return node
		}
	}
}

// parseSubscript parses a position or a slice, after its opening bracket.
func (p *parser) parseSubscript(start int, array *Node) *Node {
	parseBound := func(end, fallback string) *Node {
		if p.isAt(end) {
			return p.newNode(start, StringLiteral, fallback)
		}
		return p.parseExpression()
	}
	function, operands := "subscript", []*Node{array, parseBound(":", "1")}
	if p.accept(":") {
		function, operands = expression.Slice, append(operands, parseBound("]", "2147483647"))
	}
	if p.expect("]"); p.isAt("[") {
		p.failUnsupported("a subscript of a second dimension")
	}
	return p.newNode(start, Call, function, operands...)
}

// newNode returns a node whose source runs from start to the last consumed token.
func (p *parser) newNode(start int, kind Kind, name string, operands ...*Node) *Node {
	node := &Node{Kind: kind, Name: name, Operands: operands, Location: p.getLocationSince(start)}
	for _, operand := range operands {
		node.height = max(node.height, operand.height+1)
	}
	p.checkNesting(node.height)
	return node
}
