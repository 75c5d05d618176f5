package expression

import (
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
)

// VectorSize is the largest number of rows that a VectorProgram evaluates at once.
const VectorSize = 1024

// VectorProgram evaluates an expression of numbers on many rows at once. Each goroutine needs its own.
//
// It covers only the ordinary case, and leaves every other to a Program. Its expression is NULL
// exactly where an input is, so the caller handles NULL, and passes any number in its position.
type VectorProgram func(inputs [][]int64, rowCount int) (results []int64, ok bool)

// kernel sets results[i] from left[i] and right[i]. It returns false if some row needs the function's implementation.
type kernel func(results, left, right []int64) (ok bool)

// CompileVectorProgram returns nil unless node consists of numbers and of functions that are NULL for a NULL argument.
func CompileVectorProgram(node *Node) VectorProgram {
	switch node = node.TrimRelabeling(); {
	case !IsNumber(node.Type) || node.IsConstant() && !node.Constant.Valid || node.IsCall(And, Or, Case, Coalesce):
		return nil
	case node.IsConstant():
		constants := slices.Repeat([]int64{node.Constant.Key.Int()}, VectorSize)
		return func(_ [][]int64, rowCount int) ([]int64, bool) { return constants[:rowCount], true }
	case node.Input > 0:
		return func(inputs [][]int64, rowCount int) ([]int64, bool) { return inputs[node.Input-1][:rowCount], true }
	}
	operands := make([]VectorProgram, len(node.Operands))
	for index, operand := range node.Operands {
		if operands[index] = CompileVectorProgram(operand); operands[index] == nil {
			return nil
		}
	}
	definition, found := findDefinition(node)
	zone, err := node.Zone.LoadZone()
	if !found || err != nil || definition.traits&acceptsNull != 0 || len(operands) == 0 {
		return nil
	}
	return compileVectorCall(findKernel(node), definition.instantiate(callSite{Node: node, zone: zone}), operands)
}

func compileVectorCall(apply kernel, implement implementation, operands []VectorProgram) VectorProgram {
	results, vectors, arguments := make([]int64, VectorSize), make([][]int64, len(operands)), make([]Datum, len(operands))
	return func(inputs [][]int64, rowCount int) (_ []int64, ok bool) {
		for index, evaluate := range operands {
			if vectors[index], ok = evaluate(inputs, rowCount); !ok {
				return nil, false
			}
		}
		if apply != nil && apply(results[:rowCount], vectors[0], vectors[len(vectors)-1]) {
			return results[:rowCount], true
		}
		for row := range rowCount {
			for index, vector := range vectors {
				arguments[index] = newNumber(vector[row])
			}
			result, err := implement(arguments)
			if results[row] = result.Number; err != nil || !result.Valid {
				return nil, false
			}
		}
		return results[:rowCount], true
	}
}

// findKernel returns nil for a call that has none.
func findKernel(call *Node) kernel {
	switch isArithmetic := len(call.Operands) == 2 && call.IsCall("+", "-", "*", "/"); {
	case call.IsCall("=", "<>", "<", "<=", ">", ">="):
		return newComparisonKernel(call.Function)
	case call.IsCall(Cast) && call.Type == value.Double && call.Operands[0].Type.IsInteger():
		return convertIntegers
	case call.IsCall("%") && call.Type.IsInteger():
		return computeRemainders
	case isArithmetic && call.Type == value.Bigint && call.Operands[0].Type == value.Bigint:
		return func(results, left, right []int64) bool {
			return computeIntegers(call.Function[0], results, left, right)
		}
	case isArithmetic && call.Type == value.Double:
		return func(results, left, right []int64) bool { return computeDoubles(call.Function[0], results, left, right) }
	}
	return nil
}

func newComparisonKernel(operator string) kernel {
	var acceptedOrders int64
	for index, result := range listComparisonResults(operator) {
		acceptedOrders |= result.Number << index
	}
	return func(results, left, right []int64) bool {
		left, right = left[:len(results)], right[:len(results)]
		for row := range results {
			order := value.EncodeBoolean(left[row] >= right[row]) + value.EncodeBoolean(left[row] > right[row])
			results[row] = acceptedOrders >> (order & 3) & 1
		}
		return true
	}
}

func convertIntegers(results, integers, _ []int64) bool {
	for row, integer := range integers {
		results[row] = value.EncodeDouble(float64(integer))
	}
	return true
}

// computeIntegers rules out an overflow by the sizes of the largest operands.
func computeIntegers(operator byte, results, left, right []int64) bool {
	var leftBits, rightBits int64
	for row, a := range left {
		b := right[row]
		leftBits, rightBits = leftBits|(a^a>>63), rightBits|(b^b>>63)
		switch operator {
		case '+':
			results[row] = a + b
		case '-':
			results[row] = a - b
		case '*':
			results[row] = a * b
		default:
			if b == 0 {
				return false
			}
			results[row] = a / b
		}
	}
	return bits.Len64(uint64(leftBits))+bits.Len64(uint64(rightBits)) < 62
}

func computeRemainders(results, left, right []int64) bool {
	for row, dividend := range left {
		if right[row] == 0 {
			return false
		}
		results[row] = dividend % right[row]
	}
	return true
}

// computeDoubles accepts the finite results that are no underflow.
func computeDoubles(operator byte, results, left, right []int64) bool {
	for row := range left {
		a, b := value.DecodeDouble(left[row]), value.DecodeDouble(right[row])
		var result float64
		switch operator {
		case '+':
			result = a + b
		case '-':
			result = a - b
		case '*':
			result = a * b
		default:
			result = a / b
		}
		if isFinite := result*0 == 0; !isFinite || result == 0 && a != 0 && b != 0 && (operator == '*' || operator == '/') {
			return false
		}
		results[row] = value.EncodeDouble(result)
	}
	return true
}
