package syntax

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// Parsed is a statement with its own part of the SQL text.
type Parsed struct {
	Statement Statement
	Text      string
	// ParameterCount is the largest n among the statement's $n.
	ParameterCount int
}

// GenerationCheck returns an error if column is generated, and its expression is not valid in table.
// That takes names and types, which this package does not resolve.
type GenerationCheck func(table *schema.Table, column schema.Column) error

// ParseAll parses any number of statements separated by semicolons.
func ParseAll(text string, checkGeneration GenerationCheck) ([]Parsed, error) {
	if len(text) > MaxTextBytes {
		return nil, errcode.New(errcode.TooLarge, "the SQL text has %d bytes; the limit is %d", len(text), MaxTextBytes)
	}
	p := parser{lexer: lexer{source: strings.TrimPrefix(text, "\ufeff")}, checkGeneration: checkGeneration}
	p.advance()
	var statements []Parsed
	for p.token.kind != endToken {
		if p.accept(";") {
			continue
		}
		start := p.token.start
		p.parameterCount = 0
		statement := p.parseStatement()
		statements = append(statements, Parsed{statement, p.getLocationSince(start).GetText(), p.parameterCount})
		if p.token.kind != endToken && !p.isAt(";") {
			p.failExpected("the end of the statement")
		}
	}
	if p.err != nil {
		return nil, p.err
	}
	return statements, nil
}

// parser is a recursive-descent parser. After the first failure its token stays
// the end token, so every loop ends and callers check err once.
type parser struct {
	lexer          lexer
	token          token
	previousEnd    int
	depth          int
	parameterCount int
	commonTables   []CommonTable
	// table is the first reference to a table in the current statement.
	table *FromItem
	// SubqueryDepth is the number of subqueries in expressions that enclose the token.
	subqueryDepth int
	// relationNames has each name without a schema that a FROM clause has had so far.
	relationNames []string
	// compoundQueryOffsets is nil, or the result of findCompoundQueries for the whole text.
	compoundQueryOffsets map[int]bool
	err                  error
	// checkGeneration is called for each column of CREATE TABLE.
	checkGeneration GenerationCheck
	// lastParameterEnd is the offset after the last parameter so far, or 0.
	lastParameterEnd int
	// ComparedRows becomes Select.ComparedRows.
	comparedRows map[*Node][]*Node
}

// keywordFunctions lists, padded with spaces, the functions without parentheses whose names are valid names of columns.
const keywordFunctions = " current_catalog current_schema current_user localtime session_user user "

// Both lists are padded with spaces. No reserved word is an identifier unless quoted.
const (
	reservedWords = " all and any array as asc between case cast collate create cross current_date current_timestamp" +
		" default desc distinct else end except false fetch for from full group having ilike in inner intersect into is" +
		" isnull join lateral left like limit natural not notnull null offset on only or order outer primary right select" +
		" similar some table then true union unique using when where window with "
	unsupportedWords = " analyze call check checkpoint close cluster comment constraint copy declare default delete do execute" +
		" fetch for foreign grant import inherits insert into lateral listen load lock merge move natural notify overlaps" +
		" ordinality partition prepare primary references refresh reindex revoke tablesample truncate unique update vacuum with "
)

// ContainsWord reports whether list, which has a space before and after each word, has word.
func ContainsWord(list, word string) bool { return strings.Contains(list, " "+word+" ") }

func (p *parser) advance() token {
	consumed := p.token
	if p.err == nil {
		next, err := p.lexer.readToken()
		p.token, p.previousEnd = next, consumed.end
		if err != nil {
			p.fail(err)
		}
	}
	return consumed
}

func (p *parser) getLocationSince(start int) Location {
	return Location{p.lexer.source, start, max(start, p.previousEnd)}
}

// isAt reports whether the token is one of the given keywords or symbols.
func (p *parser) isAt(texts ...string) bool {
	return (p.token.kind == wordToken || p.token.kind == symbolToken) && slices.Contains(texts, p.token.text)
}

// accept consumes a sequence of keywords or symbols if all of it follows, and nothing otherwise.
func (p *parser) accept(sequence ...string) bool {
	if !p.isAt(sequence[0]) {
		return false
	}
	saved := *p
	for _, text := range sequence {
		if !p.isAt(text) {
			*p = saved
			return false
		}
		p.advance()
	}
	return true
}

// isAtSequence is accept without consuming anything.
func (p *parser) isAtSequence(sequence ...string) bool {
	if !p.isAt(sequence[0]) {
		return false
	}
	lookahead := *p
	return lookahead.accept(sequence...)
}

func (p *parser) expect(sequence ...string) {
	for _, text := range sequence {
		if !p.accept(text) {
			p.failExpected(strings.ToUpper(text))
		}
	}
}

func (p *parser) fail(err error) {
	if p.err == nil {
		p.err, p.token = err, token{}
	}
}

// alternativesByFeature names what to use instead of the unsupported features that have a substitute.
var alternativesByFeature = map[string]string{
	"INSERT without VALUES": "load records with shardstat ingest or the batch endpoint",
	"CREATE OR REPLACE":     "drop the view first",
	"COPY":                  "use shardstat ingest or shardstat export",
}

func (p *parser) failUnsupported(feature string) {
	message := feature + " is not supported"
	if alternative, found := alternativesByFeature[feature]; found {
		message += "; " + alternative
	}
	if p.err == nil {
		p.fail(p.getLocationSince(p.token.start).WrapError(errcode.New(errcode.Unsupported, "%s", message)))
	}
}

// failExpected reports the token as unsupported if PostgreSQL knows it, and as a syntax error otherwise.
func (p *parser) failExpected(expected string) {
	switch text := p.token.text; {
	case p.err != nil:
	case p.token.kind == wordToken && ContainsWord(unsupportedWords, text):
		p.failUnsupported(strings.ToUpper(text))
	case p.token.kind == endToken:
		p.fail(p.lexer.newError(p.token.start, "expected "+expected+", found the end of the input"))
	default:
		found := Abbreviate(p.lexer.source[p.token.start:p.token.end])
		p.fail(p.lexer.newError(p.token.start, fmt.Sprintf("expected %s, found %q", expected, found)))
	}
}

// enterLevel counts one level of recursion, until the function that it returns is called.
func (p *parser) enterLevel() (leave func()) {
	p.depth++
	p.checkNesting(p.depth)
	return func() { p.depth-- }
}

// checkNesting fails if depth exceeds MaxNesting.
func (p *parser) checkNesting(depth int) {
	if depth > MaxNesting {
		p.fail(errcode.New(errcode.TooLarge, "the statement is nested more than %d levels deep", MaxNesting))
	}
}

func (p *parser) isAtIdentifier() bool {
	return p.token.kind == quotedIdentifierToken || p.token.kind == wordToken && !ContainsWord(reservedWords, p.token.text)
}

func (p *parser) parseIdentifier(role string) string {
	if !p.isAtIdentifier() {
		p.failExpected(role)
	}
	return p.advance().text
}

// parseLabel is parseIdentifier for a position in which a reserved word is a name too.
func (p *parser) parseLabel(role string) string {
	if p.token.kind == wordToken {
		return p.advance().text
	}
	return p.parseIdentifier(role)
}

// parseList parses between 1 and maxLength comma-separated elements.
func parseList[T any](p *parser, maxLength int, parseElement func() T) []T {
	elements := []T{parseElement()}
	for p.accept(",") {
		if len(elements) == maxLength {
			p.fail(errcode.New(errcode.TooLarge, "a list has more than %d elements", maxLength))
		}
		elements = append(elements, parseElement())
	}
	return elements
}
