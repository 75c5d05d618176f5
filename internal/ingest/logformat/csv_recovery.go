package logformat

import (
	"bytes"
	"errors"
)

// quoteRecovery keeps a quote that is never closed from failing a CSV body with quarantine. The lines that
// the field would have consumed are records of their own, as they are if a shipper sends them in other requests.
// A nil quoteRecovery changes nothing. It is not safe for concurrent use.
type quoteRecovery struct {
	*csvSyntax
	// spanningBytes is the length of the end of the body in which a record may span lines.
	spanningBytes int
}

func (p *Parser) newQuoteRecovery() *quoteRecovery {
	syntax, isCSV := p.syntax.(*csvSyntax)
	if !isCSV || p.options.kind != bodyInput || !p.options.Quarantine {
		return nil
	}
	return &quoteRecovery{csvSyntax: syntax, spanningBytes: MaxBodyBytes}
}

// findRecord is syntax.findRecord for the rest of the body.
func (r *quoteRecovery) findRecord(rest []byte, isFinal bool) (start, end int) {
	if len(rest) > r.spanningBytes {
		if lineStart, lineEnd := findLine(rest, r.newline, true); len(rest)-lineStart > r.spanningBytes {
			rest = rest[:lineEnd]
		}
	}
	return r.csvSyntax.findRecord(rest, isFinal)
}

// maybeSplitIntoLines reports whether record, a bad one at the start of rest, must be read again. Its
// lines are then read one by one, so that no byte is scanned often. Only the last may begin a longer record.
func (r *quoteRecovery) maybeSplitIntoLines(record, rest []byte) bool {
	if r == nil {
		return false
	}
	lastLineStart := bytes.LastIndexByte(record, r.newline) + 1
	if lastLineStart == 0 || !r.hasOpenQuote(record) {
		return false
	}
	r.spanningBytes = len(rest) - lastLineStart
	return true
}

// hasOpenQuote reports whether a field of record lacks its closing quote, or spans lines up to a quote that ends no field.
func (r *quoteRecovery) hasOpenQuote(record []byte) bool {
	for offset := 0; ; {
		quote := bytes.IndexByte(record[offset:], '"')
		if quote < 0 {
			return false
		}
		offset += quote + 1
		if !r.isFieldStart(record[:offset-1]) {
			continue
		}
		quotedLength := measureQuoted(record[offset:])
		if quotedLength < 0 {
			return true
		}
		spansLines := bytes.IndexByte(record[offset:offset+quotedLength], r.newline) >= 0
		offset += quotedLength
		if spansLines && offset < len(record) && record[offset] != r.delimiter {
			return true
		}
	}
}

// confineError makes err, which would end a file, affect only record.
func (r *quoteRecovery) confineError(err error, record []byte) error {
	switch {
	case r == nil:
	case errors.Is(err, errOpenQuote):
		return &recordError{cause: err}
	case errors.Is(err, ErrLongRecord):
		return newRecordLengthError(record, nil)
	}
	return err
}
