package logformat

import (
	"bytes"
	"errors"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/model/batch"
)

var (
	errNotTimestamp   = errors.New("is not a timestamp: expected RFC 3339 (2024-01-31T23:59:59Z) or Unix time")
	errTimestampRange = errors.New("has a date or time field out of range")
	errUnixTimeRange  = errors.New("is not a Unix time between 1979 and 2286 in seconds, milliseconds, microseconds or nanoseconds")
	errUnknownZone    = errors.New("has an unknown or ambiguous time zone: expected Z, UTC, GMT or an offset such as +02:00")
	errLocalTime      = errors.New("does not occur exactly once in the zone of --time-zone: add an offset")
)

const (
	microsPerSecond = 1_000_000
	secondsPerDay   = 86400
	monthNames      = "JanFebMarAprMayJunJulAugSepOctNovDec"
)

// civilTime is a calendar date and a clock time. A negative field is invalid.
type civilTime struct{ year, month, day, hour, minute, second, microsecond int64 }

// parseTimestamp returns Unix microseconds. It truncates finer digits, so that a record stays in its day.
func parseTimestamp(text []byte, options *Options) (int64, error) {
	switch {
	case len(text) >= len("2006-01-02T15:04:05") && text[4] == '-' && text[7] == '-' &&
		(text[10] == 'T' || text[10] == ' ') && text[13] == ':' && text[16] == ':' && text[len(text)-1]|0x20 != 'm':
		civil := civilTime{year: parseDigits(text[:4]), month: parseTwoDigits(text[5:]), day: parseTwoDigits(text[8:])}
		zone := civil.parseClock(text[11:])
		return civil.resolve(zone, options.TimeZone)
	case isCommonLogTime(text):
		civil := civilTime{year: parseDigits(text[7:11]), month: parseMonthName(text[3:6]), day: parseTwoDigits(text)}
		zone := civil.parseClock(text[12:])
		return civil.resolve(zone, options.TimeZone)
	}
	if digitCount := countDigits(text); digitCount > 0 {
		if microsecond, rest := parseFraction(text[digitCount:]); len(rest) == 0 {
			return parseUnixTime(text[:digitCount], microsecond)
		}
	}
	return parseWrittenTimestamp(string(text), options)
}

// isCommonLogTime reports whether text has the shape of 02/Jan/2006:15:04:05 -0700.
func isCommonLogTime(text []byte) bool {
	return len(text) == commonLogTimeLength && text[2] == '/' && text[6] == '/' && text[11] == ':' && text[14] == ':' && text[17] == ':'
}

// parseUnixTime infers the unit from the magnitude. The accepted years give the
// units disjoint ranges, and exclude compact dates such as 20240131 and 202401312359.
func parseUnixTime(digits []byte, millionths int64) (int64, error) {
	const minSeconds, secondsDigits = 300_000_000, 10
	unitsPerSecond, secondsLength := int64(1), len(digits)
	for secondsLength > secondsDigits && unitsPerSecond < 1e9 {
		unitsPerSecond, secondsLength = unitsPerSecond*1000, secondsLength-3
	}
	seconds := parseDigits(digits[:secondsLength])
	if secondsLength > secondsDigits || seconds < minSeconds {
		return 0, errUnixTimeRange
	}
	units := max(0, parseDigits(digits[secondsLength:]))
	return seconds*microsPerSecond + (units*microsPerSecond+millionths)/unitsPerSecond, nil
}

func parseTwoDigits(text []byte) int64 {
	tens, ones := text[0]-'0', text[1]-'0'
	if tens > 9 || ones > 9 {
		return -1
	}
	return int64(tens*10 + ones)
}

func parseMonthName(name []byte) int64 {
	for month := range 12 {
		if candidate := monthNames[3*month:]; name[0]|0x20 == candidate[0]|0x20 && name[1]|0x20 == candidate[1] && name[2]|0x20 == candidate[2] {
			return int64(month + 1)
		}
	}
	return -1
}

// parseFraction reads an optional decimal point and digits, in millionths.
func parseFraction(text []byte) (millionths int64, rest []byte) {
	if len(text) < 2 || (text[0] != '.' && text[0] != ',') || text[1]-'0' > 9 {
		return 0, text
	}
	digitCount := countDigits(text[1:])
	for index := 1; index <= 6; index++ {
		if millionths *= 10; index <= digitCount {
			millionths += int64(text[index] - '0')
		}
	}
	return millionths, text[1+digitCount:]
}

// parseClock reads 15:04:05 with an optional fraction, and returns the rest of text.
func (c *civilTime) parseClock(text []byte) (rest []byte) {
	c.hour, c.minute, c.second = parseTwoDigits(text), parseTwoDigits(text[3:]), parseTwoDigits(text[6:])
	c.microsecond, rest = parseFraction(text[8:])
	return rest
}

// resolve returns the Unix microseconds of c in zone or, if zone is empty, in defaultZone.
func (c *civilTime) resolve(zone []byte, defaultZone *time.Location) (int64, error) {
	if !c.isValid() {
		return 0, errTimestampRange
	}
	seconds := c.countDays()*secondsPerDay + c.hour*3600 + c.minute*60 + c.second
	var offset int64
	var err error
	if len(zone) == 0 {
		offset, err = findUniqueOffset(seconds, defaultZone)
	} else if string(zone) != "Z" {
		offset, err = parseZoneOffset(trimSpace(zone))
	}
	microseconds := (seconds-offset)*microsPerSecond + c.microsecond
	if err == nil && (microseconds < batch.MinTimestamp || microseconds > batch.MaxTimestamp) {
		err = errTimestampRange
	}
	return microseconds, err
}

// isValid accepts second 60, a leap second, which counts as the next minute.
func (c *civilTime) isValid() bool {
	if c.year < 1 || c.month < 1 || c.month > 12 || c.day < 1 || uint64(c.hour) > 23 || uint64(c.minute) > 59 || uint64(c.second) > 60 {
		return false
	}
	if c.month != 2 {
		return c.day <= 30+(c.month+c.month/8)%2
	}
	return c.day <= 28 || (c.day == 29 && c.year%4 == 0 && (c.year%100 != 0 || c.year%400 == 0))
}

// countDays returns the days since 1970-01-01. Years start in March here, so the leap day comes last.
func (c *civilTime) countDays() int64 {
	const daysBeforeUnixEpoch = 719468
	year, month := uint32(c.year), uint32(c.month)
	if month <= 2 {
		year, month = year-1, month+12
	}
	return int64(year*365+year/4-year/100+year/400+(153*(month-3)+2)/5) + c.day - 1 - daysBeforeUnixEpoch
}

// parseZoneOffset returns seconds east of UTC. It refuses abbreviations such as
// CST, which name several zones, and which time.Parse would read as UTC.
func parseZoneOffset(zone []byte) (int64, error) {
	if len(zone) < len("+07") || (zone[0] != '+' && zone[0] != '-') {
		if name := strings.ToUpper(string(zone)); name == "Z" || name == "UTC" || name == "GMT" {
			return 0, nil
		}
		return 0, errUnknownZone
	}
	// An offset may be followed by its abbreviation, as in "+0100 CET".
	offsetText, abbreviation, _ := bytes.Cut(zone[1:], []byte(" "))
	hours, minutes := parseDigits(offsetText[:min(2, len(offsetText))]), int64(0)
	if len(offsetText) > 2 {
		minutesText := bytes.TrimPrefix(offsetText[2:], []byte(":"))
		if minutes = -1; len(minutesText) == 2 {
			minutes = parseTwoDigits(minutesText)
		}
	}
	if uint64(hours) > 23 || uint64(minutes) > 59 || len(abbreviation) > 5 {
		return 0, errUnknownZone
	}
	if zone[0] == '-' {
		return -hours*3600 - minutes*60, nil
	}
	return hours*3600 + minutes*60, nil
}

// findUniqueOffset returns the offset of zone at which its clocks show localSeconds.
func findUniqueOffset(localSeconds int64, zone *time.Location) (int64, error) {
	if zone == nil || zone == time.UTC {
		return 0, nil
	}
	getOffset := func(seconds int64) int64 {
		_, offset := time.Unix(seconds, 0).In(zone).Zone()
		return int64(offset)
	}
	before, after := getOffset(localSeconds-secondsPerDay), getOffset(localSeconds+secondsPerDay)
	fitsBefore, fitsAfter := getOffset(localSeconds-before) == before, getOffset(localSeconds-after) == after
	switch {
	case fitsBefore && (!fitsAfter || before == after):
		return before, nil
	case fitsAfter && !fitsBefore:
		return after, nil
	}
	return 0, errLocalTime
}
