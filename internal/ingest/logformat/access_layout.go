package logformat

import (
	"bytes"
	"regexp"
	"strings"
)

// accessLayout is the sequence of fields and fixed text that every line of one access log has. It is declared or
// detected once. Each field has a grammar, so a line with a further or a missing field does not match.
type accessLayout struct {
	// source is the format string, for error messages.
	source string
	prefix []byte
	fields []layoutField
	// isDetected is set if the layout was not declared. Its last field is then trailerField.
	isDetected bool
	// hasTrailer is set if the record from which the layout was detected continues after the size.
	hasTrailer bool
	// hasEmptyValues is set if the server writes nothing instead of "-", so that a run of spaces is never padding.
	hasEmptyValues bool
}

// layoutField is one variable of a format string, with the fixed text that follows it.
type layoutField struct {
	// name is the name of the nginx variable, and directive the text in the format string.
	name, directive string
	suffix          []byte
	grammar
	// pattern is set for a part of a declared time.
	pattern *timePattern
	// isClientText is set if a client can put text of any shape in the field.
	isClientText bool
	// isQuoted is set if the spaces at the ends of a value belong to it.
	isQuoted, isLast bool
	// endsAtPath is set if a path follows directly, as in $host$request_uri.
	endsAtPath bool
	// endsAtBound is set if the field can end only at the bound that its grammar measures.
	endsAtBound bool
	// excludesTabs is set if tabs separate fields. Servers escape the tabs of values.
	excludesTabs bool
	// separator is the punctuation next to the field, which no value of the server is expected to contain, or 0.
	separator byte
}

// reading is a set of assumptions about one line, which restrict its values.
type reading struct {
	request requestKind
	// isPadded is set if a run of spaces is one separator. Otherwise it delimits empty values.
	isPadded bool
}

// requestKind is an assumption about the request of a line.
type requestKind uint8

const (
	// anyRequest assumes nothing but escaped quotes. The next three kinds are special cases of it.
	anyRequest requestKind = iota
	// validRequest ends with a protocol version.
	validRequest
	// invalidRequest has no protocol version, so the server has read no header.
	invalidRequest
	// invalidHost has a space in its Host header, so the server has refused it.
	invalidHost
	// unescapedRequest matches unescapedRequestPattern.
	unescapedRequest
)

// unescapedRequestPattern allows the quotes and backslashes that old servers did not escape, but only within one word, which cannot span fields.
var unescapedRequestPattern = regexp.MustCompile(`^[A-Z]+ +\S+(?: +HTTP/[\d.]+)? *$`)

// layoutMatcher cuts lines into the fields of a layout. It is not safe for concurrent use.
type layoutMatcher struct {
	ambiguityResolver
	// cells[i] receives fields[i].
	cells []cell
}

// newMatcher returns a matcher with cellCount cells. isStored[i] says whether fields[i] fills a column.
func (l *accessLayout) newMatcher(cellCount int, isStored []bool) *layoutMatcher {
	resolver := ambiguityResolver{accessLayout: l, isStored: isStored, matchIndexes: make([][]int, len(l.fields))}
	return &layoutMatcher{ambiguityResolver: resolver, cells: make([]cell, cellCount)}
}

// newProbeMatcher returns a matcher that only tests lines, and therefore finds none ambiguous.
func (l *accessLayout) newProbeMatcher() *layoutMatcher {
	return l.newMatcher(len(l.fields), make([]bool, len(l.fields)))
}

// matchLine sets m.cells, or returns an error that names the field that does not match or is ambiguous.
func (m *layoutMatcher) matchLine(line []byte) error {
	if m.matchUniquely(line) {
		return nil
	}
	return m.resolveLine(line, m.cells)
}

// matchUniquely is the fast path of matchLine. It fails unless each field has exactly one possible value, which no padding can change.
func (m *layoutMatcher) matchUniquely(line []byte) bool {
	if !hasShortPrefix(line, m.prefix) {
		return false
	}
	text := line[len(m.prefix):]
	for index := range m.fields {
		field := &m.fields[index]
		limit := field.excludeTabs(text, field.measure(text))
		end, next := limit, limit+len(field.suffix)
		if !field.endsAtBound || field.isLast {
			end, next = field.findValue(text, 0, limit, reading{})
		} else if !hasShortPrefix(text[end:], field.suffix) || (field.isPossible != nil && !field.isPossible(text[:end])) {
			return false
		}
		if end < 0 || !field.isExpectedValue(text[:end]) || (!field.isQuoted && (end == 0 || hasOuterSpace(text[:end]))) {
			return false
		}
		if end < limit {
			if otherEnd, _ := field.findValue(text, end+1, limit, reading{}); otherEnd >= 0 {
				return false
			}
		}
		m.cells[index], text = newLogCell(text[:end]), text[next:]
	}
	return true
}

// measureValue returns an upper bound on the length of the field's value at the start of text.
func (f *layoutField) measureValue(text []byte, assumed reading) int {
	if assumed.request == unescapedRequest && f.mayBeUnescaped() {
		return f.excludeTabs(text, len(text))
	}
	return f.excludeTabs(text, f.measure(text))
}

func (f *layoutField) excludeTabs(text []byte, length int) int {
	if !f.excludesTabs {
		return length
	}
	return measureUntilTab(text[:length])
}

func measureUntilTab(text []byte) int {
	value, _, _ := bytes.Cut(text, []byte("\t"))
	return len(value)
}

func (f *layoutField) mayBeUnescaped() bool {
	return f.name == requestField && bytes.HasPrefix(f.suffix, []byte(`" `))
}

// findValue returns the first end in [minEnd, maxEnd] of a possible value at the start of
// text that the field's suffix follows, and the offset after that suffix. end is -1 if there is none.
func (f *layoutField) findValue(text []byte, minEnd, maxEnd int, assumed reading) (end, next int) {
	if f.isExact {
		minEnd = max(minEnd, maxEnd)
	}
	if f.isLast || len(f.suffix) == 0 {
		if end, next = f.findOnlyEnd(text, maxEnd, assumed); end < minEnd || end > maxEnd || !f.isPossibleValue(text[:end], assumed) {
			return -1, -1
		}
		return end, next
	}
	hasRightPadding := assumed.isPadded && !f.isQuoted
	for end = minEnd; end <= maxEnd && end < len(text); end++ {
		if !hasRightPadding {
			distance := bytes.IndexByte(text[end:min(maxEnd+1, len(text))], f.suffix[0])
			if distance < 0 {
				break
			}
			end += distance
		} else if end > 0 && text[end-1] == ' ' {
			continue
		}
		length := measureSeparator(text[end:], f.suffix, assumed.isPadded)
		if length >= 0 && (text[end] != '"' || assumed.request == unescapedRequest || !isEscapedQuote(text, end)) && f.isPossibleValue(text[:end], assumed) {
			return end, end + length
		}
	}
	return -1, -1
}

// findOnlyEnd is for a field that no separator follows. The end is -1 if the line lacks the last field's suffix.
func (f *layoutField) findOnlyEnd(text []byte, maxEnd int, assumed reading) (end, next int) {
	switch {
	case f.endsAtPath:
		word := text[:measureWord(text)]
		if end = bytes.IndexByte(word, '/'); end < 0 && bytes.HasSuffix(word, []byte("-")) {
			// nginx logs "-" as the path of an invalid request.
			end = len(word) - 1
		}
		return end, end
	case !f.isLast:
		return maxEnd, maxEnd
	}
	value, found := bytes.CutSuffix(trimTrailingSpaces(text), f.suffix)
	// A line that was cut within its last quoted header still has all other values.
	if !found && (string(f.suffix) != `"` || (f.name != userAgentField && f.name != refererField)) {
		return -1, -1
	}
	if assumed.isPadded && !f.isQuoted {
		value = trimTrailingSpaces(value)
	}
	return len(value), len(text)
}

// measureSeparator returns the length of separator at the start of text, or -1. Padding is any spaces before it, or next to its own.
func measureSeparator(text, separator []byte, isPadded bool) int {
	if !isPadded {
		if !hasShortPrefix(text, separator) {
			return -1
		}
		return len(separator)
	}
	rest := text
	for index, character := range separator {
		switch {
		case character == ' ' && index > 0 && separator[index-1] == ' ':
		case character == ' ' && getByte(rest, 0) == ' ':
			rest = trimLeadingSpaces(rest)
		case index == 0 && character != ' ' && getByte(trimLeadingSpaces(rest), 0) == character:
			rest = trimLeadingSpaces(rest)[1:]
		case getByte(rest, 0) == character:
			rest = rest[1:]
		default:
			return -1
		}
	}
	return len(text) - len(rest)
}

// hasShortPrefix is bytes.HasPrefix, whose call takes longer than the comparison of the few bytes of a separator.
func hasShortPrefix(text, prefix []byte) bool {
	if len(text) < len(prefix) {
		return false
	}
	for index, character := range prefix {
		if text[index] != character {
			return false
		}
	}
	return true
}

// isPossibleValue reports whether a server could have logged value, which is within measureValue, in the field.
func (f *layoutField) isPossibleValue(value []byte, assumed reading) bool {
	switch kind := assumed.request; {
	case kind == invalidHost && f.name == "status":
		return string(value) == "400"
	case !f.isClientText && len(value) == 0 && f.isQuoted && f.pattern == nil:
		return true
	case !f.isClientText:
		return (f.isPossible == nil || f.isPossible(value)) && (f.isQuoted || f.pattern != nil || !hasOuterSpace(value))
	case kind == anyRequest:
		return true
	case kind == unescapedRequest:
		return !f.mayBeUnescaped() || unescapedRequestPattern.Match(value)
	case f.name == hostHeaderField && kind == validRequest:
		return bytes.IndexByte(value, ' ') < 0
	case f.name == requestField:
		return endsWithProtocol(value) == (kind != invalidRequest)
	case f.name == targetField:
		firstWord := getFirstWord(value)
		return len(firstWord) == len(value) || bytes.IndexByte(firstWord, '/') >= 0
	}
	return assumed.request != invalidRequest || !strings.HasPrefix(f.name, "http_") || newLogCell(value).kind == nullCell
}

// isExpectedValue is grammar.isExpected for a possible value.
func (f *layoutField) isExpectedValue(value []byte) bool {
	return (f.separator == 0 && f.isExpected == nil) || f.checkExpectedValue(value)
}

func (f *layoutField) checkExpectedValue(value []byte) bool {
	if f.separator == 0 {
		return f.isExpected(value)
	}
	// A list may contain the comma that also separates the fields.
	return bytes.IndexByte(value, f.separator) < 0 || (f.separator == ',' && bytes.Count(value, []byte(",")) == bytes.Count(value, []byte(", ")))
}

// isIrregularValue reports whether value is one that no ordinary client sends.
func (f *layoutField) isIrregularValue(value []byte) bool {
	switch {
	case !f.isClientText:
		return false
	case f.name == requestField:
		return bytes.Count(value, []byte(" ")) != 2 || !endsWithProtocol(value)
	case f.name == targetField || f.name == "uri" || f.name == userField:
		return bytes.IndexByte(value, ' ') >= 0
	}
	return bytes.HasSuffix(value, []byte(",")) || hasOuterSpace(value) || !f.isExpectedValue(value)
}

func hasOuterSpace(value []byte) bool {
	return len(value) > 0 && (value[0] == ' ' || value[len(value)-1] == ' ')
}

func getFirstWord(text []byte) []byte {
	word, _, _ := bytes.Cut(text, []byte(" "))
	return word
}

// mismatchError says at which field a line stops matching a layout. It is formatted on demand, because a line may be tried in two ways.
type mismatchError struct {
	layout     *accessLayout
	field      *layoutField
	line, rest []byte
}

func (e *mismatchError) Error() string {
	origin, following := "--log-format", "the end of the line"
	if e.layout.isDetected {
		origin = "the layout of the first record (declare another with --log-format)"
	}
	if len(e.field.suffix) > 0 {
		following = quoteExcerpt(e.field.suffix)
	} else if !e.field.isLast {
		following = "the next field"
	}
	return "record " + quoteExcerpt(e.line) + " does not match " + origin + ": expected " + e.field.directive +
		" (" + e.field.description + ") and then " + following + " at " + quoteExcerpt(e.rest)
}
