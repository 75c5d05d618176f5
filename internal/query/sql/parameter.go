package sql

import (
	"context"
	"slices"
	"strconv"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// Parameter is the value of one $n, in PostgreSQL's text format for its Type.
type Parameter struct {
	Type   Type   `cbor:"1,keyasint,omitempty" json:"type,omitempty"`
	Text   string `cbor:"2,keyasint,omitempty" json:"text,omitempty"`
	IsNull bool   `cbor:"3,keyasint,omitempty" json:"is_null,omitempty"`
	// An array has Elements of Type instead of Text.
	IsArray  bool        `cbor:"4,keyasint,omitempty" json:"is_array,omitempty"`
	Elements []Parameter `cbor:"5,keyasint,omitempty" json:"elements,omitempty"`
}

// Validate returns an error if binding p would disregard one of its fields, or give a text that clients cannot represent.
func (p *Parameter) Validate() error {
	switch {
	case int(p.Type) >= len(parameterTypes):
		return newInvalidError("type %d is unknown", uint8(p.Type))
	case !value.IsValidText([]byte(p.Text)):
		return newInvalidError("text contains a NUL, or is not UTF-8")
	case p.Text != "" && (p.IsNull || p.IsArray):
		return newInvalidError("text is not allowed with is_null or is_array")
	case p.Elements != nil && (p.IsNull || !p.IsArray):
		return newInvalidError("elements requires is_array, and is not allowed with is_null")
	}
	for index := range p.Elements {
		if err := p.Elements[index].Validate(); err != nil {
			return err
		}
	}
	return nil
}

// Type is the type of a parameter: an index in parameterTypes. Receipts store it, so that list only grows.
type Type uint8

// Unknown is the type of an undeclared parameter, which is resolved from its context.
const (
	Unknown Type = 0
	Text    Type = 2
)

var parameterTypes = []value.Type{
	expression.Unknown, value.Boolean, value.Text, value.Interval, value.Bigint, value.Numeric, value.Double, value.Date,
	value.LocalTimestamp, value.Timestamp, value.Integer, value.Smallint, value.Real, value.Varchar, value.Inet, value.Cidr, value.OID,
	value.TimeOfDay,
}

// String returns the type's name in PostgreSQL's catalog.
func (t Type) String() string { return t.getValueType().GetCatalogName() }

func (t Type) getValueType() value.Type {
	if int(t) >= len(parameterTypes) {
		return expression.Unknown
	}
	return parameterTypes[t]
}

// FindType returns the type with the given name in PostgreSQL's catalog, or Unknown.
func FindType(name string) Type { return newParameterType(findValueType(name)) }

func newParameterType(valueType value.Type) Type {
	return Type(max(0, slices.Index(parameterTypes, valueType)))
}

// findValueType is value.FindType with the type of the names in PostgreSQL's own catalog.
func findValueType(name string) value.Type {
	if name == "name" {
		return value.Text
	}
	found, _ := value.FindType(name)
	return found
}

func (p *Parameter) getValueType() value.Type {
	if p.IsArray && p.Type != Unknown {
		return p.Type.getValueType().GetArrayType()
	}
	return p.Type.getValueType()
}

func (b *binder) bindParameter(node *syntax.Node) *expression.Node {
	number, _ := strconv.Atoi(node.Name) // The parser has checked it.
	switch {
	case number > len(b.Parameters):
		return b.Fail(newInvalidError("there is no parameter %s: %d were supplied", node, len(b.Parameters)))
	case b.inferredTypes != nil:
		return expression.NewPlaceholder("$"+node.Name, &b.inferredTypes[number-1])
	}
	return b.bindParameterValue(&b.Parameters[number-1])
}

// EvaluateParameters returns the values that environment.Parameters have in environment.Zone.
func EvaluateParameters(ctx context.Context, environment Environment) ([]value.Value, error) {
	b := newBinder(ctx, environment)
	values := mapSlice(environment.Parameters, func(parameter Parameter) value.Value {
		return b.evaluateConstant(b.bindParameterValue(&parameter), "a parameter")
	})
	return values, b.Err
}

func (b *binder) bindParameterValue(parameter *Parameter) *expression.Node {
	parameterType := parameter.getValueType()
	switch {
	case parameter.IsNull:
		return expression.NewNull(parameterType)
	case !parameter.IsArray:
		return b.ParseConstant(parameter.Text, parameterType, b.Builder.Zone)
	case len(parameter.Elements) == 0:
		return b.Cast(expression.NewConstant(expression.Unknown, value.NewText("{}")), parameterType)
	}
	elements := make([]*expression.Node, len(parameter.Elements))
	for index := range elements {
		if b.Fail(b.ctx.Err()); b.Err != nil {
			return expression.NewNull(parameterType)
		}
		elements[index] = b.bindParameterValue(&parameter.Elements[index])
	}
	return b.Call(expression.Array, elements...)
}
