package syntax

import (
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/expression"
)

func (p *parser) parsePrimary() *Node {
	switch start := p.token.start; {
	case p.token.kind == stringToken:
		return p.newNode(start, StringLiteral, p.advance().text)
	case p.token.kind == numberToken:
		return p.newNode(start, NumberLiteral, p.advance().text)
	case p.token.kind == parameterToken:
		return p.parseParameter()
	case p.isAt("true", "false"):
		return p.newNode(start, BooleanLiteral, p.advance().text)
	case p.accept("null"):
		return p.newNode(start, NullLiteral, "")
	case p.isAt("current_date", "current_timestamp", "localtimestamp"):
		name := p.advance().text
		p.accept("(", ")")
		return p.newFunctionCall(start, name)
	case p.isAtSubquery():
		return p.parseSubquery(start, "")
	case p.isAt("("):
		return p.parseParenthesized()
	case p.accept("cast", "("):
		operand := p.parseExpression()
		p.expect("as")
		castType := p.parseTypeName()
		p.expect(")")
		return p.newCast(start, operand, castType)
	case p.accept("case"):
		return p.parseCase(start)
	case p.accept("array"):
		return p.parseArray(start)
	case p.isAtSequence("exists", "("):
		return p.parseSubquery(start, p.advance().text)
	case p.isAtIdentifier() || p.isAtSequence("left", "(") || p.isAtSequence("right", "("):
		return p.parseNamed()
	}
	p.failExpected("an expression")
	return &Node{Kind: NullLiteral}
}

func (p *parser) parseParenthesized() *Node {
	start := p.token.start
	p.expect("(")
	node := p.parseExpression()
	if p.accept(",") {
		node = p.newNode(start, Call, RowConstructor, append([]*Node{node}, parseList(p, MaxListLength, p.parseExpression)...)...)
	}
	if p.expect(")"); p.isAt(".") {
		p.failUnsupported("a field of a composite value")
	}
	return node
}

// parseExpressionList parses expressions in parentheses.
func (p *parser) parseExpressionList(maxLength int) []*Node {
	p.expect("(")
	nodes := parseList(p, maxLength, p.parseExpression)
	p.expect(")")
	return nodes
}

// findCompoundQueries returns the offset of the first parenthesis of each query like ((SELECT 1) UNION (SELECT 2)). Only the
// token after the inner parentheses tells it from an expression or a join. One pass keeps the time linear at any nesting depth.
func findCompoundQueries(source string) map[int]bool {
	const noParenthesis = -1
	offsets, p := map[int]bool{}, parser{lexer: lexer{source: source}}
	// outerOffsets has, for each open parenthesis, the offset of the one that directly precedes it.
	var outerOffsets []int
	previousOffset := noParenthesis
	for p.advance(); p.token.kind != endToken; {
		if p.isAt("(") {
			outerOffsets = append(outerOffsets, previousOffset)
			previousOffset = p.advance().start
			continue
		}
		isClosing, last := p.isAt(")"), len(outerOffsets)-1
		if p.advance(); isClosing && last >= 0 {
			if outerOffsets[last] != noParenthesis && p.isAt("union", "intersect", "except", "order", "limit", "offset", "fetch") {
				offsets[outerOffsets[last]] = true
			}
			outerOffsets = outerOffsets[:last]
		}
		previousOffset = noParenthesis
	}
	return offsets
}

func (p *parser) isAtSubquery() bool {
	if p.isAtSequence("(", "(") {
		if p.compoundQueryOffsets == nil {
			p.compoundQueryOffsets = findCompoundQueries(p.lexer.source)
		}
		return p.compoundQueryOffsets[p.token.start]
	}
	return p.isAtSequence("(", "select") || p.isAtSequence("(", "with") || p.isAtSequence("(", "values")
}

func (p *parser) parseParenthesizedQuery() *Select {
	p.expect("(")
	query := p.parseQuery()
	p.expect(")")
	return query
}

// parseSubquery parses a query in parentheses that is part of an expression. form is the name of the node.
func (p *parser) parseSubquery(start int, form string) *Node {
	p.subqueryDepth++
	query := p.parseParenthesizedQuery()
	p.subqueryDepth--
	p.forbidRecursion(start, p.previousEnd, "a subquery of an expression")
	node := p.newNode(start, Subquery, form)
	if len(p.commonTables) > 0 {
		node.CommonTableScope = int32(p.commonTables[len(p.commonTables)-1].scope)
	}
	if node.Query, node.label = query, form; form == "" && p.err == nil {
		node.label = query.getFirstColumnName()
	}
	return node
}

// getFirstColumnName also resolves a star whose source names its columns in the text, as a set operation or VALUES does.
func (s *Select) getFirstColumnName() string {
	switch from := s.From; {
	case s.Items[0].Node.Kind != Star || from == nil:
	case len(from.ColumnAliases) > 0:
		return from.ColumnAliases[0]
	case from.Kind == UnionItem:
		return from.Branches[0].Query.getFirstColumnName()
	case from.Kind == SubqueryItem:
		return from.Query.getFirstColumnName()
	case from.Kind == ValuesItem:
		return "column1"
	case from.Kind == FunctionItem:
		return from.Alias
	}
	return s.Items[0].GetColumnName()
}

func (p *parser) parseArray(start int) *Node {
	if p.isAt("(") {
		return p.parseSubquery(start, "array")
	}
	p.expect("[")
	var elements []*Node
	if p.isAt("[") {
		p.failUnsupported("an array with several dimensions")
	} else if !p.isAt("]") {
		elements = parseList(p, maxValueListLength, p.parseExpression)
	}
	p.expect("]")
	return p.newFunctionCall(start, expression.Array, elements...)
}

func (p *parser) parseCase(start int) *Node {
	var subject *Node
	if !p.isAt("when") {
		subject = p.parseExpression()
	}
	var operands []*Node
	for len(operands) == 0 || p.isAt("when") {
		p.expect("when")
		condition := p.parseExpression()
		if subject != nil {
			condition = p.newNode(condition.Location.Start, Call, "=", subject, condition)
		}
		p.expect("then")
		operands = append(operands, condition, p.parseExpression())
	}
	otherwise := p.newNode(start, NullLiteral, "")
	if p.accept("else") {
		otherwise = p.parseExpression()
	}
	p.expect("end")
	node := p.newNode(start, Call, expression.Case, append(operands, otherwise)...)
	node.label = otherwise.label
	return node
}

func (p *parser) parseParameter() *Node {
	start := p.token.start
	node := p.newNode(start, Parameter, p.advance().text)
	number, err := strconv.Atoi(node.Name)
	if err != nil || number < 1 || number > MaxParameters {
		p.fail(errcode.New(errcode.InvalidInput, "parameter %s is out of range: expected $1 to $%d", node, MaxParameters))
	}
	p.parameterCount, p.lastParameterEnd = max(p.parameterCount, number), p.previousEnd
	return node
}

// parseNamed parses what starts with an identifier: a typed literal, a call or a column.
func (p *parser) parseNamed() *Node {
	saved, start := *p, p.token.start
	if literalType := p.parseTypeName(); p.token.kind == stringToken {
		return p.parseTypedLiteral(start, literalType)
	}
	*p = saved
	kind, qualifier, name := ColumnReference, "", p.advance().text
	for kind != Star && p.accept(".") { // Only the table of schema.table.column matters, because a query reads one.
		if qualifier = name; p.accept("*") {
			kind = Star
		} else {
			name = p.parseLabel("a column name")
		}
	}
	if kind != Star && p.isAt("(") {
		return p.parseCall(start, name)
	}
	node := p.newNode(start, kind, name)
	node.Qualifier, node.label = qualifier, name
	node.IsKeyword = node.IsBareName() && saved.token.kind == wordToken && ContainsWord(keywordFunctions, name)
	return node
}

func (p *parser) parseTypedLiteral(start int, literalType TypeName) *Node {
	literal := p.newNode(start, StringLiteral, p.advance().text)
	p.maybeParseIntervalUnit(literal, literalType)
	return p.newCast(start, literal, literalType)
}

// maybeParseIntervalUnit appends a unit that follows the type interval to operand. Such a word is never an alias.
func (p *parser) maybeParseIntervalUnit(operand *Node, castType TypeName) {
	if castType.Name == "interval" && p.isAt("year", "month", "day", "hour", "minute", "second") {
		unit := p.advance().text
		if _, err := strconv.Atoi(operand.Name); err != nil || operand.Kind != StringLiteral || p.isAt("to") {
			p.failUnsupported("INTERVAL '...' " + strings.ToUpper(unit) + " with a value that is not an integer")
		}
		operand.Name += " " + unit
	}
}

func (p *parser) newCast(start int, operand *Node, castType TypeName) *Node {
	node := p.newNode(start, Cast, "", operand)
	node.CastType, node.label = &castType, operand.label
	return node
}

// typeSpellings maps the type names of standard SQL to those in PostgreSQL's catalog. Longer spellings come first.
var typeSpellings = []struct {
	words []string
	name  string
}{
	{[]string{"double", "precision"}, "float8"}, {[]string{"character", "varying"}, "varchar"}, {[]string{"float"}, "float8"},
	{[]string{"real"}, "float4"}, {[]string{"bigint"}, "int8"}, {[]string{"integer"}, "int4"}, {[]string{"int"}, "int4"},
	{[]string{"smallint"}, "int2"}, {[]string{"boolean"}, "bool"}, {[]string{"decimal"}, "numeric"},
}

func (p *parser) parseTypeName() (parsed TypeName) {
	p.accept("pg_catalog", ".")
	for _, spelling := range typeSpellings {
		if parsed.Name == "" && p.accept(spelling.words...) {
			parsed.Name = spelling.name
		}
	}
	if parsed.Name == "" {
		parsed.Name = p.parseIdentifier("a type name")
	}
	if p.accept("(") {
		parsed.Modifiers = parseList(p, 2, p.parseInteger)
		p.expect(")")
	}
	if (parsed.Name == "timestamp" || parsed.Name == "time") && !p.accept("without", "time", "zone") && p.accept("with", "time", "zone") {
		parsed.Name += "tz"
	}
	parsed.IsArray = p.accept("[", "]")
	return parsed
}

func (p *parser) parseInteger() int64 {
	number, err := strconv.ParseInt(p.token.text, 10, 32)
	if p.token.kind != numberToken || err != nil {
		p.failExpected("an integer")
	}
	p.advance()
	return number
}

// parseCollation consumes a COLLATE clause, which must name byte order. It returns that name, or "" if there is no clause.
func (p *parser) parseCollation() string {
	if !p.accept("collate") {
		return ""
	}
	p.accept("pg_catalog", ".")
	name := p.parseLabel("a collation")
	if name != "C" && name != "POSIX" && name != "default" {
		p.fail(errcode.New(errcode.Unsupported, `collation %q is not supported: text has the collation "C"`, name))
	}
	return name
}
