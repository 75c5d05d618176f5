package logformat

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

// hostFields name the site that was requested, preferred field first.
var hostFields = []string{"host", hostHeaderField, fastlyHostField, "server_name"}

// fastlyHostField is %{req.http.host}V.
const fastlyHostField = "req.http.host"

// endTimeField is customTimeField for the directives with the prefix "end:".
const endTimeField = "time_custom_end"

// hourSuffix marks a declared time without a minute, to which every other time of the layout is preferred.
const hourSuffix = "_hour"

// accessLogAliases maps the standard columns to the fields that can fill them, preferred field first.
var accessLogAliases = map[string][]string{
	"ts":             {"msec", "time_iso8601", customTimeField, localTimeField, endTimeField, customTimeField + hourSuffix, endTimeField + hourSuffix},
	"object_id":      {targetField, "uri"},
	"response_bytes": {bodySizeField, "bytes_sent"},
	"customer":       hostFields,
	"client_ip":      {"remote_addr"},
	"method":         {"request_method"},
	"protocol":       {"server_protocol"},
	"referer":        {refererField},
	"user_agent":     {userAgentField},
}

// accessLogSyntax reads the lines of an Apache or nginx log by one layout. Nothing is unescaped.
type accessLogSyntax struct {
	newline byte
	layout  *accessLayout
	// names has the layout's fields, followed by the fields that are derived from them.
	names []string
	// derivations fill the cells of the derived fields.
	derivations     []func(splitter *accessLogSplitter)
	timeRepetitions []timeRepetition
	// sourceIndexes[i] lists the layout's fields that names[i] is taken from.
	sourceIndexes [][]int
	// isFieldStored[i] is set if the layout's field i fills a column.
	isFieldStored []bool
	// userIndex is the index of userField in the layout, or -1.
	userIndex int
	// startsWithHeader is set if the first record of the input has a header, such as syslog's. It does not count if isBody is set.
	startsWithHeader, isBody bool
	// hasHeaderlessRecord is set for a body with a record that matches the layout and has no header.
	hasHeaderlessRecord bool
}

type accessLogSplitter struct {
	*accessLogSyntax
	*layoutMatcher
	// buffers[i] holds the text of cells[i] if that is computed.
	buffers [][]byte
}

func (p *Parser) initAccessLog(binder *binder, head []byte) (err error) {
	layout, err := p.chooseLayout(head)
	if err != nil {
		return err
	}
	syntax := &accessLogSyntax{newline: p.newline, layout: layout, isFieldStored: make([]bool, len(layout.fields))}
	for index, field := range layout.fields {
		name := field.name
		if slices.Contains(syntax.names, name) {
			name = fmt.Sprintf("%s_%d", name, len(syntax.names)+1)
		}
		syntax.names, syntax.sourceIndexes = append(syntax.names, name), append(syntax.sourceIndexes, []int{index})
	}
	firstRecord, _ := findFirstRecord(head, p.newline)
	syntax.startsWithHeader = openEnvelope(firstRecord).kind != noHeader
	syntax.isBody = p.options.kind == bodyInput
	syntax.hasHeaderlessRecord = syntax.isBody && layout.startsWithClientText() && layout.matchesHeaderlessRecord(head, p.newline)
	syntax.addDerivedFields()
	syntax.addRequestTime(binder)
	timeErr := syntax.addDeclaredTimes(binder)
	p.syntax, binder.aliases, syntax.userIndex = syntax, syntax.listAliases(), slices.Index(syntax.names, userField)
	if p.bindings, err = binder.bindAccessLog(syntax.names); err != nil && timeErr != nil {
		return fmt.Errorf("%w; %w", timeErr, err)
	}
	for _, binding := range p.bindings {
		for _, cellIndex := range binding.cellIndexes {
			for _, index := range syntax.sourceIndexes[cellIndex] {
				syntax.isFieldStored[index] = true
			}
		}
	}
	return err
}

func (p *Parser) chooseLayout(head []byte) (*accessLayout, error) {
	if p.options.layout != nil {
		return p.options.layout, nil
	}
	record, offset := findFirstRecord(head, p.newline)
	if p.options.Quarantine || mayHaveUserWithDash(record) {
		if winner := p.voteOnLayout(head); winner.count > 0 {
			record, offset = winner.record, winner.offset
		}
	}
	// A fragment of a line, which a truncation can leave, is a bad record in any layout and does not decide.
	for p.options.Quarantine && record != nil && findRequestStart(record) < 0 && !accessLogSignPattern.Match(record) {
		_, end := findLine(head[offset:], p.newline, true)
		var distance int
		record, distance = findFirstRecord(head[offset+end:], p.newline)
		offset += end + distance
	}
	if record == nil {
		return newDetectedLayout(detectedFormat)
	}
	layout, err := detectLayout(record)
	if err == nil {
		return layout, nil
	}
	err = newInputError("line %d: the layout of %s is not recognized: %w; declare it with --log-format",
		1+p.CountLines(head[:offset]), quoteExcerpt(record), err)
	if p.isProvisional && errors.Is(err, errAmbiguousOrigin) {
		return nil, provisionalError{err}
	}
	return nil, err
}

// listAliases gives each standard column one field, so that a NULL is not replaced by a value with another meaning.
func (s *accessLogSyntax) listAliases() map[string][]string {
	aliases := map[string][]string{}
	for column, fields := range accessLogAliases {
		aliases[column] = fields
		if index := slices.IndexFunc(fields, func(field string) bool { return slices.Contains(s.names, field) }); index >= 0 {
			aliases[column] = fields[index : index+1]
		}
	}
	// Without ">", Apache logs the status before an internal redirect.
	if index := slices.IndexFunc(s.layout.fields, func(field layoutField) bool { return field.directive == "%>s" }); index >= 0 {
		aliases["status"] = s.names[index : index+1]
	}
	if index := slices.IndexFunc(s.names, isQueryField); index >= 0 && !slices.Contains(s.names, targetField) {
		aliases["query"] = s.names[index : index+1]
	}
	for index, name := range s.names {
		aliases["$"+name] = []string{name}
		if index < len(s.layout.fields) && aliases[s.layout.fields[index].directive] == nil {
			aliases[s.layout.fields[index].directive] = []string{name}
		}
	}
	return aliases
}

func isQueryField(name string) bool { return name == "args" || name == "query_string" }

// addCell returns the index of a new cell. A logged field of the same name takes precedence over it.
func (s *accessLogSyntax) addCell(name string, sourceIndexes ...int) int {
	if slices.Contains(s.names, name) {
		name += "_derived"
	}
	s.names, s.sourceIndexes = append(s.names, name), append(s.sourceIndexes, sourceIndexes)
	return len(s.names) - 1
}

func (s *accessLogSyntax) addDerivedFields() {
	derive := func(derivation func(*accessLogSplitter)) { s.derivations = append(s.derivations, derivation) }
	if request := slices.Index(s.names, requestField); request >= 0 {
		method, target, protocol := s.addCell("request_method", request), s.addCell(targetField, request), s.addCell("server_protocol", request)
		derive(func(line *accessLogSplitter) {
			line.cells[method], line.cells[target], line.cells[protocol] = splitRequest(line.cells[request].text)
		})
	}
	// Apache's %b is "-" for 0 bytes. With a condition, as in %200b, that means that the size was not logged.
	if size := slices.Index(s.names, bodySizeField); size >= 0 && !strings.ContainsAny(s.layout.fields[size].directive, "0123456789") {
		zero := cell{kind: inputCell, text: []byte("0")}
		derive(func(line *accessLogSplitter) {
			if line.cells[size].kind == nullCell {
				line.cells[size] = zero
			}
		})
	}
	if suffix := slices.Index(s.names, querySuffixField); suffix >= 0 {
		query := s.addCell("args", suffix)
		derive(func(line *accessLogSplitter) {
			line.cells[query] = newLogCell(bytes.TrimPrefix(line.cells[suffix].text, []byte("?")))
		})
	}
	if s.layout.isDetected {
		last := len(s.layout.fields) - 1
		referer, userAgent := s.addCell(refererField, last), s.addCell(userAgentField, last)
		derive(func(line *accessLogSplitter) {
			if !s.isFieldStored[last] {
				return
			}
			var rest []byte
			line.cells[referer], rest = cutQuotedField(line.cells[last].text)
			line.cells[userAgent], _ = cutQuotedField(rest)
		})
	}
}

// addRequestTime derives secondsField from the most precise duration. Apache's %T has whole seconds, so a floating-point column prefers that result.
func (s *accessLogSyntax) addRequestTime(binder *binder) {
	source, fractionDigitCount := slices.Index(s.names, microsecondsField), 6
	if source < 0 {
		source, fractionDigitCount = slices.Index(s.names, millisecondsField), 3
	}
	if source < 0 {
		return
	}
	seconds := s.addCell(secondsField, source)
	s.derivations = append(s.derivations, func(line *accessLogSplitter) { line.convertToSeconds(source, seconds, fractionDigitCount) })
	binder.floatAliases = map[string][]string{secondsField: {s.names[seconds]}}
}

// addDeclaredTimes derives the start and the end of the request from the time patterns. The error says what an incomplete one lacks.
func (s *accessLogSyntax) addDeclaredTimes(binder *binder) (err error) {
	binder.timeAliases = map[string][]string{}
	for _, name := range []string{customTimeField, endTimeField} {
		declared := newDeclaredTime(s.layout.fields, name == endTimeField)
		if declared.fieldIndexes == nil {
			continue
		}
		if missing := declared.findMissingDatePart(); missing != "" {
			err = newInputError("the time in --log-format has no %s", missing)
			continue
		}
		if declared.isWholeHour() {
			name += hourSuffix
		} else if !declared.hasTimeOfDay() {
			name, err = name+"_date", newInputError("the time in --log-format has no hour and minute")
		}
		s.timeRepetitions = append(s.timeRepetitions, declared.listRepetitions(s.layout.fields)...)
		cellIndex, used := s.addCell(name, declared.fieldIndexes...), declared
		if binder.options.HasEarlierTimes {
			used = declared.selectFirstField()
		}
		s.derivations = append(s.derivations, func(line *accessLogSplitter) {
			line.setComputedCell(cellIndex, used.appendTime(line.buffers[cellIndex][:0], line.fields, line.cells))
		})
		for _, index := range declared.fieldIndexes {
			binder.timeAliases[s.names[index]], binder.timeAliases[s.layout.fields[index].directive] = []string{name}, []string{name}
		}
	}
	return err
}

func (s *accessLogSyntax) findRecord(data []byte, isFinal bool) (start, end int) {
	return findLine(data, s.newline, isFinal)
}

func (s *accessLogSyntax) newSplitter() splitter {
	matcher := s.layout.newMatcher(len(s.names), s.isFieldStored)
	return (&accessLogSplitter{accessLogSyntax: s, layoutMatcher: matcher, buffers: make([][]byte, len(s.names))}).splitRecord
}

// newHeaderRule allows a layout that begins with a time, fixed text or an unknown variable to declare the header's fields itself.
func (s *accessLogSyntax) newHeaderRule() headerRule {
	first, matcher := &s.layout.fields[0], s.layout.newProbeMatcher()
	_, isKnown := grammarByField[first.name]
	isTime := first.pattern != nil || first.name == "time_iso8601"
	startsWithClientText := s.layout.startsWithClientText()
	if startsWithClientText && s.isBody {
		return s.newImitationCheck().checkHeader
	}
	if startsWithClientText && !s.startsWithHeader {
		// A client could imitate a header, whose removal would move the other fields.
		return skipNoHeader
	}
	if len(s.layout.prefix) == 0 && !isTime && (isKnown || first.isClientText) {
		return skipAnyHeader
	}
	return func(line []byte, opened envelope) (bool, error) {
		switch rest, hasPrefix := bytes.CutPrefix(opened.message, s.layout.prefix); {
		case opened.kind == incompleteHeader:
			return false, nil
		case isTime:
			return hasPrefix && first.measure(rest) > 0, nil
		case matcher.matchLine(line) != nil:
			return true, nil
		case matcher.matchLine(opened.message) != nil:
			return false, nil
		}
		return false, newRecordError("record %s matches --log-format both with and without its syslog header or timestamp prefix", quoteExcerpt(line))
	}
}

func (s *accessLogSplitter) splitRecord(record []byte) ([]cell, error) {
	if len(record) == 0 || s.isComment(record) {
		return nil, nil
	}
	if record[0] == '#' && s.isDetected {
		return nil, newRecordError("%s could be a comment or a request; declare the layout with --log-format", quoteExcerpt(record))
	}
	if err := s.matchLine(record); err != nil {
		return nil, err
	}
	if err := s.checkFreeText(record); err != nil {
		return nil, err
	}
	if err := s.checkTimeRepetitions(); err != nil {
		return nil, err
	}
	for _, derive := range s.derivations {
		derive(s)
	}
	return s.cells, nil
}

// isComment reports whether line begins with a "#" that no client can have sent.
func (s *accessLogSplitter) isComment(line []byte) bool {
	switch first := &s.fields[0]; {
	case line[0] != '#':
		return false
	case s.isDetected:
		return findRequestStart(line) < 0
	case len(s.prefix) == 0 && (first.name == "remote_addr" || first.pattern != nil || slices.Contains(accessLogAliases["ts"], first.name)):
		return true
	}
	s.setLine(line)
	return s.matchAnyRequest(false).end == noIndex && s.remainingWork >= 0
}

func (s *accessLogSplitter) setComputedCell(index int, text []byte) {
	s.buffers[index], s.cells[index] = text, cell{kind: decodedCell, text: text}
}

// convertToSeconds moves the decimal point of cells[sourceIndex] to the left by fractionDigitCount. NULL and -1 stay.
func (s *accessLogSplitter) convertToSeconds(sourceIndex, secondsIndex, fractionDigitCount int) {
	integer, fraction, _ := bytes.Cut(bytes.TrimPrefix(s.cells[sourceIndex].text, []byte("+")), []byte("."))
	number := parseDigits(integer)
	if number < 0 {
		s.cells[secondsIndex] = s.cells[sourceIndex]
		return
	}
	unitsPerSecond := int64(math.Pow10(fractionDigitCount))
	s.setComputedCell(secondsIndex, fmt.Appendf(s.buffers[secondsIndex][:0], "%d.%0*d%s", number/unitsPerSecond, fractionDigitCount, number%unitsPerSecond, fraction))
}

// splitRequest reads `method target [HTTP/version]`. The target may contain spaces.
func splitRequest(request []byte) (method, target, protocol cell) {
	request = trimOuterSpaces(request)
	methodText := getFirstWord(request)
	rest := request[min(len(methodText)+1, len(request)):]
	if space := bytes.LastIndexByte(rest, ' '); bytes.HasPrefix(rest[space+1:], []byte("HTTP/")) {
		rest, protocol = rest[:space+1], newLogCell(rest[space+1:])
	}
	return newLogCell(methodText), newLogCell(trimOuterSpaces(rest)), protocol
}

// cutQuotedField reads ` "text"`. The line may end anywhere within it.
func cutQuotedField(text []byte) (field cell, rest []byte) {
	text, found := bytes.CutPrefix(trimLeadingSpaces(text), []byte(`"`))
	if !found {
		return cell{}, nil
	}
	end := findClosingQuote(text)
	return newLogCell(text[:end]), text[min(end+1, len(text)):]
}

// newLogCell returns the cell of a field of an access log, where "-" is NULL.
func newLogCell(text []byte) cell {
	if len(text) == 0 || string(text) == "-" {
		return cell{}
	}
	return cell{kind: inputCell, text: text}
}
