package logformat

import (
	"errors"
	"regexp"
	"strings"
	"sync"
	"time"
)

var errDateOrder = errors.New("could have the day or the month first: set --date-order to dmy or mdy")

// getWrittenPattern matches an optional weekday, a date, and optionally a clock time and a zone.
var getWrittenPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)^(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? +)?([a-z0-9][-a-z0-9/., ]*?)` +
		`(?:(?:,? +|T|:)(\d\d?):(\d\d)(?::(\d\d)([.,]\d+)?)?[ \x{202f}]*([ap]m)? *([-+a-z].*)?)?$`)
})

var (
	unambiguousDateLayouts = []string{
		"2006-1-2", "2006/1/2", "2006.1.2", "2 Jan 2006", "2-Jan-2006", "2/Jan/2006",
		"2 January 2006", "Jan 2, 2006", "Jan 2 2006", "January 2, 2006", "January 2 2006",
	}
	dateLayoutsByOrder = map[string][]string{
		// Unless the order is set, dots mean that the day comes first.
		"":         {"2.1.2006"},
		DayFirst:   {"2/1/2006", "2.1.2006", "2-1-2006", "2/1/06", "2.1.06", "2-Jan-06"},
		MonthFirst: {"1/2/2006", "1.2.2006", "1-2-2006", "1/2/06", "1.2.06"},
	}
)

// parseWrittenTimestamp reads the spellings of people and spreadsheets. It is
// much slower than the paths for RFC 3339 and Unix time.
func parseWrittenTimestamp(text string, options *Options) (int64, error) {
	civil, zone, err := parseWrittenTime(text, options.DateOrder)
	if err != nil {
		return 0, err
	}
	return civil.resolve([]byte(zone), options.TimeZone)
}

// parseWrittenTime returns an empty zone if text has none.
func parseWrittenTime(text, dateOrder string) (civil civilTime, zone string, _ error) {
	const maxLength = 64
	if len(text) > maxLength {
		return civilTime{}, "", errNotTimestamp
	}
	match := getWrittenPattern().FindStringSubmatch(text)
	if match == nil {
		return civilTime{}, "", errNotTimestamp
	}
	date, err := parseWrittenDate(match[1], dateOrder)
	if err != nil {
		return civilTime{}, "", err
	}
	parseField := func(digits string) int64 { return max(0, parseDigits([]byte(digits))) }
	civil = civilTime{
		year: int64(date.Year()), month: int64(date.Month()), day: int64(date.Day()),
		hour: parseField(match[2]), minute: parseField(match[3]), second: parseField(match[4]),
	}
	civil.microsecond, _ = parseFraction([]byte(match[5]))
	if meridiem := match[6]; meridiem != "" {
		if civil.hour < 1 || civil.hour > 12 {
			return civilTime{}, "", errTimestampRange
		}
		if civil.hour %= 12; strings.EqualFold(meridiem, "pm") {
			civil.hour += 12
		}
	}
	return civil, match[7], nil
}

// parseWrittenDate refuses even 13/01/2024 without dateOrder. Otherwise the
// dates of one file would be accepted up to the first one that is ambiguous.
func parseWrittenDate(text, dateOrder string) (time.Time, error) {
	for _, layouts := range [][]string{dateLayoutsByOrder[dateOrder], unambiguousDateLayouts} {
		if date, ok := parseWithLayouts(text, layouts); ok {
			return date, nil
		}
	}
	_, fitsDayFirst := parseWithLayouts(text, dateLayoutsByOrder[DayFirst])
	_, fitsMonthFirst := parseWithLayouts(text, dateLayoutsByOrder[MonthFirst])
	if dateOrder == "" && (fitsDayFirst || fitsMonthFirst) {
		return time.Time{}, errDateOrder
	}
	return time.Time{}, errNotTimestamp
}

func parseWithLayouts(text string, layouts []string) (time.Time, bool) {
	for _, layout := range layouts {
		if date, err := time.Parse(layout, text); err == nil {
			return date, true
		}
	}
	return time.Time{}, false
}
