package logformat

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/schema"
)

// reloadAdvice ends the result of DescribeDiscardedFields. It does not apply to messages.
const reloadAdvice = ", and load the file again with --replace"

// DescribeDiscardedFields names the fields of an access log that fill no column and that --ignore does not name, and says how
// to keep them. It is "" if there is none. In the other formats such a field is an error. head is what NewParser was given.
func (p *Parser) DescribeDiscardedFields(head []byte) string {
	var discarded []string
	for _, field := range p.listLoggedFields(head) {
		name := p.binder.findStandardName(field)
		if !p.isStoredField(field) && !p.options.isIgnored(field) && !p.options.isIgnored(name) && !slices.Contains(discarded, name) {
			discarded = append(discarded, name)
		}
	}
	if len(discarded) == 0 {
		return ""
	}
	return fmt.Sprintf("table %q has no column for these fields of the log, which are discarded: %s. To keep one, add a column of its name "+
		"(ALTER TABLE %s ADD COLUMN %q text) or fill one with --map"+reloadAdvice,
		p.binder.table.Name, strings.Join(discarded, ", "), p.binder.table.Name, normalizeName(discarded[0]))
}

// listLoggedFields omits the fields that are derived from others, and the ident, which is obsolete.
func (p *Parser) listLoggedFields(head []byte) (fields []string) {
	switch syntax := p.syntax.(type) {
	case *w3cSyntax:
		return syntax.fields
	case *accessLogSyntax:
		for index, field := range syntax.layout.fields {
			switch {
			case field.name == requestField && !p.isStoredField(requestField):
				fields = append(fields, "request_method", "server_protocol")
			case field.name == trailerField && syntax.layout.hasTrailer:
				fields = append(fields, refererField, userAgentField)
			case field.name != trailerField && field.name != identField && !syntax.isFieldStored[index]:
				fields = append(fields, syntax.names[index])
			}
		}
	case *jsonSyntax:
		var valueByKey map[string]json.RawMessage
		if records := p.ListFirstRecords(head[p.headerLength:], true, 1); syntax.isAccessLog && len(records) > 0 {
			_ = json.NewDecoder(bytes.NewReader(getMessage(records[0]))).Decode(&valueByKey) // A bad record is reported when it is parsed.
		}
		return slices.Sorted(maps.Keys(valueByKey))
	}
	return fields
}

func (p *Parser) isStoredField(field string) bool {
	return slices.ContainsFunc(p.binder.table.Columns, func(column schema.Column) bool {
		sources := p.binder.listColumnFields(column)
		for _, source := range sources {
			sources = append(slices.Clip(sources), partsByJoinedField[source]...)
		}
		return findName(sources, field) >= 0
	})
}

// findStandardName returns the optional column that field fills, or field itself.
func (b *binder) findStandardName(field string) string {
	for _, column := range []string{"client_ip", "method", "protocol", "referer", "user_agent"} {
		if findName(b.aliases[column], field) >= 0 {
			return column
		}
	}
	return field
}

// DescribeUnfilledColumns names the columns that get no value from the input that begins with
// head, and that --ignore does not name. It is "" if there is none.
func (p *Parser) DescribeUnfilledColumns(head []byte) string {
	objects, isJSON := p.syntax.(*jsonSyntax)
	if !isJSON {
		return p.describeUnboundColumns()
	}
	absent, hasRecord := p.findAbsentColumns(objects, head, p.listColumnsWithoutConstant())
	if !hasRecord {
		return ""
	}
	return describeUnfilledColumns(absent)
}

// DescribeUnfilledColumns is the method of that name of Parser.
func (r *ParquetReader) DescribeUnfilledColumns() string { return r.describeUnboundColumns() }

func (m *rowMapping) describeUnboundColumns() string {
	return describeUnfilledColumns(slices.DeleteFunc(m.listColumnsWithoutConstant(), func(column schema.Column) bool {
		return slices.ContainsFunc(m.bindings, func(binding binding) bool { return binding.column.ID == column.ID && !binding.isFallback })
	}))
}

func (m *rowMapping) listColumnsWithoutConstant() []schema.Column {
	return slices.DeleteFunc(slices.Clone(m.binder.table.Columns), func(column schema.Column) bool {
		_, isPartitioned := m.binder.findPartitionKey(column)
		return isPartitioned || m.binder.listColumnFields(column) == nil || findName(m.options.IgnoredFields, column.Name) >= 0
	})
}

func describeUnfilledColumns(columns []schema.Column) string {
	if len(columns) == 0 {
		return ""
	}
	names := make([]string, len(columns))
	for index, column := range columns {
		names[index] = column.Name
	}
	return fmt.Sprintf("the input has no field for these columns: %s. Fill one with --map or --set, or accept NULL with --ignore %s",
		strings.Join(names, ", "), strings.Join(names, ","))
}
