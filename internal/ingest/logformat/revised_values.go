package logformat

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/schema"
)

// Releases before 0.4.0 stored other values for some lines of access logs. This file makes their rows comparable with those of a Parser.

// ListRevisedColumns returns the columns that such a release may have filled from another field of the record.
func (p *Parser) ListRevisedColumns() (columns []schema.ColumnID) {
	for _, bound := range p.bindings {
		field := cmp.Or(p.options.FieldByColumn[bound.column.Name], bound.column.Name)
		isCloudFrontHost := field == customerColumn && slices.Contains(p.binder.listColumnFields(bound.column), "cs-host")
		hasAlternativeDirectives := p.options.layout != nil && (field == "status" || field == "request_time")
		if isCloudFrontHost || hasAlternativeDirectives {
			columns = append(columns, bound.column.ID)
		}
	}
	return columns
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
