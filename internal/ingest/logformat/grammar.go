package logformat

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// grammar defines the values of one field of an access log. It has two levels, because a client can put any text in
// some fields. The matcher must consider all that a server can log, or a client could move another field's value.
// But if a line matches only because a field has an unexpected value, that value is more likely to include its neighbors.
type grammar struct {
	// description completes "expected" in an error message.
	description string
	// measure returns an upper bound on the length of the value at the start of text.
	measure func(text []byte) int
	// isPossible reports whether a server can log a value that is within that bound. If it is nil, it can log any.
	isPossible func(value []byte) bool
	// isExpected, if set, further restricts the values of at least one match of each line.
	isExpected func(value []byte) bool
	// terminators has bytes that cannot occur before that bound, unless they are escaped.
	terminators string
	// isExact is set if a value always reaches that bound.
	isExact bool
}

const (
	wordTerminators   = " \t\""
	numberTerminators = wordTerminators + "|;,]"
	// unescapedSeparators are the usual separators of fields that a server does not escape in values.
	unescapedSeparators = " |;,"
)

// The grammars of the values that the server chooses. Each allows "-", which is NULL, except for times.
var (
	// HAProxy logs the status -1 if there was no response, and "+" before a size with its option logasap.
	statusGrammar = grammar{terminators: numberTerminators, description: "a status of up to 3 digits", measure: measureNumber, isPossible: func(value []byte) bool {
		return string(value) == "-1" || (len(value) <= 3 && isInteger(value))
	}}
	integerGrammar = grammar{terminators: numberTerminators, description: "an integer", measure: measureNumber, isPossible: isInteger}
	decimalGrammar = grammar{terminators: numberTerminators, description: "a number", measure: measureNumber, isPossible: func(value []byte) bool {
		integer, fraction, _ := bytes.Cut(value, []byte("."))
		return string(value) == "-1" || (isInteger(integer) && countDigits(fraction) == len(fraction))
	}}
	unixTimeGrammar = grammar{terminators: numberTerminators, description: "a Unix time", measure: measureNumber, isPossible: func(value []byte) bool {
		const maxSecondsDigits = 10
		digitCount := countDigits(value)
		_, rest := parseFraction(value[digitCount:])
		return digitCount > 0 && len(rest) == 0 && (digitCount <= maxSecondsDigits || digitCount == len(value))
	}}
	commonLogTimeGrammar = newExactGrammar("a time such as 31/Jan/2024:23:59:59 +0100", measureCommonLogTime)
	isoTimeGrammar       = newExactGrammar("a time such as 2024-01-31T23:59:59+01:00", measureISOTime)
	addressGrammar       = grammar{description: "an address", measure: measureList, isPossible: isAddressList}
	hostGrammar          = grammar{description: "a host name", measure: measureWord, isPossible: isHost, terminators: wordTerminators}
	wordGrammar          = grammar{description: "a word", measure: measureWord, isPossible: isList, terminators: wordTerminators}
	// Before the free text of a user name, an empty ident would let any padding shift the fields into that name.
	identGrammar = grammar{description: "a word", measure: measureWord, terminators: wordTerminators, isPossible: func(value []byte) bool {
		return len(value) > 0 && isList(value)
	}}
	// listGrammar is words separated by ", " or " : ", as in X-Forwarded-For and nginx's upstream variables.
	listGrammar = grammar{description: "a word or a list", measure: measureList, isPossible: isList}
	textGrammar = grammar{description: "text without a quote", measure: findClosingQuote, terminators: `"`}
	// A value in brackets may contain a bracket, as an IPv6 address with a port does.
	bracketedGrammar = grammar{description: "text in one pair of brackets", measure: findClosingQuote, isExpected: func(value []byte) bool {
		return !bytes.Contains(value, []byte("] ")) && !bytes.Contains(value, []byte("]["))
	}}
)

// The grammars of the values that a client chooses, if they are not quoted. Servers escape only quotes and control characters in them.
var (
	clientWordGrammar = newClientGrammar("a word", func(value []byte) bool { return measureWord(value) == len(value) && isList(value) })
	clientListGrammar = newClientGrammar("a word or a list", func(value []byte) bool { return measureList(value) == len(value) && isList(value) })
	targetGrammar     = newClientGrammar("a URL without spaces", func(value []byte) bool { return measureWord(value) == len(value) && beginsLikeTarget(value) })
	// A path is logged after percent-decoding, so ordinary ones contain spaces.
	pathGrammar = newClientGrammar("a path that does not end with a separate number", func(value []byte) bool {
		space := bytes.LastIndexByte(value, ' ')
		return beginsLikeTarget(value) && (space < 0 || measureNumber(value[space+1:]) < len(value)-space-1)
	})
	requestGrammar = newClientGrammar("a request from its method to its protocol", func(value []byte) bool {
		if !endsWithProtocol(value) {
			return !bytes.Contains(value, []byte(" HTTP/"))
		}
		method, target, _ := splitRequest(value)
		return !bytes.ContainsAny(method.text, unescapedSeparators) && beginsLikeTarget(target.text)
	})
	userGrammar = grammar{description: "a user name", measure: func(text []byte) int {
		if bytes.HasPrefix(text, []byte(emptyUser)) {
			return len(emptyUser)
		}
		return findClosingQuote(text)
	}}
)

// trailerGrammar is the rest of a line after the size, in a detected layout. Its first field must be quoted,
// because with a further number after the request, any of the numbers could be the size.
var trailerGrammar = grammar{
	description: "a quoted field or nothing",
	measure:     func(text []byte) int { return len(text) },
	isPossible: func(value []byte) bool {
		value = trimLeadingSpaces(value)
		return len(value) == 0 || value[0] == '"'
	},
}

// emptyUser is what Apache logs if a client sends an empty user name.
const emptyUser = `""`

var grammarByField = map[string]grammar{
	"status": statusGrammar, "msec": unixTimeGrammar, localTimeField: commonLogTimeGrammar, "time_iso8601": isoTimeGrammar,
	bodySizeField: integerGrammar, "bytes_sent": integerGrammar, "request_length": integerGrammar, "bytes_transferred": integerGrammar,
	"server_port": integerGrammar, "remote_port": integerGrammar, "connection_requests": integerGrammar, "pid": integerGrammar,
	microsecondsField: integerGrammar, millisecondsField: decimalGrammar, secondsField: decimalGrammar,
	"remote_addr": addressGrammar, "realip_remote_addr": addressGrammar, "server_addr": addressGrammar,
	"host": hostGrammar, "server_name": hostGrammar,
	identField: identGrammar, "request_method": wordGrammar, "scheme": wordGrammar, "upstream_cache_status": wordGrammar,
	userField: userGrammar, trailerField: trailerGrammar,
}

var targetFields = []string{targetField, decodedTargetField, "uri"}

var clientGrammarByField = map[string]grammar{
	requestField: requestGrammar, targetField: targetGrammar, decodedTargetField: pathGrammar, "uri": pathGrammar, "document_uri": pathGrammar,
	hostHeaderField: clientWordGrammar, userAgentField: textGrammar, "http_cookie": textGrammar,
}

// clientTextPattern matches the fields in which a client can put any text, separators included.
var clientTextPattern = regexp.MustCompile(`^(?:(?:http|cookie|arg|trailer|sent_http|upstream_http|upstream_cookie)_.*|` +
	`request|(?:decoded_)?request_uri|request_body|request_filename|uri|document_uri|args|query_string|query_suffix|remote_user|` +
	`content_type|content_length|proxy_add_x_forwarded_for|ssl_server_name|ssl_tls_sni|ssl_client_[si]_dn)$`)

// chooseGrammar takes the byte that delimits the field: the next one or, at the end of the line, the previous one.
func (f *layoutField) chooseGrammar(delimiter byte) grammar {
	if known, isKnown := grammarByField[f.name]; isKnown {
		return known
	}
	switch known, isKnown := clientGrammarByField[f.name]; {
	case f.name == requestField && !f.isQuoted && delimiter != '\t':
		return requestGrammar
	case delimiter == '|' && slices.Contains(targetFields, f.name):
		return newClientGrammar("a URL", beginsLikeTarget)
	case delimiter == ']' && !f.isClientText:
		return bracketedGrammar
	case strings.IndexByte("\"\t|]", delimiter) >= 0:
		return textGrammar
	case isKnown:
		return known
	case f.isClientText:
		return clientListGrammar
	}
	return listGrammar
}

// newExactGrammar takes a function that returns the length of the only value at the start of a text, or 0.
func newExactGrammar(description string, measure func(text []byte) int) grammar {
	return grammar{description: description, measure: measure, isPossible: func(value []byte) bool { return len(value) > 0 }, isExact: true}
}

func newClientGrammar(description string, isExpected func(value []byte) bool) grammar {
	return grammar{description: description, measure: findClosingQuote, isExpected: isExpected}
}

func measureNumber(text []byte) int {
	length := 0
	if len(text) > 0 && (text[0] == '-' || text[0] == '+') {
		length++
	}
	for length < len(text) && (text[length]-'0' <= 9 || text[length] == '.') {
		length++
	}
	return length
}

func isInteger(value []byte) bool {
	if len(value) > 1 && value[0] == '+' {
		value = value[1:]
	}
	return (len(value) > 0 && countDigits(value) == len(value)) || string(value) == "-"
}

// measureWord returns the offset of the first space, control character or unescaped quote, or len(text).
func measureWord(text []byte) int {
	for offset, character := range text {
		if character <= '"' && (character <= ' ' || (character == '"' && !isEscapedQuote(text, offset))) {
			return offset
		}
	}
	return len(text)
}

func measureList(text []byte) int {
	for length := 0; ; {
		wordLength := measureWord(text[length:])
		switch length += wordLength; {
		case wordLength > 0 && text[length-1] == ',' && getByte(text, length) == ' ':
			length++
		case bytes.HasPrefix(text[length:], []byte(" : ")):
			length += len(" : ")
		default:
			return length
		}
	}
}

// isList reports whether value, which is within measureList, does not end in the middle of a list.
func isList(value []byte) bool {
	last := len(value) - 1
	return last < 0 || (value[last] != ',' && value[last] != ' ' && (value[last] != ':' || (last > 0 && value[last-1] != ' ')))
}

// beginsLikeTarget is false if a separator precedes the first slash, as after another field.
func beginsLikeTarget(value []byte) bool {
	beforePath, _, hasSlash := bytes.Cut(value, []byte("/"))
	return !hasSlash || !bytes.ContainsAny(beforePath, unescapedSeparators)
}

// isAddressList also accepts host names, which Apache logs after a reverse lookup, masked addresses, and the empty one of a Unix socket.
func isAddressList(value []byte) bool {
	return (len(value) == 0 || countDigits(value) < len(value)) && isList(value) && !hasColonPrefix(value) && !slices.ContainsFunc(value, func(character byte) bool {
		return !isAlphanumeric(character) && character != '.' && strings.IndexByte(":-_%*[]/, ", character) < 0
	})
}

// hasColonPrefix reports whether the first word of value joins a name to an address, as grep does with the name of a file.
// In an address, a colon precedes the port, or follows a group of an IPv6 address or the word "unix".
func hasColonPrefix(value []byte) bool {
	const maxGroupLength = 4
	name, rest, hasColon := bytes.Cut(value, []byte(":"))
	if !hasColon || bytes.ContainsAny(name, ", ") {
		return false
	}
	// An anonymizer may have masked the digits of a group. An IPv6 address has a further group before any embedded IPv4 address.
	name = bytes.TrimPrefix(name, []byte("["))
	secondGroup, _, hasThirdGroup := bytes.Cut(getFirstWord(rest), []byte(":"))
	isGroup := len(name) <= maxGroupLength && len(bytes.Trim(name, "0123456789abcdefABCDEFxX*")) == 0
	if string(name) == "unix" || (isGroup && hasThirdGroup && bytes.IndexByte(secondGroup, '.') < 0) {
		return false
	}
	afterPort := getByte(rest, countDigits(rest))
	return afterPort != 0 && afterPort != ',' && afterPort != ' '
}

// isHost allows all punctuation that nginx passes from the Host header to $host, and a server name that is a regular expression.
func isHost(value []byte) bool {
	name, port, hasColon := bytes.Cut(value, []byte(":"))
	switch {
	case len(value) > 0 && value[0] == '~':
		return true
	case string(value) == ":" || bytes.IndexByte(value, '/') >= 0:
		return false
	case !hasColon || countDigits(port) == len(port):
		return true
	}
	isIPv6Address := len(bytes.Trim(value, "0123456789abcdefABCDEF:.")) == 0 && (bytes.Contains(value, []byte("::")) || bytes.Count(value, []byte(":")) >= 7)
	return isIPv6Address || bytes.HasPrefix(name, []byte("["))
}

func isAlphanumeric(character byte) bool { return character-'0' <= 9 || character|0x20-'a' < 26 }

// measureCommonLogTime allows a fraction of a second.
func measureCommonLogTime(text []byte) int {
	if len(text) < commonLogTimeLength || !isCommonLogTime(text[:commonLogTimeLength]) {
		return 0
	}
	_, zone := parseFraction(text[len("02/Jan/2006:15:04:05"):])
	if len(zone) < len(" -0700") || zone[0] != ' ' || (zone[1] != '+' && zone[1] != '-') || countDigits(zone[2:]) < len("0700") {
		return 0
	}
	return len(text) - len(zone) + len(" -0700")
}

// measureISOTime allows a fraction of a second, and a time without a zone.
func measureISOTime(text []byte) int {
	const secondsEnd = len("2006-01-02T15:04:05")
	if len(text) < secondsEnd || text[4] != '-' || text[7] != '-' || text[10] != 'T' || text[13] != ':' || text[16] != ':' || countDigits(text) != 4 {
		return 0
	}
	zone := text[secondsEnd:]
	if getByte(zone, 0) == '.' {
		_, zone = parseFraction(zone)
	}
	return len(text) - len(zone) + measureZoneOffset(zone)
}

// measureZoneOffset returns the length of the Z, +01, +0100 or +01:00 at the start of text, or 0.
func measureZoneOffset(text []byte) int {
	switch sign := getByte(text, 0); {
	case sign == 'Z':
		return 1
	case (sign != '+' && sign != '-') || countDigits(text[1:]) < 2:
		return 0
	case countDigits(text[1:]) >= 4:
		return len("+0100")
	case getByte(text, 3) == ':' && countDigits(text[4:]) >= 2:
		return len("+01:00")
	}
	return len("+01")
}

// findClosingQuote returns the offset of the first quote that is not escaped, or len(text).
func findClosingQuote(text []byte) int {
	for offset := 0; ; offset++ {
		quote := bytes.IndexByte(text[offset:], '"')
		if quote < 0 {
			return len(text)
		}
		if offset += quote; !isEscapedQuote(text, offset) {
			return offset
		}
	}
}

func isEscapedQuote(text []byte, quote int) bool {
	backslashCount := 0
	for backslashCount < quote && text[quote-backslashCount-1] == '\\' {
		backslashCount++
	}
	return backslashCount%2 == 1
}

func endsWithProtocol(request []byte) bool {
	return bytes.HasSuffix(bytes.TrimRight(bytes.TrimRight(request, " "), "0123456789."), []byte(" HTTP/"))
}

// trimOuterSpaces and its two parts are inlined, unlike bytes.Trim, which matters for the several calls per line.
func trimOuterSpaces(text []byte) []byte { return trimTrailingSpaces(trimLeadingSpaces(text)) }

func trimTrailingSpaces(text []byte) []byte {
	for len(text) > 0 && text[len(text)-1] == ' ' {
		text = text[:len(text)-1]
	}
	return text
}

func trimLeadingSpaces(text []byte) []byte {
	for len(text) > 0 && text[0] == ' ' {
		text = text[1:]
	}
	return text
}
