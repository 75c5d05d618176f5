package logformat

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// RecordHash identifies a record across files, whatever the table stores of it. Loads keep these hashes, so the
// definition is a stored format. H is XXH64 with seed 0, and a field is absent if it is NULL, empty or "-".
//
//   - A record with a request ID has H(ID, 0x00, its time in Unix seconds as 8 little-endian bytes). The time is
//     read with the default Options, and is 0 if the record has none. requestIDFields and layoutRequestIDFields list the IDs.
//   - Any other line of an access log has H(the line without its header (see envelope), double quotes and trailing
//     spaces). That needs no layout. Only a declared layout can name a request ID, so a line that has one can have either kind.
//   - Any other record has the sum modulo 2^64 of H(normalizeName(name), 0x00, value) over the fields that are not
//     absent. Values are unquoted and unescaped. The name of a nested value is its keys and array indexes, joined
//     by dots. So the order of the fields, the delimiter and the choice of CSV, W3C or JSON do not matter.
//     Lists and maps of Parquet are omitted.
//
// The fields of Options.Partition that fill a column are added to the last two kinds like named fields.
type RecordHash struct {
	Value uint64
	// IsRequestID is set if Value is of the first kind and has a time. Without one it cannot equal the hash of the record's original.
	IsRequestID bool
}

// recordHasher returns the hash of a valid record, given the cells that the splitter made of it.
type recordHasher func(record []byte, cells []cell) RecordHash

// requestIDFields has the normalized names of the request IDs of CloudFront, Cloudflare and Azure Front Door.
// Akamai's reqId is not among them, because at eight hexadecimal digits it repeats within a busy log.
var requestIDFields = []string{"x_edge_request_id", "rayid", "properties.trackingreference"}

// layoutRequestIDFields are nginx's $request_id and the variable of Apache's mod_unique_id.
var layoutRequestIDFields = []string{"request_id", "unique_id"}

// requestTimeFields has the normalized names of the times of those vendors, preferred field first, and that of an export
// of an access log's table. "time" is a time of day if the record has a "date", which must be the last element.
var requestTimeFields = [...]string{"edgestarttimestamp", "edgeendtimestamp", "timestamp(ms)", "timestamp", "ts", "time", "date"}

// hashedField is what fieldHasher needs to know about a name.
type hashedField struct {
	name        string
	isRequestID bool
	// timeIndex is the index in requestTimeFields, or -1.
	timeIndex int
}

func newHashedField(name string) hashedField {
	name = normalizeName(name)
	return hashedField{name: name, isRequestID: slices.Contains(requestIDFields, name), timeIndex: slices.Index(requestTimeFields[:], name)}
}

// fieldHasher accumulates the hash of one record of named fields.
type fieldHasher struct {
	sum       uint64
	requestID []byte
	times     [len(requestTimeFields)][]byte
	buffer    []byte
}

func (h *fieldHasher) addField(field *hashedField, text []byte) {
	if newLogCell(text).kind == nullCell {
		return
	}
	if field.isRequestID {
		h.requestID = append(h.requestID[:0], text...)
	} else if field.timeIndex >= 0 {
		h.times[field.timeIndex] = append(h.times[field.timeIndex][:0], text...)
	}
	h.buffer = append(append(append(h.buffer[:0], field.name...), 0), text...)
	h.sum += xxhash.Sum64(h.buffer)
}

// finishRecord returns the hash of the fields that were added since the last call.
func (h *fieldHasher) finishRecord() RecordHash {
	hash := RecordHash{Value: h.sum}
	if len(h.requestID) > 0 {
		const timeIndex, dateIndex = len(requestTimeFields) - 2, len(requestTimeFields) - 1
		if len(h.times[dateIndex]) > 0 {
			h.buffer = append(append(append(h.buffer[:0], h.times[dateIndex]...), ' '), h.times[timeIndex]...)
			h.times[timeIndex] = append(h.times[timeIndex][:0], h.buffer...)
		}
		index := slices.IndexFunc(h.times[:], func(text []byte) bool { return len(text) > 0 })
		hash = h.hashRequestID(h.requestID, h.times[max(0, index)])
	}
	h.sum, h.requestID = 0, h.requestID[:0]
	for index := range h.times {
		h.times[index] = h.times[index][:0]
	}
	return hash
}

func (h *fieldHasher) hashRequestID(requestID, timeText []byte) RecordHash {
	microseconds, err := parseTimestamp(timeText, &Options{})
	if err != nil {
		microseconds = 0
	}
	h.buffer = binary.LittleEndian.AppendUint64(append(append(h.buffer[:0], requestID...), 0), uint64(microseconds/microsPerSecond))
	return RecordHash{Value: xxhash.Sum64(h.buffer), IsRequestID: err == nil}
}

// newCellHasher returns the hasher of records whose first cells have the given names.
func newCellHasher(names []string) recordHasher {
	var hasher fieldHasher
	fields := make([]hashedField, len(names))
	for index, name := range names {
		fields[index] = newHashedField(name)
	}
	return func(_ []byte, cells []cell) RecordHash {
		for index := range fields {
			hasher.addField(&fields[index], cells[index].text)
		}
		return hasher.finishRecord()
	}
}

// HasLayout reports whether the records are the lines of an access log, whose kind of hash depends on the layout that is declared.
func (p *Parser) HasLayout() bool {
	_, hasLayout := p.syntax.(*accessLogSyntax)
	return hasLayout
}

func (s *csvSyntax) newHasher() recordHasher { return newCellHasher(s.names) }

func (s *w3cSyntax) newHasher() recordHasher { return newCellHasher(s.fields) }

func (s *accessLogSyntax) newHasher() recordHasher {
	var hasher fieldHasher
	// Apache's %L also has the name request_id, but is the ID of a line of the error log.
	idIndex := slices.IndexFunc(s.layout.fields, func(field layoutField) bool {
		return slices.Contains(layoutRequestIDFields, field.name) && field.directive != "%L"
	})
	timeIndex := slices.Index(s.names, s.listAliases()["ts"][0])
	return func(record []byte, cells []cell) RecordHash {
		if idIndex >= 0 && timeIndex >= 0 && cells[idIndex].kind != nullCell {
			return hasher.hashRequestID(cells[idIndex].text, cells[timeIndex].text)
		}
		hasher.buffer = hasher.buffer[:0]
		for part := range bytes.SplitSeq(record, []byte(`"`)) {
			hasher.buffer = append(hasher.buffer, part...)
		}
		return RecordHash{Value: xxhash.Sum64(bytes.TrimRight(hasher.buffer, " "))}
	}
}

// jsonHasher reads a record a second time, because the splitter skips the values that fill no column.
type jsonHasher struct {
	fieldHasher
	// path is the name of the current value.
	path        []byte
	fieldByPath map[string]*hashedField
	unescaped   []byte
}

func (s *jsonSyntax) newHasher() recordHasher {
	hasher := &jsonHasher{fieldByPath: map[string]*hashedField{}}
	return func(record []byte, _ []cell) RecordHash {
		record = trimPadding(record)
		hasher.addValue(record, skipSpace(record, 0))
		return hasher.finishRecord()
	}
}

// addValue adds the value at offset, which the splitter has validated, and returns the offset after it.
func (h *jsonHasher) addValue(record []byte, offset int) (end int) {
	var text []byte
	switch record[offset] {
	case '{', '[':
		return h.addMembers(record, offset)
	case '"':
		text, end = h.readString(record, offset)
	case 'n':
		return offset + len("null")
	default:
		end = scanLiteral(record, offset)
		text = record[offset:end]
	}
	field := h.fieldByPath[string(h.path)]
	if field == nil {
		if len(h.fieldByPath) == maxCachedKeys {
			clear(h.fieldByPath)
		}
		field = new(newHashedField(string(h.path)))
		h.fieldByPath[string(h.path)] = field
	}
	h.addField(field, text)
	return end
}

// addMembers is addValue for an object or an array.
func (h *jsonHasher) addMembers(record []byte, offset int) (end int) {
	isObject, parentLength := record[offset] == '{', len(h.path)
	offset = skipSpace(record, offset+1)
	for index := 0; record[offset] != '}' && record[offset] != ']'; index++ {
		if parentLength > 0 {
			h.path = append(h.path, '.')
		}
		if isObject {
			key, keyEnd := h.readString(record, offset)
			h.path, offset = append(h.path, key...), skipSpace(record, skipSpace(record, keyEnd)+len(":"))
		} else {
			h.path = strconv.AppendInt(h.path, int64(index), 10)
		}
		if offset = skipSpace(record, h.addValue(record, offset)); record[offset] == ',' {
			offset = skipSpace(record, offset+1)
		}
		h.path = h.path[:parentLength]
	}
	return offset + 1
}

func (h *jsonHasher) readString(record []byte, offset int) (text []byte, end int) {
	end, hasEscape := scanString(record, offset)
	if text = record[offset+1 : end-1]; hasEscape {
		h.unescaped, _ = appendUnescaped(h.unescaped[:0], text)
		text = h.unescaped
	}
	return text, end
}
