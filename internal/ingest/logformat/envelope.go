package logformat

import (
	"bytes"
	"regexp"
	"strings"
)

// envelope is a line of a log, divided into the header that a syslog daemon or a container runtime has added and the server's message.
type envelope struct {
	kind    headerKind
	message []byte
}

type headerKind uint8

const (
	noHeader headerKind = iota
	// timeHeader is only an RFC 3339 time, as from `kubectl logs --timestamps`.
	timeHeader
	// completeHeader ends with a tag or the like, so it cannot be mistaken for fields of the message.
	completeHeader
	// incompleteHeader begins like syslog's but has no tag, so nothing tells where the message begins.
	incompleteHeader
)

// structuredHeaderPattern is the header of RFC 5424 after its priority.
var structuredHeaderPattern = regexp.MustCompile(`^1 \S+ \S+ \S+ \S+ \S+ (?:-|(?:\[(?:[^\]\\]|\\.)*\])+) `)

// openEnvelope recognizes the headers of RFC 5424, of RFC 3164 (also with an RFC 3339 time, and
// without the priority, which daemons omit in files), and of the container runtime interface.
func openEnvelope(line []byte) envelope {
	rest, hasPriority := cutPriority(line)
	if hasPriority && bytes.HasPrefix(rest, []byte("1 ")) {
		if length := len(structuredHeaderPattern.Find(rest)); length > 0 {
			return envelope{completeHeader, trimLeadingSpaces(rest[length:])}
		}
	}
	isoLength := measureISOTime(rest)
	timeLength := max(isoLength, measureSyslogTime(rest))
	if timeLength > 0 && getByte(rest, timeLength) == ' ' {
		rest = rest[timeLength+1:]
		if length := measureOriginAndTag(rest); length > 0 {
			return envelope{completeHeader, trimLeadingSpaces(rest[length:])}
		}
		if isoLength > 0 && !hasPriority {
			return envelope{timeHeader, rest}
		}
	} else if !hasPriority {
		return envelope{noHeader, line}
	}
	return envelope{incompleteHeader, line}
}

// mayHaveHeader is the fast path of openEnvelope. It looks for a priority, an octet count, a month or the T of a time.
func mayHaveHeader(line []byte) bool {
	if len(line) <= len("2006-01-02") {
		return false
	}
	return line[0] == '<' || line[10] == 'T' || line[2] == ' ' || line[3] == ' ' || line[4] == ' ' || line[5] == ' '
}

// cutPriority cuts "<134>", with the octet count of RFC 6587 that may precede it.
func cutPriority(line []byte) (rest []byte, found bool) {
	rest = line
	if digitCount := countDigits(line); digitCount > 0 && getByte(line, digitCount) == ' ' {
		rest = line[digitCount+1:]
	}
	if getByte(rest, 0) == '<' {
		if digitCount := countDigits(rest[1:]); digitCount > 0 && getByte(rest, 1+digitCount) == '>' {
			return rest[2+digitCount:], true
		}
	}
	return line, false
}

// measureSyslogTime returns the length of the "Jan  2 15:04:05", with an optional fraction, at the start of text, or 0.
func measureSyslogTime(text []byte) int {
	if len(text) < len("Jan 2 15:04:05") || text[3] != ' ' || parseMonthName(text) < 0 {
		return 0
	}
	day := trimLeadingSpaces(text[3:])
	clock := trimLeadingSpaces(day[countDigits(day):])
	if len(clock) == len(day) || len(clock) < len("15:04:05") || clock[2] != ':' || clock[5] != ':' {
		return 0
	}
	_, rest := parseFraction(clock[len("15:04:05"):])
	return len(text) - len(rest)
}

// measureOriginAndTag returns the length of the rest of a header after its time, or 0. A host name and a facility may precede the tag.
func measureOriginAndTag(text []byte) int {
	if bytes.HasPrefix(text, []byte("stdout F ")) || bytes.HasPrefix(text, []byte("stderr F ")) {
		return len("stdout F ")
	}
	const maxWordCount = 3
	wordCount, wordStart := 1, 0
	for offset, character := range text {
		switch {
		case character == ' ' && offset > wordStart && bytes.IndexByte(text[wordStart:offset], ':') == offset-wordStart-1:
			return offset + 1
		case character == ' ' && wordCount < maxWordCount:
			wordCount, wordStart = wordCount+1, offset+1
		case !isAlphanumeric(character) && strings.IndexByte("._-/@:()[]", character) < 0:
			return 0
		}
	}
	return 0
}

const (
	// maxRepeatCount limits the records that one line stands for. Equal lines of a log have the same time.
	maxRepeatCount = 10_000
	// maxRepeatedBytes is the length at which rsyslog truncates a repeated message.
	maxRepeatedBytes = 800
)

// unfoldMessage reads rsyslog's "message repeated N times: [MESSAGE]", which stands for N records after the one on the previous line.
func unfoldMessage(message []byte) (_ []byte, repeatCount int, _ error) {
	if bytes.HasPrefix(message, []byte("last message repeated ")) {
		return nil, 0, newRecordError("%s stands for repeated records that it does not name; turn off the syslog daemon's reduction of repeated messages", quoteExcerpt(message))
	}
	rest, isFolded := bytes.CutPrefix(message, []byte("message repeated "))
	if !isFolded {
		return message, 1, nil
	}
	countText, rest, _ := bytes.Cut(rest, []byte(" times: ["))
	rest, isClosed := bytes.CutSuffix(bytes.TrimRight(rest, " "), []byte("]"))
	count := parseDigits(countText)
	if !isClosed || len(rest) >= maxRepeatedBytes || count < 1 || count > maxRepeatCount {
		return nil, 0, newRecordError("the repeated message %s is truncated, or is repeated more than %d times; turn off rsyslog's $RepeatedMsgReduction",
			quoteExcerpt(message), maxRepeatCount)
	}
	return trimLeadingSpaces(rest), int(count), nil
}

// headerRule reports whether the header of an opened line is to be skipped. Otherwise it consists of the log's own fields.
type headerRule func(line []byte, opened envelope) (isSkipped bool, err error)

func skipAnyHeader(line []byte, opened envelope) (bool, error) {
	if opened.kind == incompleteHeader {
		return false, newRecordError("record %s has a syslog header without a tag such as \"nginx:\"; declare its fields with --log-format", quoteExcerpt(line))
	}
	return true, nil
}

func skipNoHeader([]byte, envelope) (bool, error) { return false, nil }

func skipCompleteHeader(_ []byte, opened envelope) (bool, error) {
	return opened.kind == completeHeader, nil
}

// readMessage returns the server's part of record, and the number of records that it stands for. A nil rule allows no header.
func (rule headerRule) readMessage(record []byte) (message []byte, repeatCount int, err error) {
	if rule == nil {
		return record, 1, nil
	}
	if record = trimPadding(record); !mayHaveHeader(record) {
		return record, 1, nil
	}
	opened := openEnvelope(record)
	if opened.kind == noHeader {
		return record, 1, nil
	}
	if opened.message, repeatCount, err = unfoldMessage(opened.message); err != nil {
		return nil, 0, err
	}
	if isSkipped, err := rule(record, opened); !isSkipped {
		return record, 1, err
	}
	return trimPadding(opened.message), repeatCount, nil
}

// getMessage returns the server's part of a record from which a format or a layout is to be detected.
func getMessage(record []byte) []byte {
	if message, _, err := headerRule(skipAnyHeader).readMessage(record); err == nil {
		return message
	}
	return record
}

// trimPadding removes what precedes a log record without being part of it: the NUL
// bytes that a truncation or a crash leaves, and the byte-order mark of a concatenated file.
func trimPadding(record []byte) []byte {
	if len(record) > 0 && record[0]-1 < 0x7f {
		return record
	}
	return bytes.TrimLeft(record, "\x00"+byteOrderMark)
}
