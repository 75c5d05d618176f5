package logformat

import (
	"bytes"
)

// cloudflareAliases names the fields of Logpush's http_requests data set. A job selects any subset of them.
var cloudflareAliases = map[string][]string{
	"ts":             {"EdgeStartTimestamp", "EdgeEndTimestamp"},
	"object_id":      {"ClientRequestURI", "ClientRequestPath"},
	"response_bytes": {"EdgeResponseBytes", "EdgeResponseBodyBytes"},
	"customer":       {"ClientRequestHost"},
	"status":         {"EdgeResponseStatus"},
	"pop":            {"EdgeColoCode", "EdgeColoID"},
	"client_ip":      {"ClientIP"},
	"method":         {"ClientRequestMethod"},
	"referer":        {"ClientRequestReferer"},
	"user_agent":     {"ClientRequestUserAgent"},
}

// cdnFormatByKey has quoted keys that only the log of one CDN has.
var cdnFormatByKey = map[string]Format{
	`"EdgeStartTimestamp"`: Cloudflare, `"EdgeEndTimestamp"`: Cloudflare, `"EdgeResponseBytes"`: Cloudflare, `"ClientRequestURI"`: Cloudflare,
	`"cs-uri-stem"`: CloudFront, `"sc-bytes"`: CloudFront,
}

// inferJSONFormat recognizes a CDN's log by the keys of the first whole record of head, which begins
// with a bracket or a brace. Values and nested keys do not count, because a client may have sent them.
func inferJSONFormat(head []byte) Format {
	format, records := NDJSON, head
	switch firstLine, _, _ := bytes.Cut(head, []byte("\n")); {
	case bytes.HasPrefix(bytes.TrimSpace(head), []byte("[")):
		format, records = JSON, head[bytes.IndexByte(head, '[')+1:]
	case startsWithWrapper(head):
		format, records = JSON, head[skipWrappers(head, 0):]
	case bytes.HasSuffix(bytes.TrimSpace(firstLine), []byte("{")), startsWithConsecutiveObjects(firstLine) && !startsWithWholeLine(head):
		format = JSON
	}
	if format == NDJSON && !startsWithValidValue(head) {
		records = findFirstValidLine(head)
	}
	for key := range listMembers(records) {
		if cdnFormat, isCDN := cdnFormatByKey[string(key)]; isCDN {
			return cdnFormat
		}
	}
	return format
}

// findFirstValidLine returns the first line of head that is JSON after its header, or else head.
func findFirstValidLine(head []byte) []byte {
	for line := range bytes.Lines(head) {
		if message := getMessage(line); isValidJSON(message) {
			return message
		}
	}
	return head
}

// initCDNFields prepares for records that, unlike the lines of other logs, each name their own fields.
func (s *jsonSyntax) initCDNFields(format Format) {
	s.binder.aliases, s.isCloudFront = cloudflareAliases, format == CloudFront
	if s.isCloudFront {
		s.binder.aliases = cloudFrontAliases
	}
	s.fields = s.binder.listFields()
	for _, field := range []string{"date", "time", "cs-uri-stem", "cs-uri-query"} {
		if s.isCloudFront {
			s.addField(field)
		}
	}
}

// joinCloudFrontFields also reads "-" as NULL.
func (s *jsonSplitter) joinCloudFrontFields() {
	for index := range s.cells {
		if string(s.cells[index].text) == "-" {
			s.cells[index] = cell{}
		}
	}
	joiner := &s.joiner
	joiner.joinCells(s.cells)
	if joiner.dateTimeIndex >= 0 {
		s.hasCell[joiner.dateTimeIndex] = s.hasCell[joiner.dateIndex] && s.hasCell[joiner.timeIndex]
	}
	if joiner.targetIndex >= 0 {
		s.hasCell[joiner.targetIndex] = s.hasCell[joiner.stemIndex]
	}
}
