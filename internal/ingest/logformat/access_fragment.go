package logformat

import (
	"bytes"
	"regexp"
	"slices"
)

// After a partial write, as on a full disk, the server appends its next record to the fragment. The grammars refuse
// most such lines. But the user name and the trailer of a detected layout are free text, which can span the boundary.
// Resembling two records is no reason to refuse a line, since a client could then have its own request refused.
// A line is refused only if it also has bytes that the server does not log for a client:
//
//  1. NUL, which is what a crash leaves between the two.
//  2. The unescaped quote that opens a second request.
//  3. A colon in the user name, where Basic authentication allows none.

const escapedSeparators = "\"\t"

// addressOrTimePattern matches an IPv4 or IPv6 address, or a time up to its first colon.
var addressOrTimePattern = regexp.MustCompile(`(?:\d+\.){3}\d|::|(?:[\da-f]+:){7}|/\d{4}:|\dT\d\d:`)

// authenticationFailureStatuses are those with which Apache logs an unverified
// user name. With Digest or form authentication, that name may contain a colon.
var authenticationFailureStatuses = []string{"302", "400", "401", "403", "407", "500"}

// checkFreeText verifies that the free text of record, which s.cells has the match of, has not absorbed other fields.
func (s *accessLogSplitter) checkFreeText(record []byte) error {
	var trailer []byte
	if s.isDetected {
		trailer = s.cells[len(s.fields)-1].text
		if start := findRequestStart(trailer); start >= 0 && start < len(trailer) && trailer[start] != ' ' {
			// A client can put `[time] "` only at the end of a field, where a space follows the quote.
			return newRecordError("%s holds two records; a line terminator is missing", quoteExcerpt(record))
		}
	}
	if s.hasRecordAfterPadding(record[:len(record)-len(trailer)]) || (s.hasServerTextInUser() && s.hasLaterRecord(record)) {
		return newRecordError("%s begins with a fragment of another record; a line terminator is missing", quoteExcerpt(record))
	}
	if s.hasFieldsInUser() {
		return newRecordError("record %s does not match the layout: the user name %s includes other fields; declare all fields with --log-format",
			quoteExcerpt(record), quoteExcerpt(s.cells[s.userIndex].text))
	}
	return nil
}

// hasRecordAfterPadding applies rule 1. Servers without escaping log a client's NUL, so that alone is not enough.
func (s *accessLogSplitter) hasRecordAfterPadding(record []byte) bool {
	return bytes.IndexByte(record, 0) >= 0 && s.newProbeMatcher().matchLine(record[bytes.LastIndexByte(record, 0)+1:]) == nil
}

// hasFieldsInUser reports whether the user name has the "-" of an absent value among several words. That is allowed after the
// "-" of the ident, which shows where the name begins. In a detected layout, a further "-" may make that ambiguous.
func (s *accessLogSplitter) hasFieldsInUser() bool {
	if s.userIndex < 0 || s.cells[s.userIndex].kind == nullCell || s.fields[s.userIndex].isQuoted {
		return false
	}
	user := s.cells[s.userIndex].text
	startsWithDash := bytes.HasPrefix(user, []byte("- "))
	if s.userIndex > 0 {
		previous := &s.fields[s.userIndex-1]
		followsIdent := bytes.HasSuffix(previous.suffix, []byte(" - ")) || (previous.name == identField && s.cells[s.userIndex-1].kind == nullCell)
		if followsIdent || !bytes.HasSuffix(previous.suffix, []byte(" ")) {
			return s.isDetected && startsWithDash && s.mayHaveShiftedFields()
		}
	}
	return startsWithDash || hasDashAfterFirstWord(user)
}

// mayHaveShiftedFields reports whether a user name that begins with "- " may be the server's text: the client could be a host,
// or the name could end with the ident and the user of a second record, whose acceptance would skip the first.
func (s *accessLogSplitter) mayHaveShiftedFields() bool {
	client, user := s.cells[s.userIndex-1], s.cells[s.userIndex].text
	if client.kind == nullCell || virtualHostPattern.Match(client.text) {
		return true
	}
	return hasDashAfterFirstWord(user)
}

// hasDashAfterFirstWord reports whether a word of text other than the first is "-".
func hasDashAfterFirstWord(text []byte) bool {
	return bytes.HasSuffix(text, []byte(" -")) || bytes.Contains(text, []byte(" - "))
}

// hasServerTextInUser applies rule 3. It is false if only fields after the user name are stored, since those are all of the second record.
func (s *accessLogSplitter) hasServerTextInUser() bool {
	if s.userIndex <= 0 || bytes.IndexByte(s.cells[s.userIndex].text, ':') < 0 || !slices.Contains(s.isStored[:s.userIndex+1], true) {
		return false
	}
	return !s.isUserUnrestricted(s.userIndex) && addressOrTimePattern.Match(s.cells[s.userIndex].text)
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

// hasLaterRecord reports whether line ends with a record whose first field ends after that of line. The layout has several fields.
func (r *ambiguityResolver) hasLaterRecord(line []byte) bool {
	r.setLine(line)
	r.setReading(reading{})
	suffix := r.fields[0].suffix
	firstEnd := len(r.prefix) + bytes.Index(line[len(r.prefix):], suffix)
	for end := firstEnd + 1; end < len(line) && r.remainingWork >= 0; end++ {
		if bytes.HasPrefix(line[end:], suffix) {
			if index := r.matchFields(1, end+len(suffix)); r.matches[index].end != noIndex {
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
	if !isAccessLog || !syntax.layout.hasTrailer {
		return split
	}
	return func(record []byte) ([]cell, error) {
		cells, err := split(record)
		if cells != nil && err == nil && cells[len(syntax.layout.fields)-1].kind == nullCell {
			return nil, newRecordError("unterminated record %s ends with its size, unlike the first record, so the size may be truncated", quoteExcerpt(record))
		}
		return cells, err
	}
}
