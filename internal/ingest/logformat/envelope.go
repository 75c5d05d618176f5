package logformat

import (
	"bytes"
	"regexp"
)

// syslogEnvelope is the header that a syslog sender or daemon, such as Fastly's
// or rsyslog, puts before each record. The zero value is the absence of one.
type syslogEnvelope struct{ pattern *regexp.Regexp }

var syslogPatterns = []*regexp.Regexp{
	// RFC 5424, with an optional octet count (RFC 6587).
	regexp.MustCompile(`^(?:\d+ )?<\d{1,3}>1 \S+ \S+ \S+ \S+ \S+ (?:-|(?:\[[^\]]*\])+) `),
	// RFC 3164, also with an RFC 3339 time, and without the priority, which daemons omit in files.
	regexp.MustCompile(`^(?:<\d{1,3}>)?(?:[A-Z][a-z]{2} [ \d]\d \d\d:\d\d:\d\d|\d{4}-\d\d-\d\dT\S+) \S+ [\w./-]+(?:\[\d+\])?: `),
}

// detectEnvelope returns the envelope of an input whose first record is record.
func detectEnvelope(record []byte) syslogEnvelope {
	for _, pattern := range syslogPatterns {
		if pattern.Match(record) {
			return syslogEnvelope{pattern}
		}
	}
	return syslogEnvelope{}
}

// removePrefix returns line without the envelope, or unchanged if it has none.
func (e syslogEnvelope) removePrefix(line []byte) []byte {
	if e.pattern == nil {
		return line
	}
	return line[len(e.pattern.Find(line)):]
}

func (e syslogEnvelope) wrapSplitter(split splitter) splitter {
	if e.pattern == nil {
		return split
	}
	return func(record []byte) ([]cell, error) { return split(e.removePrefix(trimPadding(record))) }
}

// trimPadding removes what precedes a log record without being part of it: the NUL
// bytes that a truncation or a crash leaves, and the byte-order mark of a concatenated file.
func trimPadding(record []byte) []byte {
	if len(record) > 0 && record[0]-1 < 0x7f {
		return record
	}
	return bytes.TrimPrefix(bytes.TrimLeft(record, "\x00"), []byte(byteOrderMark))
}
