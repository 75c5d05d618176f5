package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

type selectItem struct {
	expression *expression
	alias      string
}

type orderItem struct {
	expression             *expression
	descending, nullsFirst bool
}

// fromClause is a table, a subquery, or a series left-joined with a subquery.
type fromClause struct {
	table    string
	subquery *Select
	alias    string
	series   *seriesJoin
}

// seriesJoin is "call AS alias(column) LEFT JOIN ... ON condition", or "USING (column)".
type seriesJoin struct {
	call          *expression
	alias, column string
	condition     *expression
	usingColumn   string
}

type expressionKind uint8

// The comments give the meaning of expression.name and expression.operands.
const (
	columnReference expressionKind = iota // The column.
	star
	stringLiteral // The text.
	numberLiteral // The digits.
	boolLiteral   // "true" or "false".
	nullLiteral
	parameter    // The digits after "$".
	array        // The elements.
	call         // The function and its arguments.
	cast         // The operand; the type is expression.castType.
	arithmetic   // The operator and two operands.
	comparison   // The operator and two operands.
	anyElement   // The comparison operator, the operand and an array.
	conjunction  // Any number of operands.
	disjunction  // Any number of operands.
	negation     // The operand.
	nullTest     // The operand.
	patternMatch // The operand, the pattern and optionally the escape character.
)

// expression is a node of the syntax tree. IN, BETWEEN, AT TIME ZONE and the
// negated tests have been rewritten in terms of other nodes.
type expression struct {
	kind      expressionKind
	name      string
	qualifier string // The table of a columnReference.
	castType  Type
	operands  []*expression
	// withinGroup is the ORDER BY of an ordered-set aggregate call.
	withinGroup *orderItem

	// source is the SQL text of the node, for error messages.
	source string
	// height is 0 for a leaf. It bounds the recursion of every function of the tree.
	height int
	// hasColumn and hasAggregate hold for the node or any of its descendants.
	hasColumn, hasAggregate bool
}

func (e *expression) isConstant() bool { return !e.hasColumn && !e.hasAggregate }

func (e *expression) isBareName() bool { return e.kind == columnReference && e.qualifier == "" }

func (e *expression) isCall(names ...string) bool {
	return e.kind == call && slices.Contains(names, e.name)
}

func (e *expression) isAggregate() bool { return e.kind == call && getAggregateFunction(e.name) != 0 }

// String returns the source text, shortened for an error message.
func (e *expression) String() string { return abbreviate(e.source) }

func abbreviate(text string) string {
	const maxRunes = 80
	runeCount := 0
	for offset := range text {
		if runeCount++; runeCount > maxRunes {
			return text[:offset] + "..."
		}
	}
	return text
}

func newUnsupportedError(format string, arguments ...any) error {
	return errcode.New(errcode.Unsupported, format, arguments...)
}

func newInvalidError(format string, arguments ...any) error {
	return errcode.New(errcode.InvalidInput, format, arguments...)
}
