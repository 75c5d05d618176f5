package logformat

import (
	"bytes"
	"errors"
	"slices"
	"strings"
)

// Caddy writes the entries of all its loggers to one stream. Those of its error logger and its
// reverse proxy repeat the request and the status of an access entry, and would count it twice.

const caddyAccessLogger = "http.log.access"

// caddyRequestLoggers are the prefixes of Caddy's other loggers whose entries describe a request.
var caddyRequestLoggers = []string{"http.log.error", "http.handlers.", "http.matchers.", "http.authentication.", "http.reverse_proxy."}

// caddyNamespaces are the first components of the names of Caddy's own loggers.
var caddyNamespaces = []string{"admin", "caddy", "events", "http", "pki", "tls"}

var errAmbiguousEntry = errors.New("the entry fills a column, but it is in a log with Caddy's requests and may be one of Caddy's other entries; " +
	"to skip those, map a column to request.uri or request.host, and to store them, add a column msg")

// caddyCells has the indexes of the cells that tell Caddy's entries apart.
type caddyCells struct {
	level, message, logger, status, target int
	// valueIndexes lists the bound fields other than the time and the level. It is empty if the options show that the log is Caddy's.
	valueIndexes []int
}

// initCaddy applies if records or the options show Caddy's fields, unless the table stores the entries of any logger.
func (s *jsonSyntax) initCaddy(records []byte) {
	mapsRequest := slices.ContainsFunc(s.fields, func(field string) bool { return field == "request.uri" || field == "request.host" })
	storesEntries := findName(s.fields, "logger") >= 0 || findName(s.fields, "msg") >= 0
	if s.isAccessLog || storesEntries || len(s.binder.options.IgnoredFields) == 0 || !mapsRequest && !s.hasRequestEntry(records) {
		return
	}
	s.caddy = &caddyCells{
		level: s.addField("level"), message: s.addField("msg"), logger: s.addField("logger"), status: s.addField("status"), target: s.addField("request.uri"),
	}
	if mapsRequest {
		return
	}
	timeColumn, _ := s.binder.table.FindTimeColumn()
	commonIndexes := append(s.listCellIndexes(timeColumn), s.caddy.level)
	for index := range s.boundFieldCount {
		if !slices.Contains(commonIndexes, index) {
			s.caddy.valueIndexes = append(s.caddy.valueIndexes, index)
		}
	}
}

// hasRequestEntry reports whether isRequestEntry holds for one of records, or for an element of one that is an array or a wrapper.
func (s *jsonSyntax) hasRequestEntry(records []byte) bool {
	isMentioned := func(text string) bool { return bytes.Contains(records, []byte(text)) }
	if !isMentioned(caddyAccessLogger) && (!isMentioned(`logger"`) || !slices.ContainsFunc(caddyRequestLoggers, isMentioned)) {
		return false
	}
	for record := range s.listRecords(records) {
		message := getMessage(record)
		if isRequestEntry(message) {
			return true
		}
		if container, elements := s.openContainer(message); container != nil {
			for element := range container.listRecords(elements) {
				if isRequestEntry(element) {
					return true
				}
			}
		}
	}
	return false
}

// isRequestEntry reports whether record is an entry of caddyAccessLogger, or one of caddyRequestLoggers with Caddy's object "request".
// It reads only top-level fields, because a client may have sent any other value.
func isRequestEntry(record []byte) bool {
	record = trimPadding(record)
	logger := bytes.TrimPrefix(findMember(record, `"logger"`), []byte(`"`))
	return bytes.HasPrefix(logger, []byte(caddyAccessLogger)) || isRequestLogger(logger) && findMember(findMember(record, `"request"`), `"uri"`) != nil
}

// findMember returns the value of quotedKey in object, or nil.
func findMember(object []byte, quotedKey string) []byte {
	for key, text := range listMembers(object) {
		if string(key) == quotedKey {
			return text
		}
	}
	return nil
}

func isRequestLogger(logger []byte) bool {
	return slices.ContainsFunc(caddyRequestLoggers, func(prefix string) bool { return bytes.HasPrefix(logger, []byte(prefix)) })
}

// checkSkippedEntry refuses an entry for which isOtherCaddyEntry holds if it may be another program's, whose values would be lost.
func (s *jsonSplitter) checkSkippedEntry() error {
	namespace, _, _ := bytes.Cut(s.cells[s.caddy.logger].text, []byte("."))
	if hasAnyCell(s.hasCell, s.caddy.valueIndexes) && !slices.Contains(caddyNamespaces, string(namespace)) {
		return &recordError{cause: errAmbiguousEntry, cells: s.cells}
	}
	return nil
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
	if isRequestLogger(logger) {
		return true
	}
	hasMappedField := slices.ContainsFunc(s.fields[:s.boundFieldCount], func(field string) bool {
		return strings.HasPrefix(field, "request.") && s.hasCell[slices.Index(s.fields, field)]
	})
	return !hasMappedField && !s.hasRequestField() && !s.hasCell[s.caddy.target] && parseDigits(s.cells[s.caddy.status].text) < 0
}
