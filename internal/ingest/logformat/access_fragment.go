package logformat

import (
	"bytes"
	"regexp"
	"slices"
)

// After a partial write, as on a full disk, the server appends its next record to the fragment. A text field
// can absorb the boundary, and the line then matches the layout with values of two requests. Resembling two
// records is no reason to refuse a line, since a client could then have its own request refused. A line is
// refused only if it also has bytes that the server does not log for a client:
//
//  1. NUL, which is what a crash leaves between the two.
//  2. An unescaped quote or tab within a value.
//  3. A colon in the user name, where Basic authentication allows none, or an ident.
//  4. More digits in $msec than the seconds of a Unix time have.

const (
	unixSecondsDigitCount = 10
	escapedSeparators     = "\"\t"
)

// addressOrTimePattern matches an IPv4 or IPv6 address, or a time up to its first colon.
var addressOrTimePattern = regexp.MustCompile(`(?:\d+\.){3}\d|::|(?:[\da-f]+:){7}|/\d{4}:|\dT\d\d:`)

// authenticationFailureStatuses are those with which Apache logs an unverified
// user name. With Digest or form authentication, that name may contain a colon.
var authenticationFailureStatuses = []string{"302", "400", "401", "403", "407", "500"}

// beginsWithFragment reports whether record, which s.cells has the match of, is the result of a partial write.
func (s *accessLogSplitter) beginsWithFragment(record []byte) bool {
	record = bytes.TrimRight(record, " ")
	record = record[:len(record)-len(s.trailer)]
	if s.hasInnerPadding(record) || s.hasExcessSecondsDigits() {
		return true
	}
	hasUnescapedValue := !s.isDetected && !s.resolver.hasEscapedMatch()
	return (hasUnescapedValue || s.hasServerTextInUser()) && s.resolver.hasLaterRecord(record)
}

// hasInnerPadding accepts NUL only within a client's text, where servers without escaping log it.
func (s *accessLogSplitter) hasInnerPadding(record []byte) bool {
	if bytes.IndexByte(record, 0) < 0 {
		return false
	}
	for index := range s.fields {
		if !s.fields[index].isClientText && bytes.IndexByte(s.cells[index].text, 0) >= 0 {
			return true
		}
	}
	return s.checkLine(record[bytes.LastIndexByte(record, 0)+1:]) == nil
}

func (s *accessLogSplitter) hasExcessSecondsDigits() bool {
	return s.fields[0].name == "msec" && bytes.IndexByte(s.cells[0].text, '.') > unixSecondsDigitCount
}

// hasServerTextInUser applies rule 3. It is false if only fields after the user name are stored, since those are all of the second record.
func (s *accessLogSplitter) hasServerTextInUser() bool {
	userIndex := slices.Index(s.names, userField)
	if userIndex <= 0 || s.cells[userIndex].kind == nullCell || !slices.Contains(s.isStored[:userIndex+1], true) {
		return false
	}
	if s.isUserUnrestricted(userIndex) {
		return false
	}
	user := s.cells[userIndex].text
	if s.fields[userIndex-1].name == identField && s.cells[userIndex-1].kind != nullCell && bytes.Contains(user, []byte("- ")) {
		return addressOrTimePattern.Match(user) || addressOrTimePattern.Match(s.cells[userIndex-1].text)
	}
	return bytes.IndexByte(user, ':') >= 0 && addressOrTimePattern.Match(user)
}

// isUserUnrestricted reports whether the client could have put a colon in cells[userIndex],
// with its user name or with another field that no quote or tab separates from it.
func (s *accessLogSplitter) isUserUnrestricted(userIndex int) bool {
	mayHaveStatus := func(statuses ...string) bool {
		statusIndex := slices.Index(s.names, "status")
		return statusIndex < 0 || slices.Contains(statuses, string(s.cells[statusIndex].text))
	}
	start, end := userIndex, userIndex+1
	for start > 0 && !bytes.ContainsAny(s.fields[start-1].suffix, escapedSeparators) {
		start--
	}
	for end < len(s.fields) && !bytes.ContainsAny(s.fields[end-1].suffix, escapedSeparators) {
		end++
	}
	return slices.ContainsFunc(s.fields[start:end], func(field layoutField) bool {
		switch field.name {
		case userField:
			isNginx := !s.isDetected && field.directive[0] == '$'
			return !isNginx && mayHaveStatus(authenticationFailureStatuses...)
		case hostHeaderField:
			return mayHaveStatus("400")
		}
		return field.isClientText
	})
}

// isSingleDeclaredRecord overrides hasSecondRecord, which assumes that a space follows each closing quote.
func (s *accessLogSplitter) isSingleDeclaredRecord(record []byte) bool {
	s.resolver.setLine(record)
	return !s.isDetected && !s.hasLegacyRules && s.resolver.hasEscapedMatch()
}

// hasEscapedMatch reports whether the current line has a match without an unescaped quote or tab in a value.
func (r *ambiguityResolver) hasEscapedMatch() bool {
	return r.matchLine(validRequest).end != noIndex || r.matchLine(invalidRequest).end != noIndex || r.matchLine(escapedRequest).end != noIndex
}

// hasLaterRecord reports whether line ends with a record whose first field ends after that of line.
func (r *ambiguityResolver) hasLaterRecord(line []byte) bool {
	first := &r.fields[0]
	if len(r.fields) == 1 {
		return false
	}
	r.setLine(line)
	firstEnd := len(r.prefix) + first.findEnd(line[len(r.prefix):], 0)
	for end := firstEnd + 1; end < len(line) && r.remainingWork >= 0; end++ {
		if bytes.HasPrefix(line[end:], first.suffix) {
			if index := r.matchFields(escapedRequest, 1, end+len(first.suffix)); r.matches[index].end != noIndex {
				return true
			}
		}
	}
	return false
}

// wrapUnterminatedSplitter returns the splitter for a last record without a line terminator. In a
// detected layout it refuses one that ends with its size, if the first record continues after its own.
func (p *Parser) wrapUnterminatedSplitter(split splitter) splitter {
	syntax, isAccessLog := p.syntax.(*accessLogSyntax)
	if !isAccessLog || !syntax.layout.hasTrailer || syntax.rules != CurrentRules {
		return split
	}
	return func(record []byte) ([]cell, error) {
		cells, err := split(record)
		if cells == nil || err != nil {
			return cells, err
		}
		if hasTrailer, _ := syntax.layout.findTrailer(p.envelope.removePrefix(trimPadding(record))); !hasTrailer {
			return nil, newRecordError("unterminated record %s ends with its size, unlike the first record, so the size may be truncated", quoteExcerpt(record))
		}
		return cells, nil
	}
}
