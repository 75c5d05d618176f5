package expression

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

// The groups are year, month, day, hour, minute, second, fraction and zone.
var timePattern = newLazyPattern(`^(\d{4})[-/](\d\d?)[-/](\d\d?)(?:(?:[Tt]| +)(\d\d?):(\d\d)(?::(\d\d)(\.\d+)?)?)?( *[A-Za-z+-].*)?$`)

// The groups are sign, hours, minutes and seconds; or sign and, last, HHMM.
var offsetPattern = newLazyPattern(`^([+-])(?:(\d\d?)(?::(\d\d)(?::(\d\d))?)?|(\d{4}))$`)

// relativeDays maps the words that name a day to their distance from today.
var relativeDays = map[string]int64{"yesterday": -1, "today": 0, "tomorrow": 1}

// isRelativeTime reports whether text is a time whose value depends on the clock.
func isRelativeTime(target value.Type, text string) bool {
	word := ToLower(strings.TrimSpace(text))
	_, isDay := relativeDays[word]
	return IsTimeType(target) && (isDay || word == "now")
}

// parseTime reads a Date, a LocalTimestamp or a Timestamp. Only year-first dates
// are accepted, because the meaning of the others depends on a server setting.
func (p textParser) parseTime(target value.Type, text string) (Datum, error) {
	switch word := ToLower(text); {
	case word == "epoch":
		return newTime(0)
	case p.now == nil:
	case word == "now":
		return newTime(convertTime(*p.now, value.Timestamp, target, p.zone))
	case isRelativeTime(target, word):
		today := convertTime(*p.now, value.Timestamp, value.Date, p.zone)
		return newTime(convertTime(today+relativeDays[word]*calendar.Day, value.Date, target, p.zone))
	}
	match := timePattern().FindStringSubmatch(text)
	if match == nil || match[4] == "" && strings.HasPrefix(match[8], "-") {
		return Datum{}, newInvalidError("%w: expected YYYY-MM-DD [HH:MM[:SS[.ffffff]]] [zone]", target.NewSyntaxError(text))
	}
	date, timeOfDay, isValid := composeTime(match[1:7], match[7])
	if !isValid {
		return Datum{}, newInvalidError("date/time field value out of range: %.80q", text)
	}
	if target != value.Timestamp { // The zone does not affect the result.
		p.acceptedFixedOffset = AnyFixedOffset
	}
	instant, err := p.resolveZoneSuffix(date+timeOfDay, strings.TrimSpace(match[8]))
	switch {
	case err != nil:
		return Datum{}, newInvalidError("%w: %w", target.NewSyntaxError(text), err)
	case target == value.Date:
		return newTime(date)
	case target == value.LocalTimestamp: // PostgreSQL ignores the zone.
		return newTime(date + timeOfDay)
	}
	return newTime(instant)
}

// composeTime converts the digits of year, month, day, hour, minute and second.
func composeTime(fields []string, fraction string) (date, timeOfDay int64, isValid bool) {
	year, month, day := int(parseDigits(fields[0])), time.Month(parseDigits(fields[1])), int(parseDigits(fields[2]))
	minute, second := parseDigits(fields[4]), parseDigits(fields[5])
	date = calendar.NewDate(year, month, day)
	timeOfDay = parseDigits(fields[3])*calendar.Hour + minute*calendar.Minute + second*calendar.Second + parseMicroseconds(fraction)
	isValid = year >= 1 && time.UnixMicro(date).UTC().Month() == month && minute < 60 && second <= 60 && timeOfDay <= calendar.Day
	return date, timeOfDay, isValid
}

// parseMicroseconds converts a fraction of a second such as ".25".
func parseMicroseconds(fraction string) int64 {
	seconds, _ := strconv.ParseFloat("0"+fraction, 64)
	return int64(math.RoundToEven(seconds * 1e6))
}

// resolveZoneSuffix returns the instant of a local time that is followed by an offset, a zone name or nothing.
func (p textParser) resolveZoneSuffix(local int64, suffix string) (int64, error) {
	if suffix == "" {
		return p.zone.ToInstant(local), nil
	}
	match := offsetPattern().FindStringSubmatch(suffix)
	if match == nil {
		zone, err := loadNamedZone(suffix, p.acceptedFixedOffset)
		return zone.ToInstant(local), err
	}
	hours, minutes, seconds := parseDigits(match[2]), parseDigits(match[3]), parseDigits(match[4])
	if compact := match[5]; compact != "" {
		hours, minutes = parseDigits(compact[:2]), parseDigits(compact[2:])
	}
	if hours > 15 || minutes > 59 || seconds > 59 {
		return 0, newInvalidError("time zone offset %s is out of range", suffix)
	}
	offset := hours*calendar.Hour + minutes*calendar.Minute + seconds*calendar.Second
	if match[1] == "-" {
		return local + offset, nil
	}
	return local - offset, nil
}
