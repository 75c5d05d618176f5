package logformat

import (
	"bytes"
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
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

// requiredColumn is a column for which each record of a CDN's JSON log must have a field.
type requiredColumn struct {
	column      schema.Column
	cellIndexes []int
}

// initCDNFields prepares for records that, unlike the lines of other logs, each name their own fields.
func (s *jsonSyntax) initCDNFields(format Format) {
	s.binder.aliases, s.isCloudFront = cloudflareAliases, format == CloudFront
	if s.isCloudFront {
		s.binder.aliases = cloudFrontAliases
	}
	s.fields = s.binder.listFields()
	for _, field := range []string{"date", "time", "cs-uri-stem", "cs-uri-query"} {
		if s.isCloudFront && findName(s.fields, field) < 0 {
			s.fields = append(s.fields, field)
		}
	}
	for _, column := range s.binder.listRequiredColumns() {
		required := requiredColumn{column: column}
		for _, field := range s.binder.listColumnFields(column) {
			required.cellIndexes = append(required.cellIndexes, slices.Index(s.fields, field))
		}
		s.requiredColumns = append(s.requiredColumns, required)
	}
}

// finishCDNRecord computes the joined fields, and verifies that the record has the required ones.
func (s *jsonSplitter) finishCDNRecord() error {
	if joiner := &s.joiner; s.isCloudFront {
		for index := range s.cells {
			if string(s.cells[index].text) == "-" {
				s.cells[index] = cell{}
			}
		}
		joiner.joinCells(s.cells)
		if joiner.dateTimeIndex >= 0 {
			s.hasCell[joiner.dateTimeIndex] = s.hasCell[joiner.dateIndex] && s.hasCell[joiner.timeIndex]
		}
		if joiner.targetIndex >= 0 {
			s.hasCell[joiner.targetIndex] = s.hasCell[joiner.stemIndex]
		}
	}
	for _, required := range s.requiredColumns {
		if !slices.ContainsFunc(required.cellIndexes, func(index int) bool { return s.hasCell[index] }) {
			return newRecordError("the record %s", s.binder.describeMissingField(required.column))
		}
	}
	return nil
}
