package logformat

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// Caddy writes the entries of all its loggers to one stream. Those of its error logger and its
// reverse proxy repeat the request and the status of an access entry, and would count it twice.

const caddyAccessLogger = "http.log.access"

// caddyRequestLoggers are the prefixes of Caddy's other loggers whose entries describe a request.
var caddyRequestLoggers = []string{"http.log.error", "http.handlers.", "http.matchers.", "http.authentication.", "http.reverse_proxy."}

// caddyCells has the indexes of the cells that tell Caddy's entries apart.
type caddyCells struct {
	level, message, logger, status, target int
}

// initCaddy does nothing if the table stores the entries of any logger.
func (s *jsonSyntax) initCaddy(records []byte) {
	options := s.binder.options
	if s.isAccessLog || findName(s.fields, "logger") >= 0 || findName(s.fields, "msg") >= 0 || len(options.IgnoredFields) == 0 {
		return
	}
	hasCaddyField := slices.ContainsFunc(s.fields, func(field string) bool { return field == "request.uri" || field == "request.host" })
	if hasCaddyField || s.hasAccessEntry(records) {
		s.addCaddyCells()
		return
	}
	s.mayHaveCaddyEntries = options.kind != fileInput
	if options.kind == bodyInput {
		s.bodyRecords = records
	}
}

func (s *jsonSyntax) addCaddyCells() {
	s.caddy = &caddyCells{s.addField("level"), s.addField("msg"), s.addField("logger"), s.addField("status"), s.addField("request.uri")}
}

func (s *jsonSyntax) hasAccessEntry(records []byte) bool {
	return bytes.Contains(records, []byte(caddyAccessLogger)) &&
		s.hasMessage(records, func(message []byte) bool { return bytes.HasPrefix(findLogger(message), []byte(caddyAccessLogger)) })
}

// hasMessage reports whether isMatch is true for one of records without its header.
func (s *jsonSyntax) hasMessage(records []byte, isMatch func(message []byte) bool) bool {
	for {
		start, end := s.findRecord(records, true)
		if end == 0 {
			return false
		}
		if isMatch(getMessage(records[start:end])) {
			return true
		}
		records = records[end:]
	}
}

// findLogger returns the top-level field "logger" of record after its opening quote, or nil. A client may have sent any other value.
func findLogger(record []byte) []byte {
	for key, text := range listMembers(record) {
		if string(key) == `"logger"` {
			return bytes.TrimPrefix(text, []byte(`"`))
		}
	}
	return nil
}

// entrySplitter reads a part of a log that may be Caddy's, although its beginning has no access entry.
type entrySplitter struct {
	caddy, other *jsonSplitter
	// valueCellIndexes lists the fields of all columns but those of "ts" and "level", which each entry has.
	valueCellIndexes []int
	// isOtherLog reports whether the body has an entry that shows another program with Caddy's logging library.
	isOtherLog func() bool
}

func (s *jsonSyntax) newEntrySplitter() *entrySplitter {
	caddy := *s
	caddy.fields = slices.Clone(s.fields)
	caddy.addCaddyCells()
	splitter := &entrySplitter{caddy: caddy.newObjectSplitter(), other: s.newObjectSplitter()}
	for _, column := range s.binder.table.Columns {
		if fields := s.binder.listColumnFields(column); !slices.Equal(fields, []string{"ts"}) && !slices.Equal(fields, []string{"level"}) {
			splitter.valueCellIndexes = append(splitter.valueCellIndexes, s.listCellIndexes(column)...)
		}
	}
	splitter.isOtherLog = sync.OnceValue(splitter.hasEntryWithValues)
	return splitter
}

// hasEntryWithValues reports whether an entry of the body begins like Caddy's, is of none of its request loggers, and fills one of valueCellIndexes.
func (s *entrySplitter) hasEntryWithValues() bool {
	probe := s.other.newObjectSplitter()
	return probe.hasMessage(probe.bodyRecords, func(message []byte) bool {
		if !caddyEntryPattern.Match(message) || hasRequestLogger(message) {
			return false
		}
		_, err := probe.splitRecord(message)
		return err == nil && hasAnyCell(probe.hasCell, s.valueCellIndexes)
	})
}

// hasRequestLogger reports whether record is an entry of one of Caddy's loggers that describe a request.
func hasRequestLogger(record []byte) bool {
	if !bytes.Contains(record, []byte("http.")) {
		return false
	}
	logger := findLogger(record)
	return bytes.HasPrefix(logger, []byte(caddyAccessLogger)) || hasAnyPrefix(logger, caddyRequestLoggers)
}

// caddyEntryPattern matches the beginning of each entry of Caddy, and of other programs with its logging library.
var caddyEntryPattern = regexp.MustCompile(`^\s*\{"level":"\w+","ts":`)

func (s *entrySplitter) splitRecord(record []byte) ([]cell, error) {
	if hasRequestLogger(record) {
		return s.caddy.splitRecord(record)
	}
	cells, err := s.other.splitRecord(record)
	hasNoValue := err == nil && len(s.valueCellIndexes) > 0 && !hasAnyCell(s.other.hasCell, s.valueCellIndexes)
	if hasNoValue && s.other.bodyRecords != nil && caddyEntryPattern.Match(record) && !s.isOtherLog() {
		return nil, newRecordError("the entry %s fills only the time or the level, so it may be no request; to skip such entries, as of Caddy, "+
			"map a column to request.uri or request.host; to store them, add a column msg", quoteExcerpt(record))
	}
	return cells, err
}

func hasAnyPrefix(text []byte, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return bytes.HasPrefix(text, []byte(prefix)) })
}

// isOtherCaddyEntry reports whether the current record is an entry of another logger than the access log. Other programs use
// the same logging library, so an entry of an unknown logger is skipped only if it has no request, status, object or size.
func (s *jsonSplitter) isOtherCaddyEntry() bool {
	if s.caddy == nil || !s.hasCell[s.caddy.level] || !s.hasCell[s.caddy.message] {
		return false
	}
	logger := s.cells[s.caddy.logger].text
	if bytes.HasPrefix(logger, []byte(caddyAccessLogger)) {
		return false
	}
	if hasAnyPrefix(logger, caddyRequestLoggers) {
		return true
	}
	hasMappedField := slices.ContainsFunc(s.fields[:s.boundFieldCount], func(field string) bool {
		return strings.HasPrefix(field, "request.") && s.hasCell[slices.Index(s.fields, field)]
	})
	return !hasMappedField && !s.hasRequestField() && !s.hasCell[s.caddy.target] && parseDigits(s.cells[s.caddy.status].text) < 0
}
