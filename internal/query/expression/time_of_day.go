package expression

import (
	"math"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

// The groups are hour, minute, second, fraction, the half of the day and a UTC offset, which is checked and then ignored.
var timeOfDayPattern = newLazyPattern(`(?i)^(\d\d?):(\d\d)(?::(\d\d)(\.\d+)?)? *(am|pm)? *([+-](?:\d\d?(?::\d\d){0,2}|\d{4}))?$`)

// parseTimeOfDay reads a value of the type time.
func parseTimeOfDay(text string) (Datum, error) {
	match := timeOfDayPattern().FindStringSubmatch(text)
	if match == nil {
		return Datum{}, newInvalidError("%w: expected HH:MM[:SS[.ffffff]] [AM|PM]", value.TimeOfDay.NewSyntaxError(text))
	}
	if _, err := (textParser{}).resolveZoneSuffix(0, match[6]); err != nil {
		return Datum{}, err
	}
	_, timeOfDay, isValid := composeTime(append([]string{"1", "1", "1"}, match[1:4]...), match[4])
	if half := ToLower(match[5]); half != "" {
		isValid, timeOfDay = isValid && parseDigits(match[1]) <= 12, convertTo24Hours(timeOfDay, half == "pm")
	}
	if !isValid {
		return Datum{}, newInvalidError("date/time field value out of range: %.80q", text)
	}
	return newNumber(timeOfDay), nil
}

// convertTo24Hours converts a reading of the 12-hour clock, on which 12 precedes 1.
func convertTo24Hours(timeOfDay int64, isAfternoon bool) int64 {
	const halfDay = calendar.Day / 2
	return timeOfDay%halfDay + halfDay*value.EncodeBoolean(isAfternoon)
}

// wrapToDay returns microseconds modulo a day, which is never negative.
func wrapToDay(microseconds int64) int64 {
	return (microseconds%calendar.Day + calendar.Day) % calendar.Day
}

// findTimeOfDayCast is findCast if source or target is the type time, and the other is no text.
func findTimeOfDayCast(source, target value.Type) (definition, bool) {
	convert := func(site callSite, argument Datum) Datum {
		return newNumber(wrapToDay(convertTime(argument.Number, source, value.LocalTimestamp, site.zone)))
	}
	switch {
	case target == value.Interval:
		convert = func(_ callSite, argument Datum) Datum {
			return newInterval(calendar.Interval{Microseconds: argument.Number})
		}
	case source == value.Interval:
		convert = func(_ callSite, argument Datum) Datum {
			return newNumber(wrapToDay(argument.getInterval().Microseconds))
		}
	case source != value.Timestamp && source != value.LocalTimestamp:
		return definition{}, false
	}
	return definition{traits: neverFails | getZoneTrait(source), instantiate: func(site callSite) implementation {
		return func(arguments []Datum) (Datum, error) { return convert(site, arguments[0]), nil }
	}}, true
}

func (l library) addTimeOfDayArithmetic() {
	clock, interval := value.TimeOfDay, value.Interval
	// The days and months of an interval do not move a time of day.
	shift := func(timeOfDay, distance Datum, sign int64) Datum {
		return newNumber(wrapToDay(timeOfDay.Number + sign*(distance.getInterval().Microseconds%calendar.Day)))
	}
	l.addTotalFunction("+", signature{clock, interval, clock}, func(arguments []Datum) Datum { return shift(arguments[0], arguments[1], 1) })
	l.addTotalFunction("+", signature{interval, clock, clock}, func(arguments []Datum) Datum { return shift(arguments[1], arguments[0], 1) })
	l.addTotalFunction("-", signature{clock, interval, clock}, func(arguments []Datum) Datum { return shift(arguments[0], arguments[1], -1) })
	l.addTotalFunction("-", signature{clock, clock, interval}, func(arguments []Datum) Datum {
		return newInterval(calendar.Interval{Microseconds: arguments[0].Number - arguments[1].Number})
	})
	for _, types := range []signature{{value.Date, clock, value.LocalTimestamp}, {clock, value.Date, value.LocalTimestamp}} {
		l.addFunction("+", types, func(arguments []Datum) (Datum, error) { return newTime(arguments[0].Number + arguments[1].Number) })
	}
}

func (l library) addTimeConstructors() {
	integer := value.Integer
	l.addFunction("make_date", signature{integer, integer, integer, value.Date}, makeDate)
	l.addFunction("make_time", signature{integer, integer, value.Double, value.TimeOfDay}, makeTimeOfDay)
	newSignature := func(rest ...value.Type) signature {
		return append(signature{integer, integer, integer, integer, integer, value.Double}, rest...)
	}
	l.addFactory("make_timestamp", newSignature(value.LocalTimestamp), 0, newTimestampConstructor)
	l.addFactory("make_timestamptz", newSignature(value.Timestamp), usesZone, newTimestampConstructor)
	l.addFactory("make_timestamptz", newSignature(value.Text, value.Timestamp), 0, newTimestampConstructor)
}

// makeDate takes a year, a month and a day.
func makeDate(fields []Datum) (Datum, error) {
	year, month, day := int(fields[0].Number), time.Month(fields[1].Number), int(fields[2].Number)
	date := calendar.NewDate(year, month, day)
	if moment := time.UnixMicro(date).UTC(); year < 1 || moment.Year() != year || moment.Month() != month {
		return Datum{}, newInvalidError("date field value out of range: %d-%02d-%02d", year, month, day)
	}
	return newTime(date)
}

// makeTimeOfDay takes an hour, a minute and a double with the seconds.
func makeTimeOfDay(fields []Datum) (Datum, error) {
	hour, minute, microseconds := fields[0].Number, fields[1].Number, math.RoundToEven(fields[2].getDouble()*1e6)
	timeOfDay := hour*calendar.Hour + minute*calendar.Minute + int64(microseconds)
	if uint64(hour) > 24 || uint64(minute) >= 60 || !(microseconds >= 0 && microseconds <= float64(calendar.Minute)) || timeOfDay > calendar.Day {
		return Datum{}, newInvalidError("time field value out of range: %d:%02d:%02g", hour, minute, fields[2].getDouble())
	}
	return newNumber(timeOfDay), nil
}

// newTimestampConstructor takes the arguments of makeDate and of makeTimeOfDay, and optionally a zone or an offset.
func newTimestampConstructor(site callSite) implementation {
	return func(arguments []Datum) (Datum, error) {
		date, err := makeDate(arguments[:3])
		if err != nil {
			return Datum{}, err
		}
		timeOfDay, err := makeTimeOfDay(arguments[3:6])
		if err != nil {
			return Datum{}, err
		}
		suffix := ""
		if len(arguments) > 6 {
			if suffix = strings.TrimSpace(arguments[6].Text); suffix == "" {
				return Datum{}, newInvalidError("the time zone of make_timestamptz must not be empty")
			}
		}
		instant, err := textParser{zone: site.zone, acceptedFixedOffset: site.AcceptedFixedOffset}.resolveZoneSuffix(date.Number+timeOfDay.Number, suffix)
		if err != nil {
			return Datum{}, err
		}
		return newTime(instant)
	}
}
