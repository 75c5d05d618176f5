package logformat

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Releases before 0.4.0 stored other values for some lines of access logs. This file makes their rows comparable with those of a Parser.

// ListRevisedColumns returns the columns that such a release may have filled from another field, in a log that begins with firstRecord.
func (p *Parser) ListRevisedColumns(firstRecord []byte) (columns []schema.ColumnID) {
	var isShifted []bool
	if syntax, isAccessLog := p.syntax.(*accessLogSyntax); isAccessLog {
		isShifted = syntax.listShiftedCells(firstRecord)
	}
	for _, bound := range p.bindings {
		field := cmp.Or(p.options.FieldByColumn[bound.column.Name], bound.column.Name)
		isCloudFrontHost := field == customerColumn && slices.Contains(p.binder.listColumnFields(bound.column), "cs-host")
		hasAlternativeDirectives := p.options.layout != nil && (field == "status" || field == "request_time")
		hasShiftedCell := isShifted != nil && slices.ContainsFunc(bound.cellIndexes, func(index int) bool { return isShifted[index] })
		if isCloudFrontHost || hasAlternativeDirectives || (hasShiftedCell && bound.column.Type != value.Timestamp) {
			columns = append(columns, bound.column.ID)
		}
	}
	return columns
}

// listShiftedCells tells for each cell whether such a release may have taken it from other text of record.
func (s *accessLogSyntax) listShiftedCells(record []byte) []bool {
	start, end := s.findShiftedFields(record)
	isShifted := make([]bool, len(s.names))
	for index, sources := range s.sourceIndexes {
		isShifted[index] = slices.ContainsFunc(sources, func(source int) bool { return start <= source && source < end })
	}
	return isShifted
}

// findShiftedFields returns a range of the layout's fields. In a declared layout, those before the time absorbed
// a header, and padding moved any. The request absorbed a signed number of HAProxy, which moved the later fields.
func (s *accessLogSyntax) findShiftedFields(record []byte) (start, end int) {
	message, _, err := s.newHeaderRule().readMessage(record)
	if err != nil {
		return 0, 0
	}
	fieldCount, isSigned := len(s.layout.fields), s.hasSignedNumber(message)
	hasHeader := !s.layout.isDetected && len(message) < len(trimPadding(record))
	switch timeIndex := slices.Index(s.names, localTimeField); {
	case !s.layout.isDetected && bytes.Contains(message, []byte("  ")), hasHeader && (isSigned || timeIndex < 0):
		return 0, fieldCount
	case hasHeader:
		return 0, timeIndex
	case isSigned:
		return slices.Index(s.names, requestField) + 1, fieldCount
	}
	return 0, 0
}

// hasSignedNumber reports whether the status or the size of message has a sign.
func (s *accessLogSyntax) hasSignedNumber(message []byte) bool {
	cells, _ := s.newSplitter()(message) // A bad record has no cells.
	for index, field := range cells {
		isNumber := s.names[index] == "status" || slices.Contains(accessLogAliases["response_bytes"], s.names[index])
		if isNumber && (bytes.HasPrefix(field.text, []byte("+")) || bytes.HasPrefix(field.text, []byte("-"))) {
			return true
		}
	}
	return false
}

// HasRevisedTimes reports whether Options.HasEarlierTimes may change the time of a record.
func (p *Parser) HasRevisedTimes() bool {
	switch syntax := p.syntax.(type) {
	case *w3cSyntax:
		return findName(syntax.fields, "tz") >= 0
	case *accessLogSyntax:
		return len(newDeclaredTime(syntax.layout.fields, false).fieldIndexes) > 1 || len(newDeclaredTime(syntax.layout.fields, true).fieldIndexes) > 1
	}
	return false
}

// selectFirstField returns the time that only the first field of d gives.
func (d *declaredTime) selectFirstField() *declaredTime {
	selected := *d
	selected.fieldIndexes, selected.otherFieldIndexes = d.fieldIndexes[:min(1, len(d.fieldIndexes))], nil
	return &selected
}

// NormalizeRevisedText returns one text for all the spellings that releases have stored of a field in the column with columnName.
func NormalizeRevisedText(columnName, text string) string {
	if target, rest, found := strings.Cut(text, " HTTP/"); found && strings.Contains(rest, `" `) { // It ran on to the next unsigned numbers.
		text = target
	}
	text = strings.TrimSuffix(strings.ReplaceAll(text, `"`, ""), "?-") // The strings of a W3C log kept their quotes.
	if text == "-" {
		return ""
	}
	if columnName == "path" { // It kept the scheme and the host of an absolute target.
		return string(getTargetPath([]byte(text)))
	}
	// A target of CloudFront's real-time log had its query twice.
	if _, query, _ := strings.Cut(text, "?"); len(query)%2 == 1 {
		if half := len(query) / 2; query[half] == '?' && query[:half] == query[half+1:] {
			return text[:len(text)-half-1]
		}
	}
	return CanonicalizeHost(text)
}
