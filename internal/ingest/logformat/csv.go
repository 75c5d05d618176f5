package logformat

import (
	"bytes"
	"errors"
	"slices"
)

// csvSyntax is RFC 4180 with PostgreSQL's NULLs: an empty field is NULL unless
// it is quoted. A quote is special only at the start of a field.
type csvSyntax struct {
	delimiter, newline byte
	// skipsSpace is set if the header has a space after each delimiter.
	skipsSpace bool
	fieldCount int
	// names holds the fields of the header.
	names        []string
	otherHeaders headerDetector
	// unnamedFields lists the fields without a name, which must be empty.
	unnamedFields []int
	emptyRows     string
}

func (s *csvSyntax) findRecord(data []byte, isFinal bool) (start, end int) {
	if s.fieldCount == 1 {
		end = s.measureSingleFieldLine(data, isFinal)
	} else {
		start, end = findLine(data, s.newline, isFinal)
	}
	for offset := start; ; {
		quote := bytes.IndexByte(data[offset:end], '"')
		if quote < 0 {
			return start, end
		}
		if offset += quote + 1; !s.isFieldStart(data[start : offset-1]) {
			continue
		}
		quotedLength := measureQuoted(data[offset:])
		if offset += quotedLength; quotedLength >= 0 && offset < end {
			continue
		}
		// The quoted field spans lines, or is not terminated.
		lineLength := bytes.IndexByte(data[offset:], s.newline) + 1
		switch {
		case quotedLength >= 0 && lineLength > 0:
			end = offset + lineLength
		case isFinal:
			return start, len(data)
		default:
			return 0, 0
		}
	}
}

// measureSingleFieldLine is findLine for records of one field, where an empty
// line is how a NULL is written. Unless Options.EmptyRows decides, a run of
// empty lines is padding at the end of data, and one bad record elsewhere.
func (s *csvSyntax) measureSingleFieldLine(data []byte, isFinal bool) int {
	if s.emptyRows == "" {
		emptyLength := len(data) - len(bytes.TrimLeft(data, "\r\n"))
		if emptyLength == len(data) {
			return 0
		}
		if length := bytes.LastIndexByte(data[:emptyLength], s.newline) + 1; length > 0 {
			return length
		}
	}
	length := bytes.IndexByte(data, s.newline) + 1
	if length == 0 && isFinal {
		return len(data)
	}
	return length
}

// isFieldStart reports whether a field starts after prefix, which ends outside quotes.
func (s *csvSyntax) isFieldStart(prefix []byte) bool {
	if s.skipsSpace {
		prefix = bytes.TrimSuffix(prefix, []byte(" "))
	}
	return len(prefix) == 0 || prefix[len(prefix)-1] == s.delimiter
}

// measureQuoted returns the length of the text after an opening quote, with its closing quote, or -1.
func measureQuoted(text []byte) int {
	for length := 0; ; length++ {
		quote := bytes.IndexByte(text[length:], '"')
		if quote < 0 {
			return -1
		}
		if length += quote + 1; length == len(text) || text[length] != '"' {
			return length
		}
	}
}

var (
	errEmptyRow = errors.New("the row has no value: set --empty-rows to skip if it is padding, or to null if it is a record")
	// errOpenQuote ends a file even with quarantine, because the field has consumed later records.
	errOpenQuote = newInputError("a quoted field has no closing quote")
)

type csvSplitter struct {
	*csvSyntax
	cells []cell
	// unquoted holds the text of the current record's cells that contain quotes.
	unquoted []byte
}

func (s *csvSyntax) newSplitter() splitter { return (&csvSplitter{csvSyntax: s}).splitRecord }

func (s *csvSyntax) newHeaderRule() headerRule { return nil }

func (s *csvSplitter) splitRecord(record []byte) ([]cell, error) {
	if len(record) > 0 && record[0] == byteOrderMark[0] {
		record = bytes.TrimPrefix(record, []byte(byteOrderMark))
	}
	if err := s.splitFields(record); err != nil {
		return nil, err
	}
	if s.isHeader() {
		return nil, s.checkRepeatedHeader()
	}
	if s.otherHeaders.isHeader(s.cells) {
		return nil, newInputError("%s looks like another header than the first, %s; remove a title, or load the two parts as separate files",
			quoteExcerpt(record), quoteNames(s.names))
	}
	if s.cells[0].kind == nullCell && s.emptyRows != StoreEmptyRows && !slices.ContainsFunc(s.cells, isNotNull) {
		if s.emptyRows == SkipEmptyRows || len(s.cells) != s.fieldCount {
			return nil, nil
		}
		return nil, &recordError{cause: errEmptyRow}
	}
	if len(s.cells) != s.fieldCount {
		return nil, newRecordError("record %s has %d fields, but the header has %d", quoteExcerpt(record), len(s.cells), s.fieldCount)
	}
	for _, index := range s.unnamedFields {
		if text := s.cells[index].text; len(text) > 0 {
			return nil, newRecordError("field %d has the value %s but no name in the header; discard it with --ignore '*'",
				index+1, quoteExcerpt(text))
		}
	}
	return s.cells, nil
}

func isNotNull(source cell) bool { return source.kind != nullCell }

// splitFields sets s.cells to the fields of record; there is at least one.
func (s *csvSplitter) splitFields(record []byte) error {
	s.cells, s.unquoted = s.cells[:0], s.unquoted[:0]
	for {
		if s.skipsSpace && len(record) > 0 && record[0] == ' ' {
			record = record[1:]
		}
		var length int
		if len(record) > 0 && record[0] == '"' {
			if length = 1 + measureQuoted(record[1:]); length == 0 {
				return errOpenQuote
			}
			if length < len(record) && record[length] != s.delimiter {
				return s.newStrayQuoteError(record, length)
			}
			s.cells = append(s.cells, cell{kind: inputCell, text: s.unquote(record[1 : length-1])})
		} else {
			if length = bytes.IndexByte(record, s.delimiter); length < 0 {
				length = len(record)
			}
			kind := inputCell
			if length == 0 {
				kind = nullCell
			}
			s.cells = append(s.cells, cell{kind: kind, text: record[:length]})
		}
		if length == len(record) {
			return nil
		}
		record = record[length+1:]
	}
}

// newStrayQuoteError describes a field whose first quotedLength bytes are quoted and followed by more text.
func (s *csvSplitter) newStrayQuoteError(field []byte, quotedLength int) error {
	if bytes.IndexByte(field[:quotedLength], s.newline) >= 0 {
		return errOpenQuote
	}
	return newRecordError("field %d has text after its closing quote: %s; write a quote inside a field twice",
		len(s.cells)+1, quoteExcerpt(field))
}

// unquote halves each pair of quotes in text.
func (s *csvSplitter) unquote(text []byte) []byte {
	quote := bytes.IndexByte(text, '"')
	if quote < 0 {
		return text
	}
	start := len(s.unquoted)
	for ; quote >= 0; quote = bytes.IndexByte(text, '"') {
		s.unquoted, text = append(s.unquoted, text[:quote+1]...), text[quote+2:]
	}
	s.unquoted = append(s.unquoted, text...)
	return s.unquoted[start:]
}
