package syntax

import (
	"slices"
)

// Select is a query. The parser has replaced each reference to a WITH query by that
// query, and has wrapped UNION and VALUES in a SELECT * that holds their ORDER BY and LIMIT.
type Select struct {
	IsDistinct    bool
	DistinctOn    []*Node
	Items         []SelectItem
	From          *FromItem
	Where, Having *Node
	GroupBy       []*Node
	Windows       map[string]*WindowClause
	OrderBy       []OrderItem
	Limit, Offset *Node
	// WindowClauses has the values of Windows in the order of the text.
	WindowClauses []*WindowClause
	// KeepsTies is WITH TIES.
	KeepsTies bool
	// GroupingSets is nil for a plain GROUP BY.
	GroupingSets KeySets
	// CommonTables are the WITH queries that the query sees, also in the clauses after its closing parenthesis.
	CommonTables []CommonTable
	// ReferenceCount, in a WITH query, is the number of references to it.
	ReferenceCount int
	// SubqueryDepth, in a WITH query, is the number of subqueries in expressions that enclose its definition.
	SubqueryDepth int

	// Table, in a statement's outermost query, is its first reference to a table or a view.
	Table *FromItem
	// ComparedRows, in a statement's outermost query, has the two rows of each rewritten row comparison that has a parameter.
	ComparedRows map[*Node][]*Node
}

// GetTableName returns the first table or view that the query names, or "" if it names none.
func (s *Select) GetTableName() string {
	if s.Table == nil {
		return ""
	}
	return s.Table.Name
}

// LocateTableError adds the position of the table's name to err.
func (s *Select) LocateTableError(err error) error { return s.Table.Location.WrapError(err) }

// SelectItem is one element of a select list.
type SelectItem struct {
	Node  *Node
	Alias string
	// HasParameter states that the text of Node has a parameter.
	HasParameter bool
}

// OrderItem is one key of an ORDER BY.
type OrderItem struct {
	Node                   *Node
	Descending, NullsFirst bool
}

// FromKind selects the fields of a FromItem that are set.
type FromKind uint8

// The comments name the fields of FromItem that a kind uses.
const (
	TableItem        FromKind = iota // Name
	SystemItem                       // Schema, Name
	SubqueryItem                     // Query
	FunctionItem                     // Call
	ValuesItem                       // Rows
	UnionItem                        // Branches, and Recursion if the last one refers to the whole
	WorkingTableItem                 // Name, Recursion
	JoinItem                         // Join
)

// FromItem is a source of rows.
type FromItem struct {
	Kind         FromKind
	Location     Location
	Schema, Name string
	Query        *Select
	Call         *Node
	Rows         [][]*Node
	Branches     []UnionBranch
	Join         *JoinClause
	Recursion    *Recursion
	// Alias and ColumnAliases rename the item and its first columns.
	Alias         string
	ColumnAliases []string
}

// UnionBranch is one query of a set operation, which combines it with all earlier ones. IsDistinct removes the duplicates from the result.
type UnionBranch struct {
	Query *Select
	// Operator is UNION, INTERSECT or EXCEPT.
	Operator   string
	IsDistinct bool
}

// Recursion links a query of WITH RECURSIVE to the references to it within itself.
type Recursion struct {
	isReferenced bool
	reference    Location
}

// JoinClause joins two items. KeepsLeft and KeepsRight state which unmatched rows an outer join keeps.
type JoinClause struct {
	Left, Right           *FromItem
	KeepsLeft, KeepsRight bool
	// A cross join has neither a condition nor UsingColumns.
	Condition    *Node
	UsingColumns []string
}

// WindowClause is a window's definition. BaseName names another window whose clauses it inherits.
type WindowClause struct {
	BaseName  string
	Partition []*Node
	Order     []OrderItem
	Frame     *FrameClause
}

// FrameClause is the frame of a window.
type FrameClause struct {
	// Unit is "rows", "range" or "groups".
	Unit       string
	Start, End FrameBound
}

// FrameBound is CURRENT ROW if Direction is 0. Otherwise it is Distance, or UNBOUNDED
// if that is nil, before (-1) or after (1) the current row.
type FrameBound struct {
	Direction int
	Distance  *Node
}

// Kind selects the meaning of the Name and the Operands of a Node.
type Kind uint8

// The comments give the meaning of Node.Name and Node.Operands.
const (
	ColumnReference Kind = iota // The column.
	Star
	StringLiteral // The text.
	NumberLiteral // The digits.
	BooleanLiteral
	NullLiteral
	Parameter  // The digits after "$".
	Call       // The function or operator, and its arguments.
	Cast       // The operand.
	ValueList  // The left side of IN, and then its list.
	Quantified // The operator, its left side, and an array of which ANY element must satisfy it.
	Subquery   // "", "array" or "exists".
)

// Node is an expression as written. BETWEEN, AT TIME ZONE, the negated tests and
// the functions with special syntax have been rewritten in terms of other nodes.
type Node struct {
	Kind     Kind
	Name     string
	Operands []*Node
	// Qualifier is the table of a ColumnReference or a Star.
	Qualifier string
	CastType  *TypeName
	Query     *Select
	Modifiers CallModifiers
	// CommonTableScope is equal in two subqueries that see the same WITH queries.
	CommonTableScope int32
	// IsKeyword marks a ColumnReference that is one of keywordFunctions.
	IsKeyword bool
	// IsSubqueryComparison marks a Quantified node whose right side is a subquery, as opposed to an array such as ARRAY(SELECT ...).
	IsSubqueryComparison bool
	// Collation is set in an operand of COLLATE, which names no select item in ORDER BY or GROUP BY. It has the names of nested clauses concatenated.
	Collation string

	// label is the name that PostgreSQL gives a result column that is this expression, if it has one.
	label    string
	Location Location
	// height is 0 for a leaf. It bounds the recursion of every function of the tree.
	height int
}

// CallModifiers are the clauses of an aggregate or window function call.
type CallModifiers struct {
	IsDistinct bool
	// Order is the ORDER BY among the arguments, and WithinGroup that of an ordered-set aggregate.
	Order       []OrderItem
	WithinGroup *OrderItem
	Filter      *Node
	Window      *WindowClause
}

// TypeName is a type as written, with Name normalized to that in PostgreSQL's catalog.
type TypeName struct {
	Name      string
	Modifiers []int64
	IsArray   bool
}

// IsBareName reports whether n is a column without a qualifier.
func (n *Node) IsBareName() bool { return n.Kind == ColumnReference && n.Qualifier == "" }

// IsCall reports whether n calls one of the named functions or operators.
func (n *Node) IsCall(names ...string) bool {
	return n.Kind == Call && slices.Contains(names, n.Name)
}

// String returns the source text, shortened for an error message.
func (n *Node) String() string { return Abbreviate(n.Location.GetText()) }

// GetColumnName returns the name that PostgreSQL gives the item's column.
func (i SelectItem) GetColumnName() string {
	switch {
	case i.Alias != "":
		return i.Alias
	case i.Node.label != "":
		return i.Node.label
	case i.Node.Kind == Cast:
		return i.Node.CastType.Name
	case i.Node.IsCall("case"):
		return "case"
	}
	return "?column?"
}
