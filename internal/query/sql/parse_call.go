package sql

import (
	"slices"
	"strings"
)

// newFunctionCall returns a call that gives its name to a result column.
func (p *parser) newFunctionCall(start int, name string, arguments ...*syntaxNode) *syntaxNode {
	node := p.newNode(start, call, name, arguments...)
	node.label = name
	return node
}

// parseCall parses a call from its opening parenthesis.
func (p *parser) parseCall(start int, name string) *syntaxNode {
	p.expect("(")
	var arguments []*syntaxNode
	var modifiers callModifiers
	switch {
	case name == "extract":
		arguments = p.parseExtractArguments()
	case name == "position":
		arguments = p.parsePositionArguments()
	case name == "substring":
		arguments = p.parseSubstringArguments()
	case name == "trim":
		name, arguments = p.parseTrimArguments()
	case name == "make_interval":
		arguments = p.parseIntervalArguments()
	case name == "overlay" || name == "row":
		p.failUnsupported(strings.ToUpper(name))
	case p.accept("*"):
		arguments = []*syntaxNode{p.newNode(start, star, "")}
	case !p.isAt(")"):
		modifiers.isDistinct = !p.accept("all") && p.accept("distinct")
		arguments, modifiers.order = parseList(p, MaxListLength, p.parseArgument), p.parseOrderBy()
	}
	p.expect(")")
	if p.accept("within", "group") {
		p.expect("(", "order", "by")
		modifiers.withinGroup = new(p.parseOrderItem())
		p.expect(")")
	}
	if p.accept("filter", "(") {
		p.expect("where")
		modifiers.filter = p.parseExpression()
		p.expect(")")
	}
	if p.accept("over") {
		if p.isAt("(") {
			modifiers.window = p.parseWindow()
		} else {
			modifiers.window = &windowClause{baseName: p.parseIdentifier("a window name")}
		}
	}
	node := p.newFunctionCall(start, name, arguments...)
	node.modifiers = modifiers
	return node
}

// acceptArgumentName consumes "name =>".
func (p *parser) acceptArgumentName() (name string, found bool) {
	if p.token.kind != wordToken {
		return "", false
	}
	name = p.token.text
	return name, p.accept(name, "=>")
}

func (p *parser) parseArgument() *syntaxNode {
	if _, isNamed := p.acceptArgumentName(); isNamed {
		p.failUnsupported("a named argument")
	}
	return p.parseExpression()
}

// parseIntervalArguments parses the arguments of make_interval, which may have names and default to 0.
func (p *parser) parseIntervalArguments() []*syntaxNode {
	names, zero := strings.Fields("years months weeks days hours mins secs"), p.newNode(p.token.start, stringLiteral, "0")
	arguments := slices.Repeat([]*syntaxNode{zero}, len(names))
	for position, hasMore := 0, !p.isAt(")"); hasMore; position, hasMore = position+1, p.accept(",") {
		index := position
		if name, isNamed := p.acceptArgumentName(); isNamed {
			index = slices.Index(names, name)
		}
		if index < 0 || index >= len(names) || arguments[index] != zero {
			p.fail(newInvalidError("make_interval takes each of these arguments at most once: %s", strings.Join(names, ", ")))
			break
		}
		arguments[index] = p.parseExpression()
	}
	return arguments
}

func (p *parser) parseExtractArguments() []*syntaxNode {
	start := p.token.start
	if p.token.kind != stringToken && p.token.kind != wordToken {
		p.failExpected("a field")
	}
	field := p.newNode(start, stringLiteral, p.advance().text)
	p.expect("from")
	return []*syntaxNode{field, p.parseExpression()}
}

func (p *parser) parsePositionArguments() []*syntaxNode {
	defer p.enterLevel()()
	substring := p.parseOtherOperators()
	p.expect("in")
	return []*syntaxNode{p.parseOtherOperators(), substring}
}

func (p *parser) parseSubstringArguments() []*syntaxNode {
	arguments := parseList(p, MaxListLength, p.parseExpression)
	if start := p.token.start; p.accept("from") {
		arguments = append(arguments, p.parseExpression())
	} else if p.isAt("for") {
		arguments = append(arguments, p.newNode(start, numberLiteral, "1"))
	}
	if p.accept("for") {
		arguments = append(arguments, p.parseExpression())
	}
	return arguments
}

func (p *parser) parseTrimArguments() (name string, arguments []*syntaxNode) {
	name = "btrim"
	if p.isAt("leading", "trailing", "both") {
		name = map[string]string{"leading": "ltrim", "trailing": "rtrim", "both": "btrim"}[p.advance().text]
	}
	if !p.isAt("from") {
		arguments = parseList(p, MaxListLength, p.parseExpression)
	}
	if p.accept("from") {
		arguments = append([]*syntaxNode{p.parseExpression()}, arguments...)
	}
	return name, arguments
}

func (p *parser) parseWindow() *windowClause {
	window := &windowClause{}
	p.expect("(")
	if p.isAtIdentifier() && !p.isAt("partition", "rows", "range", "groups") {
		window.baseName = p.advance().text
	}
	if p.accept("partition", "by") {
		window.partition = parseList(p, MaxListLength, p.parseExpression)
	}
	window.order = p.parseOrderBy()
	if p.isAt("rows", "range", "groups") {
		window.frame = &frameClause{unit: p.advance().text}
		hasEnd := p.accept("between")
		if window.frame.start = p.parseFrameBound(); hasEnd {
			p.expect("and")
			window.frame.end = p.parseFrameBound()
		}
		if p.isAt("exclude") {
			p.failUnsupported("EXCLUDE in a window frame")
		}
	}
	p.expect(")")
	return window
}

func (p *parser) parseFrameBound() (bound frameBound) {
	if p.accept("current", "row") {
		return bound
	}
	if !p.accept("unbounded") {
		bound.distance = p.parseExpression()
	}
	if bound.direction = -1; !p.accept("preceding") {
		p.expect("following")
		bound.direction = 1
	}
	return bound
}
