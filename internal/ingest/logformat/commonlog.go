package logformat

import "bytes"

const commonLogTimeLength = len("02/Jan/2006:15:04:05 -0700")

// The cells of a common or combined record.
const (
	timeCell = iota
	objectCell
	sizeCell
	statusCell
	hostCell
	clientCell
	methodCell
	refererCell
	userAgentCell
	commonLogCellCount
)

var commonLogFields = [commonLogCellCount]string{
	timeCell: "ts", objectCell: "object_id", sizeCell: "response_bytes", statusCell: "status", hostCell: "customer",
	clientCell: "client_ip", methodCell: "method", refererCell: "referer", userAgentCell: "user_agent",
}

// commonLogSyntax reads the common and the combined log format alike:
//
//	[host:port] client ident user [time] "request" status size ["referer" "user agent" ...]
//
// Clients choose the user, the request and the headers, and old servers did not
// escape them, so the fields are found by their surroundings. Nothing is unescaped.
type commonLogSyntax struct{ newline byte }

func (p *Parser) initCommonLog(binder *binder) (err error) {
	p.syntax = commonLogSyntax{newline: p.newline}
	p.bindings, err = binder.bindFields(commonLogFields[:])
	return err
}

// isCommonLog reports whether the first line of head that is not a comment is a record.
func isCommonLog(head []byte) bool {
	for line := range bytes.Lines(head) {
		if line = bytes.TrimSpace(line); len(line) > 0 && line[0] != '#' {
			return findRequestStart(line) >= 0
		}
	}
	return false
}

func (s commonLogSyntax) findRecord(data []byte, isFinal bool) (start, end int) {
	return findLine(data, s.newline, isFinal)
}

func (commonLogSyntax) newSplitter() splitter {
	cells := make([]cell, commonLogCellCount)
	return func(record []byte) ([]cell, error) {
		if record[0] == '#' {
			return nil, nil
		}
		requestStart := findRequestStart(record)
		if requestStart < 0 {
			return nil, newRecordError(`record %s has no [02/Jan/2006:15:04:05 -0700] followed by a quoted request`, quoteExcerpt(record))
		}
		if hasSecondRecord(record[requestStart:]) {
			return nil, newRecordError("%s holds two records; a line terminator is missing", quoteExcerpt(record))
		}
		request, headers, ok := cutRequest(record[requestStart:], cells)
		if !ok {
			return nil, newRecordError("request %s is not followed by a closing quote, a status and a size",
				quoteExcerpt(record[requestStart:]))
		}
		timeStart := requestStart - len(`] "`) - commonLogTimeLength
		cells[timeCell] = newLogCell(record[timeStart : timeStart+commonLogTimeLength])
		splitOrigin(record[:timeStart-1], cells)
		splitRequest(request, cells)
		splitHeaders(headers, cells)
		return cells, nil
	}
}

// findRequestStart returns the offset after the first `[time] "` in text, or -1.
func findRequestStart(text []byte) int {
	for offset := commonLogTimeLength + 1; offset < len(text); offset++ {
		bracket := bytes.IndexByte(text[offset:], ']')
		if bracket < 0 {
			break
		}
		offset += bracket
		timeStart := offset - commonLogTimeLength
		if bytes.HasPrefix(text[offset:], []byte(`] "`)) && text[timeStart-1] == '[' && isCommonLogTime(text[timeStart:offset]) {
			return offset + len(`] "`)
		}
	}
	return -1
}

// hasSecondRecord reports whether text has a `[time] "` whose quote opens a
// field. A client can put the same bytes at the end of a field only.
func hasSecondRecord(text []byte) bool {
	start := findRequestStart(text)
	return start >= 0 && start < len(text) && text[start] != ' '
}

// cutRequest cuts text at the first `" status size`, and sets those two cells.
// A quote after a backslash ends the request only if no other quote does.
func cutRequest(text []byte, cells []cell) (request, headers []byte, ok bool) {
	for offset := 0; ; offset++ {
		quote := bytes.IndexByte(text[offset:], '"')
		if quote < 0 {
			return request, headers, ok
		}
		offset += quote
		status, rest := cutLogNumber(text[offset+1:])
		size, rest := cutLogNumber(rest)
		isEscaped := isEscapedQuote(text, offset)
		if size == nil || status == nil || (ok && isEscaped) {
			continue
		}
		request, headers, ok = text[:offset], rest, true
		cells[statusCell], cells[sizeCell] = newLogCell(status), newLogCell(size)
		if !isEscaped {
			return request, headers, true
		}
	}
}

// cutLogNumber cuts a space and then digits or "-" from text; number is nil if they are missing.
func cutLogNumber(text []byte) (number, rest []byte) {
	if len(text) < 2 || text[0] != ' ' {
		return nil, nil
	}
	end := 1 + countDigits(text[1:])
	if text[1] == '-' {
		end++
	}
	if end == 1 || (end < len(text) && text[end] > ' ') {
		return nil, nil
	}
	return text[1:end], text[end:]
}

func isEscapedQuote(text []byte, quote int) bool {
	backslashCount := 0
	for backslashCount < quote && text[quote-backslashCount-1] == '\\' {
		backslashCount++
	}
	return backslashCount%2 == 1
}

// splitOrigin reads `[host:port] client ident user `. A user name may contain
// spaces, so a host is recognized by the "-" of the ident field in third position.
func splitOrigin(origin []byte, cells []cell) {
	first, rest, _ := bytes.Cut(bytes.TrimLeft(origin, " "), []byte(" "))
	second, rest, _ := bytes.Cut(rest, []byte(" "))
	if string(second) == "-" || !bytes.HasPrefix(rest, []byte("- ")) || len(rest) == len("- ") {
		cells[hostCell], cells[clientCell] = cell{}, newLogCell(first)
		return
	}
	if colon := bytes.LastIndexByte(first, ':'); colon >= 0 && parseDigits(first[colon+1:]) >= 0 {
		first = first[:colon]
	}
	cells[hostCell], cells[clientCell] = newLogCell(first), newLogCell(second)
}

// splitRequest reads `method target [HTTP/version]`. The target may contain spaces.
func splitRequest(request []byte, cells []cell) {
	method, target, _ := bytes.Cut(bytes.Trim(request, " "), []byte(" "))
	if space := bytes.LastIndexByte(target, ' '); bytes.HasPrefix(target[space+1:], []byte("HTTP/")) {
		target = target[:space+1]
	}
	cells[methodCell], cells[objectCell] = newLogCell(method), newLogCell(bytes.Trim(target, " "))
}

// splitHeaders reads ` "referer" "user agent"`. The line may end anywhere within them.
func splitHeaders(headers []byte, cells []cell) {
	for _, cellIndex := range [...]int{refererCell, userAgentCell} {
		rest, found := bytes.CutPrefix(headers, []byte(` "`))
		if !found {
			cells[cellIndex] = cell{}
			continue
		}
		end := findClosingQuote(rest)
		cells[cellIndex], headers = newLogCell(rest[:end]), rest[min(end+1, len(rest)):]
	}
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

// newLogCell returns the cell of a field of an access log, where "-" is NULL.
func newLogCell(text []byte) cell {
	if len(text) == 0 || string(text) == "-" {
		return cell{}
	}
	return cell{kind: inputCell, text: text}
}
