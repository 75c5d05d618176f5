package expression

import (
	"math"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

// maxIntervalDays bounds each field of an interval, so that time arithmetic cannot overflow.
const maxIntervalDays = 20_000 * 366

var errIntervalRange = newInvalidError("interval out of range: each field is limited to 20000 years")

var (
	// The groups are the sign, then hours, minutes, seconds and fraction, or digits, fraction and unit.
	intervalFieldPattern = newLazyPattern(`^([+-]?) *(?:(\d{1,8}):(\d\d)(?::(\d\d)(\.\d+)?)?|(\d{0,18})(\.\d+)? *([a-z]*))(?:,? +|$|\B)`)
	isoIntervalPattern   = newLazyPattern(`^p(?:([\d.-]+)y)?(?:([\d.-]+)m)?(?:([\d.-]+)w)?(?:([\d.-]+)d)?` +
		`(?:t(?:([\d.-]+)h)?(?:([\d.-]+)m)?(?:([\d.-]+)s)?)?$`)
)

// parseInterval reads PostgreSQL's format ("1 day 02:30:00 ago") and ISO 8601 ("P1DT2H30M").
func parseInterval(text string) (calendar.Interval, error) {
	rest, isPast := strings.CutSuffix(expandISOInterval(strings.ToLower(text)), " ago")
	rest = strings.TrimSpace(strings.TrimPrefix(rest, "@"))
	var total calendar.Interval
	followsClockTime := false
	for isFirst := true; isFirst || rest != ""; isFirst = false {
		match := intervalFieldPattern().FindStringSubmatch(rest)
		if match == nil {
			return total, value.Interval.NewSyntaxError(text)
		}
		rest = rest[len(match[0]):]
		field, isValid := parseIntervalField(match[2:], isFirst && rest == "")
		if !isValid {
			return total, value.Interval.NewSyntaxError(text)
		}
		// PostgreSQL rejects a second time field here, and silently drops the hours that a fraction spills.
		if followsClockTime && field.Microseconds != 0 {
			return total, newUnsupportedError("the interval %.80q is not supported: a field after its hh:mm adds part of a day; write hh:mm last", text)
		}
		followsClockTime = followsClockTime || match[2] != ""
		sign := int64(1)
		if (match[1] == "-") != isPast {
			sign = -1
		}
		var err error
		if total, err = addScaledInterval(total, field, sign); err != nil {
			return total, err
		}
	}
	return total, nil
}

func expandISOInterval(text string) string {
	match := isoIntervalPattern().FindStringSubmatch(text)
	if match == nil {
		return text
	}
	var fields []string
	for index, unit := range []string{"y", "mon", "w", "d", "h", "m", "s"} {
		if number := match[index+1]; number != "" {
			fields = append(fields, number+" "+unit)
		}
	}
	return strings.Join(fields, " ")
}

// parseIntervalField converts the unsigned groups of intervalFieldPattern. A number alone is seconds.
func parseIntervalField(groups []string, isAlone bool) (calendar.Interval, bool) {
	if groups[0] != "" {
		minutes, seconds := parseDigits(groups[1]), parseDigits(groups[2])
		microseconds := parseDigits(groups[0])*calendar.Hour + minutes*calendar.Minute + seconds*calendar.Second
		return calendar.Interval{Microseconds: microseconds + parseMicroseconds(groups[3])}, minutes < 60 && seconds <= 60
	}
	digits, fractionDigits, unitName := groups[4], groups[5], groups[6]
	if unitName == "" && isAlone {
		unitName = "s"
	}
	unit := findIntervalUnit(unitName)
	whole, err := addScaledInterval(calendar.Interval{}, unit, parseDigits(digits))
	fraction, _ := strconv.ParseFloat("0"+fractionDigits, 64)
	// A fraction spills into the next smaller field, at 30 days a month and 24 hours a day.
	if unit.Months > 1 {
		whole.Months += int64(math.RoundToEven(fraction * float64(unit.Months)))
	} else {
		days, dayFraction := math.Modf(fraction * float64(30*unit.Months+unit.Days))
		microseconds, remainder := math.Modf(dayFraction*float64(calendar.Day) + fraction*float64(unit.Microseconds))
		whole.Days += int64(days)
		whole.Microseconds += int64(microseconds + math.RoundToEven(remainder))
	}
	return whole, err == nil && unit != calendar.Interval{} && digits+fractionDigits != ""
}

// findIntervalUnit returns the length of a unit, or the zero Interval.
func findIntervalUnit(name string) calendar.Interval {
	switch name {
	case "us", "usec", "usecs", "microsecond", "microseconds":
		return calendar.Interval{Microseconds: 1}
	case "ms", "msec", "msecs", "millisecond", "milliseconds":
		return calendar.Interval{Microseconds: calendar.Second / 1000}
	case "s", "sec", "secs", "second", "seconds":
		return calendar.Interval{Microseconds: calendar.Second}
	case "m", "min", "mins", "minute", "minutes":
		return calendar.Interval{Microseconds: calendar.Minute}
	case "h", "hr", "hrs", "hour", "hours":
		return calendar.Interval{Microseconds: calendar.Hour}
	case "d", "day", "days":
		return calendar.Interval{Days: 1}
	case "w", "week", "weeks":
		return calendar.Interval{Days: 7}
	case "mon", "mons", "month", "months":
		return calendar.Interval{Months: 1}
	case "y", "yr", "yrs", "year", "years":
		return calendar.Interval{Months: 12}
	}
	return calendar.Interval{}
}

// addScaledInterval returns base + factor*term, field by field.
func addScaledInterval(base, term calendar.Interval, factor int64) (calendar.Interval, error) {
	var err error
	addField := func(baseField, termField, limit int64) int64 {
		if math.Abs(float64(baseField)+float64(termField)*float64(factor)) > float64(limit) {
			err = errIntervalRange
		}
		return baseField + termField*factor
	}
	sum := calendar.Interval{
		Months:       addField(base.Months, term.Months, maxIntervalDays/30),
		Days:         addField(base.Days, term.Days, maxIntervalDays),
		Microseconds: addField(base.Microseconds, term.Microseconds, maxIntervalDays*calendar.Day),
	}
	return sum, err
}

// measureInterval returns the length by which PostgreSQL orders intervals: 30 days a month, 24 hours a day.
func measureInterval(interval calendar.Interval) int64 {
	return (interval.Months*30+interval.Days)*calendar.Day + interval.Microseconds
}
