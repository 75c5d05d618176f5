package expression

import (
	"io"
	"unicode/utf8"
)

// This file divides the searches of package regexp into steps between which a workMeter can end them. The matches stay the same.

// maxUninterruptedSteps bounds the work of a search that reads a string, which is faster than a meteredReader.
const maxUninterruptedSteps = 1 << 20

// meteredReader ends its text early once the meter of matcher has an error.
type meteredReader struct {
	matcher *version0Matcher
	text    string
}

func (r *meteredReader) ReadRune() (character rune, size int, _ error) {
	if r.text == "" || !r.matcher.meter.addSteps(r.matcher.instructionCount) {
		return 0, 0, io.EOF
	}
	character, size = utf8.DecodeRuneInString(r.text)
	r.text = r.text[size:]
	return character, size, nil
}

func (m *version0Matcher) isLongSearch(text string) bool {
	return m.instructionCount*len(text) > maxUninterruptedSteps
}

// searchText returns the first match, or nil if there is none or the meter has an error.
func (m *version0Matcher) searchText(text string) (match []int) {
	if m.isLongSearch(text) {
		match = m.compiled.FindReaderSubmatchIndex(&meteredReader{m, text})
	} else if m.addSearchSteps(text) {
		match = m.compiled.FindStringSubmatchIndex(text)
	}
	if m.meter.err != nil {
		return nil
	}
	return match
}

// findAllMatches is FindAllStringSubmatchIndex for a text whose first match is known.
func (m *version0Matcher) findAllMatches(text string, first []int) [][]int {
	if len(text)*len(text) <= maxUninterruptedSteps/m.instructionCount { // Each search can read the rest of text.
		return m.compiled.FindAllStringSubmatchIndex(text, -1)
	}
	return m.resumeSearches(text, first)
}

// resumeSearches returns first and the later matches. Like package regexp, it omits an empty match at the end of the previous one.
func (m *version0Matcher) resumeSearches(text string, first []int) (matches [][]int) {
	for match, offset, previousEnd := first, 0, -1; match != nil; match = m.searchFromOffset(text, offset) {
		if match[1] != previousEnd {
			matches = append(matches, match)
		}
		switch previousEnd = match[1]; {
		case previousEnd > offset:
			offset = previousEnd
		case offset == len(text):
			return matches
		default:
			_, size := utf8.DecodeRuneInString(text[offset:])
			offset += size
		}
	}
	return matches
}
