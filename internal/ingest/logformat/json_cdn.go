package logformat

import (
	"bytes"
	"slices"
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

// inferJSONFormat recognizes a CDN's log by the keys of the first JSON value of head.
func inferJSONFormat(head []byte) Format {
	if end := skipValue(head, 0); end >= 0 {
		head = head[:end]
	}
	hasAnyKey := func(keys ...string) bool {
		return slices.ContainsFunc(keys, func(key string) bool { return bytes.Contains(head, []byte(`"`+key+`"`)) })
	}
	switch {
	case hasAnyKey("EdgeStartTimestamp", "EdgeEndTimestamp", "EdgeResponseBytes", "ClientRequestURI"):
		return Cloudflare
	case hasAnyKey("cs-uri-stem", "sc-bytes"):
		return CloudFront
	}
	return NDJSON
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
