package logformat

import "bytes"

// imitationCheck decides about the header of one line whose layout begins with a client's text. The client
// may have imitated the header. That is harmless if it changes only that text, which the client chooses anyway.
type imitationCheck struct {
	// whole matches a line with its header, and message matches it without.
	whole, message *layoutMatcher
	// hasHeaderlessRecord is the field of that name of accessLogSyntax. Without such a record the headers
	// are taken as real, since in many layouts a client could also have caused each ordinary line with one.
	hasHeaderlessRecord bool
}

func (l *accessLayout) startsWithClientText() bool {
	return len(l.prefix) == 0 && l.fields[0].isClientText
}

// matchesHeaderlessRecord reports whether a record of body matches the layout and begins with nothing that resembles a header.
func (l *accessLayout) matchesHeaderlessRecord(body []byte, newline byte) bool {
	matcher := l.newProbeMatcher()
	for line := range bytes.SplitSeq(body, []byte{newline}) {
		record := trimPadding(trimTerminator(line))
		if len(record) > 0 && openEnvelope(record).kind == noHeader && matcher.matchLine(record) == nil {
			return true
		}
	}
	return false
}

func (s *accessLogSyntax) newImitationCheck() *imitationCheck {
	fieldCount := len(s.layout.fields)
	return &imitationCheck{
		whole:               s.layout.newMatcher(fieldCount, s.isFieldStored),
		message:             s.layout.newMatcher(fieldCount, s.isFieldStored),
		hasHeaderlessRecord: s.hasHeaderlessRecord,
	}
}

// checkHeader is a headerRule.
func (c *imitationCheck) checkHeader(line []byte, opened envelope) (isSkipped bool, err error) {
	isFolded := !bytes.HasSuffix(line, opened.message)
	if opened.kind == incompleteHeader || !c.hasHeaderlessRecord && !isFolded {
		return skipAnyHeader(line, opened)
	}
	match := c.whole.matchAllReadings(line)
	isExhaustive := c.whole.remainingWork >= 0
	if isExhaustive && match.end == noIndex {
		return true, nil
	}
	if c.message.matchLine(opened.message) != nil {
		return !c.hasHeaderlessRecord, nil
	}
	if !isExhaustive || isFolded || match.conflict != nil || c.hasMovedField(match) {
		return false, newRecordError("record %s has other values with and without its syslog header, which a client could have sent as %s; "+
			"declare the fields of the header in --log-format", quoteExcerpt(line), c.whole.fields[0].directive)
	}
	return true, nil
}

// hasMovedField reports whether match, of the whole line, conflicts with that of the message in a stored field after the first.
func (c *imitationCheck) hasMovedField(match fieldMatch) bool {
	for index := 1; index < len(c.whole.fields); index++ {
		match = c.whole.matches[match.nextIndex]
		withHeader, withoutHeader := newLogCell(c.whole.line[match.start:match.end]).text, c.message.cells[index].text
		if c.whole.isStored[index] && !bytes.Equal(withHeader, withoutHeader) && c.whole.fields[index].isConflict(withHeader, withoutHeader) {
			return true
		}
	}
	return false
}
