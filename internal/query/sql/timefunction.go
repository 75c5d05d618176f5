package sql

import (
	"github.com/shardstat/shardstat/internal/model/calendar"
)

// timeFunction is date_trunc, date_bin, AT TIME ZONE or a cast between times, with
// every argument but the time itself resolved. The same one is applied to a
// constant, inverted in WHERE, and turned into a bucket in GROUP BY.
type timeFunction struct {
	// The time is converted to operandType before apply.
	operandType, resultType Type
	apply                   func(int64) int64
	// apply is monotonic wherever the offset of zone is constant, unless it converts to an instant.
	zone   calendar.Zone
	bucket *calendar.Bucket
}

// getTimeOperand returns the time that e is a timeFunction of, or nil if e is something else.
func getTimeOperand(e *expression) *expression {
	switch {
	case e.isCall("date_trunc", "date_bin", "timezone"):
		return e.operands[1]
	case e.isCall("date"), e.kind == cast && e.castType.isTime():
		return e.operands[0]
	}
	return nil
}

func (b *binder) evaluateTimeFunction(e, operandExpression *expression) (constant, error) {
	operand, err := b.evaluate(operandExpression)
	if err != nil {
		return constant{}, err
	}
	function, err := b.bindTimeFunction(e, operand.dataType)
	if err != nil {
		return constant{}, err
	}
	if operand, err = b.convertImplicitly(operand, function.operandType); err != nil || operand.isNull {
		return newNull(function.resultType), err
	}
	return newTime(function.resultType, function.apply(operand.time))
}

// bindTimeFunction resolves e, whose time operand has the type operandType.
func (b *binder) bindTimeFunction(e *expression, operandType Type) (timeFunction, error) {
	switch {
	case e.kind == cast:
		return newConversion(operandType, e.castType, b.Zone), nil
	case e.name == "date":
		return newConversion(operandType, Date, b.Zone), nil
	case e.name == "date_bin":
		return b.bindDateBin(e, operandType)
	case e.name == "date_trunc":
		return b.bindDateTrunc(e, operandType)
	}
	zone, err := b.evaluateZone(e.operands[0])
	if operandType == LocalTimestamp {
		return newConversion(LocalTimestamp, Timestamp, zone), err
	}
	return newConversion(Timestamp, LocalTimestamp, zone), err
}

func newConversion(source, target Type, zone calendar.Zone) timeFunction {
	if !source.isTime() {
		source = target
	}
	if (source == Timestamp) == (target == Timestamp) {
		zone = calendar.Zone{}
	}
	apply := func(time int64) int64 { return convertTime(time, source, target, zone) }
	return timeFunction{operandType: source, resultType: target, apply: apply, zone: zone}
}

func (b *binder) evaluateZone(e *expression) (calendar.Zone, error) {
	name, err := b.evaluateArgument(e, Text, "UTC")
	if err != nil {
		return calendar.Zone{}, err
	}
	return loadNamedZone(name.text)
}

func (b *binder) bindDateTrunc(e *expression, operandType Type) (timeFunction, error) {
	unit, err := b.evaluateArgument(e.operands[0], Text, "day")
	if err != nil {
		return timeFunction{}, err
	}
	dataType, zone := Timestamp, b.Zone
	if len(e.operands) == 3 {
		if zone, err = b.evaluateZone(e.operands[2]); err != nil {
			return timeFunction{}, err
		}
	} else if operandType == LocalTimestamp {
		dataType, zone = LocalTimestamp, calendar.Zone{}
	}
	bucket, err := calendar.NewTruncation(abbreviate(unit.text), zone)
	if err != nil {
		return timeFunction{}, err
	}
	return newBucketFunction(dataType, bucket, zone)
}

func (b *binder) bindDateBin(e *expression, operandType Type) (timeFunction, error) {
	stride, err := b.evaluateArgument(e.operands[0], Interval, "1 day")
	if err != nil {
		return timeFunction{}, err
	}
	if stride.interval.Months != 0 || measureInterval(stride.interval) <= 0 {
		return timeFunction{}, newInvalidError("the stride %s of date_bin must be positive and contain no months or years", e.operands[0])
	}
	origin, err := b.evaluate(e.operands[2])
	if err != nil {
		return timeFunction{}, err
	}
	dataType := Timestamp
	if max(operandType, origin.dataType) == LocalTimestamp {
		dataType = LocalTimestamp
	}
	if origin, err = b.requireArgument(origin, e.operands[2], dataType, "epoch"); err != nil {
		return timeFunction{}, err
	}
	return newBucketFunction(dataType, calendar.NewBin(measureInterval(stride.interval), origin.time), calendar.Zone{})
}

func newBucketFunction(dataType Type, bucket calendar.Bucket, zone calendar.Zone) (timeFunction, error) {
	bucketer, err := calendar.NewBucketer(bucket)
	apply := func(time int64) int64 { return bucketer.FindSpan(time).Start }
	return timeFunction{operandType: dataType, resultType: dataType, apply: apply, zone: zone, bucket: &bucket}, err
}
