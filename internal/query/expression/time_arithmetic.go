package expression

import (
	"math"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Times range over the years 1 to 9999, with a year to spare for zone offsets and exclusive bounds.
const (
	MinTime = -62_167_219_200 * calendar.Second
	MaxTime = 253_433_923_200 * calendar.Second
)

func newTime(microseconds int64) (Datum, error) {
	if microseconds < MinTime || microseconds > MaxTime {
		return Datum{}, newInvalidError("timestamp out of range: expected a year from 1 to 9999")
	}
	return newNumber(microseconds), nil
}

func newInterval(interval calendar.Interval) Datum {
	return newText(value.NewIntervalKey(interval.Months, interval.Days, interval.Microseconds))
}

// DecodeInterval returns the interval that key encodes.
func DecodeInterval(key value.Key) (interval calendar.Interval) {
	interval.Months, interval.Days, interval.Microseconds = key.Interval()
	return interval
}

func (d Datum) getInterval() calendar.Interval { return DecodeInterval(d.getKey()) }

func (l library) addTimeArithmetic() {
	interval := value.Interval
	for operator, sign := range map[string]int64{"+": 1, "-": -1} {
		for _, timeType := range []value.Type{value.Timestamp, value.LocalTimestamp} {
			l.addFactory(operator, signature{timeType, interval, timeType}, getZoneTrait(timeType), newTimeShifter(sign, 0))
		}
		// A date and an interval give a timestamp without a zone, although timestamptz is the preferred type.
		l.addFactory(operator, signature{value.Date, interval, value.LocalTimestamp}, 0, newTimeShifter(sign, 0))
		l.addFunction(operator, signature{value.Date, value.Integer, value.Date}, func(arguments []Datum) (Datum, error) {
			return addDays(arguments[0].Number, sign*arguments[1].Number)
		})
		l.addFunction(operator, signature{interval, interval, interval}, func(arguments []Datum) (Datum, error) {
			sum, err := addScaledInterval(arguments[0].getInterval(), arguments[1].getInterval(), sign)
			return newInterval(sum), err
		})
	}
	for _, timeType := range []value.Type{value.Timestamp, value.LocalTimestamp} {
		l.addFactory("+", signature{interval, timeType, timeType}, getZoneTrait(timeType), newTimeShifter(1, 1))
		l.addTotalFunction("-", signature{timeType, timeType, interval}, func(arguments []Datum) Datum {
			difference := arguments[0].Number - arguments[1].Number
			return newInterval(calendar.Interval{Days: difference / calendar.Day, Microseconds: difference % calendar.Day})
		})
	}
	l.addFactory("+", signature{interval, value.Date, value.LocalTimestamp}, 0, newTimeShifter(1, 1))
	l.addFunction("+", signature{value.Integer, value.Date, value.Date}, func(arguments []Datum) (Datum, error) {
		return addDays(arguments[1].Number, arguments[0].Number)
	})
	l.addTotalFunction("-", signature{value.Date, value.Date, value.Integer}, func(arguments []Datum) Datum {
		return newNumber((arguments[0].Number - arguments[1].Number) / calendar.Day)
	})
	l.addIntervalScaling()
}

// newTimeShifter adds sign times an interval to the argument at timeIndex.
func newTimeShifter(sign int64, timeIndex int) func(callSite) implementation {
	return func(site callSite) implementation {
		return func(arguments []Datum) (Datum, error) {
			interval, err := addScaledInterval(calendar.Interval{}, arguments[1-timeIndex].getInterval(), sign)
			if err != nil {
				return Datum{}, err
			}
			return newTime(site.zone.Add(arguments[timeIndex].Number, interval))
		}
	}
}

func addDays(date, dayCount int64) (Datum, error) {
	return newTime(date + min(max(dayCount, -maxIntervalDays), maxIntervalDays)*calendar.Day)
}

func (l library) addIntervalScaling() {
	interval := value.Interval
	multiply := func(operand Datum, factor float64) (Datum, error) {
		return scaleInterval(operand.getInterval(), func(field int64) float64 { return float64(field) * factor })
	}
	l.addFunction("-", signature{interval, interval}, func(arguments []Datum) (Datum, error) {
		negated, err := addScaledInterval(calendar.Interval{}, arguments[0].getInterval(), -1)
		return newInterval(negated), err
	})
	l.addFunction("*", signature{interval, value.Double, interval}, func(arguments []Datum) (Datum, error) {
		return multiply(arguments[0], arguments[1].getDouble())
	})
	l.addFunction("*", signature{value.Double, interval, interval}, func(arguments []Datum) (Datum, error) {
		return multiply(arguments[1], arguments[0].getDouble())
	})
	l.addFunction("/", signature{interval, value.Double, interval}, func(arguments []Datum) (Datum, error) {
		divisor := arguments[1].getDouble()
		if divisor == 0 {
			return Datum{}, errDivisionByZero
		}
		return scaleInterval(arguments[0].getInterval(), func(field int64) float64 { return float64(field) / divisor })
	})
}

// scaleInterval follows PostgreSQL's interval_mul: a fraction of a month becomes days, and one of a day becomes time.
func scaleInterval(interval calendar.Interval, scale func(field int64) float64) (Datum, error) {
	const secondsPerDay = float64(calendar.Day / calendar.Second)
	roundToMicroseconds := func(number float64) float64 { return math.RoundToEven(number*1e6) / 1e6 }
	months, monthFraction := math.Modf(scale(interval.Months))
	days, dayFraction := math.Modf(scale(interval.Days))
	spilledDays := roundToMicroseconds(monthFraction * 30)
	seconds := roundToMicroseconds((dayFraction + spilledDays - math.Trunc(spilledDays)) * secondsPerDay)
	wholeDays := math.Trunc(seconds / secondsPerDay)
	days += wholeDays + math.Trunc(spilledDays)
	microseconds := math.RoundToEven(scale(interval.Microseconds) + float64((seconds-wholeDays*secondsPerDay)*1e6))
	if !(math.Abs(months)+math.Abs(days)+math.Abs(microseconds) < math.MaxInt64/2) {
		return Datum{}, errIntervalRange
	}
	scaled, err := addScaledInterval(calendar.Interval{Months: int64(months), Days: int64(days), Microseconds: int64(microseconds)}, calendar.Interval{}, 0)
	return newInterval(scaled), err
}
