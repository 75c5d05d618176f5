package expression

import (
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

// textParser reads PostgreSQL's input formats.
type textParser struct {
	zone calendar.Zone
	// now is nil when a column is cast, because a plan holds no clock.
	now *int64
	// acceptedFixedOffset is the argument of loadNamedZone.
	acceptedFixedOffset string
}

// newLazyPattern compiles pattern at first use, so that nodes which parse no text do not pay for it.
func newLazyPattern(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}

func (p textParser) parseText(target value.Type, text string) (Datum, error) {
	switch {
	case isTextType(target):
		return newText(text), nil
	case target.IsArray():
		return p.parseArray(target, text)
	case IsTimeType(target):
		return p.parseTime(target, strings.TrimSpace(text))
	case target == value.TimeOfDay:
		return parseTimeOfDay(strings.TrimSpace(text))
	case target == value.Numeric:
		return parseNumeric(strings.TrimSpace(text))
	case target == value.Interval:
		interval, err := parseInterval(strings.TrimSpace(text))
		return newInterval(interval), err
	case target == value.Inet || target == value.Cidr:
		return parseInet(new(keyArena), target, text)
	}
	number, err := target.ParseNumber(text)
	if err != nil {
		return Datum{}, err
	}
	return newNumber(number), nil
}

func parseInet(keys *keyArena, target value.Type, text string) (Datum, error) {
	prefix, isValid := value.ParseInet(text)
	if !isValid || target == value.Cidr && prefix != prefix.Masked() {
		return Datum{}, target.NewSyntaxError(text)
	}
	return keys.newInet(prefix), nil
}

var (
	// The groups are a quoted element, an unquoted one, and what follows it.
	arrayElementPattern = newLazyPattern(`(?s)^[\s\v]*(?:"((?:[^"\\]|\\.)*)"|((?:[^"\\{},\s\v]|\\.)(?:[^"\\{},]|\\.)*?))[\s\v]*(,|$)`)
	arrayEscapePattern  = newLazyPattern(`(?s)\\(.)`)
)

func (p textParser) parseArray(target value.Type, text string) (Datum, error) {
	elements, isValid := SplitArrayText(text)
	if !isValid {
		return Datum{}, target.NewSyntaxError(text)
	}
	for index, element := range elements {
		if element.Valid {
			parsed, err := p.parseText(target.GetElementType(), string(element.Key))
			if err != nil {
				return Datum{}, err
			}
			elements[index] = parsed.ToValue(target.GetElementType())
		}
	}
	return newText(value.NewArrayKey(elements)), nil
}

// SplitArrayText returns the elements, as texts, of an array with one dimension, such as {1,NULL,"a b"}.
func SplitArrayText(text string) (elements []value.Value, isValid bool) {
	trimSpaces := func(part string) string { return strings.Trim(part, " \t\n\v\f\r") }
	rest, hasPrefix := strings.CutPrefix(trimSpaces(text), "{")
	rest, hasSuffix := strings.CutSuffix(rest, "}")
	if !hasPrefix || !hasSuffix {
		return nil, false
	}
	for hasMore := trimSpaces(rest) != ""; hasMore; {
		match := arrayElementPattern().FindStringSubmatch(rest)
		if match == nil {
			return nil, false
		}
		var element value.Value
		if !strings.EqualFold(match[2], "NULL") {
			element = value.NewText(arrayEscapePattern().ReplaceAllString(match[1]+match[2], "$1"))
		}
		elements, rest, hasMore = append(elements, element), rest[len(match[0]):], match[3] != ""
	}
	return elements, true
}

// parseDigits converts digits that a pattern has matched; none are 0.
func parseDigits(digits string) int64 {
	number, _ := strconv.ParseInt(digits, 10, 64)
	return number
}
