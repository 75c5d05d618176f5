package expression

import (
	"math"
	"time"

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
		l.addFactory("age", signature{timeType, timeType, interval}, neverFails|getZoneTrait(timeType), func(site callSite) implementation {
			return func(arguments []Datum) (Datum, error) {
				return newInterval(computeAge(site.zone, arguments[0].Number, arguments[1].Number)), nil
			}
		})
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
	l.addIntervalFields()
}

const (
	// IntervalField returns the months, the days or the microseconds of an interval, by their index.
	IntervalField = "interval_field"
	// ComposeInterval returns the interval of these three fields.
	ComposeInterval = "compose_interval"
	// ComposeFractionalInterval is ComposeInterval for doubles, whose fractions are carried as in the division of an interval.
	ComposeFractionalInterval = "compose_fractional_interval"
)

func (l library) addIntervalFields() {
	integer, bigint := value.Integer, value.Bigint
	l.addTotalFunction(IntervalField, signature{value.Interval, integer, bigint}, func(arguments []Datum) Datum {
		interval := arguments[0].getInterval()
		return newNumber([]int64{interval.Months, interval.Days, interval.Microseconds}[min(uint64(arguments[1].Number), 2)])
	})
	composeInterval := func(terms ...calendar.Interval) (_ Datum, err error) {
		var sum calendar.Interval
		for _, term := range terms {
			if sum, err = addScaledInterval(sum, term, 1); err != nil {
				return Datum{}, err
			}
		}
		return newInterval(sum), nil
	}
	l.addFunction(ComposeInterval, signature{bigint, bigint, bigint, value.Interval}, func(arguments []Datum) (Datum, error) {
		return composeInterval(calendar.Interval{Months: arguments[0].Number, Days: arguments[1].Number, Microseconds: arguments[2].Number})
	})
	l.addFunction(ComposeFractionalInterval, signature{value.Double, value.Double, value.Double, value.Interval}, func(arguments []Datum) (Datum, error) {
		return composeFractionalInterval(arguments[0].getDouble(), arguments[1].getDouble(), arguments[2].getDouble())
	})
	l.addFunction("make_interval", signature{integer, integer, integer, integer, integer, integer, value.Double, value.Interval}, func(arguments []Datum) (Datum, error) {
		microseconds := math.RoundToEven(arguments[6].getDouble() * 1e6)
		if !(math.Abs(microseconds) < 1<<62) {
			return Datum{}, newInvalidError("%g seconds are out of range for an interval", arguments[6].getDouble())
		}
		return composeInterval(calendar.Interval{
			Months: 12*arguments[0].Number + arguments[1].Number, Days: 7*arguments[2].Number + arguments[3].Number,
			Microseconds: (60*arguments[4].Number + arguments[5].Number) * 60e6,
		}, calendar.Interval{Microseconds: int64(microseconds)})
	})
}

// computeAge subtracts the fields of two local times. As in PostgreSQL, a borrowed month has the days of the earlier time's month.
func computeAge(zone calendar.Zone, end, start int64) calendar.Interval {
	if end < start {
		age := computeAge(zone, start, end)
		return calendar.Interval{Months: -age.Months, Days: -age.Days, Microseconds: -age.Microseconds}
	}
	later, earlier := time.UnixMicro(zone.ToLocal(end)).UTC(), time.UnixMicro(zone.ToLocal(start)).UTC()
	getTimeOfDay := func(local time.Time) int64 { return local.Sub(local.Truncate(24 * time.Hour)).Microseconds() }
	age := calendar.Interval{
		Months: int64(12*(later.Year()-earlier.Year()) + int(later.Month()-earlier.Month())),
		Days:   int64(later.Day() - earlier.Day()), Microseconds: getTimeOfDay(later) - getTimeOfDay(earlier),
	}
	if age.Microseconds < 0 {
		age.Days, age.Microseconds = age.Days-1, age.Microseconds+calendar.Day
	}
	for monthDays := int64(time.Date(earlier.Year(), earlier.Month()+1, 0, 0, 0, 0, 0, time.UTC).Day()); age.Days < 0; {
		age.Months, age.Days = age.Months-1, age.Days+monthDays
	}
	return age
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

func scaleInterval(interval calendar.Interval, scale func(field int64) float64) (Datum, error) {
	return composeFractionalInterval(scale(interval.Months), scale(interval.Days), scale(interval.Microseconds))
}

// composeFractionalInterval follows PostgreSQL's interval_mul: a fraction of a month becomes days, and one of a day becomes time.
func composeFractionalInterval(months, days, microseconds float64) (Datum, error) {
	const secondsPerDay = float64(calendar.Day / calendar.Second)
	roundToMicroseconds := func(number float64) float64 { return math.RoundToEven(number*1e6) / 1e6 }
	months, monthFraction := math.Modf(months)
	days, dayFraction := math.Modf(days)
	spilledDays := roundToMicroseconds(monthFraction * 30)
	seconds := roundToMicroseconds((dayFraction + spilledDays - math.Trunc(spilledDays)) * secondsPerDay)
	wholeDays := math.Trunc(seconds / secondsPerDay)
	days += wholeDays + math.Trunc(spilledDays)
	microseconds = math.RoundToEven(microseconds + float64((seconds-wholeDays*secondsPerDay)*1e6))
	if !(math.Abs(months)+math.Abs(days)+math.Abs(microseconds) < math.MaxInt64/2) {
		return Datum{}, errIntervalRange
	}
	scaled, err := addScaledInterval(calendar.Interval{Months: int64(months), Days: int64(days), Microseconds: int64(microseconds)}, calendar.Interval{}, 0)
	return newInterval(scaled), err
}
