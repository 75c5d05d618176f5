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
	arrayElementPattern = newLazyPattern(`(?s)^\s*(?:"((?:[^"\\]|\\.)*)"|((?:[^"\\{},\s]|\\.)(?:[^"\\{},]|\\.)*?))\s*(,|$)`)
	arrayEscapePattern  = newLazyPattern(`(?s)\\(.)`)
)

// parseArray reads an array with one dimension, such as {1,NULL,"a b"}.
func (p textParser) parseArray(target value.Type, text string) (Datum, error) {
	rest, hasPrefix := strings.CutPrefix(strings.TrimSpace(text), "{")
	rest, hasSuffix := strings.CutSuffix(rest, "}")
	if !hasPrefix || !hasSuffix {
		return Datum{}, target.NewSyntaxError(text)
	}
	var elements []value.Value
	for hasMore := strings.TrimSpace(rest) != ""; hasMore; {
		match := arrayElementPattern().FindStringSubmatch(rest)
		if match == nil {
			return Datum{}, target.NewSyntaxError(text)
		}
		var element Datum
		if !strings.EqualFold(match[2], "NULL") {
			var err error
			if element, err = p.parseText(target.GetElementType(), arrayEscapePattern().ReplaceAllString(match[1]+match[2], "$1")); err != nil {
				return Datum{}, err
			}
		}
		elements, rest, hasMore = append(elements, element.ToValue(target.GetElementType())), rest[len(match[0]):], match[3] != ""
	}
	return newText(value.NewArrayKey(elements)), nil
}

// parseDigits converts digits that a pattern has matched; none are 0.
func parseDigits(digits string) int64 {
	number, _ := strconv.ParseInt(digits, 10, 64)
	return number
}
