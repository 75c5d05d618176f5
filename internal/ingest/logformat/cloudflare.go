package logformat

import "bytes"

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

// isCloudflareLog reports whether the first JSON value of head has one of Cloudflare's time fields.
func isCloudflareLog(head []byte) bool {
	if end := skipValue(head, 0); end >= 0 {
		head = head[:end]
	}
	return bytes.Contains(head, []byte(`"EdgeStartTimestamp"`)) || bytes.Contains(head, []byte(`"EdgeEndTimestamp"`))
}
