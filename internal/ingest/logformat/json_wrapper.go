package logformat

import (
	"bytes"
	"fmt"
	"iter"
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

// hasUnclosedWrapper reports whether body consists of wrappers, of which a truncated one has taken the later ones for its elements.
func (p *Parser) hasUnclosedWrapper(body []byte) bool {
	if objects, isJSON := p.syntax.(*jsonSyntax); !isJSON || !objects.isWrapped {
		return false
	}
	for offset := 0; ; {
		opening := bytes.IndexByte(body[offset:], '{')
		if opening < 0 {
			return false
		}
		if offset = skipValue(body, offset+opening); offset < 0 {
			return true
		}
	}
}

// unwrapOrReject is builder.rejectRecord for a record of text, unless that is a whole wrapper or array among other records, or several objects on a line of a file.
// It then appends the elements.
func (p *Parser) unwrapOrReject(builder *builder, cause error, reject Reject, record []byte) error {
	objects, isJSON := p.syntax.(*jsonSyntax)
	if !isJSON || len(record) > MaxRecordBytes && p.options.kind == fileInput {
		return builder.rejectRecord(cause, "line", reject, record)
	}
	container, elements := objects.openContainer(getMessage(record))
	if container == nil && p.options.kind == fileInput {
		container, elements = objects.openConsecutiveObjects(getMessage(record))
	}
	if container == nil || container.isArray && !objects.isLines {
		return builder.rejectRecord(cause, "line", reject, record)
	}
	split := container.newSplitter()
	for element := range container.listRecords(elements) {
		if cause := builder.appendRecord(element, nil, split); cause != nil {
			if err := builder.rejectRecord(cause, "line", reject, element); err != nil {
				return err
			}
		}
	}
	return nil
}

// openContainer returns the syntax and the text of the elements of message. container is nil unless message is a closed wrapper or array of objects.
func (s *jsonSyntax) openContainer(message []byte) (container *jsonSyntax, elements []byte) {
	var shape jsonShape
	switch {
	case startsWithWrapper(message) && findName(s.binder.options.IgnoredFields, "records") < 0:
		shape, elements = wrappedShape, message
	case arrayPattern.Match(message):
		shape, elements = arrayShape, message[bytes.IndexByte(message, '[')+1:]
	default:
		return nil, nil
	}
	cloned := *s
	cloned.setShape(shape)
	if !cloned.isComplete(elements) {
		return nil, nil
	}
	return &cloned, elements
}

// isComplete reports whether each record of data is terminated, and the input may end after the last one.
func (s *jsonSyntax) isComplete(data []byte) bool {
	for {
		_, end := s.findRecord(data, false)
		if end == 0 {
			break
		}
		data = data[end:]
	}
	_, unterminatedEnd := s.findRecord(data, true)
	return unterminatedEnd == 0 && s.isClosedBy(data)
}

// listRecords yields the records of data, which is the rest of an input.
func (s *jsonSyntax) listRecords(data []byte) iter.Seq[[]byte] {
	return func(yield func(record []byte) bool) {
		for rest := data; ; {
			start, end := s.findRecord(rest, true)
			if end == 0 || !yield(rest[start:end]) {
				return
			}
			rest = rest[end:]
		}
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
