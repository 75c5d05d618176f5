package logformat

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"iter"
)

// chooseShape returns how the objects of the input that begins with head are delimited. It reads
// nothing after the first record, so the shape of a file does not change when records are appended.
func (p *Parser) chooseShape(head []byte, format Format) jsonShape {
	start, end := findLine(head, p.newline, true)
	firstLine := bytes.TrimSpace(getMessage(head[start:end]))
	opensObject := bytes.HasPrefix(trimPadding(firstLine), []byte("{")) && bytes.HasSuffix(firstLine, []byte("{"))
	switch {
	case p.options.forcesLines:
		return linesShape
	case bytes.HasPrefix(firstLine, []byte("[")) && (startsWithJSON(firstLine) || isJSONPrefix(firstLine)):
		return arrayShape
	case startsWithWrapper(head) && findName(p.options.IgnoredFields, "records") < 0:
		return wrappedShape
	case opensObject && getByte(head, skipSpace(head, end)) == '{':
		// A key must follow an opening brace, so firstLine is truncated.
		return linesShape
	case opensObject || format == JSON && !json.Valid(firstLine):
		return objectsShape
	}
	return linesShape
}

// isJSONPrefix reports whether text is a valid JSON value or the beginning of one.
func isJSONPrefix(text []byte) bool {
	err := json.NewDecoder(bytes.NewReader(text)).Decode(new(json.RawMessage))
	return errors.Is(err, io.ErrUnexpectedEOF) || json.Valid(text)
}

func startsWithValidValue(data []byte) bool {
	start := skipSpace(data, 0)
	if start == len(data) {
		return false
	}
	end := skipValue(data, start)
	return end >= 0 && isValidJSON(data[start:end])
}

// mayHaveMisleadingFirstLine reports whether body may be lines, although its first line has selected another shape.
func (p *Parser) mayHaveMisleadingFirstLine(body []byte, format Format) bool {
	objects, isJSON := p.syntax.(*jsonSyntax)
	if !isJSON || objects.isLines {
		return false
	}
	_, end := findLine(body, p.newline, true)
	return format == NDJSON || !objects.isArray && !objects.isWrapped && p.continuesWithLines(body[end:])
}

// prefersLines compares two results for a body of JSON: as lines, and as the document that its first line begins.
// If a value spans lines, each of them is a reject, so the counts of rejects matter unless the first line is a closed array or wrapper.
func (p *Parser) prefersLines(body []byte, lines, document Result) bool {
	objects, isJSON := p.syntax.(*jsonSyntax)
	if !isJSON || lines.Batch.RowCount < document.Batch.RowCount {
		return false
	}
	start, end := findLine(body, p.newline, true)
	container, _ := objects.openContainer(body[start:end])
	return container != nil || len(lines.Rejects) <= len(document.Rejects)
}

// continuesWithLines reports whether the first line of rest that begins with a brace is a whole object.
func (p *Parser) continuesWithLines(rest []byte) bool {
	for line := range bytes.SplitSeq(rest, []byte{p.newline}) {
		if bytes.HasPrefix(line, []byte("{")) {
			return isValidJSON(line)
		}
	}
	return false
}

// listMembers yields the quoted keys and the values of the object at the start of data, up to its first fault. It does not enter the values.
func listMembers(data []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(quotedKey, text []byte) bool) {
		for offset, separator := skipSpace(data, 0), byte('{'); getByte(data, offset) == separator; separator = ',' {
			keyStart := skipSpace(data, offset+1)
			if getByte(data, keyStart) != '"' {
				return
			}
			keyEnd, _ := scanString(data, keyStart)
			if keyEnd < 0 || getByte(data, skipSpace(data, keyEnd)) != ':' {
				return
			}
			valueStart := skipSpace(data, skipSpace(data, keyEnd)+1)
			if valueStart == len(data) {
				return
			}
			valueEnd := skipValue(data, valueStart)
			if valueEnd < 0 || !yield(data[keyStart:keyEnd], data[valueStart:valueEnd]) {
				return
			}
			offset = skipSpace(data, valueEnd)
		}
	}
}
