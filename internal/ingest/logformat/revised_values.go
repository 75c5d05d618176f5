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
