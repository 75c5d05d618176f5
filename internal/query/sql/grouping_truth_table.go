package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// truthValue is the result of a condition. Any other value that is not NULL counts as truthTrue.
// The order makes AND the minimum of its operands, and OR the maximum.
type truthValue uint8

const (
	truthFalse truthValue = iota
	truthNull
	truthTrue
	truthValueCount
)

func newTruthValue(isTrue bool) truthValue {
	if isTrue {
		return truthTrue
	}
	return truthFalse
}

func (v truthValue) negate() truthValue { return truthTrue - v }

// Limits on one truthTable.
const (
	maxTruthVariableCount = 6
	maxTruthStepCount     = 200_000
)

// keyReading is a condition and the keys of grouping sets that it is matched with. Both may be results of simplifyLogic.
type keyReading struct {
	condition *expression.Node
	keys      []*expression.Node
}

// truthTable evaluates conditions for each combination of values that a group's record can give their columns and comparisons.
// It treats the comparisons as independent, so it covers more combinations than exist.
type truthTable struct {
	variables []*expression.Node
	// combination has the value of each of variables as one digit in base truthValueCount.
	combination int
	stepCount   int
	// isUndecided is set once a condition cannot be evaluated, or a limit is exceeded.
	isUndecided bool
}

// areReadingsEqual is true only if two readings have the same value in every group of each of sets, which has indexes in the keys of both.
func (b *binder) areReadingsEqual(first, second keyReading, sets [][]int) bool {
	var table truthTable
	defer func() { b.workCount += table.stepCount }()
	if first.condition.Type != value.Boolean || b.workCount > maxWorkCount {
		return false
	}
	for _, set := range sets {
		isPresent := mapSlice(first.keys, func(key *expression.Node) bool {
			return slices.ContainsFunc(set, func(index int) bool { return first.keys[index].Equal(key) })
		})
		for table.combination = 0; table.combination < table.countCombinations(); table.combination++ {
			if table.evaluate(first.condition, first.keys, isPresent) != table.evaluate(second.condition, second.keys, isPresent) || table.isUndecided {
				return false
			}
		}
	}
	return true
}

// countCombinations grows as evaluate finds variables. A new variable has the digit 0 in all earlier combinations.
func (t *truthTable) countCombinations() int {
	count := 1
	for range t.variables {
		count *= int(truthValueCount)
	}
	return count
}

func (t *truthTable) readVariable(node *expression.Node) truthValue {
	digits := t.combination
	for _, variable := range t.variables {
		if variable.Equal(node) {
			return truthValue(digits % int(truthValueCount))
		}
		digits /= int(truthValueCount)
	}
	t.variables = append(t.variables, node)
	t.isUndecided = t.isUndecided || len(t.variables) > maxTruthVariableCount
	return truthFalse
}

// evaluate returns the value of node in a group in which isPresent tells the keys that are not NULL by definition. Without keys, it evaluates the record.
func (t *truthTable) evaluate(node *expression.Node, keys []*expression.Node, isPresent []bool) truthValue {
	if t.stepCount += 1 + len(keys); t.stepCount > maxTruthStepCount || t.isUndecided {
		return t.markUndecided()
	}
	if keyIndex := slices.IndexFunc(keys, node.Equal); keyIndex >= 0 {
		for index, key := range keys {
			if key.Equal(node) && isPresent[index] != isPresent[keyIndex] || len(node.ListInputs()) == 0 {
				return t.markUndecided()
			}
		}
		if !isPresent[keyIndex] {
			return truthNull
		}
		return t.evaluate(node, nil, nil)
	}
	operands := mapSlice(node.Operands, func(operand *expression.Node) truthValue { return t.evaluate(operand, keys, isPresent) })
	switch {
	case isNullConstant(node):
		return truthNull
	case node.IsConstant():
		return newTruthValue(!node.Equal(expression.NewBoolean(false)))
	case node.Input > 0 && keys == nil:
		return t.readVariable(node)
	case node.IsCall(expression.And):
		return slices.Min(operands)
	case node.IsCall(expression.Or):
		return slices.Max(operands)
	case node.IsCall(expression.Not):
		return operands[0].negate()
	case node.IsCall(expression.IsNull, syntax.NegateOperator(expression.IsNull)):
		return newTruthValue((operands[0] == truthNull) == node.IsCall(expression.IsNull))
	case node.IsCall("=", "<>", "<", "<=", ">", ">="):
		return t.evaluateComparison(node, operands)
	}
	return t.markUndecided()
}

// evaluateComparison accepts only columns and constants as operands, which have the record's value in each group in which they are not NULL.
// An implicit cast in particular can equal a key without reading it.
func (t *truthTable) evaluateComparison(node *expression.Node, operands []truthValue) truthValue {
	switch {
	case slices.ContainsFunc(node.Operands, func(operand *expression.Node) bool { return len(operand.Operands) > 0 }):
		return t.markUndecided()
	case slices.Contains(operands, truthNull):
		return truthNull
	case node.IsCall("<>", "<=", ">="):
		return t.evaluateComparison(negateCondition(node), operands).negate()
	}
	return newTruthValue(t.readVariable(node) == truthTrue)
}

func (t *truthTable) markUndecided() truthValue {
	t.isUndecided = true
	return truthNull
}
