package logformat

import (
	"bytes"
	"errors"
)

// confineCSVError makes err, which would end a file, affect only record if that is part of a CSV body with quarantine.
// An open quote before further lines still fails the body: nothing shows whether they are records or the text of its field.
func (p *Parser) confineCSVError(err error, record []byte) error {
	syntax, isCSV := p.syntax.(*csvSyntax)
	switch {
	case !isCSV || p.options.kind != bodyInput || !p.options.Quarantine:
	case bytes.IndexByte(record, syntax.newline) >= 0 && syntax.hasOpenQuote(record):
		return errOpenQuote
	case errors.Is(err, errOpenQuote):
		return &recordError{cause: err}
	case errors.Is(err, ErrLongRecord):
		return newRecordLengthError(record, nil)
	}
	return err
}

// hasOpenQuote reports whether a field of record lacks its closing quote, or spans lines up to a quote that ends no field.
func (s *csvSyntax) hasOpenQuote(record []byte) bool {
	for offset := 0; ; {
		quote := bytes.IndexByte(record[offset:], '"')
		if quote < 0 {
			return false
		}
		offset += quote + 1
		if !s.isFieldStart(record[:offset-1]) {
			continue
		}
		quotedLength := measureQuoted(record[offset:])
		if quotedLength < 0 {
			return true
		}
		spansLines := bytes.IndexByte(record[offset:offset+quotedLength], s.newline) >= 0
		offset += quotedLength
		if spansLines && offset < len(record) && record[offset] != s.delimiter {
			return true
		}
	}
}
