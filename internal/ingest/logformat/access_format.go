package logformat

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// The fields of an access log have the names of nginx's variables, also if an Apache directive declares them.
const (
	requestField      = "request"
	targetField       = "request_uri"
	refererField      = "http_referer"
	userAgentField    = "http_user_agent"
	userField         = "remote_user"
	identField        = "remote_ident"
	localTimeField    = "time_local"
	customTimeField   = "time_custom"
	microsecondsField = "request_time_us"
)

const commonFormat = `%h %l %u %t "%r" %>s %b`

// formatByName holds the formats that nginx and Apache's default configuration define.
var formatByName = map[string]string{
	"common":         commonFormat,
	"combined":       commonFormat + ` "%{Referer}i" "%{User-Agent}i"`,
	"vhost_combined": "%v:%p " + commonFormat + ` "%{Referer}i" "%{User-Agent}i"`,
}

// fieldByDirective translates the directives of Apache's mod_log_config, mod_logio and mod_ssl.
var fieldByDirective = map[string]string{
	"a": "remote_addr", "h": "remote_addr", "{c}a": "realip_remote_addr", "{c}h": "realip_remote_addr", "A": "server_addr",
	"b": "body_bytes_sent", "B": "body_bytes_sent", "O": "bytes_sent", "I": "request_length", "S": "bytes_transferred",
	"D": microsecondsField, "{us}T": microsecondsField, "{ms}T": "request_time_ms", "T": "request_time", "{s}T": "request_time",
	"f": "request_filename", "H": "server_protocol", "k": "connection_requests", "l": identField, "L": "request_id",
	"m": "request_method", "p": "server_port", "{remote}p": "remote_port", "P": "pid", "q": "query_suffix", "r": requestField,
	"R": "handler", "s": "status", "u": userField, "U": "uri", "v": "server_name", "V": "host", "X": "connection_status",
	"^FB": "first_byte_time_us",
}

// fieldPrefixByDirective translates the directives whose argument names a header, a cookie or a variable.
var fieldPrefixByDirective = map[string]string{
	"i": "http_", "o": "sent_http_", "C": "cookie_", "e": "", "n": "", "x": "", "V": "", "p": "port_", "P": "", "^ti": "trailer_", "^to": "sent_trailer_",
}

var (
	nginxVariablePattern   = regexp.MustCompile(`\$(?:\{(\w+)\}|(\w+))`)
	apacheDirectivePattern = regexp.MustCompile(`%[<>!,\d]*(\{[^}]*\})?[<>]?(\^\w\w|.?)`)
	// A format may be pasted from a configuration file, with its keyword, its name and its quotes.
	nginxStatementPattern  = regexp.MustCompile(`(?s)^(?:log_format\s+\w+\s+(?:escape=\w+\s+)?(['"].*['"])|('.*'))\s*;?$`)
	nginxStringPattern     = regexp.MustCompile(`'((?:[^'\\]|\\.)*)'|"((?:[^"\\]|\\.)*)"`)
	apacheStatementPattern = regexp.MustCompile(`^LogFormat\s+"(.*)"\s*[\w-]*$`)
	timeOfDayPattern       = regexp.MustCompile(`%[HIRTXcrs]|sec\}`)
	formatUnescaper        = strings.NewReplacer(`\"`, `"`, `\'`, `'`, `\t`, "\t", `\\`, `\`)
	// The path and the query are adjacent in these spellings of the request target.
	targetReplacer = strings.NewReplacer("$uri$is_args$args", "$request_uri", "$uri$is_args$query_string", "$request_uri", "%U%q", "%{request_uri}e")
)

// parseLayout compiles an nginx log_format string, an Apache LogFormat string or the name of a predefined format.
func parseLayout(format string) (*accessLayout, error) {
	text := extractFormatString(strings.TrimSpace(cmp.Or(formatByName[format], format)))
	text = targetReplacer.Replace(formatUnescaper.Replace(text))
	layout := &accessLayout{source: format}
	var err error
	if nginxVariablePattern.MatchString(text) {
		layout.addNginxFields(text)
	} else {
		err = layout.addApacheFields(text)
	}
	if err = cmp.Or(err, layout.assignShapes()); err != nil {
		return nil, err
	}
	return layout, nil
}

func extractFormatString(statement string) string {
	if match := apacheStatementPattern.FindStringSubmatch(statement); match != nil {
		return match[1]
	}
	match := nginxStatementPattern.FindStringSubmatch(statement)
	if match == nil {
		return statement
	}
	var text strings.Builder
	for _, part := range nginxStringPattern.FindAllStringSubmatch(match[1]+match[2], -1) {
		text.WriteString(part[1] + part[2])
	}
	return text.String()
}

func (l *accessLayout) addLiteral(text string) {
	if len(l.fields) == 0 {
		l.prefix = append(l.prefix, text...)
	} else {
		last := &l.fields[len(l.fields)-1]
		last.suffix = append(last.suffix, text...)
	}
}

func (l *accessLayout) addNginxFields(text string) {
	offset := 0
	for _, bounds := range nginxVariablePattern.FindAllStringIndex(text, -1) {
		l.addLiteral(text[offset:bounds[0]])
		directive := text[bounds[0]:bounds[1]]
		l.fields = append(l.fields, layoutField{name: strings.ToLower(strings.Trim(directive, "${}")), directive: directive})
		offset = bounds[1]
	}
	l.addLiteral(text[offset:])
}

func (l *accessLayout) addApacheFields(text string) error {
	offset := 0
	for _, bounds := range apacheDirectivePattern.FindAllStringIndex(text, -1) {
		l.addLiteral(text[offset:bounds[0]])
		offset = bounds[1]
		if err := l.addApacheField(text[bounds[0]:bounds[1]]); err != nil {
			return err
		}
	}
	l.addLiteral(text[offset:])
	return nil
}

func (l *accessLayout) addApacheField(directive string) error {
	match := apacheDirectivePattern.FindStringSubmatch(directive)
	argument, letter := strings.Trim(match[1], "{}"), match[2]
	name, isKnown := fieldByDirective[match[1]+letter]
	fieldPrefix, takesName := fieldPrefixByDirective[letter]
	switch {
	case letter == "%":
		l.addLiteral("%")
	case letter == "t" && argument == "":
		l.addLiteral("[")
		l.fields = append(l.fields, layoutField{name: localTimeField, directive: directive, suffix: []byte("]")})
	case letter == "t":
		l.addCustomTime(directive, argument)
	case isKnown:
		l.fields = append(l.fields, layoutField{name: name, directive: directive})
	case takesName && argument != "":
		l.fields = append(l.fields, layoutField{name: fieldPrefix + normalizeName(argument), directive: directive})
	default:
		return newInputError("--log-format has the unknown Apache directive %q", directive)
	}
	return nil
}

// addCustomTime joins consecutive time directives, with which Apache writes one time with a fraction of a second.
func (l *accessLayout) addCustomTime(directive, strftimeFormat string) {
	strftimeFormat = strings.TrimPrefix(strings.TrimPrefix(strftimeFormat, "begin:"), "end:")
	unbracketed := strings.TrimPrefix(strftimeFormat, "[")
	l.addLiteral(strftimeFormat[:len(strftimeFormat)-len(unbracketed)])
	last := len(l.fields) - 1
	if last < 0 || l.fields[last].name != customTimeField || !slices.Contains([]string{"", " ", ".", "T"}, string(l.fields[last].suffix)) {
		l.fields, last = append(l.fields, layoutField{name: customTimeField}), last+1
	}
	field := &l.fields[last]
	field.directive += string(field.suffix) + directive
	field.spaceCount += strings.Count(string(field.suffix)+strftimeFormat, " ")
	field.suffix = []byte(unbracketed[len(strings.TrimSuffix(unbracketed, "]")):])
}

// assignShapes also verifies that the end of each field can be found.
func (l *accessLayout) assignShapes() error {
	if len(l.fields) == 0 {
		return newInputError("--log-format %s has no nginx variable or Apache directive; in a shell, put it in single quotes", quoteExcerpt(l.source))
	}
	for index := range l.fields {
		field := &l.fields[index]
		if index+1 < len(l.fields) && len(field.suffix) == 0 && l.fields[index+1].name != targetField && l.fields[index+1].name != "uri" {
			return newInputError("--log-format has no separator between %s and %s", field.directive, l.fields[index+1].directive)
		}
		if field.name == customTimeField && !timeOfDayPattern.MatchString(field.directive) {
			field.name = "date"
		}
		if field.name == localTimeField {
			field.spaceCount = 1
		}
		field.shape, field.isClientText = field.chooseShape(), clientTextPattern.MatchString(field.name)
	}
	return nil
}

func (f *layoutField) chooseShape() fieldShape {
	switch f.name {
	case "status", "body_bytes_sent", "bytes_sent", "request_length", "server_port", "remote_port", microsecondsField:
		return numberShape
	case localTimeField, customTimeField, "date":
		return timeShape
	case requestField:
		return requestShape
	case userField, targetField, "uri", userAgentField, "http_cookie":
		return textShape
	}
	switch {
	case len(f.suffix) > 0 && strings.ContainsRune("\"\t|]", rune(f.suffix[0])):
		return textShape
	case slices.Contains(hostFields, f.name):
		return wordShape
	}
	return listShape
}
