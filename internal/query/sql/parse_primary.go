package sql

import (
	"strconv"
	"strings"
)

func (p *parser) parsePrimary() *expression {
	switch start := p.token.start; {
	case p.token.kind == stringToken:
		return p.newNode(start, stringLiteral, p.advance().text)
	case p.token.kind == numberToken:
		return p.newNode(start, numberLiteral, p.advance().text)
	case p.token.kind == parameterToken:
		return p.parseParameter()
	case p.isAt("true", "false"):
		return p.newNode(start, boolLiteral, p.advance().text)
	case p.accept("null"):
		return p.newNode(start, nullLiteral, "")
	case p.isAt("current_date", "current_timestamp", "localtimestamp"):
		return p.newNode(start, call, p.advance().text)
	case p.accept("("):
		node := p.parseExpression()
		p.expect(")")
		return node
	case p.accept("cast", "("):
		operand := p.parseExpression()
		p.expect("as")
		node := p.newCast(start, operand, p.parseTypeName())
		p.expect(")")
		return node
	case p.accept("array", "["):
		elements := parseList(p, maxValueListLength, p.parseExpression)
		p.expect("]")
		return p.newNode(start, array, "", elements...)
	case p.isAt("select", "exists"):
		p.failUnsupported("a subquery outside FROM")
	case p.isAtIdentifier():
		return p.parseNamed()
	}
	p.failExpected("an expression")
	return &expression{kind: nullLiteral}
}

func (p *parser) parseParameter() *expression {
	start := p.token.start
	node := p.newNode(start, parameter, p.advance().text)
	number, err := strconv.Atoi(node.name)
	if err != nil || number < 1 || number > MaxParameters {
		p.fail(newInvalidError("parameter %s is out of range: expected $1 to $%d", node, MaxParameters))
	}
	p.parameterCount = max(p.parameterCount, number)
	return node
}

// parseNamed parses what starts with an identifier: a typed literal, a call or a column.
func (p *parser) parseNamed() *expression {
	saved, start := *p, p.token.start
	if typeName := p.parseTypeName(); p.token.kind == stringToken {
		return p.parseTypedLiteral(start, typeName)
	}
	*p = saved
	qualifier, name := "", p.advance().text
	if p.accept(".") {
		if p.isAt("*") {
			p.failUnsupported(name + ".*")
		}
		qualifier, name = name, p.parseIdentifier("a column name")
	}
	if p.isAt("(") && (qualifier == "" || qualifier == "pg_catalog") {
		return p.parseCall(start, name)
	}
	node := p.newNode(start, columnReference, name)
	node.qualifier = qualifier
	return node
}

func (p *parser) parseTypedLiteral(start int, typeName string) *expression {
	text := p.advance().text
	if typeName == "interval" && p.isAt("year", "month", "day", "hour", "minute", "second") {
		unit := p.advance().text
		if _, err := strconv.Atoi(text); err != nil {
			p.failUnsupported("INTERVAL '...' " + strings.ToUpper(unit) + " with a value that is not an integer")
		}
		text += " " + unit
	}
	return p.newCast(start, p.newNode(start, stringLiteral, text), typeName)
}

func (p *parser) newCast(start int, operand *expression, typeName string) *expression {
	node := p.newNode(start, cast, typeName, operand)
	if node.castType = FindType(typeName); node.castType == Unknown {
		p.failUnsupported("type " + abbreviate(typeName))
	} else if p.isAt("(", "[") {
		p.failUnsupported("a modifier or an array of type " + typeName)
	}
	return node
}

func (p *parser) parseCall(start int, name string) *expression {
	p.expect("(")
	var arguments []*expression
	switch {
	case name == "extract":
		p.failUnsupported("EXTRACT")
	case p.isAt("distinct"):
		p.failUnsupported("DISTINCT in " + name + "()")
	case p.accept("*"):
		arguments = []*expression{p.newNode(start, star, "")}
	case !p.isAt(")"):
		arguments = parseList(p, MaxListLength, p.parseExpression)
	}
	p.expect(")")
	var withinGroup *orderItem
	if p.accept("within", "group") {
		p.expect("(", "order", "by")
		withinGroup = new(p.parseOrderItem())
		p.expect(")")
	}
	if p.isAt("filter", "over") {
		p.failUnsupported(strings.ToUpper(p.token.text))
	}
	node := p.newNode(start, call, name, arguments...)
	node.withinGroup = withinGroup
	switch least, most, found := getArity(name); {
	case node.isAggregate():
	case !found || withinGroup != nil:
		p.failUnsupported("function " + abbreviate(name))
	case len(arguments) < least || len(arguments) > most:
		p.failUnsupported("function " + name + " with " + strconv.Itoa(len(arguments)) + " arguments")
	}
	return node
}
