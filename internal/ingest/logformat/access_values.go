package logformat

import (
	"bytes"
	"regexp"
	"strings"
)

// clientTextPattern matches the fields in which a client can put any text, separators included.
var clientTextPattern = regexp.MustCompile(`^(?:(?:http|cookie|arg|trailer|sent_http|upstream_http|upstream_cookie)_.*|` +
	`request|request_uri|request_body|request_filename|uri|document_uri|args|query_string|query_suffix|remote_user|` +
	`content_type|content_length|proxy_add_x_forwarded_for|ssl_server_name|ssl_tls_sni|ssl_client_[si]_dn)$`)

const hostHeaderField = "http_host"

// requestKind is an assumption about the request of a line, which restricts its values.
type requestKind uint8

const (
	// validRequest ends with a protocol version.
	validRequest requestKind = iota
	// invalidRequest has no protocol version, so the server has read no header.
	invalidRequest
	// invalidHost has a space in its Host header, so the server has refused it.
	invalidHost
	// escapedRequest and unescapedRequest are for lines that Apache and nginx do not write. Only the latter may contain quotes.
	escapedRequest
	unescapedRequest
)

// measureLongestValue returns an upper bound on the length of the field's value at the start of text.
func (f *layoutField) measureLongestValue(text []byte, kind requestKind) int {
	length := len(text)
	switch {
	case f.shape == requestShape && kind == unescapedRequest:
	case f.name == userField && bytes.HasPrefix(text, []byte(emptyUser)):
		return len(emptyUser)
	case f.shape == timeShape:
		const maxTimeLength = 128
		length = findClosingQuote(text[:min(length, maxTimeLength)])
	case f.isClientText || f.shape == textShape:
		length = findClosingQuote(text)
	case f.shape == numberShape:
		return min(length, max(1, countDigits(text)))
	default:
		if listLength := measureList(text); listLength >= 0 {
			length = listLength
		}
	}
	if tab := bytes.IndexByte(text[:length], '\t'); tab >= 0 && (kind != unescapedRequest || string(f.suffix) == "\t") {
		return tab
	}
	return length
}

// isPossibleValue reports whether a server could have logged text, which is within measureLongestValue, in the field.
func (f *layoutField) isPossibleValue(text []byte, kind requestKind) bool {
	switch {
	case kind == invalidHost && f.name == "status":
		return string(text) == "400"
	case kind == validRequest && f.name == hostHeaderField:
		return bytes.IndexByte(text, ' ') < 0
	case !f.isClientText:
		return f.fitsShape(text) && (kind >= escapedRequest || f.isServerValue(text))
	case kind >= escapedRequest:
		return true
	case f.shape == requestShape:
		return endsWithProtocol(text) == (kind != invalidRequest)
	case f.name == targetField:
		firstWord := getFirstWord(text)
		return len(firstWord) == len(text) || bytes.IndexByte(firstWord, '/') >= 0
	}
	return kind != invalidRequest || !strings.HasPrefix(f.name, "http_") || newLogCell(text).kind == nullCell
}

// isServerValue restricts the fields whose shape would let them absorb a separator.
func (f *layoutField) isServerValue(text []byte) bool {
	switch f.name {
	case localTimeField:
		return isCommonLogTime(text)
	case "msec", "time_iso8601", "request_time", "remote_addr", "server_addr", "server_name", "scheme", "upstream_cache_status", "ssl_protocol", "ssl_cipher":
		return !bytes.ContainsAny(text, "|;,")
	}
	return true
}

// countIrregularities returns 1 if text is a value of the field that no ordinary client sends, and otherwise 0.
func (f *layoutField) countIrregularities(text []byte) int {
	var isIrregular bool
	switch {
	case !f.isClientText:
	case f.shape == requestShape:
		isIrregular = bytes.Count(text, []byte(" ")) != 2 || !endsWithProtocol(text)
	case f.name == targetField || f.name == "uri" || f.name == userField:
		isIrregular = bytes.IndexByte(text, ' ') >= 0
	default:
		isIrregular = bytes.HasSuffix(text, []byte(",")) || (f.shape != textShape && !f.fitsShape(text))
	}
	if isIrregular {
		return 1
	}
	return 0
}

func endsWithProtocol(request []byte) bool {
	return bytes.HasSuffix(bytes.TrimRight(bytes.TrimRight(request, " "), "0123456789."), []byte(" HTTP/"))
}

func getFirstWord(text []byte) []byte {
	word, _, _ := bytes.Cut(text, []byte(" "))
	return word
}
