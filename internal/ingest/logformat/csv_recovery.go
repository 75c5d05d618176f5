package logformat

import (
	"bytes"
	"errors"
)

// After a malformed quoted field, later lines can be records or the text of that field. Such ambiguous lines never become rows:
// with quarantine each is a reject of its body, and they fail a file or a message.

var errUnmatchedQuote = newInputError("a field has text after its closing quote, and a later line has an unmatched quote that may end that field; " +
	"write a quote inside a field twice")

// quoteState describes the irregular quotes of a record.
type quoteState struct {
	// isStray is set for a quoted field with text after its closing quote, on the line of its opening quote.
	isStray bool
	// isOpen is set if a field lacks its closing quote, or spans lines up to a quote that ends no field.
	isOpen bool
	// mayCloseField is set if a quote can end a field that an earlier record has opened.
	mayCloseField bool
}

// Lookahead is the input after a chunk, in which a malformed field of that chunk may end.
type Lookahead struct {
	Text []byte
	// IsFinal is set if the input ends with Text.
	IsFinal bool
}

// GetLookaheadBytes returns the length that Lookahead.Text needs, unless the input ends earlier.
func (p *Parser) GetLookaheadBytes() int {
	if syntax, isCSV := p.syntax.(*csvSyntax); isCSV && p.options.Quarantine && syntax.mayContinueAfterStrayQuote() {
		return MaxRecordBytes
	}
	return 0
}

// mayContinueAfterStrayQuote is false for TSV, whose writers usually quote nothing, so that a stray quote is no evidence of a field.
func (s *csvSyntax) mayContinueAfterStrayQuote() bool { return s.delimiter != '\t' }

// ambiguityFinder examines the bad records of one chunk, in ascending order.
type ambiguityFinder struct {
	*Parser
	lookahead Lookahead
	// hasSearched is set once the last quote that can close a field has been passed, so that the search is linear.
	hasSearched bool
}

// findAmbiguousLines returns the length of the ambiguous lines that begin data, and their cause. The first
// recordLength bytes of data are a bad record. The cause is nil if that record affects no other line.
func (f *ambiguityFinder) findAmbiguousLines(data []byte, recordLength int) (length int, cause error) {
	syntax, isCSV := f.syntax.(*csvSyntax)
	if !isCSV || !f.options.Quarantine {
		return 0, nil
	}
	record := trimTerminator(data[:recordLength])
	switch state := syntax.examineQuotes(record); {
	case state.isOpen && bytes.IndexByte(record, syntax.newline) >= 0:
		return len(data), errOpenQuote
	case !state.isStray || f.hasSearched || !syntax.mayContinueAfterStrayQuote():
		return 0, nil
	}
	f.hasSearched = true
	if continuedLength := syntax.measureContinuation(data[recordLength:], true); continuedLength > 0 {
		return recordLength + continuedLength, errUnmatchedQuote
	}
	if syntax.measureContinuation(f.lookahead.Text, f.lookahead.IsFinal) > 0 {
		return len(data), errUnmatchedQuote
	}
	return 0, nil
}

// measureContinuation returns the length of data up to the last record that may close an earlier field, or 0.
// An unterminated record counts only if isFinal.
func (s *csvSyntax) measureContinuation(data []byte, isFinal bool) (length int) {
	for offset, hasOpenField := 0, false; ; {
		start, end := s.findRecord(data[offset:], isFinal)
		if end == 0 {
			return length
		}
		state := s.examineQuotes(trimTerminator(data[offset+start : offset+end]))
		offset += end
		hasOpenField = hasOpenField || state.isOpen
		if state.mayCloseField && hasOpenField {
			return len(data)
		} else if state.mayCloseField {
			length = offset
		}
	}
}

func (s *csvSyntax) examineQuotes(record []byte) (state quoteState) {
	// Quotes inside unquoted fields are text if they form pairs, both with and without those after a backslash.
	literalCount, unescapedCount := 0, 0
	for offset := 0; ; {
		quote := bytes.IndexByte(record[offset:], '"')
		if quote < 0 {
			return state
		}
		offset += quote + 1
		endsField := !state.isStray && s.isFieldEnd(record[offset:])
		if !s.isFieldStart(record[:offset-1]) {
			literalCount++
			if record[offset-2] != '\\' {
				unescapedCount++
			}
			state.mayCloseField = state.mayCloseField || endsField && (literalCount%2 == 1 || unescapedCount%2 == 1)
			continue
		}
		quotedLength := measureQuoted(record[offset:])
		if quotedLength >= 0 && s.isFieldEnd(record[offset+quotedLength:]) {
			offset += quotedLength
			continue
		}
		state.mayCloseField = state.mayCloseField || endsField
		if quotedLength < 0 || bytes.IndexByte(record[offset:offset+quotedLength], s.newline) >= 0 {
			state.isOpen = true
			return state
		}
		state.isStray = true
		offset += quotedLength
	}
}

// isFieldEnd reports whether rest, a suffix of a record, begins between two fields or at the end of a line.
func (s *csvSyntax) isFieldEnd(rest []byte) bool {
	return len(rest) == 0 || rest[0] == s.delimiter || rest[0] == '\r' || rest[0] == '\n'
}

// rejectAmbiguousLines quarantines each line of lines, whose position is that of first. One reject would keep only their first 64 KiB.
func (p *Parser) rejectAmbiguousLines(builder *builder, lines []byte, cause error, first Reject) error {
	if p.options.kind != bodyInput {
		return builder.rejectRecord(cause, "line", first, lines)
	}
	cause = newRecordError("the line may be part of the record on line %d, where %w", first.Line, cause)
	for line, offset := first.Line, 0; ; line++ {
		start, end := findLine(lines[offset:], p.newline, true)
		if end == 0 {
			return nil
		}
		line += p.CountLines(lines[offset : offset+start])
		reject := Reject{Line: line, Offset: first.Offset + offset + start}
		if err := builder.rejectRecord(cause, "line", reject, trimTerminator(lines[offset+start:offset+end])); err != nil {
			return err
		}
		if err := builder.reserveMemory(); err != nil {
			return err
		}
		offset += end
	}
}

// confineCSVError makes err, which would end a file, affect only record if that is part of a CSV body with quarantine. record must not be ambiguous.
func (p *Parser) confineCSVError(err error, record []byte) error {
	_, isCSV := p.syntax.(*csvSyntax)
	switch {
	case !isCSV || p.options.kind != bodyInput || !p.options.Quarantine:
	case errors.Is(err, errOpenQuote):
		return &recordError{cause: err}
	case errors.Is(err, ErrLongRecord):
		return newRecordLengthError(record, nil)
	}
	return err
}
