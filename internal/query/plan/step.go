package plan

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// Step transforms a list of rows. Exactly one field is set, and its expressions read the
// rows of the previous step. The first step receives the source rows sorted by their cells,
// ascending with NULL last. Every step is stable, so a result's order is always determined.
type Step struct {
	// Filter keeps the rows for which it is true.
	Filter *expression.Node `cbor:"1,keyasint,omitempty"`
	// Project replaces the cells of each row.
	Project []*expression.Node `cbor:"2,keyasint,omitempty"`
	Group   *Grouping          `cbor:"3,keyasint,omitempty"`
	// Window appends one cell to each row.
	Window *WindowCall `cbor:"4,keyasint,omitempty"`
	Sort   []SortKey   `cbor:"5,keyasint,omitempty"`
	Limit  *Limit      `cbor:"6,keyasint,omitempty"`
	Series *Series     `cbor:"7,keyasint,omitempty"`
	Expand *Expansion  `cbor:"8,keyasint,omitempty"`
}

// Expansion repeats each row for each position in the longest of its Arrays, and appends a cell for each array: its element, or NULL after its end.
type Expansion struct {
	_      struct{} `cbor:",toarray"`
	Arrays []*expression.Node
	// ReturnsSubscripts is set for each array whose cell is the element's position, from 1.
	ReturnsSubscripts []bool
	// InputWidth is the number of cells before the appended ones.
	InputWidth int
}

// Grouping returns a row of Keys and Calls for each group, sorted by Keys. Without Keys, there is exactly one.
type Grouping struct {
	Keys  []*expression.Node `cbor:"1,keyasint,omitempty"`
	Calls []Call             `cbor:"2,keyasint,omitempty"`
	// RankLimit is Query.RankLimit for the steps that follow the grouping.
	RankLimit int `cbor:"3,keyasint,omitempty"`
	// KeyCalls has an element for each of the last Keys that only passes the argument or the filter of
	// a call on to a later Grouping: a call whose result is that key. Only the planner reads it.
	KeyCalls []Call `cbor:"-"`
	// BucketLabels are expressions on the group rows, such as the date of a day. Each reads one
	// key, a time bucket, and is equal exactly where that key is. Only the planner reads them.
	BucketLabels []*expression.Node `cbor:"-"`
}

// Call is an aggregate of an expression.
type Call struct {
	// Aggregate.Column has no ID, only the storage type of Argument.
	Aggregate Aggregate `cbor:"1,keyasint"`
	// Argument is nil for count(*), and Filter is nil to include every row.
	Argument *expression.Node `cbor:"2,keyasint,omitempty"`
	Filter   *expression.Node `cbor:"3,keyasint,omitempty"`
	// Order applies to Collect, and IsDistinct to Collect and Sum.
	Order      []SortKey `cbor:"4,keyasint,omitempty"`
	IsDistinct bool      `cbor:"5,keyasint,omitempty"`
	// Weight, in a Mode, a Percentile or a Sum, is the number of times that a row counts. In a Mode with
	// a Weight, equal values with different keys count together, and the result is the smallest of those keys.
	Weight *expression.Node `cbor:"6,keyasint,omitempty"`
	// Padding is set only in a call without Filter, Weight and IsDistinct that is no Collect.
	Padding *Padding `cbor:"160,keyasint,omitempty"`
}

// Padding adds copies of Value to the non-NULL arguments of a call until there are Count, as the idle intervals of a bill need.
type Padding struct {
	_     struct{} `cbor:",toarray"`
	Count int
	Value value.Key
}

// NeedsAllValues reports whether no scan can compute the call, so that it needs single records or finer groups.
func (c Call) NeedsAllValues() bool {
	return c.Aggregate.Function == Collect || c.IsDistinct || c.Weight != nil
}

// GetFilteredArgument returns an expression that is the call's argument where Filter is true, and otherwise NULL.
func (c Call) GetFilteredArgument() *expression.Node {
	argument := c.Argument
	if argument == nil {
		argument = expression.NewBoolean(true)
	}
	if c.Filter == nil {
		return argument
	}
	operands := []*expression.Node{c.Filter, argument, expression.NewNull(argument.Type)}
	return &expression.Node{Type: argument.Type, Function: expression.Case, Operands: operands}
}

// SortKey is one ORDER BY expression.
type SortKey struct {
	_                      struct{} `cbor:",toarray"`
	Expression             *expression.Node
	Descending, NullsFirst bool
}

// Limit skips Offset rows and keeps the next Count. Neither is above Unlimited.
type Limit struct {
	_             struct{} `cbor:",toarray"`
	Offset, Count int
}

// Unlimited is a number of rows that no list of rows reaches.
const Unlimited = math.MaxInt64 / 4

// WindowCall is one window function.
type WindowCall struct {
	// Function is a name such as "row_number" or "lag". If it is empty, Call is aggregated over Frame.
	Function  string             `cbor:"1,keyasint,omitempty"`
	Arguments []*expression.Node `cbor:"2,keyasint,omitempty"`
	Call      Call               `cbor:"3,keyasint,omitzero"`
	Partition []*expression.Node `cbor:"4,keyasint,omitempty"`
	Order     []SortKey          `cbor:"5,keyasint,omitempty"`
	Frame     Frame              `cbor:"6,keyasint"`
	// Range, if set, is three expressions of one type: a key that sorts as the only key of Order does, and for each row the
	// first and the last key of its frame. They replace those bounds of Frame that are not unlimited.
	Range []*expression.Node `cbor:"7,keyasint,omitempty"`
	// Carry is set in the page of an export that has only some rows of one partition.
	Carry *WindowCarry `cbor:"8,keyasint,omitempty"`
}

// GetNeighborOffset returns the position of the row that lag or lead reads, relative to the current row.
// It is 0 for another function, and for a distance that is NULL or no constant.
func (c *WindowCall) GetNeighborOffset() int {
	if c.Function != "lag" && c.Function != "lead" || !c.Arguments[1].IsConstant() || !c.Arguments[1].Constant.Valid {
		return 0
	}
	distance := int(c.Arguments[1].Constant.Key.Int())
	if c.Function == "lag" {
		return -distance
	}
	return distance
}

// WindowCarry is the result of a WindowPaging for one page: that of each of its rows if IsTotal, and otherwise that on the rows before the page.
type WindowCarry struct {
	_       struct{} `cbor:",toarray"`
	Value   value.Value
	IsTotal bool
	// Neighbors replaces Value for lag and lead. It has the source rows beyond the page that the function can read, nearest first.
	Neighbors [][]value.Value
}

// Frame is the rows of a partition from Start to End, inclusive. Both are distances from the current
// row, between -Unlimited and Unlimited. With CountsPeers, they count groups of rows that tie in Order.
type Frame struct {
	_           struct{} `cbor:",toarray"`
	Start, End  int
	CountsPeers bool
}

// Series fills the gaps of a time series: it left-joins the timestamps Start, Start+Step, ...
// (Count of them) with the rows. A joined row is the timestamp followed by the row's ColumnCount cells.
type Series struct {
	_     struct{} `cbor:",toarray"`
	Start int64
	Step  calendar.Interval
	// Zone is the zone in which days and months of Step are added.
	Zone  calendar.ZoneReference
	Count int
	// JoinPosition is the 1-based position of the cell that must equal the timestamp.
	JoinPosition int
	ColumnCount  int
}

// Mapper returns the replacement of an expression, which is never nil.
type Mapper func(*expression.Node) *expression.Node

// MapExpressions returns a copy of s with each of its expressions replaced.
func (s Step) MapExpressions(replace Mapper) Step {
	s.Filter, s.Project, s.Sort = replace.maybeMap(s.Filter), replace.MapList(s.Project), replace.MapOrder(s.Sort)
	if s.Group != nil {
		s.Group = &Grouping{Keys: replace.MapList(s.Group.Keys), Calls: slices.Clone(s.Group.Calls)}
		for index, call := range s.Group.Calls {
			s.Group.Calls[index] = replace.mapCall(call)
		}
	}
	if s.Expand != nil {
		s.Expand = new(*s.Expand)
		s.Expand.Arrays = replace.MapList(s.Expand.Arrays)
	}
	if s.Window != nil {
		window := *s.Window
		window.Arguments, window.Call = replace.MapList(window.Arguments), replace.mapCall(window.Call)
		window.Partition, window.Order = replace.MapList(window.Partition), replace.MapOrder(window.Order)
		window.Range = replace.MapList(window.Range)
		s.Window = &window
	}
	return s
}

// ListExpressions returns the expressions of s.
func (s Step) ListExpressions() (nodes []*expression.Node) {
	s.MapExpressions(func(node *expression.Node) *expression.Node {
		nodes = append(nodes, node)
		return node
	})
	return nodes
}

func (m Mapper) maybeMap(node *expression.Node) *expression.Node {
	if node == nil {
		return nil
	}
	return m(node)
}

// MapList returns the replacements of nodes.
func (m Mapper) MapList(nodes []*expression.Node) []*expression.Node {
	mapped := slices.Clone(nodes)
	for index, node := range nodes {
		mapped[index] = m(node)
	}
	return mapped
}

// MapOrder returns order with its expressions replaced.
func (m Mapper) MapOrder(order []SortKey) []SortKey {
	mapped := slices.Clone(order)
	for index, key := range order {
		mapped[index].Expression = m(key.Expression)
	}
	return mapped
}

func (m Mapper) mapCall(call Call) Call {
	call.Argument, call.Filter, call.Order = m.maybeMap(call.Argument), m.maybeMap(call.Filter), m.MapOrder(call.Order)
	call.Weight = m.maybeMap(call.Weight)
	return call
}
