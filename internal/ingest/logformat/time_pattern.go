package logformat

import (
	"bytes"
	"cmp"
	"regexp"
	"strings"
	"time"
)

// timePattern is the argument of one of Apache's %{FORMAT}t directives: a strftime format or a keyword.
type timePattern struct {
	elements []timeElement
	// isEnd is set for the end of the request. The patterns with the same isEnd together give one time.
	isEnd bool
	// fixedZone is a zone that the format has as fixed text, within the pattern or directly after it.
	fixedZone []byte
}

// timeElement is one conversion of a pattern, or fixed text.
type timeElement struct {
	component timeComponent
	// width is the number of digits, or 0 for any number. isWidthOptional allows fewer, also after spaces.
	width           int
	isWidthOptional bool
	// names has the spellings of the values from 1 on, for a component that is a word.
	names   []string
	literal string
}

type timeComponent uint8

const (
	// noComponent is fixed text, or a conversion that the other components imply, such as the weekday.
	noComponent timeComponent = iota
	yearComponent
	centuryComponent
	yearOfCenturyComponent
	monthComponent
	dayComponent
	dayOfYearComponent
	hourComponent
	hourOfHalfDayComponent
	halfDayComponent
	minuteComponent
	secondComponent
	fractionComponent
	unixSecondsComponent
	unixMillisecondsComponent
	unixMicrosecondsComponent
	offsetComponent
	zoneNameComponent
	timeComponentCount
)

var (
	monthNameElement   = timeElement{component: monthComponent, names: strings.Fields("january february march april may june july august september october november december")}
	weekdayNameElement = timeElement{names: strings.Fields("monday tuesday wednesday thursday friday saturday sunday")}
	halfDayElement     = timeElement{component: halfDayComponent, names: []string{"am", "pm"}}
)

// elementByConversion has the conversions of strftime in the C locale, and the fractions that other programs add to them.
var elementByConversion = map[string]timeElement{
	"Y": {component: yearComponent, width: 4}, "C": {component: centuryComponent, width: 2}, "y": {component: yearOfCenturyComponent, width: 2},
	"m": {component: monthComponent, width: 2}, "b": monthNameElement, "h": monthNameElement, "B": monthNameElement,
	"d": {component: dayComponent, width: 2}, "e": {component: dayComponent, width: 2, isWidthOptional: true}, "j": {component: dayOfYearComponent, width: 3},
	"H": {component: hourComponent, width: 2}, "k": {component: hourComponent, width: 2, isWidthOptional: true},
	"I": {component: hourOfHalfDayComponent, width: 2}, "l": {component: hourOfHalfDayComponent, width: 2, isWidthOptional: true},
	"p": halfDayElement, "P": halfDayElement, "M": {component: minuteComponent, width: 2}, "S": {component: secondComponent, width: 2},
	"f": {component: fractionComponent}, "N": {component: fractionComponent}, "L": {component: fractionComponent, width: 3},
	"s": {component: unixSecondsComponent, width: 10, isWidthOptional: true}, "z": {component: offsetComponent}, "Z": {component: zoneNameComponent},
	"a": weekdayNameElement, "A": weekdayNameElement, "u": {width: 1}, "w": {width: 1},
	"U": {width: 2}, "V": {width: 2}, "W": {width: 2}, "g": {width: 2}, "G": {width: 4}, "t": {literal: "\t"}, "%": {literal: "%"},
}

var formatByConversion = map[string]string{
	"F": "%Y-%m-%d", "D": "%m/%d/%y", "x": "%m/%d/%y", "T": "%H:%M:%S", "X": "%H:%M:%S", "R": "%H:%M", "r": "%I:%M:%S %p", "c": "%a %b %e %H:%M:%S %Y",
}

var elementByKeyword = map[string]timeElement{
	"sec":       elementByConversion["s"],
	"msec":      {component: unixMillisecondsComponent, width: 13, isWidthOptional: true},
	"usec":      {component: unixMicrosecondsComponent, width: 16, isWidthOptional: true},
	"msec_frac": {component: fractionComponent, width: 3}, "usec_frac": {component: fractionComponent, width: 6},
}

const commonLogTimeFormat = "%d/%b/%Y:%H:%M:%S %z"

var (
	conversionPattern = regexp.MustCompile(`%([-_0^#:]*)\d*[EO]?(.?)|[^%]+`)
	// fixedZonePattern finds a zone at the start of fixed text, as in %FT%TZ, %FT%R:00.000+09:00 or "%F %T (GMT+09)".
	fixedZonePattern = regexp.MustCompile(`^(?:[:.,]0+)*[ (\[]*(?:(?:UTC|GMT)?([-+]\d\d?(?::?\d\d)?)|(Z|UTC|GMT))\b`)
	// zoneAbbreviationPattern applies only within a pattern. After it, such a word may be any label.
	zoneAbbreviationPattern = regexp.MustCompile(`\b[A-Z]{3,5}\b`)
)

func parseTimePattern(argument string) (*timePattern, error) {
	moment, format, _ := strings.Cut(argument, ":")
	if moment != "begin" && moment != "end" {
		format = argument
	}
	pattern := &timePattern{isEnd: moment == "end"}
	if element, isKeyword := elementByKeyword[format]; isKeyword {
		pattern.elements = []timeElement{element}
		return pattern, nil
	}
	return pattern, pattern.addFormat(cmp.Or(format, "["+commonLogTimeFormat+"]"))
}

func (p *timePattern) addFormat(format string) error {
	for _, match := range conversionPattern.FindAllStringSubmatch(format, -1) {
		element, isKnown := elementByConversion[match[2]]
		switch expansion := formatByConversion[match[2]]; {
		case match[0][0] != '%':
			p.addLiteral(match[0])
		case expansion != "":
			_ = p.addFormat(expansion) // An expansion has only known conversions.
		case !isKnown:
			return newInputError("--log-format has the unknown time conversion %q", match[0])
		default:
			element.isWidthOptional = element.isWidthOptional || strings.ContainsAny(match[1], "-_")
			p.elements = append(p.elements, element)
		}
	}
	return nil
}

func (p *timePattern) addLiteral(text string) {
	if p.noteFixedZone(text); p.fixedZone == nil {
		p.fixedZone = zoneAbbreviationPattern.Find([]byte(text))
	}
	p.elements = append(p.elements, timeElement{literal: text})
}

// noteFixedZone takes the fixed text that follows the last element. Directly after a part of a date, a hyphen is a separator and no sign.
func (p *timePattern) noteFixedZone(text string) {
	followsDate := len(p.elements) > 0 && p.elements[len(p.elements)-1].component < hourComponent
	if match := fixedZonePattern.FindStringSubmatch(text); match != nil && (!followsDate || text[0] != '-') {
		p.fixedZone = []byte(match[1] + match[2])
	}
}

// timeParts holds the text of each component of one time, or nil.
type timeParts [timeComponentCount][]byte

// scanValue returns the length of the value at the start of text, or 0 if there is none.
// If parts is not nil, it receives the components that it lacks, and the more precise fraction.
func (p *timePattern) scanValue(text []byte, parts *timeParts) int {
	rest := text
	for index := range p.elements {
		element := &p.elements[index]
		if element.isWidthOptional {
			rest = trimLeadingSpaces(rest)
		}
		length := element.measureValue(rest)
		if length == 0 {
			return 0
		}
		if component := element.component; parts != nil && (parts[component] == nil || (component == fractionComponent && length > len(parts[component]))) {
			parts[component] = rest[:length]
		}
		rest = rest[length:]
	}
	if parts != nil && parts[zoneNameComponent] == nil {
		parts[zoneNameComponent] = p.fixedZone
	}
	return len(text) - len(rest)
}

func (e *timeElement) measureValue(text []byte) int {
	switch digitCount := countDigits(text); {
	case e.literal != "":
		return max(0, measureSeparator(text, []byte(e.literal), false))
	case e.names != nil:
		_, length := e.findName(text)
		return length
	case e.component == offsetComponent:
		return measureZoneOffset(text)
	case e.component == zoneNameComponent:
		return max(measureZoneOffset(text), len(text)-len(bytes.TrimLeft(text, "ABCDEFGHIJKLMNOPQRSTUVWXYZ")))
	case e.width > 0 && digitCount >= e.width:
		return e.width
	case e.width == 0 || e.isWidthOptional:
		return digitCount
	}
	return 0
}

// findName returns the number of the name, or of its first three letters, at the start of text, and its length there.
func (e *timeElement) findName(text []byte) (number int64, length int) {
	for index, name := range e.names {
		for _, length := range [...]int{len(name), min(len(name), 3)} {
			if len(text) >= length && text[0]|0x20 == name[0] && strings.EqualFold(string(text[:length]), name[:length]) {
				return int64(index + 1), length
			}
		}
	}
	return 0, 0
}

// declaredTime is the time that several fields of a layout give together.
type declaredTime struct {
	// fieldIndexes lists the fields whose patterns have the same isEnd.
	fieldIndexes []int
	// otherFieldIndexes lists the fields of the request's other time. A server writes both times in one zone.
	otherFieldIndexes []int
	has               [timeComponentCount]bool
}

func newDeclaredTime(fields []layoutField, isEnd bool) *declaredTime {
	declared := &declaredTime{}
	for index, field := range fields {
		if field.pattern != nil && field.pattern.isEnd == isEnd {
			declared.fieldIndexes = append(declared.fieldIndexes, index)
			for _, element := range field.pattern.elements {
				declared.has[element.component] = true
			}
		} else if field.pattern != nil {
			declared.otherFieldIndexes = append(declared.otherFieldIndexes, index)
		}
	}
	return declared
}

func (d *declaredTime) isUnixTime() bool {
	return d.has[unixSecondsComponent] || d.has[unixMillisecondsComponent] || d.has[unixMicrosecondsComponent]
}

// findMissingDatePart returns what the patterns lack for a date, or "".
func (d *declaredTime) findMissingDatePart() string {
	switch {
	case d.isUnixTime():
	case !d.has[yearComponent] && !d.has[yearOfCenturyComponent]:
		return "year"
	case !d.has[dayOfYearComponent] && (!d.has[monthComponent] || !d.has[dayComponent]):
		return "month and day"
	case d.has[hourOfHalfDayComponent] && !d.has[halfDayComponent] && !d.has[hourComponent]:
		return "AM or PM (%p)"
	}
	return ""
}

func (d *declaredTime) hasTimeOfDay() bool {
	return d.isUnixTime() || (d.hasHour() && d.has[minuteComponent])
}

func (d *declaredTime) hasHour() bool { return d.has[hourComponent] || d.has[hourOfHalfDayComponent] }

// isWholeHour reports whether the hour is the least significant component.
func (d *declaredTime) isWholeHour() bool {
	return d.hasHour() && !d.hasTimeOfDay() && !d.has[secondComponent] && !d.has[fractionComponent]
}

// appendTime appends the time of a line in the notation of RFC 3339, with a zone only if the line
// has one. The ranges of the components, and the zone, are checked when that text is converted.
func (d *declaredTime) appendTime(buffer []byte, fields []layoutField, cells []cell) []byte {
	parts := scanTimeParts(d.fieldIndexes, fields, cells)
	if parts[offsetComponent] == nil && parts[zoneNameComponent] == nil {
		other := scanTimeParts(d.otherFieldIndexes, fields, cells)
		parts[offsetComponent], parts[zoneNameComponent] = other[offsetComponent], other[zoneNameComponent]
	}
	fraction, zone := parts[fractionComponent], parts[offsetComponent]
	if d.isUnixTime() {
		microseconds := max(parts.getNumber(unixSecondsComponent)*microsPerSecond, parts.getNumber(unixMillisecondsComponent)*1000, parts.getNumber(unixMicrosecondsComponent))
		if fraction == nil || d.has[unixMicrosecondsComponent] {
			return time.UnixMicro(microseconds).UTC().AppendFormat(buffer, time.RFC3339Nano)
		}
		buffer, zone = time.UnixMicro(microseconds).UTC().AppendFormat(buffer, "2006-01-02T15:04:05"), []byte("Z")
	} else {
		buffer = parts.appendCivilTime(buffer)
	}
	if fraction != nil {
		buffer = append(append(buffer, '.'), fraction...)
	}
	if zone == nil && parts[zoneNameComponent] != nil {
		return append(append(buffer, ' '), parts[zoneNameComponent]...)
	}
	return append(buffer, zone...)
}

func scanTimeParts(fieldIndexes []int, fields []layoutField, cells []cell) (parts timeParts) {
	for _, index := range fieldIndexes {
		fields[index].pattern.scanValue(cells[index].text, &parts)
	}
	return parts
}

// getNumber returns 0 for an absent component.
func (p *timeParts) getNumber(component timeComponent) int64 {
	return max(0, parseDigits(p[component]))
}

func (p *timeParts) appendCivilTime(buffer []byte) []byte {
	year, month, day, hour := p.getNumber(yearComponent), p.getNumber(monthComponent), p.getNumber(dayComponent), p.getNumber(hourComponent)
	if p[yearComponent] == nil {
		// As in POSIX, a year of two digits is between 1969 and 2068.
		const pivotYear = 69
		switch year = p.getNumber(yearOfCenturyComponent); {
		case p[centuryComponent] != nil:
			year += 100 * p.getNumber(centuryComponent)
		case year >= pivotYear:
			year += 1900
		default:
			year += 2000
		}
	}
	if p[monthComponent] == nil || p[dayComponent] == nil {
		if date := time.Date(int(year), time.January, int(p.getNumber(dayOfYearComponent)), 0, 0, 0, 0, time.UTC); date.Year() == int(year) {
			month, day = int64(date.Month()), int64(date.Day())
		}
	} else if month == 0 {
		month, _ = monthNameElement.findName(p[monthComponent])
	}
	if p[hourComponent] == nil && p[hourOfHalfDayComponent] != nil {
		const invalidHour = 99
		halfDay, _ := halfDayElement.findName(p[halfDayComponent])
		if hour = p.getNumber(hourOfHalfDayComponent); hour < 1 || hour > 12 {
			hour = invalidHour
		} else {
			hour = hour%12 + 12*(halfDay-1)
		}
	}
	for index, number := range [...]int64{year / 100, year % 100, month, day, hour, p.getNumber(minuteComponent), p.getNumber(secondComponent)} {
		if index > 1 {
			buffer = append(buffer, "--T::"[index-2])
		}
		buffer = append(buffer, byte('0'+number/10), byte('0'+number%10))
	}
	return buffer
}

func (p *timePattern) newGrammar() grammar {
	return newExactGrammar("a time in that format", func(text []byte) int { return p.scanValue(text, nil) })
}
