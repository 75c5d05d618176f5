package sql

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/model/calendar"
)

// The groups are year, month, day, hour, minute, second, fraction and zone.
var timePattern = newLazyPattern(`^(\d{4})[-/](\d\d?)[-/](\d\d?)(?:(?:[Tt]| +)(\d\d?):(\d\d)(?::(\d\d)(\.\d+)?)?)?( *[A-Za-z+-].*)?$`)

// The groups are sign, hours, minutes and seconds; or sign and, last, HHMM.
var offsetPattern = newLazyPattern(`^([+-])(?:(\d\d?)(?::(\d\d)(?::(\d\d))?)?|(\d{4}))$`)

// parseTime reads a Date, a LocalTimestamp or a Timestamp. Only year-first dates
// are accepted, because the meaning of the others depends on a server setting.
func (b *binder) parseTime(dataType Type, text string) (constant, error) {
	now := b.Now.UnixMicro()
	switch word := strings.ToLower(text); word {
	case "now":
		return newTime(dataType, convertTime(now, Timestamp, dataType, b.Zone))
	case "epoch":
		return newTime(dataType, 0)
	case "yesterday", "today", "tomorrow":
		days := map[string]int64{"yesterday": -1, "tomorrow": 1}[word]
		return newTime(dataType, convertTime(convertTime(now, Timestamp, Date, b.Zone)+days*calendar.Day, Date, dataType, b.Zone))
	}
	match := timePattern().FindStringSubmatch(text)
	if match == nil || match[4] == "" && strings.HasPrefix(match[8], "-") {
		return constant{}, newInvalidError("%w: expected YYYY-MM-DD [HH:MM[:SS[.ffffff]]] [zone]", newInputError(dataType, text))
	}
	date, timeOfDay, isValid := composeTime(match[1:7], match[7])
	if !isValid {
		return constant{}, newInvalidError("date/time field value out of range: %q", abbreviate(text))
	}
	instant, err := b.resolveZoneSuffix(date+timeOfDay, strings.TrimSpace(match[8]))
	switch {
	case err != nil:
		return constant{}, newInvalidError("%w: %w", newInputError(dataType, text), err)
	case dataType == Date:
		return newTime(Date, date)
	case dataType == LocalTimestamp: // PostgreSQL ignores the zone.
		return newTime(LocalTimestamp, date+timeOfDay)
	}
	return newTime(Timestamp, instant)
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

// parseDigits converts digits that a pattern has matched; none are 0.
func parseDigits(digits string) int64 {
	number, _ := strconv.ParseInt(digits, 10, 64)
	return number
}

// parseMicroseconds converts a fraction of a second such as ".25".
func parseMicroseconds(fraction string) int64 {
	seconds, _ := strconv.ParseFloat("0"+fraction, 64)
	return int64(math.RoundToEven(seconds * 1e6))
}

// resolveZoneSuffix returns the instant of a local time that is followed by an offset, a zone name or nothing.
func (b *binder) resolveZoneSuffix(local int64, suffix string) (int64, error) {
	if suffix == "" {
		return b.Zone.ToInstant(local), nil
	}
	match := offsetPattern().FindStringSubmatch(suffix)
	if match == nil {
		zone, err := loadNamedZone(suffix)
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

// loadNamedZone loads a zone that is named inside SQL text. There PostgreSQL reads
// CET and the like as fixed offsets, whereas the zones of those names have summer time.
func loadNamedZone(name string) (calendar.Zone, error) {
	switch upper := strings.ToUpper(name); {
	case upper == "Z" || upper == "UTC" || upper == "GMT":
		return calendar.Zone{}, nil
	case len(name) <= 3:
		return calendar.Zone{}, newUnsupportedError(
			"time zone abbreviation %q is not supported: use an IANA name such as Europe/Paris", name)
	}
	return calendar.LoadZone(abbreviate(name))
}
