package logformat

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	csvDelimiters = ",;\t|"
	// maxTitleLines limits the lines above a header, such as a report's title or "sep=;".
	maxTitleLines = 20
)

// ErrNoCSVHeader means that no line at the start of an input can be its header.
var ErrNoCSVHeader = errors.New("not a CSV header that names a column")

// csvHeader is one reading of a line as the header.
type csvHeader struct {
	syntax *csvSyntax
	names  []string
	// start and end are the bounds of the line in the input.
	start, end int
	// matchCount is the number of names that fill a column.
	matchCount int
	// isCertain is set if there are several names and all of them fill a column.
	isCertain bool
}

// isBetterThan prefers the first certain header, because the lines after it are records.
func (h csvHeader) isBetterThan(other csvHeader) bool {
	if h.isCertain && (!other.isCertain || h.start < other.start) {
		return true
	}
	return !other.isCertain && h.matchCount > other.matchCount
}

func (p *Parser) initCSV(binder *binder, head []byte) error {
	fields := binder.listFields()
	var best csvHeader
	for _, delimiter := range []byte(csvDelimiters) {
		if header := findCSVHeader(head, delimiter, p.newline, fields); header.isBetterThan(best) {
			best = header
		}
	}
	if best.matchCount == 0 {
		start, end := findLine(head, p.newline, true)
		return newInputError("line %d: %s is %w of %s; "+
			"the delimiter is a comma, semicolon, tab or |; declare an access log's layout with --log-format",
			1+p.CountLines(head[:start]), quoteExcerpt(trimTerminator(head[start:end])), ErrNoCSVHeader, binder.describeTable())
	}
	if line := trimTerminator(head[best.start:best.end]); bytes.IndexByte(line, '\r') >= 0 {
		return newInputError("the header %s contains a carriage return; the input mixes CR and LF, expected one kind of line end", quoteExcerpt(line))
	}
	var err error
	if p.bindings, err = binder.bindHeader(best.names); err != nil {
		return fmt.Errorf("line %d: %w", 1+p.CountLines(head[:best.start]), err)
	}
	best.syntax.fieldCount, best.syntax.emptyRows = len(best.names), p.options.EmptyRows
	best.syntax.names, best.syntax.otherHeaders = best.names, newHeaderDetector(best.names, fields)
	hasTime := slices.ContainsFunc(p.bindings, func(binding binding) bool { return binding.column.Type == value.Timestamp })
	if p.options.EmptyRows == "" && hasTime && len(best.names) > 1 {
		// A record of a log has at least its time, so a row of delimiters is a spreadsheet's empty row.
		best.syntax.emptyRows = SkipEmptyRows
	}
	for index, name := range best.names {
		if name == "" && !p.options.ignoresUnknownFields() {
			best.syntax.unnamedFields = append(best.syntax.unnamedFields, index)
		}
	}
	p.syntax = best.syntax
	p.headerLength += best.end
	return nil
}

// findCSVHeader returns the line that names the most fields. A line qualifies
// only if it has more values than each line above it, so a record is not taken for a title.
func findCSVHeader(head []byte, delimiter, newline byte, fields []string) csvHeader {
	var best csvHeader
	offset, maxValueCount := 0, 0
	for range maxTitleLines + 1 {
		start, end := findLine(head[offset:], newline, true)
		if best.isCertain || end == 0 || end-start > MaxRecordBytes {
			break
		}
		header := splitCSVHeader(trimTerminator(head[offset+start:offset+end]), delimiter, newline)
		header.start, header.end, offset = offset+start, offset+end, offset+end
		values := slices.DeleteFunc(slices.Clone(header.names), func(name string) bool { return name == "" })
		if len(values) <= maxValueCount || len(header.names) > 4*batch.MaxVectors {
			continue
		}
		maxValueCount = len(values)
		for _, name := range values {
			if findName(fields, name) >= 0 {
				header.matchCount++
			}
		}
		if header.isCertain = header.matchCount == len(values) && len(values) > 1; header.isBetterThan(best) {
			best = header
		}
	}
	return best
}

func splitCSVHeader(line []byte, delimiter, newline byte) csvHeader {
	delimiterCount := bytes.Count(line, []byte{delimiter})
	syntax := &csvSyntax{
		delimiter:  delimiter,
		newline:    newline,
		skipsSpace: delimiterCount > 0 && delimiterCount == bytes.Count(line, []byte{delimiter, ' '}),
	}
	header, splitter := csvHeader{syntax: syntax}, csvSplitter{csvSyntax: syntax}
	if splitter.splitFields(line) == nil {
		for _, name := range splitter.cells {
			header.names = append(header.names, strings.TrimSpace(string(name.text)))
		}
	}
	return header
}

// isHeader reports whether the current record has the fields of the header in any order, as where files were concatenated.
func (s *csvSplitter) isHeader() bool {
	if len(s.cells) != len(s.names) {
		return false
	}
	for index := range s.cells {
		if !s.otherHeaders.hasNameLength(s.cells[index]) {
			return false
		}
	}
	for _, name := range s.names {
		if !slices.ContainsFunc(s.cells, func(source cell) bool { return isSpellingOf(source, name) }) {
			return false
		}
	}
	return true
}

func isSpellingOf(source cell, name string) bool {
	text := trimSpace(source.text)
	return len(text) == len(name) && (name == "" || text[0]|0x20 == name[0]|0x20) && normalizeName(string(text)) == normalizeName(name)
}

// checkRepeatedHeader returns nil if the current record, for which isHeader is true, can be skipped.
func (s *csvSplitter) checkRepeatedHeader() error {
	switch {
	case len(s.names) == 1:
		return newRecordError("%s could be a repeated header or a value; remove the line if it is a header", quoteExcerpt(s.cells[0].text))
	case !slices.EqualFunc(s.cells, s.names, isSpellingOf):
		return newInputError("this header has another order than the first one; load the two parts as separate files")
	}
	return nil
}
