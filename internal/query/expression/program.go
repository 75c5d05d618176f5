package expression

import (
	"cmp"
	"context"
	"fmt"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
)

// evaluator computes the value of one Node on a row.
type evaluator func(row []Datum) (Datum, error)

// Program is a compiled expression. It has scratch space, so each goroutine needs its own.
type Program struct {
	root     *Node
	evaluate evaluator
	meter    *workMeter
	inputs   []*Node
	row      []Datum
}

// Compile prepares node for evaluation. It fails if this release lacks one of its functions.
// Nothing interrupts the Program, so node must be cheap to evaluate, as arithmetic is.
func Compile(node *Node) (*Program, error) { return CompileContext(context.Background(), node) }

// CompileContext is Compile for a Program that fails soon after ctx is done, also within one evaluation.
// An evaluation also fails if the reservation of ctx refuses its long text arguments or its caches (see IsMemoryError).
// The caches stay reserved until Release.
func CompileContext(ctx context.Context, node *Node) (*Program, error) {
	meter := &workMeter{ctx: ctx}
	evaluate, err := compileNode(node, meter)
	program := &Program{root: node, evaluate: evaluate, meter: meter, inputs: node.ListInputs()}
	rowLength := 0
	for _, input := range program.inputs {
		rowLength = max(rowLength, input.Input)
	}
	program.row = make([]Datum, rowLength)
	return program, err
}

// Evaluate returns the value of the expression, where Input n is row[n-1]. The
// result's Text may share memory with a Text of row. The Program keeps none of them.
func (p *Program) Evaluate(row []Datum) (Datum, error) {
	result, err := p.evaluate(row)
	p.meter.releaseArguments()
	return result, err
}

// EvaluateRow is Evaluate for a row of cells.
func (p *Program) EvaluateRow(row []value.Value) (value.Value, error) {
	if p.root.Input > 0 {
		return row[p.root.Input-1], nil
	}
	for _, input := range p.inputs {
		p.row[input.Input-1] = NewDatum(input.Type, row[input.Input-1])
	}
	result, err := p.Evaluate(p.row)
	return result.ToValue(p.root.Type), err
}

// EvaluateConstant returns the value of an expression without inputs.
func EvaluateConstant(node *Node) (value.Value, error) {
	return EvaluateConstantContext(context.Background(), node)
}

// EvaluateConstantContext is EvaluateConstant that fails soon after ctx is done.
func EvaluateConstantContext(ctx context.Context, node *Node) (value.Value, error) {
	if node.IsConstant() {
		return node.Constant, nil
	}
	program, err := CompileContext(ctx, node)
	if err != nil {
		return value.Value{}, err
	}
	defer program.Release()
	return program.EvaluateRow(nil)
}

func compileNode(node *Node, meter *workMeter) (evaluator, error) {
	if node = node.TrimRelabeling(); node.IsConstant() {
		constant := NewDatum(node.Type, node.Constant)
		return func([]Datum) (Datum, error) { return constant, nil }, nil
	}
	if index := node.Input - 1; index >= 0 {
		return func(row []Datum) (Datum, error) { return row[index], nil }, nil
	}
	operands := make([]evaluator, len(node.Operands))
	for index, operand := range node.Operands {
		var err error
		if operands[index], err = compileNode(operand, meter); err != nil {
			return nil, err
		}
	}
	switch node.Function {
	case And, Or:
		return compileJunction(node.Function == Or, operands), nil
	case Case:
		return compileCase(operands), nil
	case Coalesce:
		return compileCoalesce(operands), nil
	case FindKey, FindRange, GetElement:
		return compileLookup(node, operands, meter)
	case anyElement, currentElement:
		return compileLoop(node, operands, meter), nil
	case IsError:
		return compileIsError(operands[0]), nil
	case Isolate:
		return compileIsolate(operands[0], meter), nil
	}
	definition, found := findDefinition(node)
	if !found {
		return nil, newUnsupportedError("this node cannot evaluate %s: upgrade all nodes to one release", describeSignature(node.Function, node.Operands))
	}
	zone, err := node.Zone.LoadZone()
	if err != nil {
		return nil, fmt.Errorf("compile %s: %w", node.Function, err)
	}
	return compileCall(node, instantiateWithCacheLimit(definition, callSite{Node: node, zone: zone, meter: meter}), definition.traits&acceptsNull != 0, operands, meter), nil
}

// compileCall evaluates every operand, as PostgreSQL does even after one that is NULL.
func compileCall(node *Node, implement implementation, acceptsNull bool, operands []evaluator, meter *workMeter) evaluator {
	arguments, areComputed := make([]Datum, len(operands)), make([]bool, len(operands))
	for index, operand := range node.Operands {
		areComputed[index] = len(operand.TrimRelabeling().Operands) > 0
	}
	return func(row []Datum) (result Datum, err error) {
		hasNull, outerBytes, outerComputedBytes := false, meter.argumentBytes, meter.computedBytes
		for index := 0; index < len(operands) && err == nil; index++ {
			if arguments[index], err = operands[index](row); err == nil {
				hasNull, err = hasNull || !arguments[index].Valid, meter.addArgument(arguments[index], areComputed[index])
			}
			if meter.computedBytes > MaxTextBytes && err == nil {
				err = meter.coverArguments()
			}
		}
		meter.computedBytes = outerComputedBytes
		textBytes := meter.argumentBytes - outerBytes
		if meter.argumentBytes = outerBytes; err == nil && (acceptsNull || !hasNull) && meter.addSteps(stepsPerCall+textBytes) {
			result, err = implement(arguments)
		}
		if textBytes > 0 { // Otherwise each call of a Program would retain its last texts.
			clear(arguments)
		}
		if err == nil && meter.err == nil && len(result.Text) <= MaxTextBytes {
			return result, nil
		}
		return Datum{}, cmp.Or(meter.err, err, checkTextSize(int64(len(result.Text))))
	}
}

// compileJunction stops at the first operand that equals decisive: true for OR, false for AND.
func compileJunction(decisive bool, operands []evaluator) evaluator {
	return func(row []Datum) (Datum, error) {
		result := newBoolean(!decisive)
		for _, evaluate := range operands {
			switch operand, err := evaluate(row); {
			case err != nil || operand.Valid && operand.isTrue() == decisive:
				return operand, err
			case !operand.Valid:
				result = Datum{}
			}
		}
		return result, nil
	}
}

func compileCase(operands []evaluator) evaluator {
	return func(row []Datum) (Datum, error) {
		for index := 0; index < len(operands)-1; index += 2 {
			if condition, err := operands[index](row); err != nil {
				return Datum{}, err
			} else if condition.isTrue() {
				return operands[index+1](row)
			}
		}
		return operands[len(operands)-1](row)
	}
}

func compileCoalesce(operands []evaluator) evaluator {
	return func(row []Datum) (Datum, error) {
		for _, evaluate := range operands {
			if operand, err := evaluate(row); err != nil || operand.Valid {
				return operand, err
			}
		}
		return Datum{}, nil
	}
}

// IsError is true if the evaluation of its operand fails with an error that satisfies isValueError. SQL cannot call it.
// No enclosing call may hold a text argument, which would count toward maxArgumentBytes.
const IsError = "is_error"

func compileIsError(evaluate evaluator) evaluator {
	return func(row []Datum) (Datum, error) {
		_, err := evaluate(row)
		if err != nil && !isValueError(err) {
			return Datum{}, err
		}
		return newBoolean(err != nil), nil
	}
}

// Isolate returns its operand, which has its own maxArgumentBytes as if another Program evaluated it. SQL cannot call it, and it must not be nested.
const Isolate = "isolate"

func compileIsolate(evaluate evaluator, meter *workMeter) evaluator {
	return func(row []Datum) (Datum, error) {
		outerBytes := meter.argumentBytes
		meter.argumentBytes = 0
		result, err := evaluate(row)
		meter.argumentBytes = outerBytes
		return result, err
	}
}

// isValueError reports whether the row alone causes err, so that every Program of the same expression repeats it.
func isValueError(err error) bool {
	if IsMemoryError(err) {
		return false
	}
	code := errcode.Get(err)
	return code == errcode.InvalidInput || code == errcode.Unsupported || code == errcode.TooLarge
}
