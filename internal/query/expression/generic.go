package expression

import (
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
)

// genericBinder types a call of a function that accepts operands of many types.
// It returns nil to leave the call to the overloads in the library.
type genericBinder func(b *Builder, name string, operands []*Node) *Node

// findGenericBinder returns nil unless name is generic with that many operands.
func findGenericBinder(name string, operandCount int) genericBinder {
	bind, isValid := genericBinder(nil), operandCount == 2
	switch name {
	case "=", "<>", "<", "<=", ">", ">=", "is distinct from":
		bind = bindComparison
	case And, Or, Not:
		bind, isValid = bindLogicalOperator, name != Not || operandCount == 1
	case IsNull:
		bind, isValid = bindNullTest, operandCount == 1
	case ComparisonKey, NumericScale:
		bind, isValid = bindKeyFunction, operandCount == 1
	case Case:
		bind, isValid = bindCase, operandCount%2 == 1
	case Coalesce, "greatest", "least", Array:
		bind, isValid = bindUnifiedCall, operandCount > 0
	case "nullif":
		bind = bindNullIf
	case "||", "concat", "concat_ws":
		bind, isValid = bindConcatenation, isValid || name != "||" && operandCount > 0
	case In:
		bind = bindMembership
	case "subscript", "array_length", "array_upper", "array_lower", "array_to_string":
		bind = bindArrayFunction
	case Slice:
		bind, isValid = bindSlice, operandCount == 3
	case "cardinality":
		bind, isValid = bindArrayFunction, operandCount == 1
	}
	if !isValid {
		return nil
	}
	return bind
}

func bindComparison(b *Builder, name string, operands []*Node) *Node {
	common, found := findComparisonType(operands[0], operands[1])
	if !found {
		return b.Fail(newInvalidError("%s does not exist", describeSignature(name, operands)))
	}
	return b.newCall(name, value.Boolean, b.Cast(operands[0], common), b.Cast(operands[1], common))
}

// findComparisonType differs from FindCommonType in that a real and another number are compared as doubles.
func findComparisonType(left, right *Node) (value.Type, bool) {
	common, found := FindCommonType(left, right)
	if common == value.Real && left.Type != right.Type && min(left.Type, right.Type) != Unknown {
		return value.Double, found
	}
	if common == value.Cidr {
		return value.Inet, found
	}
	return common, found
}

// bindLogicalOperator drops the constants that do not affect AND or OR, and stops at one that decides it.
func bindLogicalOperator(b *Builder, name string, operands []*Node) *Node {
	var conditions []*Node
	for _, operand := range operands {
		switch condition := b.Coerce(operand, value.Boolean, "the argument of "+strings.ToUpper(name)); {
		case name == Not || !condition.IsConstant() || !condition.Constant.Valid:
			conditions = append(conditions, condition)
		case condition.Equal(NewBoolean(name == Or)):
			return condition
		}
	}
	if name != Not && len(conditions) == 1 {
		return conditions[0]
	}
	return b.newCall(name, value.Boolean, conditions...)
}

func bindNullTest(b *Builder, name string, operands []*Node) *Node {
	return b.newCall(name, value.Boolean, b.Unify(name, operands[0])...)
}

func bindKeyFunction(b *Builder, name string, operands []*Node) *Node {
	if name == NumericScale {
		return b.newCall(name, value.Integer, b.Cast(operands[0], value.Numeric))
	}
	return b.newCall(name, value.Text, operands...)
}

func bindCase(b *Builder, name string, operands []*Node) *Node {
	// PostgreSQL considers the type of ELSE first.
	results := []*Node{operands[len(operands)-1]}
	for index := 1; index < len(operands); index += 2 {
		results = append(results, operands[index])
	}
	results = b.Unify("CASE", results...)
	// A branch that no row can reach is dropped, so that it is no error if a constant in it fails.
	var branches []*Node
	otherwise, isDecided := results[0], false
	for index, result := range results[1:] {
		switch condition := b.Coerce(operands[2*index], value.Boolean, "the argument of WHEN"); {
		case isDecided:
		case !condition.IsConstant():
			branches = append(branches, condition, result)
		case condition.Equal(NewBoolean(true)):
			otherwise, isDecided = result, true
		}
	}
	if branches == nil {
		return otherwise
	}
	return b.newCall(name, otherwise.Type, append(branches, otherwise)...)
}

func bindUnifiedCall(b *Builder, name string, operands []*Node) *Node {
	operands = b.Unify(strings.ToUpper(name), operands...)
	switch lastIndex := slices.IndexFunc(operands, func(operand *Node) bool { return operand.IsConstant() && operand.Constant.Valid }); {
	case name == Coalesce && lastIndex >= 0: // No row reaches a later operand.
		return b.newCall(name, operands[0].Type, operands[:lastIndex+1]...)
	case name != Array:
		return b.newCall(name, operands[0].Type, operands...)
	case operands[0].Type.IsArray():
		return b.Fail(newUnsupportedError("an array with several dimensions is not supported"))
	}
	return b.newCall(name, operands[0].Type.GetArrayType(), operands...)
}

// bindNullIf gives the result the type of the first argument of the comparison operator.
// PostgreSQL has operators that compare integers, floats or times of different types directly.
func bindNullIf(b *Builder, name string, operands []*Node) *Node {
	first := operands[0]
	common, found := findComparisonType(first, operands[1])
	if found && common == value.Varchar {
		common, operands = value.Text, []*Node{b.Cast(first, value.Text), b.Cast(operands[1], value.Text)}
	}
	isEqual := b.Call("=", operands...)
	if first.Type == Unknown || !common.IsInteger() && common.GetStorageType() != value.Timestamp && first.Type != value.Real {
		first = b.Cast(first, common)
	}
	if isEqual.IsCall("=") && isEqual.Operands[0].Equal(first) {
		return b.newCall(name, first.Type, isEqual.Operands...) // This evaluates first only once.
	}
	return b.Call(Case, isEqual, NewNull(first.Type), first)
}

func bindConcatenation(b *Builder, name string, operands []*Node) *Node {
	isText := func(operand *Node) bool { return isImplicitCast(operand.Type, value.Text) }
	isArray := func(operand *Node) bool { return operand.Type.IsArray() }
	switch {
	case name == "||" && slices.ContainsFunc(operands, isArray):
		return bindArrayConcatenation(b, slices.Clone(operands))
	case name == "||" && !slices.ContainsFunc(operands, isText):
		return nil
	}
	texts := make([]*Node, len(operands))
	for index, operand := range operands {
		if name == "||" || isText(operand) {
			texts[index] = b.Cast(operand, value.Text)
		} else {
			texts[index] = b.newCall("output", value.Text, operand)
		}
	}
	return b.newCall(name, value.Text, texts...)
}

func bindSlice(b *Builder, name string, operands []*Node) *Node {
	if !operands[0].Type.IsArray() {
		return nil
	}
	return b.newCall(name, operands[0].Type, operands[0], b.Cast(operands[1], value.Integer), b.Cast(operands[2], value.Integer))
}

// bindArrayConcatenation treats an operand that is no array as an array of one element.
func bindArrayConcatenation(b *Builder, operands []*Node) *Node {
	for index, operand := range operands {
		if !operand.Type.IsArray() && operand.Type != Unknown {
			operands[index] = b.Call(Array, operand)
		}
	}
	operands = b.Unify("||", operands...)
	return b.newCall("array_cat", operands[0].Type, operands...)
}

func bindMembership(b *Builder, name string, operands []*Node) *Node {
	subject, array := operands[0], operands[1]
	if array.Type == Unknown {
		array = b.Cast(array, b.Unify("ANY", subject)[0].Type.GetArrayType())
	}
	switch common, found := findComparisonType(subject, NewNull(array.Type.GetElementType())); {
	case !found || !array.Type.IsArray() || common.IsArray():
		return b.Fail(newInvalidError("a value of type %s cannot be compared with the elements of type %s", subject.Type, array.Type))
	case array.IsConstant() && array.Constant == value.NewText(""): // Not even NULL is in an empty array.
		return NewBoolean(false)
	default:
		return b.newCall(name, value.Boolean, b.Cast(subject, common), b.Cast(array, common.GetArrayType()))
	}
}

func bindArrayFunction(b *Builder, name string, operands []*Node) *Node {
	switch array := operands[0]; {
	case !array.Type.IsArray():
		return nil
	case name == "cardinality":
		return b.newCall(name, value.Integer, array)
	case name == "array_to_string":
		return b.newCall(name, value.Text, array, b.Coerce(operands[1], value.Text, "the delimiter"))
	case name == "subscript":
		return b.newCall(name, array.Type.GetElementType(), array, b.Cast(operands[1], value.Integer))
	default:
		return b.newCall(name, value.Integer, array, b.Coerce(operands[1], value.Integer, "the dimension"))
	}
}
