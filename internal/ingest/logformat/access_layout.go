package logformat

import (
	"bytes"
	"slices"
)

// accessLayout is the sequence of fields and fixed text that every line of one
// access log has. It is declared or detected once. With ambiguityResolver, that keeps
// a value that a client controls from moving another value into a different column.
type accessLayout struct {
	// source is the format string, for error messages.
	source string
	prefix []byte
	fields []layoutField
	// isDetected is set if the layout was not declared. Its fields then end with the
	// size, and may be followed by a quoted referer, a quoted user agent and any text.
	isDetected bool
	// hasTrailer is set if the record from which the layout was detected continues after the size.
	hasTrailer bool
}

// layoutField is one variable of a format string, with the fixed text that follows it.
type layoutField struct {
	// name is the name of the nginx variable, and directive the text in the format string.
	name, directive string
	shape           fieldShape
	// spaceCount is the number of spaces in a timeShape field.
	spaceCount int
	suffix     []byte
	// isClientText is set if a client can put text of any shape in the field.
	isClientText bool
}

// fieldShape restricts the values of a field, and so decides where the field ends.
type fieldShape uint8

const (
	// wordShape has no space.
	wordShape fieldShape = iota
	// numberShape is digits or "-".
	numberShape
	// timeShape has a fixed number of spaces.
	timeShape
	// listShape is words separated by ", " or " : ", as in X-Forwarded-For and nginx's upstream variables.
	listShape
	// textShape may contain spaces, but no unescaped quote.
	textShape
	// requestShape may also contain quotes, which old servers did not escape.
	requestShape
)

// emptyUser is what Apache logs if a client sends an empty user name.
const emptyUser = `""`

// maxMatchAttempts bounds the backtracking on one line. A line within a web server's limits gets
// a further attempt per byte, so that a value full of separators does not make it a bad record.
const (
	maxMatchAttempts     = 1024
	maxOrdinaryLineBytes = 64 << 10
)

func countAllowedAttempts(line []byte) int {
	if len(line) > maxOrdinaryLineBytes {
		return maxMatchAttempts
	}
	return maxMatchAttempts + len(line)
}

// layoutMatcher cuts lines into the fields of a layout. It is not safe for concurrent use.
type layoutMatcher struct {
	*accessLayout
	hasLegacyRules bool
	// cells[i] receives fields[i].
	cells []cell
	// trailer is the text after the last field of a detected layout.
	trailer           []byte
	remainingAttempts int
	// failedIndex is the furthest field that was tried, and failedText the input at that field.
	failedIndex int
	failedText  []byte
}

func (l *accessLayout) checkLine(line []byte) error {
	_, err := l.findTrailer(line)
	return err
}

// findTrailer is checkLine that also reports whether line continues after the last field of a detected layout.
func (l *accessLayout) findTrailer(line []byte) (hasTrailer bool, err error) {
	matcher := &layoutMatcher{accessLayout: l, cells: make([]cell, len(l.fields))}
	err = matcher.matchLine(line)
	return len(matcher.trailer) > 0, err
}

// matchLine sets m.cells, or returns an error that names the first field that does not match.
func (m *layoutMatcher) matchLine(line []byte) error {
	m.remainingAttempts, m.failedIndex, m.failedText = countAllowedAttempts(line), 0, line
	if m.hasLegacyRules {
		m.remainingAttempts = maxMatchAttempts
	}
	if rest, found := bytes.CutPrefix(line, m.prefix); found && m.matchFields(0, rest) {
		return nil
	}
	origin := "--log-format"
	if m.isDetected {
		origin = "the layout of the first record (declare another with --log-format)"
	}
	field := &m.fields[m.failedIndex]
	expectedSuffix := "the end of the line"
	if len(field.suffix) > 0 {
		expectedSuffix = quoteExcerpt(field.suffix)
	}
	return newRecordError("record %s does not match %s: expected %s and then %s at %s",
		quoteExcerpt(line), origin, field.directive, expectedSuffix, quoteExcerpt(m.failedText))
}

// matchFields matches text with the fields from index on. Each field takes the shortest value that lets the rest match.
func (m *layoutMatcher) matchFields(index int, text []byte) bool {
	field := &m.fields[index]
	if index >= m.failedIndex {
		m.failedIndex, m.failedText = index, text
	}
	if index == len(m.fields)-1 {
		return m.matchLastField(field, text)
	}
	for end := field.findEnd(text, 0); end >= 0 && m.remainingAttempts > 0; end = field.findEnd(text, end+1) {
		m.remainingAttempts--
		if m.acceptsValue(field, text[:end]) && m.matchFields(index+1, text[end+len(field.suffix):]) {
			m.cells[index] = newLogCell(text[:end])
			return true
		}
		if len(field.suffix) == 0 || (field.suffix[0] == '\t' && len(field.suffix) == 1) {
			break // Servers escape tabs, so the first tab is the separator.
		}
	}
	return field.shape == requestShape && m.matchTrailingBackslash(index, text)
}

// matchTrailingBackslash handles a request that ends with a backslash, which an old server did not escape.
func (m *layoutMatcher) matchTrailingBackslash(index int, text []byte) bool {
	suffix := m.fields[index].suffix
	end := 1 + bytes.Index(text, slices.Concat([]byte(`\`), suffix))
	if end == 0 || !m.matchFields(index+1, text[end+len(suffix):]) {
		return false
	}
	m.cells[index] = newLogCell(text[:end])
	return true
}

func (m *layoutMatcher) matchLastField(field *layoutField, text []byte) bool {
	if m.isDetected {
		end := bytes.IndexByte(text, ' ')
		if end < 0 {
			end = len(text)
		}
		text, m.trailer = text[:end], bytes.TrimRight(text[end:], " ")
		if len(m.trailer) > 0 && !bytes.HasPrefix(m.trailer, []byte(` "`)) {
			return false // With a further number, any of the numbers could be the size.
		}
	} else {
		var found bool
		if text, found = field.cutLastValue(text); !found {
			return false
		}
	}
	m.cells[len(m.fields)-1] = newLogCell(text)
	return m.acceptsValue(field, text)
}

// cutLastValue returns the value of the last field of a declared layout, given the rest of the line.
func (f *layoutField) cutLastValue(text []byte) (last []byte, found bool) {
	last, found = bytes.CutSuffix(bytes.TrimRight(text, " "), f.suffix)
	// A line that was cut within its last quoted header still has all other values.
	return last, found || f.isQuotedHeader()
}

func (f *layoutField) isQuotedHeader() bool {
	return string(f.suffix) == `"` && (f.name == userAgentField || f.name == refererField)
}

// findEnd returns the first offset at or after start at which the field's suffix occurs in text, or -1.
func (f *layoutField) findEnd(text []byte, start int) int {
	if len(f.suffix) == 0 {
		// Only a path can follow a field directly, as in $host$request_uri.
		return bytes.IndexByte(text, '/')
	}
	for start < len(text) {
		distance := bytes.IndexByte(text[start:], f.suffix[0])
		if distance < 0 {
			break
		}
		end := start + distance
		if (len(f.suffix) == 1 || bytes.HasPrefix(text[end:], f.suffix)) && (text[end] != '"' || !isEscapedQuote(text, end)) {
			return end
		}
		start = end + 1
	}
	return -1
}

func (m *layoutMatcher) acceptsValue(field *layoutField, text []byte) bool {
	// In a detected layout, a user name that begins with "- " is the sign of one more field before it.
	if m.isDetected && field.name == userField && bytes.HasPrefix(text, []byte("- ")) {
		return false
	}
	if m.hasLegacyRules {
		return field.acceptsLegacyValue(text)
	}
	return field.fitsShape(text)
}

func (f *layoutField) fitsShape(text []byte) bool {
	switch f.shape {
	case wordShape:
		return bytes.IndexByte(text, ' ') < 0 && !bytes.HasSuffix(text, []byte(",")) && string(text) != ":"
	case numberShape:
		return string(text) == "-" || (len(text) > 0 && countDigits(text) == len(text))
	case timeShape:
		return bytes.Count(text, []byte(" ")) == f.spaceCount
	case listShape:
		return measureList(text) == len(text)
	case textShape:
		return findClosingQuote(text) == len(text) || (f.name == userField && string(text) == emptyUser)
	default:
		return true
	}
}

// measureList returns the length of the listShape value at the start of text, or -1 if it ends with a comma.
func measureList(text []byte) int {
	for offset := 0; ; {
		distance := bytes.IndexByte(text[offset:], ' ')
		if distance < 0 && bytes.HasSuffix(text, []byte(",")) {
			return -1
		} else if distance < 0 {
			return len(text)
		}
		switch space := offset + distance; {
		case distance > 0 && text[space-1] == ',':
			offset = space + 1
		case bytes.HasPrefix(text[space:], []byte(" : ")):
			offset = space + len(" : ")
		default:
			return space
		}
	}
}

// findClosingQuote returns the offset of the first quote that is not escaped, or len(text).
func findClosingQuote(text []byte) int {
	for offset := 0; ; offset++ {
		quote := bytes.IndexByte(text[offset:], '"')
		if quote < 0 {
			return len(text)
		}
		if offset += quote; !isEscapedQuote(text, offset) {
			return offset
		}
	}
}

func isEscapedQuote(text []byte, quote int) bool {
	backslashCount := 0
	for backslashCount < quote && text[quote-backslashCount-1] == '\\' {
		backslashCount++
	}
	return backslashCount%2 == 1
}
