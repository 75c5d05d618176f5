package logformat

import (
	"bytes"
	"slices"
	"strings"
)

const fieldsDirective = "#Fields:"

// The fields that are joined from two logged fields.
const (
	dateTimeField     = "date and time"
	stemAndQueryField = "cs-uri-stem and cs-uri-query"
)

var partsByJoinedField = map[string][]string{dateTimeField: {"date", "time"}, stemAndQueryField: {"cs-uri-stem", "cs-uri-query"}}

// cloudFrontAliases names the fields of the W3C extended log format, as CloudFront, Akamai and IIS write it.
// In CloudFront's standard logs, x-host-header is the requested host and cs(Host) the distribution. In
// its real-time logs, cs-host is the requested host and x-host-header the distribution.
var cloudFrontAliases = map[string][]string{
	"ts":             {"timestamp(ms)", dateTimeField, "timestamp"},
	"object_id":      {stemAndQueryField, "cs-uri"},
	"response_bytes": {"sc-bytes"},
	"customer":       {"cs-host", "x-host-header", "cs(Host)"},
	"status":         {"sc-status"},
	"pop":            {"x-edge-location"},
	"client_ip":      {"c-ip", "cs-ip"},
	"method":         {"cs-method"},
	"referer":        {"cs(Referer)", "cs-referer"},
	"user_agent":     {"cs(User-Agent)", "cs-user-agent"},
}

// fieldJoiner computes dateTimeField and stemAndQueryField. Each goroutine needs its own copy.
type fieldJoiner struct {
	// The indexes of the cells, or -1.
	dateIndex, timeIndex, zoneIndex, stemIndex, queryIndex, dateTimeIndex, targetIndex int
	dateTime, target                                                                   []byte
	// hasDecodedStem is set for IIS, where a question mark in the stem was percent-encoded and begins no query.
	hasDecodedStem bool
	// hasTimeZone is set if Options.TimeZone is not UTC.
	hasTimeZone bool
}

func newFieldJoiner(names []string) fieldJoiner {
	return fieldJoiner{
		dateIndex: findName(names, "date"), timeIndex: findName(names, "time"), zoneIndex: findName(names, "tz"),
		stemIndex: findName(names, "cs-uri-stem"), queryIndex: findName(names, "cs-uri-query"),
		dateTimeIndex: slices.Index(names, dateTimeField), targetIndex: slices.Index(names, stemAndQueryField),
	}
}

func (j *fieldJoiner) joinCells(cells []cell) {
	if j.dateTimeIndex >= 0 {
		// A date without its time is NULL, and not midnight.
		if j.dateTime = j.dateTime[:0]; cells[j.dateIndex].kind != nullCell && cells[j.timeIndex].kind != nullCell {
			j.dateTime = append(append(append(j.dateTime, cells[j.dateIndex].text...), ' '), cells[j.timeIndex].text...)
			if !bytes.ContainsAny(cells[j.timeIndex].text, "Z+- ") {
				j.appendZone(cells)
			}
		}
		cells[j.dateTimeIndex] = newJoinedCell(j.dateTime)
	}
	if j.targetIndex >= 0 {
		j.target = append(j.target[:0], cells[j.stemIndex].text...)
		// In CloudFront's real-time logs, the stem already includes the query.
		if j.queryIndex >= 0 && cells[j.queryIndex].kind != nullCell && (j.hasDecodedStem || bytes.IndexByte(j.target, '?') < 0) {
			j.target = append(append(j.target, '?'), cells[j.queryIndex].text...)
		}
		cells[j.targetIndex] = newJoinedCell(j.target)
	}
}

// appendZone completes dateTime. The format specifies UTC, whatever Options.TimeZone says, but Wowza logs local
// times with their zone in the field tz. An abbreviation there is ambiguous, and is refused without Options.TimeZone.
func (j *fieldJoiner) appendZone(cells []cell) {
	if j.zoneIndex < 0 || len(cells[j.zoneIndex].text) == 0 {
		j.dateTime = append(j.dateTime, 'Z')
	} else if _, err := parseZoneOffset(cells[j.zoneIndex].text); err == nil || !j.hasTimeZone {
		j.dateTime = append(append(j.dateTime, ' '), cells[j.zoneIndex].text...)
	}
}

func newJoinedCell(text []byte) cell {
	if len(text) == 0 {
		return cell{}
	}
	return cell{kind: decodedCell, text: text}
}

// w3cSyntax is the W3C extended log format. CloudFront and Akamai separate the fields by tabs, and IIS by spaces.
type w3cSyntax struct {
	newline byte
	fields  []string
	// names has fields, followed by the joined fields that can be computed from them.
	names []string
	// isIIS is set for Microsoft's servers. They quote nothing, so a quote there is a client's.
	isIIS bool
	// hasTimeZone is the field of that name of fieldJoiner, and hasEarlierTimes that of Options.
	hasTimeZone, hasEarlierTimes bool
}

func (p *Parser) initW3C(binder *binder, head []byte) (err error) {
	var fields []string
	offset := 0
	for fields == nil {
		start, end := findLine(head[offset:], p.newline, true)
		if end == 0 || head[offset+start] != '#' {
			return newInputError("line %d: expected CloudFront's %s line before the first record",
				1+p.CountLines(head[:offset+start]), fieldsDirective)
		}
		fields, offset = parseFieldsDirective(head[offset+start:offset+end]), offset+end
		p.headerLength += end
	}
	syntax := &w3cSyntax{newline: p.newline, fields: fields, names: slices.Clone(fields), hasEarlierTimes: p.options.HasEarlierTimes}
	syntax.hasTimeZone = p.options.TimeZone != nil && p.options.TimeZone.String() != "UTC"
	syntax.isIIS = bytes.Contains(head[:offset], []byte("#Software: Microsoft"))
	if findName(fields, "date") >= 0 && findName(fields, "time") >= 0 {
		syntax.names = append(syntax.names, dateTimeField)
	}
	if findName(fields, "cs-uri-stem") >= 0 {
		syntax.names = append(syntax.names, stemAndQueryField)
	}
	p.syntax, binder.aliases = syntax, cloudFrontAliases
	p.bindings, err = binder.bindAccessLog(syntax.names)
	return err
}

// parseFieldsDirective returns nil if line is another comment.
func parseFieldsDirective(line []byte) []string {
	if names, found := bytes.CutPrefix(line, []byte(fieldsDirective)); found {
		return strings.Fields(string(names))
	}
	return nil
}

func (s *w3cSyntax) findRecord(data []byte, isFinal bool) (start, end int) {
	return findLine(data, s.newline, isFinal)
}

func (s *w3cSyntax) newHeaderRule() headerRule { return skipCompleteHeader }

// appendCells splits record at its tabs or, if it has none, at the runs of spaces outside quoted strings.
func (s *w3cSyntax) appendCells(cells []cell, record []byte) []cell {
	if bytes.IndexByte(record, '\t') >= 0 {
		for isLast := false; !isLast; {
			field := record
			if tab := bytes.IndexByte(record, '\t'); tab >= 0 {
				field, record = record[:tab], record[tab+1:]
			} else {
				isLast = true
			}
			if len(field) > 0 && field[0] == '"' {
				field = s.unquote(field)
			}
			cells = append(cells, newLogCell(field))
		}
		return cells
	}
	for record = trimLeadingSpaces(record); len(record) > 0; {
		length := len(getFirstWord(record))
		if !s.isIIS && record[0] == '"' {
			if end := 1 + measureQuoted(record[1:]); end == len(record) || (end > 0 && record[end] == ' ') {
				length = end
			}
		}
		cells, record = append(cells, newLogCell(s.unquote(record[:length]))), trimLeadingSpaces(record[length:])
	}
	return cells
}

// unquote removes the quotes of a string, within which a quote is written twice.
func (s *w3cSyntax) unquote(field []byte) []byte {
	if len(field) >= 2 && field[0] == '"' && field[len(field)-1] == '"' && !s.isIIS {
		if field = field[1 : len(field)-1]; bytes.IndexByte(field, '"') >= 0 {
			field = bytes.ReplaceAll(field, []byte(`""`), []byte(`"`))
		}
	}
	return field
}

func (s *w3cSyntax) newSplitter() splitter {
	cells, joiner := make([]cell, len(s.names)), newFieldJoiner(s.names)
	joiner.hasDecodedStem, joiner.hasTimeZone = s.isIIS, s.hasTimeZone
	if s.hasEarlierTimes {
		joiner.zoneIndex = -1
	}
	// The prefix cs is for what the client sent, and x for the server's own fields, such as x-forwarded-for.
	startsWithClientText := len(s.fields) > 0 && (strings.HasPrefix(s.fields[0], "cs") || strings.HasPrefix(s.fields[0], "x-"))
	return func(record []byte) ([]cell, error) {
		if len(record) == 0 {
			return nil, nil
		}
		cells = s.appendCells(cells[:0], bytes.TrimRight(record, " "))
		if record[0] == '#' && (!startsWithClientText || len(cells) != len(s.fields)) {
			if fields := parseFieldsDirective(record); fields != nil && !slices.Equal(fields, s.fields) {
				return nil, newInputError("this %s line differs from the first one; load the two parts as separate files", fieldsDirective)
			}
			return nil, nil
		}
		if len(cells) != len(s.fields) {
			return nil, newRecordError("record %s has %d fields, but the %s line has %d",
				quoteExcerpt(record), len(cells), fieldsDirective, len(s.fields))
		}
		cells = cells[:len(s.names)]
		joiner.joinCells(cells)
		return cells, nil
	}
}
