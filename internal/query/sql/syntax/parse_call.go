package syntax

import (
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// newFunctionCall returns a call that gives its name to a result column.
func (p *parser) newFunctionCall(start int, name string, arguments ...*Node) *Node {
	node := p.newNode(start, Call, name, arguments...)
	node.label = name
	return node
}

// parseCall parses a call from its opening parenthesis.
func (p *parser) parseCall(start int, name string) *Node {
	p.expect("(")
	var arguments []*Node
	var modifiers CallModifiers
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
		arguments = []*Node{p.newNode(start, Star, "")}
	case !p.isAt(")"):
		modifiers.IsDistinct = !p.accept("all") && p.accept("distinct")
		arguments, modifiers.Order = parseList(p, MaxListLength, p.parseArgument), p.parseOrderBy()
	}
	p.expect(")")
	if p.accept("within", "group") {
		p.expect("(", "order", "by")
		modifiers.WithinGroup = new(p.parseOrderItem())
		p.expect(")")
	}
	if p.accept("filter", "(") {
		p.expect("where")
		modifiers.Filter = p.parseExpression()
		p.expect(")")
	}
	if p.accept("over") {
		if p.isAt("(") {
			modifiers.Window = p.parseWindow()
		} else {
			modifiers.Window = &WindowClause{BaseName: p.parseIdentifier("a window name")}
		}
	}
	node := p.newFunctionCall(start, name, arguments...)
	node.Modifiers = modifiers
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

func (p *parser) parseArgument() *Node {
	if _, isNamed := p.acceptArgumentName(); isNamed {
		p.failUnsupported("a named argument")
	}
	return p.parseExpression()
}

// parseIntervalArguments parses the arguments of make_interval, which may have names and default to 0.
func (p *parser) parseIntervalArguments() []*Node {
	names, zero := strings.Fields("years months weeks days hours mins secs"), p.newNode(p.token.start, StringLiteral, "0")
	arguments := slices.Repeat([]*Node{zero}, len(names))
	for position, hasMore := 0, !p.isAt(")"); hasMore; position, hasMore = position+1, p.accept(",") {
		index := position
		if name, isNamed := p.acceptArgumentName(); isNamed {
			index = slices.Index(names, name)
		}
		if index < 0 || index >= len(names) || arguments[index] != zero {
			p.fail(errcode.New(errcode.InvalidInput, "make_interval takes each of these arguments at most once: %s", strings.Join(names, ", ")))
			break
		}
		arguments[index] = p.parseExpression()
	}
	return arguments
}

func (p *parser) parseExtractArguments() []*Node {
	start := p.token.start
	if p.token.kind != stringToken && p.token.kind != wordToken {
		p.failExpected("a field")
	}
	field := p.newNode(start, StringLiteral, p.advance().text)
	p.expect("from")
	return []*Node{field, p.parseExpression()}
}

func (p *parser) parsePositionArguments() []*Node {
	defer p.enterLevel()()
	substring := p.parseOtherOperators()
	p.expect("in")
	return []*Node{p.parseOtherOperators(), substring}
}

func (p *parser) parseSubstringArguments() []*Node {
	arguments := parseList(p, MaxListLength, p.parseExpression)
	if start := p.token.start; p.accept("from") {
		arguments = append(arguments, p.parseExpression())
	} else if p.isAt("for") {
		arguments = append(arguments, p.newNode(start, NumberLiteral, "1"))
	}
	if p.accept("for") {
		arguments = append(arguments, p.parseExpression())
	}
	return arguments
}

func (p *parser) parseTrimArguments() (name string, arguments []*Node) {
	name = "btrim"
	if p.isAt("leading", "trailing", "both") {
		name = map[string]string{"leading": "ltrim", "trailing": "rtrim", "both": "btrim"}[p.advance().text]
	}
	if !p.isAt("from") {
		arguments = parseList(p, MaxListLength, p.parseExpression)
	}
	if p.accept("from") {
		arguments = append([]*Node{p.parseExpression()}, arguments...)
	}
	return name, arguments
}

func (p *parser) parseWindow() *WindowClause {
	window := &WindowClause{}
	p.expect("(")
	if p.isAtIdentifier() && !p.isAt("partition", "rows", "range", "groups") {
		window.BaseName = p.advance().text
	}
	if p.accept("partition", "by") {
		window.Partition = parseList(p, MaxListLength, p.parseExpression)
	}
	window.Order = p.parseOrderBy()
	if p.isAt("rows", "range", "groups") {
		window.Frame = &FrameClause{Unit: p.advance().text}
		hasEnd := p.accept("between")
		if window.Frame.Start = p.parseFrameBound(); hasEnd {
			p.expect("and")
			window.Frame.End = p.parseFrameBound()
		}
		if p.isAt("exclude") {
			p.failUnsupported("EXCLUDE in a window frame")
		}
	}
	p.expect(")")
	return window
}

func (p *parser) parseFrameBound() (bound FrameBound) {
	if p.accept("current", "row") {
		return bound
	}
	if !p.accept("unbounded") {
		bound.Distance = p.parseExpression()
	}
	if bound.Direction = -1; !p.accept("preceding") {
		p.expect("following")
		bound.Direction = 1
	}
	return bound
}
