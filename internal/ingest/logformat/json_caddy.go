package logformat

import (
	"bytes"
	"slices"
	"strings"
)

// Caddy writes the entries of all its loggers to one stream. Those of its error logger and its
// reverse proxy repeat the request and the status of an access entry, and would count it twice.

const caddyAccessLogger = "http.log.access"

// caddyRequestLoggers are the prefixes of Caddy's other loggers whose entries describe a request.
var caddyRequestLoggers = []string{"http.log.error", "http.handlers.", "http.matchers.", "http.authentication.", "http.reverse_proxy."}

// caddyCells has the indexes of the cells that tell Caddy's entries apart.
type caddyCells struct{ level, message, logger, status, target int }

// initCaddy applies if records or the options show Caddy's fields, unless the table stores the entries of any logger.
func (s *jsonSyntax) initCaddy(records []byte) {
	mapsRequest := slices.ContainsFunc(s.fields, func(field string) bool { return field == "request.uri" || field == "request.host" })
	storesEntries := findName(s.fields, "logger") >= 0 || findName(s.fields, "msg") >= 0
	if !s.isAccessLog && !storesEntries && len(s.binder.options.IgnoredFields) > 0 && (mapsRequest || s.hasAccessEntry(records)) {
		s.caddy = &caddyCells{s.addField("level"), s.addField("msg"), s.addField("logger"), s.addField("status"), s.addField("request.uri")}
	}
}

// hasAccessEntry reports whether one of records, or an element of one that is an array or a wrapper, is an entry of caddyAccessLogger.
func (s *jsonSyntax) hasAccessEntry(records []byte) bool {
	if !bytes.Contains(records, []byte(caddyAccessLogger)) {
		return false
	}
	for record := range s.listRecords(records) {
		message := getMessage(record)
		if isAccessEntry(message) {
			return true
		}
		if container, elements := s.openContainer(message); container != nil {
			for element := range container.listRecords(elements) {
				if isAccessEntry(element) {
					return true
				}
			}
		}
	}
	return false
}

// isAccessEntry reads only the top-level field "logger" of record, because a client may have sent any other value.
func isAccessEntry(record []byte) bool {
	for key, text := range listMembers(trimPadding(record)) {
		if string(key) == `"logger"` {
			return bytes.HasPrefix(text, []byte(`"`+caddyAccessLogger))
		}
	}
	return false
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
	isRequestLogger := slices.ContainsFunc(caddyRequestLoggers, func(prefix string) bool { return bytes.HasPrefix(logger, []byte(prefix)) })
	if isRequestLogger {
		return true
	}
	hasMappedField := slices.ContainsFunc(s.fields[:s.boundFieldCount], func(field string) bool {
		return strings.HasPrefix(field, "request.") && s.hasCell[slices.Index(s.fields, field)]
	})
	return !hasMappedField && !s.hasRequestField() && !s.hasCell[s.caddy.target] && parseDigits(s.cells[s.caddy.status].text) < 0
}
