package sql

import (
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// conditionBinder compiles a WHERE or HAVING clause to negation normal form. Each
// method returns the predicate that matches where its expression is true or, if
// isNegated, false. Where the expression is NULL, neither of the two matches.
type conditionBinder struct {
	*binder
	resolveColumn func(*expression) (plan.Column, error)
	// isScan is whether the rows are a table's records instead of computed rows.
	isScan bool
}

// bindClause returns nil if the clause is absent or always true.
func (b conditionBinder) bindClause(e *expression) (*plan.Predicate, error) {
	if e == nil {
		return nil, nil
	}
	predicate, err := b.bindCondition(e, false)
	if err != nil || isTruth(predicate) && predicate.Operator == plan.And {
		return nil, err
	}
	return &predicate, nil
}

func (b conditionBinder) bindCondition(e *expression, isNegated bool) (plan.Predicate, error) {
	switch e.kind {
	case negation:
		return b.bindCondition(e.operands[0], !isNegated)
	case conjunction, disjunction:
		return combineEach((e.kind == conjunction) != isNegated, e.operands, func(operand *expression) (plan.Predicate, error) {
			return b.bindCondition(operand, isNegated)
		})
	case comparison, anyElement:
		return b.bindComparison(e, isNegated)
	case nullTest:
		return b.bindNullTest(e.operands[0], isNegated)
	case patternMatch:
		return b.bindLike(e, isNegated)
	}
	if !e.isConstant() {
		return plan.Predicate{}, newInvalidError("%s is not a condition", e)
	}
	truth, err := b.evaluate(e)
	if err == nil {
		truth, err = b.convertImplicitly(truth, Boolean)
	}
	return newTruth(!truth.isNull && (truth.text == "t") != isNegated), err
}

func combineEach[T any](isAnd bool, elements []T, bindElement func(T) (plan.Predicate, error)) (_ plan.Predicate, err error) {
	operands := make([]plan.Predicate, len(elements))
	for index, element := range elements {
		if operands[index], err = bindElement(element); err != nil {
			return plan.Predicate{}, err
		}
	}
	return combine(newTruth(isAnd).Operator, operands), nil
}

// term is the left side of a test: a constant, a column, or a function of a timestamp column.
type term struct {
	constant *constant
	column   plan.Column
	dataType Type
	apply    func(int64) int64 // Nil for a plain column.
	zone     calendar.Zone     // As in timeFunction.
}

func (b conditionBinder) bindTerm(e *expression) (term, error) {
	if e.isConstant() {
		result, err := b.evaluate(e)
		return term{constant: &result, dataType: result.dataType}, err
	}
	column, err := b.resolveColumn(e)
	if err == nil {
		return term{column: column, dataType: getConstantType(column.Type)}, nil
	}
	operand := getTimeOperand(e)
	if operand == nil || operand.isConstant() {
		return term{}, err
	}
	inner, err := b.bindTerm(operand)
	if err != nil {
		return term{}, err
	}
	function, err := b.bindTimeFunction(e, inner.dataType)
	if err != nil {
		return term{}, err
	}
	return composeTerm(inner, function, e.String())
}

// composeTerm applies function to inner, if findPreimage can invert the result.
func composeTerm(inner term, function timeFunction, description string) (term, error) {
	isZoned := function.zone != calendar.Zone{}
	if function.operandType != inner.dataType || isZoned && inner.apply != nil {
		return term{}, newUnsupportedError("%s is not supported on a column: move the conversion to the constant side", description)
	}
	outer := term{column: inner.column, dataType: function.resultType, apply: function.apply, zone: function.zone}
	if inner.apply != nil {
		outer.apply, outer.zone = func(time int64) int64 { return function.apply(inner.apply(time)) }, inner.zone
	}
	return outer, nil
}

func (b conditionBinder) bindNullTest(e *expression, isNegated bool) (plan.Predicate, error) {
	switch operand, err := b.bindTerm(e); {
	case err != nil:
		return plan.Predicate{}, err
	case operand.constant != nil:
		return newTruth(operand.constant.isNull != isNegated), nil
	case isNegated:
		return newMembership(operand.column, newSetFrom("")), nil
	default:
		return plan.Predicate{Operator: plan.IsNull, Column: operand.column}, nil
	}
}

func (b conditionBinder) bindComparison(e *expression, isNegated bool) (plan.Predicate, error) {
	operator, left, right := e.name, e.operands[0], e.operands[1]
	if isNegated {
		operator = negateOperator(operator)
	}
	if e.kind == comparison && left.isConstant() && !right.isConstant() {
		left, right = right, left
		operator = map[string]string{"=": "=", "<>": "<>", "<": ">", ">": "<", "<=": ">=", ">=": "<="}[operator]
	}
	if !right.isConstant() {
		return plan.Predicate{}, newUnsupportedError("%s is not supported: a column can be compared only with constants", e)
	}
	operand, err := b.bindTerm(left)
	if err != nil {
		return plan.Predicate{}, err
	}
	constants := make([]constant, 1)
	if e.kind == anyElement {
		constants, err = b.evaluateArray(right)
	} else {
		constants[0], err = b.evaluate(right)
	}
	if err != nil {
		return plan.Predicate{}, err
	}
	return combineEach(isNegated, constants, func(c constant) (plan.Predicate, error) { return b.compareTerm(operand, operator, c, e) })
}

// evaluateArray returns the elements of an array. A NULL array behaves like one NULL element.
func (b conditionBinder) evaluateArray(e *expression) (elements []constant, err error) {
	if e.kind == array {
		return mapSlice(e.operands, b.evaluate)
	}
	if e.kind != parameter {
		return nil, newUnsupportedError("%s is not supported as an array: use ARRAY[...] or a parameter", e)
	}
	switch parameter, err := b.findParameter(e); {
	case err != nil:
		return nil, err
	case b.isDescribing:
		parameter.IsArray = true
		return []constant{{dataType: parameter.Type, isNull: true, inferredType: &parameter.Type}}, nil
	case parameter.IsNull:
		return []constant{newNull(parameter.Type)}, nil
	case !parameter.IsArray:
		return nil, newInvalidError("parameter %s must be an array", e)
	default:
		return mapSlice(parameter.Elements, func(element Parameter) (constant, error) { return b.evaluateParameter(&element) })
	}
}

func (b conditionBinder) compareTerm(operand term, operator string, c constant, source *expression) (plan.Predicate, error) {
	if operand.constant != nil {
		left, right, err := b.convertToCommonType(*operand.constant, c)
		return newTruth(err == nil && !left.isNull && !right.isNull && isOrderAccepted(operator, compareConstants(left, right))), err
	}
	_, c, err := b.convertToCommonType(newNull(operand.dataType), c)
	if err != nil {
		return plan.Predicate{}, newInvalidError("%s: %w", source, err)
	}
	if c.isNull {
		return newTruth(false), nil
	}
	if operand.apply == nil {
		keys, err := splitColumn(operand.column.Type, c)
		return newMembership(operand.column, keys.selectKeys(operator)), err
	}
	if operand, err = composeTerm(operand, newConversion(operand.dataType, c.dataType, b.Zone), source.String()); err != nil {
		return plan.Predicate{}, err
	}
	keys := split{findPreimage(operand.apply, operand.zone, c.time), findPreimage(operand.apply, operand.zone, c.time+1)}
	return newMembership(operand.column, keys.selectKeys(operator)), nil
}

// isOrderAccepted reports whether operator holds for two values that compare as order.
func isOrderAccepted(operator string, order int) bool {
	switch operator {
	case "=":
		return order == 0
	case "<":
		return order < 0
	case ">":
		return order > 0
	}
	return !isOrderAccepted(negateOperator(operator), order)
}

func mapSlice[From, To any](elements []From, convert func(From) (To, error)) (_ []To, err error) {
	results := make([]To, len(elements))
	for index, element := range elements {
		if results[index], err = convert(element); err != nil {
			return nil, err
		}
	}
	return results, nil
}
