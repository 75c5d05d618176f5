package sql

import (
	"math"

	"github.com/shardstat/shardstat/internal/model/calendar"
)

// ServerVersion is the PostgreSQL release whose dialect and protocol this package follows.
const ServerVersion = "15.0"

// getArity returns the least and the most arguments of a function that is not an aggregate.
func getArity(name string) (least, most int, found bool) {
	switch name {
	case "now", "current_timestamp", "transaction_timestamp", "statement_timestamp", "current_date", "localtimestamp",
		"version", "current_database", "current_schema":
		return 0, 0, true
	case "to_timestamp", "date":
		return 1, 1, true
	case "timezone", "coalesce":
		return 2, 2, true
	case "date_trunc":
		return 2, 3, true
	case "date_bin", "generate_series":
		return 3, 3, true
	}
	return 0, 0, false
}

// evaluate returns the value of an expression without columns.
func (b *binder) evaluate(e *expression) (constant, error) {
	if !e.isConstant() {
		return constant{}, newUnsupportedError("%s is not supported here: expected a constant", e)
	}
	switch e.kind {
	case stringLiteral:
		return constant{text: e.name}, nil
	case nullLiteral:
		return newNull(Unknown), nil
	case boolLiteral:
		return parseBoolean(e.name)
	case numberLiteral:
		if integer, err := parseExact(Integer, e.name); err == nil {
			return integer, nil
		}
		return parseExact(Numeric, e.name)
	case parameter:
		parameter, err := b.findParameter(e)
		if err != nil {
			return constant{}, err
		}
		return b.evaluateParameter(parameter)
	case cast:
		operand, err := b.evaluate(e.operands[0])
		if err != nil {
			return constant{}, err
		}
		return b.convert(operand, e.castType)
	case arithmetic:
		left, right, err := b.evaluatePair(e.operands[0], e.operands[1])
		if err != nil {
			return constant{}, err
		}
		return b.applyOperator(e.name, left, right)
	case call:
		return b.evaluateCall(e)
	}
	return constant{}, newUnsupportedError("%s is not supported as a value", e)
}

func (b *binder) evaluatePair(first, second *expression) (left, right constant, err error) {
	if left, err = b.evaluate(first); err == nil {
		right, err = b.evaluate(second)
	}
	return left, right, err
}

func (b *binder) findParameter(e *expression) (*Parameter, error) {
	number := int(parseDigits(e.name))
	if number > len(b.Parameters) {
		return nil, newInvalidError("there is no parameter %s: %d were supplied", e, len(b.Parameters))
	}
	return &b.Parameters[number-1], nil
}

func (b *binder) evaluateParameter(parameter *Parameter) (constant, error) {
	switch {
	case parameter.IsArray:
		return constant{}, newUnsupportedError("an array parameter outside ANY or ALL is not supported")
	case b.isDescribing:
		return constant{dataType: parameter.Type, isNull: true, inferredType: &parameter.Type}, nil
	case parameter.IsNull:
		return newNull(parameter.Type), nil
	}
	return b.parseAs(parameter.Type, parameter.Text)
}

// convertImplicitly converts c where PostgreSQL would do so without a cast.
func (b *binder) convertImplicitly(c constant, target Type) (constant, error) {
	if common, found := findCommonType(c.dataType, target); !found || common != target {
		return constant{}, newInvalidError("expected a value of type %s, found %s", target, c.dataType)
	}
	return b.convert(c, target)
}

// evaluateArgument evaluates an argument that must not be NULL. While describing,
// sample stands for an argument that depends on a parameter.
func (b *binder) evaluateArgument(e *expression, dataType Type, sample string) (constant, error) {
	argument, err := b.evaluate(e)
	if err != nil {
		return constant{}, err
	}
	return b.requireArgument(argument, e, dataType, sample)
}

// requireArgument is evaluateArgument for an e that has been evaluated to argument.
func (b *binder) requireArgument(argument constant, e *expression, dataType Type, sample string) (constant, error) {
	switch argument, err := b.convertImplicitly(argument, dataType); {
	case err != nil || !argument.isNull:
		return argument, err
	case b.isDescribing:
		return b.parseAs(dataType, sample)
	}
	return constant{}, newUnsupportedError("NULL is not supported as the argument %s", e)
}

func (b *binder) evaluateCall(e *expression) (constant, error) {
	if operand := getTimeOperand(e); operand != nil {
		return b.evaluateTimeFunction(e, operand)
	}
	switch now := b.Now.UnixMicro(); e.name {
	case "now", "current_timestamp", "transaction_timestamp", "statement_timestamp":
		return newTime(Timestamp, now)
	case "current_date":
		return newTime(Date, convertTime(now, Timestamp, Date, b.Zone))
	case "localtimestamp":
		return newTime(LocalTimestamp, b.Zone.ToLocal(now))
	case "version":
		return b.parseAs(Text, "PostgreSQL "+ServerVersion+" (shardstat)")
	case "current_database":
		return b.parseAs(Text, "shardstat")
	case "current_schema":
		return b.parseAs(Text, "public")
	case "to_timestamp":
		return b.evaluateUnixTime(e.operands[0])
	case "coalesce":
		left, right, err := b.evaluatePair(e.operands[0], e.operands[1])
		if err == nil {
			left, right, err = b.convertToCommonType(left, right)
		}
		if left.isNull {
			return right, err
		}
		return left, err
	}
	return constant{}, newUnsupportedError("%s is not supported here", e)
}

func (b *binder) evaluateUnixTime(e *expression) (constant, error) {
	seconds, err := b.evaluateArgument(e, Double, "0")
	if err != nil {
		return constant{}, err
	}
	// PostgreSQL rounds to microseconds relative to its own epoch, the year 2000.
	const epochSeconds = float64(calendar.PostgresEpoch / calendar.Second)
	microseconds := math.RoundToEven((seconds.double - epochSeconds) * 1e6)
	if math.IsNaN(microseconds) || math.Abs(microseconds) > float64(maxTime) {
		return constant{}, newInvalidError("to_timestamp(%v) is out of range", seconds.double)
	}
	return newTime(Timestamp, int64(microseconds)+calendar.PostgresEpoch)
}

func (b *binder) convertToCommonType(left, right constant) (_, _ constant, err error) {
	common, found := findCommonType(left.dataType, right.dataType)
	if !found {
		return left, right, newInvalidError("types %s and %s cannot be compared", left.dataType, right.dataType)
	}
	if left, err = b.convert(left, common); err == nil {
		right, err = b.convert(right, common)
	}
	return left, right, err
}
