package logformat

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
)

// wrapperPattern matches the beginning of {"records": [...]}, in which Azure's diagnostic logs, those of Front Door included, are delivered.
var wrapperPattern = regexp.MustCompile(`^\{\s*"[rR]ecords"\s*:\s*\[`)

// arrayPattern matches the beginning of an array of objects, which may be empty.
var arrayPattern = regexp.MustCompile(`^\s*\[\s*[{\]]`)

// startsWithWrapper reports whether the first value of head has no other field than such an array.
func startsWithWrapper(head []byte) bool {
	head = head[skipSpace(head, 0):]
	opening := wrapperPattern.Find(head)
	if opening == nil {
		return false
	}
	end := skipValue(head, len(opening)-1)
	return end < 0 || getByte(head, skipSpace(head, end)) != ','
}

// skipWrappers returns the offset of the next element in a sequence of wrappers, from an offset between two elements.
func skipWrappers(data []byte, offset int) int {
	for offset < len(data) {
		if character := data[offset]; isJSONSpace(character) || character == ',' || character == ']' || character == '}' {
			offset++
		} else if length := measureWrapperOpening(data[offset:]); length > 0 {
			offset += length
		} else {
			break
		}
	}
	return offset
}

func measureWrapperOpening(data []byte) int {
	if key := data[skipSpace(data, 1):]; len(key) < 2 || key[1]|0x20 != 'r' {
		return 0
	}
	return len(wrapperPattern.Find(data))
}

// isWrapperClosed reports whether trailer, the bytes after the last element, ends the last wrapper.
func isWrapperClosed(trailer []byte) bool {
	return bytes.HasSuffix(bytes.TrimRight(trailer, whitespace), []byte("}"))
}

// unwrapOrReject is builder.rejectRecord for a record of text, unless that is a whole wrapper or array among other records. It then appends the elements.
func (p *Parser) unwrapOrReject(builder *builder, cause error, reject Reject, record []byte) error {
	objects, isJSON := p.syntax.(*jsonSyntax)
	if !isJSON || len(record) > MaxRecordBytes && p.options.kind == fileInput {
		return builder.rejectRecord(cause, "line", reject, record)
	}
	wrapped, message := *objects, getMessage(record)
	switch {
	case startsWithWrapper(message) && findName(p.options.IgnoredFields, "records") < 0 && json.Valid(message):
		wrapped.setShape(wrappedShape)
	case objects.isLines && arrayPattern.Match(message) && json.Valid(message):
		wrapped.setShape(arrayShape)
		_, message, _ = bytes.Cut(message, []byte("["))
	default:
		return builder.rejectRecord(cause, "line", reject, record)
	}
	for split := wrapped.newSplitter(); ; {
		start, end := wrapped.findRecord(message, true)
		if end == 0 {
			return nil
		}
		if cause := builder.appendRecord(message[start:end], nil, split); cause != nil {
			if err := builder.rejectRecord(cause, "line", reject, message[start:end]); err != nil {
				return err
			}
		}
		message = message[end:]
	}
}

// discardedArray is an array of objects within a field of the current record that fills no column.
type discardedArray struct {
	field        string
	firstElement []byte
}

// noteDiscardedArrays takes the object or array that is the value of key. A bracket within a string is harmless, because no object follows it.
func (s *jsonSplitter) noteDiscardedArrays(key *jsonKey, text []byte) {
	for {
		bracket := bytes.IndexByte(text, '[')
		if bracket < 0 {
			return
		}
		start := skipSpace(text, bracket+1)
		if getByte(text, start) != '{' {
			text = text[start:]
			continue
		}
		end := skipValue(text, bracket)
		if end < 0 || findName(s.binder.options.IgnoredFields, key.name) >= 0 {
			return
		}
		s.discardedArrays, text = append(s.discardedArrays, discardedArray{key.name, text[start:end]}), text[end:]
	}
}

// checkDiscardedArrays refuses a record that is the wrapper of other records: an element of one
// of its arrays fills other columns than the record does, and at least as many or the only object or size.
// A record that fills no column at all may have the fields of its elements further down, as in Elasticsearch's hits[]._source.
func (s *jsonSplitter) checkDiscardedArrays() error {
	for _, array := range s.discardedArrays {
		if s.elementSplitter == nil {
			s.elementSplitter = s.newObjectSplitter()
		}
		element := s.elementSplitter
		element.resetRecord()
		_, _ = element.readObject(array.firstElement, 0, &element.root) // Only the fields that are found count.
		hasMoreFields := countTrue(element.hasCell) >= countTrue(s.hasCell) && !slices.Equal(element.hasCell, s.hasCell)
		if hasMoreFields || !slices.Contains(s.hasCell, true) || (element.hasRequestField() && !s.hasRequestField()) {
			cause := fmt.Errorf("field %q holds an array of records; extract its elements first, as with jq, or discard it with --ignore %s", array.field, array.field)
			return &recordError{cause: cause, cells: s.cells}
		}
	}
	return nil
}

func countTrue(flags []bool) int {
	return len(slices.DeleteFunc(slices.Clone(flags), func(flag bool) bool { return !flag }))
}
