package expression

import (
	"cmp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

// This file has to_date and to_timestamp with a format. It follows "Data Type Formatting Functions" in PostgreSQL's manual.

const whitespace = " \t\n\v\f\r"

// inputFields maps each pattern that can be read to the field that it sets. The names of weekdays are checked and then ignored.
var inputFields = map[string]string{
	"YYYY": "year", "YY": "year", "MM": "month", "MON": "month", "MONTH": "month", "DD": "day", "DY": "weekday", "DAY": "weekday",
	"HH24": "hour", "HH12": "hour", "HH": "hour", "MI": "minute", "SS": "second", "MS": "millisecond", "US": "microsecond",
	"AM": "half", "PM": "half", "TZH": "zone hour", "TZM": "zone minute",
}

// formatReader reads the fields of one text.
type formatReader struct {
	// rest is the unread suffix of text.
	text, rest string
	// skippedCount is the number of characters since the last field that no character of the format has matched yet.
	skippedCount int
	fields       map[string]int64
	has12Hours   bool
	// zoneSign is 0 if the text has no offset from UTC.
	zoneSign int64
}

func newTimeParser(site callSite) implementation {
	split := memoize(site, estimateTimeFormatBytes, func(format string) ([]formatToken, error) {
		tokens := splitTimeFormat(format)
		for _, token := range tokens {
			if token.pattern != "" && inputFields[token.pattern] == "" {
				return nil, newUnsupportedError("the pattern %s in the %s format %.80q is not supported", token.pattern, site.Function, format)
			}
		}
		return tokens, nil
	})
	reader := formatReader{fields: map[string]int64{}}
	return func(arguments []Datum) (Datum, error) {
		tokens, err := split(arguments[1].Text)
		if err != nil {
			return Datum{}, err
		}
		clear(reader.fields)
		reader = formatReader{text: arguments[0].Text, rest: arguments[0].Text, fields: reader.fields}
		if !reader.readTokens(tokens) {
			return Datum{}, newInvalidError("the text %.80q does not match the format %.80q", arguments[0].Text, arguments[1].Text)
		}
		return reader.composeResult(site)
	}
}

func (r *formatReader) skipSpaces() {
	trimmed := strings.TrimLeft(r.rest, whitespace)
	r.rest, r.skippedCount = trimmed, r.skippedCount+len(r.rest)-len(trimmed)
}

// readTokens stops at the end of the text or of the format, and ignores the rest of the other.
func (r *formatReader) readTokens(tokens []formatToken) (isValid bool) {
	for index := 0; index < len(tokens) && r.rest != ""; index++ {
		if index == 0 || tokens[index].pattern != "" {
			r.skipSpaces()
		}
		if tokens[index].pattern == "" {
			r.skipLiteral(tokens[index])
			continue
		}
		// A number has its full width only if digits follow it directly.
		if !r.readField(tokens[index], tokens[index].isPadded && index+1 < len(tokens) && tokens[index+1].startsWithDigit()) {
			return false
		}
		r.skippedCount = 0
		r.skipSpaces()
	}
	return true
}

// isSeparator reports whether character is whitespace or ASCII punctuation.
func isSeparator(character byte) bool {
	return strings.IndexByte(whitespace+"!\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~", character) >= 0
}

// skipLiteral lets a separator of the format match any one separator or nothing, and another character match any character.
func (r *formatReader) skipLiteral(token formatToken) {
	for _, character := range token.text {
		_, size := utf8.DecodeRuneInString(r.rest)
		isOptional := !token.isQuoted && character < utf8.RuneSelf && isSeparator(byte(character))
		if isOptional && (size == 0 || !isSeparator(r.rest[0])) || !isOptional && r.skippedCount > 0 {
			size, r.skippedCount = 0, r.skippedCount-1
		}
		r.rest = r.rest[size:]
	}
}

func (r *formatReader) readField(token formatToken, hasFixedWidth bool) (isValid bool) {
	field := inputFields[token.pattern]
	r.has12Hours = r.has12Hours || token.layout == "3" || field == "half"
	if strings.HasPrefix(field, "zone") {
		r.readZoneSign(field == "zone hour")
	}
	var number int64
	if token.isName() {
		number, isValid = r.readName(token.layout)
	} else {
		number, isValid = r.readNumber(token.timeTemplate, hasFixedWidth)
	}
	earlier := r.fields[field]
	r.fields[field] = number
	return isValid && (earlier == 0 || earlier == number)
}

// readZoneSign also finds a minus sign that a separator of the format has consumed in addition to a space.
func (r *formatReader) readZoneSign(isHour bool) {
	if r.zoneSign = cmp.Or(r.zoneSign, 1); !isHour {
		return
	}
	switch offset := len(r.text) - len(r.rest); {
	case strings.HasPrefix(r.rest, "+"):
		r.rest = r.rest[1:]
	case strings.HasPrefix(r.rest, "-"):
		r.rest, r.zoneSign = r.rest[1:], -1
	case r.skippedCount > 0 && r.text[offset-1] == '-':
		r.zoneSign = -1
	}
}

// readName returns the 1-based number of the month, weekday or half of the day whose name in layout starts the text.
func (r *formatReader) readName(layout string) (number int64, isValid bool) {
	for index := range 12 {
		// The months of a leap year start on every day of the week.
		name := time.Date(2000, time.January+time.Month(index), 1, 12*index%24, 0, 0, 0, time.UTC).Format(layout)
		if len(r.rest) >= len(name) && strings.EqualFold(r.rest[:len(name)], name) {
			r.rest = r.rest[len(name):]
			return int64(index + 1), true
		}
	}
	return 0, false
}

func (r *formatReader) readNumber(template timeTemplate, hasFixedWidth bool) (number int64, isValid bool) {
	digits, width := r.rest[:len(r.rest)-len(strings.TrimLeft(r.rest, "0123456789"))], cmp.Or(template.width, 2)
	if hasFixedWidth && len(digits) < width {
		return 0, false
	} else if hasFixedWidth {
		digits = digits[:width]
	}
	r.rest = r.rest[len(digits):]
	switch {
	case digits == "":
	case template.pattern == "MS" || template.pattern == "US": // They are the leading digits of a fraction.
		digits += "00000"[:max(width-len(digits), 0)]
	case template.pattern == "YY" && len(digits) < 4:
		return expandYear(parseDigits(digits)), true
	}
	number, err := strconv.ParseInt(digits, 10, 32)
	return number, err == nil
}

// expandYear returns the year closest to 2020 that ends in up to three digits.
func expandYear(year int64) int64 {
	switch {
	case year < 70 || year >= 100 && year < 520:
		return year + 2000
	case year < 100:
		return year + 1900
	}
	return year + 1000
}

func (r *formatReader) composeResult(site callSite) (Datum, error) {
	fields := r.fields
	year, month := int(fields["year"]), time.Month(max(fields["month"], 1))
	date, fraction := calendar.NewDate(year, month, int(max(fields["day"], 1))), 1000*fields["millisecond"]+fields["microsecond"]
	timeOfDay := fields["hour"]*calendar.Hour + fields["minute"]*calendar.Minute + fields["second"]*calendar.Second + fraction
	moment := time.UnixMicro(date).UTC()
	if moment.Year() != year || moment.Month() != month || fields["hour"] >= 24 || max(fields["minute"], fields["second"], fields["zone minute"]) >= 60 ||
		fraction >= calendar.Second || fields["zone hour"] > 15 || r.has12Hours && (fields["hour"] < 1 || fields["hour"] > 12) {
		return Datum{}, newInvalidError("date/time field value out of range: %.80q", r.text)
	}
	if r.has12Hours {
		timeOfDay = convertTo24Hours(timeOfDay, fields["half"] == 2)
	}
	switch {
	case site.Type == value.Date:
		return newTime(date)
	case r.zoneSign != 0:
		return newTime(date + timeOfDay - r.zoneSign*(fields["zone hour"]*calendar.Hour+fields["zone minute"]*calendar.Minute))
	}
	return newTime(site.zone.ToInstant(date + timeOfDay))
}
