package logformat

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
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
	isDecidedByEntry := options.kind == bodyInput && (options.Quarantine || options.mayBeRebatched())
	if hasCaddyField || !isDecidedByEntry && s.hasAccessEntry(records) {
		s.addCaddyCells()
	} else {
		s.mayHaveCaddyEntries = options.kind != fileInput
	}
}

func (s *jsonSyntax) addCaddyCells() {
	s.caddy = &caddyCells{s.addField("level"), s.addField("msg"), s.addField("logger"), s.addField("status"), s.addField("request.uri")}
}

func (s *jsonSyntax) hasAccessEntry(records []byte) bool {
	if !bytes.Contains(records, []byte(caddyAccessLogger)) {
		return false
	}
	for {
		start, end := s.findRecord(records, true)
		if end == 0 {
			return false
		}
		if bytes.HasPrefix(findLogger(getMessage(records[start:end])), []byte(caddyAccessLogger)) {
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

// entrySplitter reads an input in which no record may decide whether the others are Caddy's.
type entrySplitter struct {
	caddy, other *jsonSplitter
	// valueCellIndexes lists the fields of all columns but those of the entry's time, "ts".
	valueCellIndexes []int
}

func (s *jsonSyntax) newEntrySplitter() *entrySplitter {
	caddy := *s
	caddy.fields = slices.Clone(s.fields)
	caddy.addCaddyCells()
	splitter := &entrySplitter{caddy: caddy.newObjectSplitter(), other: s.newObjectSplitter()}
	for _, column := range s.binder.table.Columns {
		if !slices.Equal(s.binder.listColumnFields(column), []string{"ts"}) {
			splitter.valueCellIndexes = append(splitter.valueCellIndexes, s.listCellIndexes(column)...)
		}
	}
	return splitter
}

// caddyEntryPattern matches the beginning of each entry of Caddy, and of other programs with its logging library.
var caddyEntryPattern = regexp.MustCompile(`^\s*\{"level":"\w+","ts":`)

func (s *entrySplitter) splitRecord(record []byte) ([]cell, error) {
	if bytes.Contains(record, []byte("http.")) {
		logger := findLogger(record)
		if bytes.HasPrefix(logger, []byte(caddyAccessLogger)) || hasAnyPrefix(logger, caddyRequestLoggers) {
			return s.caddy.splitRecord(record)
		}
	}
	cells, err := s.other.splitRecord(record)
	hasOnlyTime := err == nil && len(s.valueCellIndexes) > 0 && !hasAnyCell(s.other.hasCell, s.valueCellIndexes)
	if hasOnlyTime && s.other.binder.options.kind == bodyInput && caddyEntryPattern.Match(record) {
		return nil, newRecordError("the entry %s fills only the time, so it may be no request; to skip such entries, as of Caddy, "+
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
