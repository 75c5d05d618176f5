package client

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
)

// decodeQueryResponse is json.Unmarshal. That takes about 300 ns per cell, which for a large result is longer than
// its query. So the rows are cut out of body and read by a rowReader, which gives up on anything but the server's own layout.
func decodeQueryResponse(body []byte, response *QueryResponse) error {
	// A quote in a column's name is escaped, so the first match is the field.
	const field = `],"rows":`
	if start := bytes.Index(body, []byte(field)) + len(field); start >= len(field) {
		reader := rowReader{rest: string(body[start:])}
		if rows, isRead := reader.readRows(); isRead {
			err := json.Unmarshal(slices.Concat(body[:start], []byte("null"), []byte(reader.rest)), response)
			response.Rows = rows
			return err
		}
	}
	return json.Unmarshal(body, response)
}

// rowReader reads JSON without whitespace. The texts are substrings of rest, and the cells share a few allocations.
type rowReader struct {
	rest  string
	texts []string
	cells []*string
}

const cellsPerChunk = 1024

func (r *rowReader) accept(token string) (found bool) {
	r.rest, found = strings.CutPrefix(r.rest, token)
	return found
}

// readList calls readElement for each element of an array.
func (r *rowReader) readList(readElement func() bool) (isRead bool) {
	if r.accept("[]") {
		return true
	}
	for separator := "["; r.accept(separator); separator = "," {
		if !readElement() {
			return false
		}
		isRead = true
	}
	return isRead && r.accept("]")
}

func (r *rowReader) readRows() (rows [][]*string, isRead bool) {
	rows = [][]*string{}
	isRead = r.readList(func() bool {
		if r.cells = r.cells[len(r.cells):]; cap(r.cells) == 0 {
			r.cells = make([]*string, 0, cellsPerChunk)
		}
		isRowRead := r.readList(r.readCell)
		rows = append(rows, slices.Clip(r.cells))
		return isRowRead
	})
	return rows, isRead
}

func (r *rowReader) readCell() (isRead bool) {
	if r.accept("null") {
		r.cells = append(r.cells, nil)
		return true
	}
	end, isEscaped := 1, false
	for ; end < len(r.rest) && r.rest[end] != '"'; end++ {
		if r.rest[end] == '\\' {
			end, isEscaped = end+1, true
		}
	}
	if end >= len(r.rest) || r.rest[0] != '"' {
		return false
	}
	if len(r.texts) == cap(r.texts) {
		r.texts = make([]string, 0, cellsPerChunk)
	}
	r.texts = append(r.texts, r.rest[1:end])
	text, literal := &r.texts[len(r.texts)-1], r.rest[:end+1]
	r.cells, r.rest = append(r.cells, text), r.rest[end+1:]
	return !isEscaped || json.Unmarshal([]byte(literal), text) == nil
}
