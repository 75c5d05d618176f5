package sql

import "strings"

// maxValueListLength is the most elements of an IN list or an array.
const maxValueListLength = 100_000

// The functions below follow PostgreSQL's operator precedence, loosest first.

func (p *parser) parseExpression() *expression {
	p.depth++
	defer func() { p.depth-- }()
	p.checkNesting(p.depth)
	return p.parseJunction(disjunction, "or", func() *expression { return p.parseJunction(conjunction, "and", p.parseNegation) })
}

func (p *parser) parseJunction(kind expressionKind, keyword string, parseOperand func() *expression) *expression {
	start := p.token.start
	first := parseOperand()
	if !p.isAt(keyword) {
		return first
	}
	operands := []*expression{first}
	for p.accept(keyword) {
		operands = append(operands, parseOperand())
	}
	return p.newNode(start, kind, "", operands...)
}

func (p *parser) parseNegation() *expression {
	start, negationCount := p.token.start, 0
	for p.accept("not") {
		negationCount++
	}
	node := p.parseNullTest()
	for range min(negationCount, MaxNesting+1) {
		node = p.newNode(start, negation, "", node)
	}
	return node
}

func (p *parser) parseNullTest() *expression {
	start := p.token.start
	node := p.parseComparison()
	switch {
	case p.accept("is", "null"), p.accept("isnull"):
		return p.newNode(start, nullTest, "", node)
	case p.accept("is", "not", "null"), p.accept("notnull"):
		return p.newNode(start, negation, "", p.newNode(start, nullTest, "", node))
	case p.accept("is"):
		p.accept("not")
		p.failUnsupported("IS [NOT] " + strings.ToUpper(p.token.text))
	}
	return node
}

func (p *parser) parseComparison() *expression {
	start := p.token.start
	left := p.parseMembership()
	if !p.isAt("=", "<>", "<", "<=", ">", ">=") {
		return left
	}
	operator := p.advance().text
	if !p.isAt("any", "some", "all") {
		return p.newNode(start, comparison, operator, left, p.parseMembership())
	}
	isAll := p.advance().text == "all"
	p.expect("(")
	elements := p.parseExpression()
	p.expect(")")
	if isAll {
		return p.newNode(start, negation, "", p.newNode(start, anyElement, negateOperator(operator), left, elements))
	}
	return p.newNode(start, anyElement, operator, left, elements)
}

// parseMembership parses [NOT] BETWEEN, [NOT] IN and [NOT] LIKE.
func (p *parser) parseMembership() *expression {
	start := p.token.start
	node := p.parseSum()
	isNegated := p.accept("not")
	switch {
	case p.accept("between"):
		if p.isAt("symmetric") {
			p.failUnsupported("BETWEEN SYMMETRIC")
		}
		lower := p.parseSum()
		p.expect("and")
		upper := p.parseSum()
		node = p.newNode(start, conjunction, "",
			p.newNode(start, comparison, ">=", node, lower), p.newNode(start, comparison, "<=", node, upper))
	case p.accept("in"):
		p.expect("(")
		elements := parseList(p, maxValueListLength, p.parseExpression)
		p.expect(")")
		node = p.newNode(start, anyElement, "=", node, p.newNode(start, array, "", elements...))
	case p.accept("like"):
		operands := []*expression{node, p.parseSum()}
		if p.accept("escape") {
			operands = append(operands, p.parseSum())
		}
		node = p.newNode(start, patternMatch, "", operands...)
	case isNegated:
		p.failExpected("BETWEEN, IN or LIKE")
	}
	if isNegated {
		return p.newNode(start, negation, "", node)
	}
	return node
}

func (p *parser) parseSum() *expression {
	return p.parseArithmetic(func() *expression { return p.parseArithmetic(p.parseAtTimeZone, "*", "/") }, "+", "-")
}

func (p *parser) parseArithmetic(parseOperand func() *expression, operators ...string) *expression {
	start := p.token.start
	node := parseOperand()
	for p.isAt(operators...) {
		operator := p.advance().text
		node = p.newNode(start, arithmetic, operator, node, parseOperand())
	}
	return node
}

func (p *parser) parseAtTimeZone() *expression {
	start := p.token.start
	node := p.parseSigned()
	for {
		if p.accept("at", "time", "zone") {
			node = p.newNode(start, call, "timezone", p.parseSigned(), node)
		} else if !p.acceptCollation() {
			return node
		}
	}
}

func (p *parser) parseSigned() *expression {
	start, isNegative := p.token.start, false
	for p.isAt("+", "-") {
		isNegative = isNegative != (p.advance().text == "-")
	}
	node := p.parsePrimary()
	for p.accept("::") {
		node = p.newCast(start, node, p.parseTypeName())
	}
	if isNegative {
		return p.newNode(start, arithmetic, "*", p.newNode(start, numberLiteral, "-1"), node)
	}
	return node
}

// newNode returns a node whose source runs from start to the last consumed token.
func (p *parser) newNode(start int, kind expressionKind, name string, operands ...*expression) *expression {
	node := &expression{kind: kind, name: name, operands: operands, source: p.getSourceSince(start)}
	node.hasColumn, node.hasAggregate = kind == columnReference || kind == star, node.isAggregate()
	for _, operand := range operands {
		node.height = max(node.height, operand.height+1)
		node.hasColumn = node.hasColumn || operand.hasColumn
		node.hasAggregate = node.hasAggregate || operand.hasAggregate
	}
	p.checkNesting(node.height)
	return node
}

// negateOperator returns the comparison that is false exactly when operator is true.
func negateOperator(operator string) string {
	return map[string]string{"=": "<>", "<>": "=", "<": ">=", ">=": "<", ">": "<=", "<=": ">"}[operator]
}
