package sql

import (
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// scope binds the expressions of one clause on the rows of source.
type scope struct {
	*binder
	source *relation
	// clause names the clause in errors.
	clause string
	// grouping and windowing collect the aggregate and window function calls. They are nil where those are not allowed.
	grouping  *grouping
	windowing *windowing
	// matcher is nil except outside the aggregates of a query with grouping sets.
	matcher *keyMatcher
	// matches is nil where regexp_matches is not allowed.
	matches *matchCalls
	// readsSourceColumn and readsOuterColumn tell where the columns that were bound so far are from.
	readsSourceColumn, readsOuterColumn bool
	// isUnreachable is set in a part of CASE that a constant condition excludes.
	isUnreachable bool
}

func (s *scope) bindCondition(node *syntax.Node) *expression.Node {
	return s.Coerce(s.bindExpression(node), value.Boolean, "the argument of "+s.clause)
}

// bindValue is bindExpression for a context that accepts any type.
func (s *scope) bindValue(node *syntax.Node) *expression.Node {
	return s.resolveUnknown(s.bindExpression(node))
}

func (s *scope) bindExpression(node *syntax.Node) *expression.Node {
	if s.Fail(s.ctx.Err()); s.Err != nil {
		return expression.NewNull(expression.Unknown)
	}
	var bound *expression.Node
	if s.inference != nil {
		bound = s.analyzeByKind(node)
	} else if bound = s.bindOnKeys(node, s.bindByKind); isUnfoldedCall(bound) && slices.ContainsFunc(node.Operands, containsColumnReference) {
		bound = s.maybeDeferConstantError(s.source, bound)
	}
	s.hasCollation = s.hasCollation || node.Collation != ""
	if s.checkComplexity(bound, 0); s.Err != nil {
		s.Err = node.Location.WrapError(s.Err)
		return expression.NewNull(expression.Unknown)
	}
	return bound
}

func (s *scope) bindByKind(node *syntax.Node) *expression.Node {
	switch node.Kind {
	case syntax.ColumnReference:
		if column := s.findVisibleColumn(node); node.IsKeyword {
			return s.bindKeyword(node, column)
		} else if column != nil {
			return s.chargeExpansion(column)
		}
		return s.Fail(newInvalidError("column %q %w", node.String(), ErrUndefinedColumn))
	case syntax.StringLiteral:
		return expression.NewConstant(expression.Unknown, value.NewText(node.Name))
	case syntax.NumberLiteral:
		return s.bindNumber(node.Name)
	case syntax.BooleanLiteral:
		return expression.NewBoolean(node.Name == "true")
	case syntax.NullLiteral:
		return expression.NewNull(expression.Unknown)
	case syntax.Parameter:
		return s.bindParameter(node)
	case syntax.Call:
		return s.bindCall(node)
	case syntax.Cast:
		return s.bindCast(node)
	case syntax.ValueList:
		return s.bindValueList(node)
	case syntax.Quantified:
		if node.Name == "=" && node.Operands[0].IsCall(syntax.RowConstructor) && node.Operands[1].Kind == syntax.Subquery && node.Operands[1].Name == "array" {
			return s.bindRowMembership(node.Operands[0], node.Operands[1])
		}
		s.setSubqueries[node.Operands[1]] = node.IsSubqueryComparison
		condition := s.bindQuantified(node.Name, s.bindExpression(node.Operands[0]), s.bindExpression(node.Operands[1]))
		if node.IsSubqueryComparison {
			return s.maybeUseLookup(condition)
		}
		return condition
	case syntax.Subquery:
		return s.bindSubquery(node)
	}
	return s.Fail(newUnsupportedError("%s is not supported inside an expression", node))
}

// findVisibleColumn returns a column of the source or of an enclosing query, or nil.
func (s *scope) findVisibleColumn(reference *syntax.Node) *expression.Node {
	if column := s.findColumn(s.source, reference); column != nil || s.getOuterResolver() == nil {
		s.readsSourceColumn = s.readsSourceColumn || column != nil
		return column
	}
	column := s.getOuterResolver()(reference)
	s.readsOuterColumn = s.readsOuterColumn || column != nil
	return column
}

// bindNumber gives a literal the smallest of the types integer, bigint and numeric that holds it.
func (b *binder) bindNumber(digits string) *expression.Node {
	number, err := value.Bigint.ParseNumber(digits)
	switch {
	case err != nil:
		return b.Cast(expression.NewConstant(expression.Unknown, value.NewText(digits)), value.Numeric)
	case value.Integer.CanHold(number):
		return expression.NewInteger(value.Integer, number)
	}
	return expression.NewInteger(value.Bigint, number)
}

func (s *scope) bindCast(node *syntax.Node) *expression.Node {
	target, modifiers := findValueType(node.CastType.Name), node.CastType.Modifiers
	if node.CastType.IsArray && target != expression.Unknown {
		target = target.GetArrayType()
	}
	if array := node.Operands[0]; target.IsArray() && modifiers == nil && array.IsCall(expression.Array) && len(array.Operands) > 0 {
		return s.bindArrayCast(array, target)
	}
	operand := s.bindExpression(node.Operands[0])
	newModifier := func(index int) *expression.Node {
		return expression.NewInteger(value.Integer, append(modifiers, 0)[index])
	}
	switch {
	case target == expression.Unknown && !node.CastType.IsArray:
		if bound := s.bindSystemFunction(node.CastType.Name, []*expression.Node{operand}); bound != nil {
			return bound
		}
	case target == expression.Unknown:
	case modifiers == nil:
		return s.Cast(operand, target)
	case target == value.Numeric:
		return s.Call(expression.FitNumeric, s.Cast(operand, target), newModifier(0), newModifier(1))
	case target == value.Varchar:
		return s.Cast(s.Call("left", s.Cast(operand, value.Text), newModifier(0)), target)
	}
	return s.Fail(newUnsupportedError("the type of %s is not supported", node))
}

// bindArrayCast binds a cast of ARRAY[...]. As in PostgreSQL, each element is cast by itself, so a literal or a parameter does not become a text first.
func (s *scope) bindArrayCast(array *syntax.Node, target value.Type) *expression.Node {
	elements := mapSlice(array.Operands, s.bindExpression)
	for index, element := range elements {
		// ARRAY[] has no array type before its cast.
		if element.Type.IsArray() || array.Operands[index].IsCall(expression.Array) {
			return s.Fail(newUnsupportedError("an array with several dimensions is not supported"))
		}
	}
	return s.Call(expression.Array, mapSlice(elements, func(element *expression.Node) *expression.Node { return s.Cast(element, target.GetElementType()) })...)
}

// bindQuantified binds "subject operator ANY (array)".
func (b *binder) bindQuantified(operator string, subject, array *expression.Node) *expression.Node {
	if operator == "=" {
		return b.Call(expression.In, subject, array)
	}
	if array.Type == expression.Unknown {
		array = b.Cast(array, b.resolveUnknown(subject).Type.GetArrayType())
	}
	if !array.Type.IsArray() {
		return b.Fail(newInvalidError("ANY and ALL need an array, not a value of type %s", array.Type))
	}
	elements := array.Operands
	if !array.IsCall(expression.Array) {
		isDeferred := b.Err == nil && array.Contains(func(node *expression.Node) bool { return node.IsCall(expression.Failure) })
		constant := b.evaluateConstant(array, "an array after "+operator)
		if isDeferred && errcode.Get(b.Err) == errcode.InvalidInput { // The error of a subquery stays deferred.
			failure := expression.NewFailure(value.Boolean, b.Err.Error())
			b.Err = nil
			b.bindQuantified(operator, subject, expression.NewNull(array.Type)) // It checks the types.
			return failure
		}
		cells := constant.Key.ListElements()
		if !constant.Valid {
			cells = []value.Value{{}} // A NULL array behaves like one NULL element.
		}
		elements = mapSlice(cells, func(cell value.Value) *expression.Node {
			return expression.NewConstant(array.Type.GetElementType(), cell)
		})
	}
	operator, isNegated := strings.CutPrefix(operator, "!")
	return b.Call(expression.Or, mapSlice(elements, func(element *expression.Node) *expression.Node {
		if isNegated {
			return b.Call(expression.Not, b.Call(operator, subject, element))
		}
		return b.Call(operator, subject, element)
	})...)
}
