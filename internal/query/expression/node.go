// Package expression types and evaluates scalar SQL expressions as PostgreSQL does.
// It is the only evaluator: the binder folds constants with it, scans compute derived
// columns, the write path computes generated columns, and postprocess computes results.
//
// A Builder resolves overloads and inserts casts, which yields a tree of Nodes that
// can be sent to another node. Compile turns that tree into a Program.
package expression

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/attachment"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Unknown is the type of a quoted literal, NULL or an undeclared parameter until its context determines one.
const Unknown value.Type = 0

// Node is a typed expression: a call of Function, else an Input, else a Constant. It is immutable.
type Node struct {
	Type     value.Type `cbor:"1,keyasint,omitempty"`
	Function string     `cbor:"2,keyasint,omitempty"`
	Operands []*Node    `cbor:"3,keyasint,omitempty"`
	// Input is the 1-based position of a cell in the row that the expression is evaluated on.
	Input    int         `cbor:"4,keyasint,omitempty"`
	Constant value.Value `cbor:"5,keyasint,omitzero"`
	// Zone is the session's time zone, in a call that depends on it.
	Zone calendar.ZoneReference `cbor:"6,keyasint,omitzero"`
	// AcceptedFixedOffset copies Builder.AcceptedFixedOffset into a call whose operand may name a zone such as GMT+02:00.
	AcceptedFixedOffset string `cbor:"8,keyasint,omitempty"`

	// inferredType, in a placeholder of type Unknown, receives the first type that it is cast to.
	inferredType *value.Type
	callback     *Callback
	list         *attachment.Attachment
}

// The functions that are syntax in SQL. Comparisons and other operators are named by their symbols.
const (
	And      = "and"
	Or       = "or"
	Not      = "not"
	IsNull   = "is null"
	Cast     = "cast"
	Coalesce = "coalesce"
	// Case has pairs of a condition and a result, and then the default result.
	Case = "case"
	// In tests whether its first operand equals an element of its second, an array.
	In    = "in"
	Array = "array"
	// Slice has an array, and the positions of the first and the last element to keep.
	Slice = "array slice"
	// Like has a text and a pattern whose escape character is the backslash.
	Like = "~~"
	// ComparisonKey returns a text that is equal, and sorts alike, wherever its operand is and does.
	ComparisonKey = "comparison key"
	// NumericScale returns the number of decimal places of a numeric.
	NumericScale = "numeric scale"
	// Failure has no operands, and is an error for each row that evaluates it. Its Constant is the message.
	Failure = "deferred failure"

	placeholder = "placeholder"
)

// NewConstant returns a constant. The text of an Unknown constant is parsed when it is cast.
func NewConstant(constantType value.Type, constant value.Value) *Node {
	return &Node{Type: constantType, Constant: constant}
}

// NewNull returns the NULL of a type.
func NewNull(nullType value.Type) *Node { return &Node{Type: nullType} }

// NewInteger returns a constant of a type whose keys are physical int64s.
func NewInteger(integerType value.Type, number int64) *Node {
	return NewConstant(integerType, value.NewInt(number))
}

// NewBoolean returns TRUE or FALSE.
func NewBoolean(truth bool) *Node { return NewInteger(value.Boolean, value.EncodeBoolean(truth)) }

// NewText returns a constant of type text.
func NewText(text string) *Node { return NewConstant(value.Text, value.NewText(text)) }

// NewInput returns a reference to the cell at a 1-based position.
func NewInput(inputType value.Type, position int) *Node {
	return &Node{Type: inputType, Input: position}
}

// NewPlaceholder returns a named value that is not known yet, so that it can be typed but not
// evaluated. If *placeholderType is Unknown, it receives the first type that the placeholder is cast to.
func NewPlaceholder(name string, placeholderType *value.Type) *Node {
	return &Node{Type: *placeholderType, Function: placeholder, Constant: value.NewText(name), inferredType: placeholderType}
}

// NewFailure returns an expression whose evaluation is an errcode.InvalidInput with message.
func NewFailure(resultType value.Type, message string) *Node {
	return &Node{Type: resultType, Function: Failure, Constant: value.NewText(message)}
}

// Callback computes a value from state that only the calling process has. Its arguments may be NULL.
type Callback func(arguments []value.Value) (value.Value, error)

// NewCallback returns a call of callback. It cannot be evaluated on another node.
// Equal cannot compare functions, so callbacks that differ must differ in name or in the Constant of their calls.
func NewCallback(name string, resultType value.Type, callback Callback, operands ...*Node) *Node {
	return &Node{Type: resultType, Function: name, Operands: operands, callback: &callback}
}

// IsConstant reports whether n is a Constant.
func (n *Node) IsConstant() bool { return n.Function == "" && n.Input == 0 }

// IsCall reports whether n calls one of functions.
func (n *Node) IsCall(functions ...string) bool { return slices.Contains(functions, n.Function) }

// IsLocal reports whether n calls a Callback.
func (n *Node) IsLocal() bool {
	return n.Contains(func(node *Node) bool { return node.callback != nil })
}

// HasPlaceholder reports whether the value of n depends on a placeholder.
func (n *Node) HasPlaceholder() bool {
	return n.Contains(func(node *Node) bool { return node.Function == placeholder })
}

// Contains reports whether matches holds for n or one of its descendants.
func (n *Node) Contains(matches func(*Node) bool) bool {
	return matches(n) || slices.ContainsFunc(n.Operands, func(operand *Node) bool { return operand.Contains(matches) })
}

// Equal reports whether two expressions are the same tree. Either may be nil.
func (n *Node) Equal(other *Node) bool {
	return n == other || n != nil && other != nil && n.Type == other.Type && n.Function == other.Function && n.Input == other.Input &&
		n.Constant == other.Constant && n.Zone == other.Zone && n.AcceptedFixedOffset == other.AcceptedFixedOffset &&
		slices.EqualFunc(n.Operands, other.Operands, (*Node).Equal)
}

// ListInputs returns one Input node for each position that n reads, in the order of their first use.
func (n *Node) ListInputs() (inputs []*Node) {
	n.Contains(func(node *Node) bool {
		if node.Input > 0 && !slices.ContainsFunc(inputs, func(input *Node) bool { return input.Input == node.Input }) {
			inputs = append(inputs, node)
		}
		return false
	})
	return inputs
}

// Rewrite returns n with each outermost subtree replaced for which replace returns a Node instead of nil.
func (n *Node) Rewrite(replace func(*Node) *Node) *Node {
	if replacement := replace(n); replacement != nil {
		return replacement
	}
	if len(n.Operands) == 0 {
		return n
	}
	operands := make([]*Node, len(n.Operands))
	for index, operand := range n.Operands {
		operands[index] = operand.Rewrite(replace)
	}
	return n.WithOperands(operands...)
}

// ReplaceInputs returns n with each Input node replaced by the result of replace.
func (n *Node) ReplaceInputs(replace func(input *Node) *Node) *Node {
	return n.Rewrite(func(node *Node) *Node {
		if node.Input == 0 {
			return nil
		}
		return replace(node)
	})
}

// WithOperands returns the same call on other operands of the same types.
func (n *Node) WithOperands(operands ...*Node) *Node {
	call := *n
	call.Operands = operands
	return &call
}

// TrimRelabeling returns n without the outer casts that leave every key unchanged, such as integer to bigint.
func (n *Node) TrimRelabeling() *Node {
	for n.Function == Cast && isRelabeling(n.Operands[0].Type, n.Type) {
		n = n.Operands[0]
	}
	return n
}

// CanFail reports whether evaluating n may be an error for some row, such as a division by zero.
func (n *Node) CanFail() bool { return n.Contains(canCallFail) }

func newInvalidError(format string, arguments ...any) error {
	return errcode.New(errcode.InvalidInput, format, arguments...)
}

func newUnsupportedError(format string, arguments ...any) error {
	return errcode.New(errcode.Unsupported, format, arguments...)
}
