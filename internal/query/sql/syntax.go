package sql

import (
	"slices"
)

// Select is a query. The parser has replaced each reference to a WITH query by that
// query, and has wrapped UNION and VALUES in a SELECT * that holds their ORDER BY and LIMIT.
type Select struct {
	isDistinct    bool
	distinctOn    []*syntaxNode
	items         []selectItem
	from          *fromItem
	where, having *syntaxNode
	groupBy       []*syntaxNode
	windows       map[string]*windowClause
	orderBy       []orderItem
	limit, offset *syntaxNode
	// windowClauses has the values of windows in the order of the text.
	windowClauses []*windowClause
	// keepsTies is WITH TIES.
	keepsTies bool
	// groupingSets is nil for a plain GROUP BY.
	groupingSets keySets
	// commonTables are the WITH queries that the query sees, also in the clauses after its closing parenthesis.
	commonTables []commonTable
	// referenceCount, in a WITH query, is the number of references to it.
	referenceCount int
	// subqueryDepth, in a WITH query, is the number of subqueries in expressions that enclose its definition.
	subqueryDepth int

	// table, in a statement's outermost query, is the first reference to the one table that it reads.
	table *fromItem
	// comparedRows, in a statement's outermost query, has the two rows of each rewritten row comparison that has a parameter.
	comparedRows map[*syntaxNode][]*syntaxNode
}

// GetTableName returns the table that the query reads, or "" if it reads none.
func (s *Select) GetTableName() string {
	if s.table == nil {
		return ""
	}
	return s.table.name
}

// LocateTableError adds the position of the table's name to err.
func (s *Select) LocateTableError(err error) error { return s.table.location.wrapError(err) }

type selectItem struct {
	node  *syntaxNode
	alias string
	// hasParameter states that the text of node has a parameter.
	hasParameter bool
}

type orderItem struct {
	node                   *syntaxNode
	descending, nullsFirst bool
}

type fromKind uint8

// The comments name the fields of fromItem that a kind uses.
const (
	tableItem        fromKind = iota // name
	systemItem                       // schema, name
	subqueryItem                     // query
	functionItem                     // call
	valuesItem                       // rows
	unionItem                        // branches, and recursion if the last one refers to the whole
	workingTableItem                 // name, recursion
	joinItem                         // join
)

// fromItem is a source of rows.
type fromItem struct {
	kind         fromKind
	location     location
	schema, name string
	query        *Select
	call         *syntaxNode
	rows         [][]*syntaxNode
	branches     []unionBranch
	join         *joinClause
	recursion    *recursion
	// alias and columnAliases rename the item and its first columns.
	alias         string
	columnAliases []string
}

// unionBranch is one query of a set operation, which combines it with all earlier ones. isDistinct removes the duplicates from the result.
type unionBranch struct {
	query *Select
	// operator is UNION, INTERSECT or EXCEPT.
	operator   string
	isDistinct bool
}

// recursion links a query of WITH RECURSIVE to the references to it within itself.
type recursion struct {
	isReferenced bool
	reference    location
}

type joinClause struct {
	left, right           *fromItem
	keepsLeft, keepsRight bool
	// A cross join has neither a condition nor usingColumns.
	condition    *syntaxNode
	usingColumns []string
}

// windowClause is a window's definition. baseName names another window whose clauses it inherits.
type windowClause struct {
	baseName  string
	partition []*syntaxNode
	order     []orderItem
	frame     *frameClause
}

type frameClause struct {
	// unit is "rows", "range" or "groups".
	unit       string
	start, end frameBound
}

// frameBound is CURRENT ROW if direction is 0. Otherwise it is distance, or UNBOUNDED
// if that is nil, before (-1) or after (1) the current row.
type frameBound struct {
	direction int
	distance  *syntaxNode
}

type syntaxKind uint8

// The comments give the meaning of syntaxNode.name and syntaxNode.operands.
const (
	columnReference syntaxKind = iota // The column.
	star
	stringLiteral // The text.
	numberLiteral // The digits.
	booleanLiteral
	nullLiteral
	parameter  // The digits after "$".
	call       // The function or operator, and its arguments.
	cast       // The operand.
	valueList  // The left side of IN, and then its list.
	quantified // The operator, its left side, and an array of which ANY element must satisfy it.
	subquery   // "", "array" or "exists".
)

// syntaxNode is an expression as written. BETWEEN, AT TIME ZONE, the negated tests and
// the functions with special syntax have been rewritten in terms of other nodes.
type syntaxNode struct {
	kind     syntaxKind
	name     string
	operands []*syntaxNode
	// qualifier is the table of a columnReference or a star.
	qualifier string
	castType  *typeName
	query     *Select
	modifiers callModifiers
	// commonTableScope is equal in two subqueries that see the same WITH queries.
	commonTableScope int32
	// isKeyword marks a columnReference that is one of keywordFunctions.
	isKeyword bool
	// isSubqueryComparison marks a quantified node whose right side is a subquery, as opposed to an array such as ARRAY(SELECT ...).
	isSubqueryComparison bool
	// collation is set in an operand of COLLATE, which names no select item in ORDER BY or GROUP BY. It has the names of nested clauses concatenated.
	collation string

	// label is the name that PostgreSQL gives a result column that is this expression, if it has one.
	label    string
	location location
	// height is 0 for a leaf. It bounds the recursion of every function of the tree.
	height int
}

// callModifiers are the clauses of an aggregate or window function call.
type callModifiers struct {
	isDistinct bool
	// order is the ORDER BY among the arguments, and withinGroup that of an ordered-set aggregate.
	order       []orderItem
	withinGroup *orderItem
	filter      *syntaxNode
	window      *windowClause
}

// typeName is a type as written, with name normalized to that in PostgreSQL's catalog.
type typeName struct {
	name      string
	modifiers []int64
	isArray   bool
}

func (n *syntaxNode) isBareName() bool { return n.kind == columnReference && n.qualifier == "" }

func (n *syntaxNode) isCall(names ...string) bool {
	return n.kind == call && slices.Contains(names, n.name)
}

// String returns the source text, shortened for an error message.
func (n *syntaxNode) String() string { return abbreviate(n.location.getText()) }

// getColumnName returns the name that PostgreSQL gives the item's column.
func (i selectItem) getColumnName() string {
	switch {
	case i.alias != "":
		return i.alias
	case i.node.label != "":
		return i.node.label
	case i.node.kind == cast:
		return i.node.castType.name
	case i.node.isCall("case"):
		return "case"
	}
	return "?column?"
}
