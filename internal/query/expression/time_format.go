package expression

import (
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/model/value"
)

// timeTemplate is a pattern of to_char. A number is padded with zeros, and a name with spaces, to width.
type timeTemplate struct {
	pattern string
	width   int
	// field is a field of extract. Without one, the text is that of layout in package time.
	field, layout string
}

// timeTemplates has each pattern before those that are a prefix of it. One with neither a field nor a layout is unsupported.
var timeTemplates = []timeTemplate{
	{"YYYY", 4, "year", ""}, {"YYY", 0, "", ""}, {"YY", 2, "", "06"}, {"Y", 0, "", ""}, {"IYYY", 4, "isoyear", ""}, {"IW", 2, "week", ""},
	{"IDDD", 0, "", ""}, {"ID", 1, "isodow", ""}, {"I", 0, "", ""}, {"Q", 1, "quarter", ""},
	{"MONTH", 9, "", "January"}, {"MON", 3, "", "Jan"}, {"MM", 2, "month", ""}, {"MI", 2, "minute", ""}, {"MS", 3, "", ".000"},
	{"DAY", 9, "", "Monday"}, {"DY", 3, "", "Mon"}, {"DDD", 3, "doy", ""}, {"DD", 2, "day", ""}, {"D", 1, "dow", ""},
	{"HH24", 2, "hour", ""}, {"HH12", 2, "", "3"}, {"HH", 2, "", "3"}, {"SSSS", 0, "", ""}, {"SS", 2, "", "5"}, {"US", 6, "", ".000000"},
	{"AM", 2, "", "PM"}, {"PM", 2, "", "PM"}, {"TZH", 0, "", ""}, {"TZM", 0, "", ""}, {"TZ", 0, "", "MST"},
	{"A.", 0, "", ""}, {"P.", 0, "", ""}, {"B.", 0, "", ""}, {"AD", 0, "", ""}, {"BC", 0, "", ""}, {"CC", 0, "", ""}, {"FF", 0, "", ""},
	{"FX", 0, "", ""}, {"J", 0, "", ""}, {"OF", 0, "", ""}, {"RM", 0, "", ""}, {"TH", 0, "", ""}, {"TM", 0, "", ""}, {"W", 0, "", ""},
}

// timePrinter returns one piece of a formatted time.
type timePrinter func(time.Time) string

func newTimeFormatter(site callSite) implementation {
	hasZone := site.Operands[0].Type == value.Timestamp
	compile := memoize(site, estimateTimeFormatBytes, func(format string) ([]timePrinter, error) { return compileTimeFormat(format, hasZone) })
	return func(arguments []Datum) (Datum, error) {
		printers, err := compile(arguments[1].Text)
		if err != nil || arguments[1].Text == "" {
			return Datum{}, err
		}
		var formatted strings.Builder
		moment := time.UnixMicro(arguments[0].Number).In(site.zone.GetLocation())
		for _, printPiece := range printers {
			formatted.WriteString(printPiece(moment))
		}
		return newText(formatted.String()), nil
	}
}

// formatToken is a pattern of a format, or without one a literal.
type formatToken struct {
	timeTemplate
	// text is the pattern as written, or the literal.
	text               string
	isPadded, isQuoted bool
}

func splitTimeFormat(format string) (tokens []formatToken) {
	for rest := format; rest != ""; {
		token := formatToken{isPadded: !strings.HasPrefix(rest, "FM") && !strings.HasPrefix(rest, "fm")}
		if !token.isPadded {
			rest = rest[2:]
		}
		_, size := utf8.DecodeRuneInString(rest)
		if template, found := findTimeTemplate(rest); found {
			token.timeTemplate, size = template, len(template.pattern)
		}
		switch token.text, rest = rest[:size], rest[size:]; {
		case token.text == `"`:
			token.text, rest = cutQuotedLiteral(rest)
			token.isQuoted = true
		case token.text == `\` && strings.HasPrefix(rest, `"`):
			token.text, rest = `"`, rest[1:]
		case token.pattern != "": // PostgreSQL reads this suffix, and ignores it.
			rest = strings.TrimPrefix(rest, "SP")
		}
		if token.text != "" {
			tokens = append(tokens, token)
		}
	}
	return tokens
}

// cutQuotedLiteral reads format up to its closing quote. A backslash escapes the next character.
func cutQuotedLiteral(format string) (literal, rest string) {
	var unescaped []byte
	for rest = format; rest != "" && rest[0] != '"'; rest = rest[1:] {
		if rest[0] == '\\' && len(rest) > 1 {
			rest = rest[1:]
		}
		unescaped = append(unescaped, rest[0])
	}
	return string(unescaped), strings.TrimPrefix(rest, `"`)
}

// startsWithDigit reports whether the token stands for a number, or is a literal that starts with a digit.
func (t formatToken) startsWithDigit() bool {
	if t.pattern != "" {
		return !t.isName() && t.pattern != "TZH"
	}
	return strings.TrimLeft(t.text, "0123456789") != t.text
}

func compileTimeFormat(format string, hasZone bool) (printers []timePrinter, _ error) {
	for _, token := range splitTimeFormat(format) {
		switch {
		case token.pattern == "":
			printers = append(printers, func(time.Time) string { return token.text })
		case token.field+token.layout == "":
			return nil, newUnsupportedError("the pattern %s in the to_char format %.80q is not supported", token.pattern, format)
		case hasZone || token.pattern != "TZ":
			printers = append(printers, token.newPrinter(token.text, token.isPadded))
		}
	}
	return printers, nil
}

// findTimeTemplate returns the template that text starts with: in uppercase, in lowercase or, for a name, capitalized.
func findTimeTemplate(text string) (timeTemplate, bool) {
	for _, template := range timeTemplates {
		pattern := template.pattern
		if strings.HasPrefix(text, pattern) || strings.HasPrefix(text, ToLower(pattern)) ||
			template.isName() && template.layout != "PM" && template.layout != "MST" && strings.HasPrefix(text, capitalizeWords(pattern)) {
			return template, true
		}
	}
	return timeTemplate{}, false
}

func (t timeTemplate) isName() bool { return t.layout >= "A" }

// newPrinter returns the printer of the template. spelling is its pattern as written, whose letter case a name takes.
func (t timeTemplate) newPrinter(spelling string, isPadded bool) timePrinter {
	if !isPadded {
		t.width = 0
	}
	return func(moment time.Time) string {
		text := strings.TrimPrefix(moment.Format(t.layout), ".")
		if t.layout == "MST" && strings.HasPrefix(text, "GMT") {
			text = "GMT" // The offset in the name of a fixed zone is no part of its abbreviation.
		}
		switch {
		case t.field != "":
			number, found := extractDateField(t.field, moment)
			if !found {
				number, _ = extractClockField(t.field, moment, false)
			}
			return fmt.Sprintf("%0*d", t.width, number+value.EncodeBoolean(t.field == "dow")) // Sunday is 1 here.
		case t.pattern == "YY":
			return fmt.Sprintf("%0*d", t.width, moment.Year()%100)
		case !t.isName():
			return fmt.Sprintf("%0*s", t.width, text)
		case spelling == t.pattern:
			text = toUpper(text)
		case spelling == ToLower(t.pattern):
			text = ToLower(text)
		}
		return fmt.Sprintf("%-*s", t.width, text)
	}
}
