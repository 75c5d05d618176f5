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
type caddyCells struct {
	level, message, logger, status, target int
	// isCertain is set if the whole input is Caddy's. Otherwise only an entry's own logger shows that.
	isCertain bool
}

// initCaddy applies if records or the options show Caddy's fields, unless the table stores the entries of any logger.
func (s *jsonSyntax) initCaddy(records []byte) {
	options := s.binder.options
	if s.isAccessLog || findName(s.fields, "logger") >= 0 || findName(s.fields, "msg") >= 0 || len(options.IgnoredFields) == 0 {
		return
	}
	isCertain := slices.ContainsFunc(s.fields, func(field string) bool { return field == "request.uri" || field == "request.host" })
	if !isCertain && !options.mayBeRebatched() {
		isCertain = s.hasLogger(records, []string{caddyAccessLogger})
	}
	if isCertain || options.mayBeRebatched() && s.hasLogger(records, caddyRequestLoggers) {
		s.caddy = &caddyCells{s.addField("level"), s.addField("msg"), s.addField("logger"), s.addField("status"), s.addField("request.uri"), isCertain}
	}
}

// hasLogger reports whether the field "logger" of one of records begins with one of prefixes. A client may have sent any other value.
func (s *jsonSyntax) hasLogger(records []byte, prefixes []string) bool {
	if !slices.ContainsFunc(prefixes, func(prefix string) bool { return bytes.Contains(records, []byte(prefix)) }) {
		return false
	}
	for {
		start, end := s.findRecord(records, true)
		if end == 0 {
			return false
		}
		for key, text := range listMembers(getMessage(records[start:end])) {
			if string(key) == `"logger"` && hasAnyPrefix(bytes.TrimPrefix(text, []byte(`"`)), prefixes) {
				return true
			}
		}
		records = records[end:]
	}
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
	if isRequestLogger := hasAnyPrefix(logger, caddyRequestLoggers); isRequestLogger || !s.caddy.isCertain {
		return isRequestLogger
	}
	hasMappedField := slices.ContainsFunc(s.fields[:s.boundFieldCount], func(field string) bool {
		return strings.HasPrefix(field, "request.") && s.hasCell[slices.Index(s.fields, field)]
	})
	return !hasMappedField && !s.hasRequestField() && !s.hasCell[s.caddy.target] && parseDigits(s.cells[s.caddy.status].text) < 0
}
