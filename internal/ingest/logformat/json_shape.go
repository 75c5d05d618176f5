package logformat

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"iter"
)

// chooseShape returns how the objects of the input that begins with head are delimited. In NDJSON no bad line decides that for the others.
func (p *Parser) chooseShape(head []byte, format Format) jsonShape {
	start, end := findLine(head, p.newline, true)
	firstLine := bytes.TrimSpace(getMessage(head[start:end]))
	isArray := bytes.HasPrefix(firstLine, []byte("["))
	switch {
	case format == NDJSON && (p.options.kind != fileInput || !startsWithDocument(head)):
		return linesShape
	case isArray && startsWithJSON(firstLine):
		return arrayShape
	case startsWithWrapper(head) && findName(p.options.IgnoredFields, "records") < 0:
		return wrappedShape
	case !startsWithValidValue(head[start:]) && p.continuesWithLines(head[end:]):
		return linesShape
	case isArray:
		return arrayShape
	case bytes.HasSuffix(firstLine, []byte("{")) || format == JSON && !json.Valid(firstLine):
		return objectsShape
	}
	return linesShape
}

// cutValidValue returns the JSON value at the start of data and what follows it. text is nil if there is none.
func cutValidValue(data []byte) (text, rest []byte) {
	start := skipSpace(data, 0)
	if start == len(data) {
		return nil, data
	}
	end := skipValue(data, start)
	if end < 0 || !json.Valid(data[start:end]) {
		return nil, data
	}
	return data[start:end], data[end:]
}

func startsWithValidValue(data []byte) bool {
	text, _ := cutValidValue(data)
	return text != nil
}

// startsWithDocument reports whether head begins with a value that is valid as far as head has it, and is not one line
// among others: it spans lines, or is all of head, or is a wrapper before another. The size of head does not change that.
func startsWithDocument(head []byte) bool {
	var text json.RawMessage
	decoder := json.NewDecoder(bytes.NewReader(head))
	if err := decoder.Decode(&text); err != nil {
		text = bytes.TrimSpace(head)
		return errors.Is(err, io.ErrUnexpectedEOF) && (len(text) > MaxRecordBytes || bytes.IndexByte(text, '\n') >= 0)
	}
	rest := bytes.TrimSpace(head[decoder.InputOffset():])
	return bytes.IndexByte(text, '\n') >= 0 || len(rest) == 0 && startsWithJSON(text) || startsWithWrapper(text) && startsWithWrapper(rest)
}

// isIndentedJSON reports whether body has only valid values, of which the first spans lines.
func isIndentedJSON(body []byte) bool {
	body = bytes.TrimPrefix(body, []byte(byteOrderMark))
	if firstValue, _ := cutValidValue(body); bytes.IndexByte(firstValue, '\n') < 0 {
		return false
	}
	for text := body; text != nil; {
		text, body = cutValidValue(body)
	}
	return skipSpace(body, 0) == len(body)
}

// continuesWithLines reports whether the first line of rest that begins with a brace is a whole object.
func (p *Parser) continuesWithLines(rest []byte) bool {
	for line := range bytes.SplitSeq(rest, []byte{p.newline}) {
		if bytes.HasPrefix(line, []byte("{")) {
			return json.Valid(line)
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
