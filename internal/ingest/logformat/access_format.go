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
	secondsField      = "request_time"
	millisecondsField = "request_time_ms"
	microsecondsField = "request_time_us"
	// querySuffixField is %q, which is empty or begins with "?".
	querySuffixField = "query_suffix"
	bodySizeField    = "body_bytes_sent"
	hostHeaderField  = "http_host"
	// decodedTargetField is the name of $uri$is_args$args and %U%q until their grammar is chosen.
	decodedTargetField = "decoded_request_uri"
	// trailerField follows the size in a detected layout.
	trailerField = "rest_of_line"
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
	"b": bodySizeField, "B": bodySizeField, "O": "bytes_sent", "I": "request_length", "S": "bytes_transferred",
	"D": microsecondsField, "{us}T": microsecondsField, "{ms}T": millisecondsField, "T": secondsField, "{s}T": secondsField,
	"f": "request_filename", "H": "server_protocol", "k": "connection_requests", "l": identField, "L": "request_id",
	"m": "request_method", "p": "server_port", "{remote}p": "remote_port", "P": "pid", "q": querySuffixField, "r": requestField,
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
	// With these options, nginx writes nothing instead of "-".
	nginxEscapePattern = regexp.MustCompile(`^\s*log_format\s+\w+\s+escape=(?:json|none)`)
	formatUnescaper    = strings.NewReplacer(`\"`, `"`, `\'`, `'`, `\t`, "\t", `\\`, `\`)
	// The path and the query are adjacent in these spellings of the request target.
	targetReplacer = strings.NewReplacer("$uri$is_args$args", "${"+decodedTargetField+"}", "$uri$is_args$query_string", "${"+decodedTargetField+"}",
		"%U%q", "%{"+decodedTargetField+"}e")
)

// parseLayout compiles an nginx log_format string, an Apache LogFormat string or the name of a predefined format.
func parseLayout(format string) (*accessLayout, error) {
	if strings.ContainsRune(format, 0) { // The matcher reads the end of a line as NUL.
		return nil, newInputError("--log-format %s contains NUL", quoteExcerpt(format))
	}
	text := extractFormatString(strings.TrimSpace(cmp.Or(formatByName[format], format)))
	text = targetReplacer.Replace(formatUnescaper.Replace(text))
	layout := &accessLayout{source: format, hasEmptyValues: nginxEscapePattern.MatchString(format)}
	var err error
	if nginxVariablePattern.MatchString(text) {
		layout.addNginxFields(text)
	} else {
		err = layout.addApacheFields(text)
	}
	if err != nil {
		return nil, err
	}
	return layout, layout.assignGrammars()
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
		pattern, err := parseTimePattern(argument)
		l.fields = append(l.fields, layoutField{name: "time_part", directive: directive, pattern: pattern})
		return err
	case isKnown:
		l.fields = append(l.fields, layoutField{name: name, directive: directive})
	case takesName && argument != "":
		l.fields = append(l.fields, layoutField{name: fieldPrefix + normalizeName(argument), directive: directive})
	default:
		return newInputError("--log-format has the unknown Apache directive %q", directive)
	}
	return nil
}

// assignGrammars also verifies that the end of each field can be found.
func (l *accessLayout) assignGrammars() error {
	if len(l.fields) == 0 {
		return newInputError("--log-format %s has no nginx variable or Apache directive; in a shell, put it in single quotes", quoteExcerpt(l.source))
	}
	hasTabs := slices.ContainsFunc(l.fields, func(field layoutField) bool { return slices.Contains(field.suffix, '\t') })
	hasTimePattern := slices.ContainsFunc(l.fields, func(field layoutField) bool { return field.pattern != nil })
	preceding := l.prefix
	for index := range l.fields {
		field := &l.fields[index]
		field.isLast, field.excludesTabs = index == len(l.fields)-1, hasTabs
		if field.name == localTimeField && hasTimePattern {
			// The other directives may add a fraction of a second to %t, or lack its zone.
			field.pattern, _ = parseTimePattern(commonLogTimeFormat)
		} else if field.pattern != nil {
			field.pattern.noteFixedZone(string(field.suffix))
		}
		if !field.isLast && len(field.suffix) == 0 && field.pattern == nil && l.fields[index+1].name != trailerField {
			next := &l.fields[index+1]
			if field.endsAtPath = slices.Contains(targetFields, next.name); !field.endsAtPath {
				return newInputError("--log-format has no separator between %s and %s", field.directive, next.directive)
			}
		}
		field.assignGrammar(preceding)
		field.endsAtBound = !field.endsAtPath && (field.isExact || len(field.suffix) == 0 || strings.IndexByte(field.terminators, field.suffix[0]) >= 0)
		preceding = field.suffix
	}
	return nil
}

// assignGrammar takes the fixed text that precedes the field.
func (f *layoutField) assignGrammar(preceding []byte) {
	delimiter := getByte(f.suffix, 0)
	if f.isLast && len(f.suffix) == 0 && len(preceding) > 0 {
		delimiter = preceding[len(preceding)-1]
	}
	f.isClientText = clientTextPattern.MatchString(f.name)
	f.isQuoted = getByte(f.suffix, 0) == '"' || f.name == trailerField
	if f.pattern != nil {
		f.grammar = f.pattern.newGrammar()
		if alone := newDeclaredTime([]layoutField{*f}, f.pattern.isEnd); alone.findMissingDatePart() == "" && !alone.hasTimeOfDay() {
			f.name = "date"
		}
		return
	}
	if f.grammar = f.chooseGrammar(delimiter); !f.isClientText && strings.IndexByte("|;,", delimiter) >= 0 {
		f.separator = delimiter
	}
	if f.name == decodedTargetField {
		f.name, f.directive = targetField, map[byte]string{'$': "$request_uri", '%': "%U%q"}[f.directive[0]]
	}
}
