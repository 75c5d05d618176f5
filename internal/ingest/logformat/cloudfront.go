package logformat

import (
	"bytes"
	"slices"
	"strings"
)

const fieldsDirective = "#Fields:"

// cloudFrontAliases names the fields of CloudFront's standard logs. The two
// names with a space are cells that the splitter appends to the logged ones.
var cloudFrontAliases = map[string][]string{
	"ts":             {"timestamp(ms)", "date time", "timestamp"},
	"object_id":      {"request target"},
	"response_bytes": {"sc-bytes"},
	"customer":       {"x-host-header", "cs(Host)"},
	"status":         {"sc-status"},
	"pop":            {"x-edge-location"},
	"client_ip":      {"c-ip"},
	"method":         {"cs-method"},
	"referer":        {"cs(Referer)"},
	"user_agent":     {"cs(User-Agent)"},
}

// cloudFrontSyntax is the W3C extended log format with tabs between the fields.
type cloudFrontSyntax struct {
	newline byte
	fields  []string
	// The indexes of the fields that are combined, or -1.
	dateIndex, timeIndex, stemIndex, queryIndex int
}

func (p *Parser) initCloudFront(binder *binder, head []byte) (err error) {
	var fields []string
	for offset := 0; fields == nil; {
		start, end := findLine(head[offset:], p.newline, true)
		if end == 0 || head[offset+start] != '#' {
			return newInputError("line %d: expected CloudFront's %s line before the first record",
				1+p.CountLines(head[:offset+start]), fieldsDirective)
		}
		fields, offset = parseFieldsDirective(head[offset+start:offset+end]), offset+end
		p.headerLength += end
	}
	syntax := &cloudFrontSyntax{
		newline: p.newline, fields: fields,
		dateIndex: findName(fields, "date"), timeIndex: findName(fields, "time"),
		stemIndex: findName(fields, "cs-uri-stem"), queryIndex: findName(fields, "cs-uri-query"),
	}
	if syntax.stemIndex < 0 && !p.options.isIgnored("object_id") {
		return newInputError("the %s line has no cs-uri-stem; to load the file without it, set option ignore=object_id", fieldsDirective)
	}
	p.syntax, binder.aliases = syntax, cloudFrontAliases
	p.bindings, err = binder.bindFields(append(slices.Clip(fields), "date time", "request target"))
	return err
}

// parseFieldsDirective returns nil if line is another comment.
func parseFieldsDirective(line []byte) []string {
	if names, found := bytes.CutPrefix(line, []byte(fieldsDirective)); found {
		return strings.Fields(string(names))
	}
	return nil
}

func (s *cloudFrontSyntax) findRecord(data []byte, isFinal bool) (start, end int) {
	return findLine(data, s.newline, isFinal)
}

func (s *cloudFrontSyntax) newSplitter() splitter {
	var cells []cell
	var dateTime, target []byte
	return func(record []byte) ([]cell, error) {
		if record[0] == '#' {
			if fields := parseFieldsDirective(record); fields != nil && !slices.Equal(fields, s.fields) {
				return nil, newInputError("this %s line differs from the first one; load the two parts as separate files", fieldsDirective)
			}
			return nil, nil
		}
		cells = cells[:0]
		for field := range bytes.SplitSeq(record, []byte("\t")) {
			cells = append(cells, newLogCell(field))
		}
		if len(cells) != len(s.fields) {
			return nil, newRecordError("record %s has %d tab-separated fields, but the %s line has %d",
				quoteExcerpt(record), len(cells), fieldsDirective, len(s.fields))
		}
		dateTime = joinCells(dateTime[:0], cells, s.dateIndex, ' ', s.timeIndex)
		if len(dateTime) == len("2006-01-02 15:04:05") {
			// CloudFront logs in UTC, whatever Options.TimeZone says.
			dateTime = append(dateTime, 'Z')
		}
		target = joinCells(target[:0], cells, s.stemIndex, '?', s.queryIndex)
		cells = append(cells, newLogCell(dateTime), newLogCell(target))
		return cells, nil
	}
}

// joinCells appends the first cell and, unless it is missing or NULL, separator and the second.
func joinCells(buffer []byte, cells []cell, firstIndex int, separator byte, secondIndex int) []byte {
	if firstIndex < 0 {
		return buffer
	}
	buffer = append(buffer, cells[firstIndex].text...)
	if secondIndex >= 0 && cells[secondIndex].kind != nullCell {
		buffer = append(append(buffer, separator), cells[secondIndex].text...)
	}
	return buffer
}
