package logformat

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
)

// jsonSyntax reads objects that are lines, elements of an array, or just consecutive.
type jsonSyntax struct {
	binder  *binder
	newline byte
	// isLines is set if each line is a record, so that a malformed one does not affect the next.
	isLines, isArray bool
	// isWrapped is set if the records are the elements of consecutive objects that match wrapperPattern.
	isWrapped bool
	// fields names the cells. A nested field is its keys, joined by dots.
	fields []string
	// boundFieldCount is the number of fields before those that only serve to recognize Caddy's entries.
	boundFieldCount int
	requiredColumns []requiredColumn
	// requestCellIndexes lists the fields of the object and the size, which only the record of a request has.
	requestCellIndexes []int
	partitionCells     []partitionCell
	// isAccessLog is set for the log of a CDN.
	isAccessLog, isCloudFront bool
	caddy                     *caddyCells
}

func (p *Parser) initJSON(binder *binder, head []byte, format Format) (err error) {
	syntax := &jsonSyntax{binder: binder, newline: p.newline, fields: binder.listFields(), isAccessLog: format.IsAccessLog()}
	if syntax.isAccessLog {
		syntax.initCDNFields(format)
	}
	syntax.boundFieldCount = len(syntax.fields)
	syntax.initRequiredColumns()
	syntax.setShape(p.chooseShape(head, format))
	if syntax.isArray {
		opening := bytes.IndexByte(head, '[') + 1
		head, p.headerLength = head[opening:], p.headerLength+opening
	}
	syntax.initCaddy(head)
	p.syntax = syntax
	p.bindings, err = binder.bindFields(syntax.fields)
	binder.addLogConversions(p.bindings, syntax.fields)
	return err
}

func (s *jsonSyntax) setShape(shape jsonShape) {
	s.isLines, s.isArray, s.isWrapped = shape == linesShape, shape == arrayShape, shape == wrappedShape
}

// IsJSON reports whether the records are JSON objects.
func (p *Parser) IsJSON() bool {
	_, isJSON := p.syntax.(*jsonSyntax)
	return isJSON
}

// isClosedBy reports whether the input may end with trailer, the bytes after its last record.
func (s *jsonSyntax) isClosedBy(trailer []byte) bool {
	if s.isWrapped {
		return isWrapperClosed(trailer)
	}
	return !s.isArray || bytes.Contains(trailer, []byte("]"))
}

// addField returns the index of the cell of field, which need not fill a column.
func (s *jsonSyntax) addField(field string) int {
	if findName(s.fields, field) < 0 {
		s.fields = append(s.fields, field)
	}
	return findName(s.fields, field)
}

func (s *jsonSyntax) newHeaderRule() headerRule {
	if s.isLines {
		return skipAnyHeader
	}
	return nil
}

func (s *jsonSyntax) findRecord(data []byte, isFinal bool) (start, end int) {
	if s.isLines {
		return findLine(data, s.newline, isFinal)
	}
	if s.isWrapped {
		start = skipWrappers(data, 0)
	}
	for start < len(data) && (isJSONSpace(data[start]) || data[start] == ',') {
		start++
	}
	if start == len(data) || (s.isArray && data[start] == ']' && skipSpace(data, start+1) == len(data)) {
		return 0, 0
	}
	if end = skipValue(data, start); end >= 0 {
		return start, max(end, start+1)
	}
	if isFinal {
		return start, len(data)
	}
	return 0, 0
}

// jsonKey says what to do with the value of a key.
type jsonKey struct {
	// quoted is the key as it is written in the input, with its quotes.
	quoted string
	// name is the unescaped key.
	name string
	// cellIndex is -1 if the key fills no column.
	cellIndex int
	// nested is set if a column is filled from inside the value.
	nested    *jsonObject
	isIgnored bool
}

// maxCachedKeys bounds the memory for an input whose keys do not repeat.
const maxCachedKeys = 4096

// jsonObject caches the keys of the objects at one path.
type jsonObject struct {
	// prefix is empty, or the path with a trailing dot.
	prefix string
	// keyByPosition holds the previous object's keys, which the next one usually repeats in order.
	keyByPosition []*jsonKey
	keyByQuoted   map[string]*jsonKey
}

type jsonSplitter struct {
	*jsonSyntax
	root  jsonObject
	cells []cell
	// hasCell[i] is set if the current record has fields[i], even as null.
	hasCell []bool
	// unescaped holds the text of the current record's cells that contain escapes.
	unescaped []byte
	joiner    fieldJoiner
	// unknownField is the error of the current record's first unknown field. The scan goes on, because the ID may follow.
	unknownField *recordError
	// nullParents has the objects of the current record that contain bound fields and are null.
	nullParents     []*jsonObject
	discardedArrays []discardedArray
	// elementSplitter reads the first element of a discarded array.
	elementSplitter *jsonSplitter
	// omitsPartition leaves out the cells of jsonSyntax.partitionCells, to show what the records themselves have.
	omitsPartition bool
}

func (s *jsonSyntax) newSplitter() splitter { return s.newObjectSplitter().splitRecord }

func (s *jsonSyntax) newObjectSplitter() *jsonSplitter {
	splitter := &jsonSplitter{jsonSyntax: s, cells: make([]cell, len(s.fields)), hasCell: make([]bool, len(s.fields))}
	splitter.joiner = newFieldJoiner(s.fields)
	return splitter
}

func (s *jsonSplitter) resetRecord() {
	clear(s.cells)
	clear(s.hasCell)
	s.unescaped = s.unescaped[:0]
	s.discardedArrays = s.discardedArrays[:0]
	s.nullParents = s.nullParents[:0]
	s.unknownField = nil
}

func (s *jsonSplitter) splitRecord(record []byte) ([]cell, error) {
	s.resetRecord()
	record = trimPadding(record)
	start := skipSpace(record, 0)
	if start == len(record) {
		return nil, nil
	}
	end, err := s.readObject(record, start, &s.root)
	if s.unknownField != nil {
		if err != nil {
			err = s.unknownField // The cells of a malformed record are unreliable, and so are its arrays.
		} else {
			s.unknownField.cells = s.cells
			err = cmp.Or(s.checkDiscardedArrays(), error(s.unknownField))
		}
	}
	switch {
	case err != nil && !s.isLines && bytes.ContainsAny(record, "{[") && skipValue(record, start) < 0:
		// The object has consumed all later records, so it cannot be quarantined.
		return nil, newInputError("JSON value %s is not terminated", quoteExcerpt(record))
	case err != nil:
		return nil, err
	case skipSpace(record, end) < len(record):
		return nil, newSyntaxError(record, skipSpace(record, end), "the end of the line")
	case s.isOtherCaddyEntry():
		return nil, s.checkSkippedEntry()
	}
	if err := s.checkDiscardedArrays(); err != nil {
		return nil, err
	}
	if !slices.Contains(s.hasCell[:s.boundFieldCount], true) && skipSpace(record, start+1) < end-1 {
		return nil, s.binder.newUnboundRecordError(record)
	}
	if s.isCloudFront {
		s.joinCloudFrontFields()
	}
	s.addPartitionCells()
	return s.cells, s.checkRequiredColumns()
}

// readObject reads the object at offset into s.cells, and returns the offset after it.
func (s *jsonSplitter) readObject(record []byte, offset int, object *jsonObject) (int, error) {
	if getByte(record, offset) != '{' {
		return 0, newSyntaxError(record, offset, "an object")
	}
	if offset = skipSpace(record, offset+1); getByte(record, offset) == '}' {
		return offset + 1, nil
	}
	for position := 0; ; position++ {
		key := s.readKey(record[offset:], object, position)
		if key == nil {
			return 0, newSyntaxError(record, offset, "a key in double quotes")
		}
		if offset = skipSpace(record, offset+len(key.quoted)); getByte(record, offset) != ':' {
			return 0, newSyntaxError(record, offset, "a colon")
		}
		end, err := s.readValue(record, skipSpace(record, offset+1), key)
		if err != nil {
			return 0, err
		}
		switch offset = skipSpace(record, end); getByte(record, offset) {
		case '}':
			return offset + 1, nil
		case ',':
			offset = skipSpace(record, offset+1)
		default:
			return 0, newSyntaxError(record, offset, "a comma or a closing brace")
		}
	}
}

// readKey returns the key at the start of text, or nil if there is none.
func (s *jsonSplitter) readKey(text []byte, object *jsonObject, position int) *jsonKey {
	if position < len(object.keyByPosition) {
		if key := object.keyByPosition[position]; len(text) >= len(key.quoted) && string(text[:len(key.quoted)]) == key.quoted {
			return key
		}
	}
	if getByte(text, 0) != '"' {
		return nil
	}
	end, _ := scanString(text, 0)
	if end < 0 {
		return nil
	}
	key := object.keyByQuoted[string(text[:end])]
	if key == nil {
		if key = s.newKey(text[:end], object.prefix); key == nil {
			return nil
		}
		if object.keyByQuoted == nil || len(object.keyByQuoted) == maxCachedKeys {
			object.keyByQuoted = map[string]*jsonKey{}
		}
		object.keyByQuoted[key.quoted] = key
	}
	if position == len(object.keyByPosition) {
		object.keyByPosition = append(object.keyByPosition, nil)
	}
	object.keyByPosition[position] = key
	return key
}

func (s *jsonSplitter) newKey(quoted []byte, prefix string) *jsonKey {
	unescaped, ok := appendUnescaped([]byte(prefix), quoted[1:len(quoted)-1])
	if !ok {
		return nil
	}
	name := string(unescaped)
	key := &jsonKey{quoted: string(quoted), name: name, cellIndex: findName(s.fields, name)}
	key.isIgnored = s.isAccessLog || s.binder.options.isIgnored(name)
	isNested := func(field string) bool { return strings.HasPrefix(normalizeName(field), normalizeName(name)+".") }
	if slices.ContainsFunc(s.fields, isNested) {
		key.nested = &jsonObject{prefix: name + "."}
	}
	return key
}

// readValue reads the value of key at offset, and returns the offset after it.
func (s *jsonSplitter) readValue(record []byte, offset int, key *jsonKey) (int, error) {
	if key.nested != nil && getByte(record, offset) == '{' {
		return s.readObject(record, offset, key.nested)
	}
	source, end := s.scanCell(record, offset)
	switch {
	case end < 0:
		return 0, newSyntaxError(record, offset, "a value")
	case key.cellIndex < 0:
		if source.kind == nestedCell {
			s.noteDiscardedArrays(key, source.text)
		}
		if key.nested != nil && source.kind == nullCell {
			s.nullParents = append(s.nullParents, key.nested)
		} else if s.unknownField == nil && !key.isIgnored {
			s.unknownField = s.binder.newUnknownFieldError(key.name)
		}
	case s.hasCell[key.cellIndex]:
		return 0, newRecordError("field %q occurs twice", key.name)
	default:
		s.cells[key.cellIndex], s.hasCell[key.cellIndex] = source, true
	}
	return end, nil
}

// scanCell returns the value at offset and the offset after it, which is -1 if the value is malformed.
func (s *jsonSplitter) scanCell(record []byte, offset int) (cell, int) {
	switch getByte(record, offset) {
	case '"':
		end, hasEscape := scanString(record, offset)
		if end < 0 {
			return cell{}, -1
		}
		if !hasEscape {
			return cell{kind: inputCell, text: record[offset+1 : end-1]}, end
		}
		start, ok := len(s.unescaped), false
		if s.unescaped, ok = appendUnescaped(s.unescaped, record[offset+1:end-1]); !ok {
			return cell{}, -1
		}
		return cell{kind: decodedCell, text: s.unescaped[start:]}, end
	case '{', '[':
		if end := skipValue(record, offset); end >= 0 && isValidJSON(record[offset:end]) {
			return cell{kind: nestedCell, text: record[offset:end]}, end
		}
		return cell{}, -1
	}
	end := scanLiteral(record, offset)
	if end < 0 || record[offset] == 'n' {
		return cell{}, end
	}
	return cell{kind: inputCell, text: record[offset:end]}, end
}

func newSyntaxError(record []byte, offset int, expected string) error {
	if offset >= len(record) {
		return newRecordError("invalid JSON: expected %s at the end of %s", expected, quoteExcerpt(record))
	}
	return newRecordError("invalid JSON at byte %d: expected %s, found %s", offset+1, expected, quoteExcerpt(record[offset:]))
}
