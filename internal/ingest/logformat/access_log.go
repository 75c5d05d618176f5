package logformat

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// hostFields name the site that was requested, preferred field first.
var hostFields = []string{"host", hostHeaderField, "server_name"}

// accessLogAliases maps the standard columns to the fields that can fill them, preferred field first.
var accessLogAliases = map[string][]string{
	"ts":             {"msec", "time_iso8601", localTimeField, customTimeField},
	"object_id":      {targetField, "uri"},
	"response_bytes": {"body_bytes_sent", "bytes_sent"},
	"customer":       {"site"},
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
	derivations []func(splitter *accessLogSplitter)
	// sourceIndexes[i] is the index of the layout's field that names[i] is taken from.
	sourceIndexes []int
	// isStored[i] is set if the layout's field i fills a column.
	isStored []bool
	rules    RuleSet
}

type accessLogSplitter struct {
	*accessLogSyntax
	layoutMatcher
	resolver      ambiguityResolver
	secondsBuffer []byte
}

func (p *Parser) initAccessLog(binder *binder, head []byte) (err error) {
	layout, err := p.chooseLayout(head)
	if err != nil {
		return err
	}
	syntax := &accessLogSyntax{newline: p.newline, layout: layout, isStored: make([]bool, len(layout.fields)), rules: p.options.Rules}
	for index, field := range layout.fields {
		name := field.name
		if slices.Contains(syntax.names, name) {
			name = fmt.Sprintf("%s_%d", name, len(syntax.names)+1)
		}
		syntax.names, syntax.sourceIndexes = append(syntax.names, name), append(syntax.sourceIndexes, index)
	}
	syntax.addDerivedFields()
	p.syntax, binder.aliases = syntax, syntax.listAliases()
	p.bindings, err = binder.bindAccessLog(syntax.names)
	for _, binding := range p.bindings {
		for _, cellIndex := range binding.cellIndexes {
			syntax.isStored[syntax.sourceIndexes[cellIndex]] = true
		}
	}
	return err
}

func (p *Parser) chooseLayout(head []byte) (*accessLayout, error) {
	if p.options.layout != nil {
		return p.options.layout, nil
	}
	record, offset := findFirstRecord(head, p.newline)
	if p.options.Quarantine && p.options.Rules == CurrentRules {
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
	record = p.envelope.removePrefix(record)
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
	for index, name := range s.names {
		aliases["$"+name] = []string{name}
		if index < len(s.layout.fields) && aliases[s.layout.fields[index].directive] == nil {
			aliases[s.layout.fields[index].directive] = []string{name}
		}
	}
	return aliases
}

// addCell returns the index of a new cell. A logged field of the same name takes precedence over it.
func (s *accessLogSyntax) addCell(name string, sourceIndex int) int {
	if slices.Contains(s.names, name) {
		name += "_derived"
	}
	s.names, s.sourceIndexes = append(s.names, name), append(s.sourceIndexes, sourceIndex)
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
	if index := slices.IndexFunc(hostFields, func(field string) bool { return slices.Contains(s.names, field) }); index >= 0 {
		host := slices.Index(s.names, hostFields[index])
		site := s.addCell("site", host)
		derive(func(line *accessLogSplitter) { line.cells[site] = newLogCell(removePort(line.cells[host].text)) })
	}
	if microseconds := slices.Index(s.names, microsecondsField); microseconds >= 0 {
		seconds := s.addCell("request_time", microseconds)
		derive(func(line *accessLogSplitter) { line.cells[seconds] = line.convertToSeconds(line.cells[microseconds]) })
	}
	if s.layout.isDetected {
		last := len(s.layout.fields) - 1
		referer, userAgent := s.addCell(refererField, last), s.addCell(userAgentField, last)
		derive(func(line *accessLogSplitter) {
			line.cells[referer], line.trailer = cutQuotedField(line.trailer)
			line.cells[userAgent], _ = cutQuotedField(line.trailer)
		})
	}
}

func (s *accessLogSyntax) findRecord(data []byte, isFinal bool) (start, end int) {
	return findLine(data, s.newline, isFinal)
}

func (s *accessLogSyntax) newSplitter() splitter {
	matcher := layoutMatcher{accessLayout: s.layout, cells: make([]cell, len(s.names)), hasLegacyRules: s.rules >= Release020Rules}
	resolver := ambiguityResolver{accessLayout: s.layout, isStored: s.isStored, matchIndexes: make([][]int, len(s.layout.fields))}
	return (&accessLogSplitter{accessLogSyntax: s, layoutMatcher: matcher, resolver: resolver}).splitRecord
}

func (s *accessLogSplitter) splitRecord(record []byte) ([]cell, error) {
	if record = trimPadding(record); len(record) == 0 || s.isComment(record) {
		return nil, nil
	}
	if record[0] == '#' && s.isDetected {
		return nil, newRecordError("%s could be a comment or a request; declare the layout with --log-format", quoteExcerpt(record))
	}
	if hasSecondRecord(record) && !s.isSingleDeclaredRecord(record) {
		return nil, newRecordError("%s holds two records; a line terminator is missing", quoteExcerpt(record))
	}
	if err := s.matchLine(record); err != nil {
		return nil, err
	}
	if !s.isDetected && !s.hasLegacyRules { // The quotes of the request fix the fields of a detected layout.
		if _, err := s.resolver.resolveLine(record, s.cells); err != nil {
			return nil, err
		}
	}
	if !s.hasLegacyRules && s.beginsWithFragment(record) {
		return nil, newRecordError("%s begins with a fragment of another record; a line terminator is missing", quoteExcerpt(record))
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
	case s.hasLegacyRules:
		return true
	case s.isDetected:
		return findRequestStart(line) < 0
	case len(s.prefix) == 0 && (first.name == "remote_addr" || slices.Contains(accessLogAliases["ts"], first.name)):
		return true
	}
	isMatch, _ := s.resolver.resolveLine(line, s.cells) // splitRecord reports the error.
	return !isMatch
}

func (s *accessLogSplitter) convertToSeconds(microseconds cell) cell {
	number := parseDigits(microseconds.text)
	if number < 0 {
		return microseconds
	}
	s.secondsBuffer = fmt.Appendf(s.secondsBuffer[:0], "%d.%06d", number/microsPerSecond, number%microsPerSecond)
	return cell{kind: decodedCell, text: s.secondsBuffer}
}

// splitRequest reads `method target [HTTP/version]`. The target may contain spaces.
func splitRequest(request []byte) (method, target, protocol cell) {
	methodText, rest, _ := bytes.Cut(bytes.Trim(request, " "), []byte(" "))
	if space := bytes.LastIndexByte(rest, ' '); bytes.HasPrefix(rest[space+1:], []byte("HTTP/")) {
		rest, protocol = rest[:space+1], newLogCell(rest[space+1:])
	}
	return newLogCell(methodText), newLogCell(bytes.Trim(rest, " ")), protocol
}

// removePort leaves an IPv6 address without brackets unchanged.
func removePort(host []byte) []byte {
	colon := bytes.LastIndexByte(host, ':')
	if colon > 0 && parseDigits(host[colon+1:]) >= 0 && (host[colon-1] == ']' || bytes.IndexByte(host, ':') == colon) {
		return host[:colon]
	}
	return host
}

// cutQuotedField reads ` "text"`. The line may end anywhere within it.
func cutQuotedField(text []byte) (field cell, rest []byte) {
	text, found := bytes.CutPrefix(text, []byte(` "`))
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

// targetParts are the fields that every access log derives from the request target, which fills object_id.
var targetParts = map[string]func(target []byte) []byte{
	"path":  func(target []byte) []byte { path, _, _ := bytes.Cut(target, []byte("?")); return path },
	"query": func(target []byte) []byte { _, query, _ := bytes.Cut(target, []byte("?")); return query },
}

// bindAccessLog is bindFields for a log that must have the time, the object and the size.
func (b *binder) bindAccessLog(names []string) ([]binding, error) {
	for _, column := range b.listRequiredColumns() {
		if fields := b.listColumnFields(column); !slices.ContainsFunc(fields, func(field string) bool { return findName(names, field) >= 0 }) {
			return nil, newInputError("the log %s", b.describeMissingField(column))
		}
	}
	bindings, err := b.bindFields(names)
	b.addTargetParts(bindings)
	return bindings, err
}

func (b *binder) addTargetParts(bindings []binding) {
	for index := range bindings {
		name := bindings[index].column.Name
		bindings[index].extractPart = targetParts[cmp.Or(b.options.FieldByColumn[name], name)]
	}
}
