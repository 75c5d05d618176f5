package logformat

import "bytes"

// skipsPadding reports whether the format is a log, in which NUL bytes before a line are not content.
func (p *Parser) skipsPadding() bool {
	switch syntax := p.syntax.(type) {
	case *csvSyntax:
		return false
	case *jsonSyntax:
		return syntax.isLines
	}
	return true
}

// MeasurePadding returns the number of NUL bytes to skip at the start of data, which begins between two records.
func (p *Parser) MeasurePadding(data []byte) int {
	if !p.skipsPadding() {
		return 0
	}
	return len(data) - len(bytes.TrimLeft(data, "\x00"))
}

// TrimFinalPadding removes from data, which begins between two records, an unterminated last line of only NUL bytes.
func (p *Parser) TrimFinalPadding(data []byte) []byte {
	if trimmed := bytes.TrimRight(data, "\x00"); p.skipsPadding() && (len(trimmed) == 0 || trimmed[len(trimmed)-1] == p.newline) {
		return trimmed
	}
	return data
}

// checkPaddedLength applies MaxRecordBytes without counting NUL bytes, of which a crash can leave any number before a line, or after a part of one.
func checkPaddedLength(record []byte) error {
	record = bytes.TrimLeft(record, "\x00")
	switch paddingBytes := bytes.Count(record, []byte{0}); {
	case len(record)-paddingBytes > MaxRecordBytes:
		return ErrLongRecord
	case len(record) > MaxRecordBytes:
		return newRecordError("record %s is interrupted by %d NUL bytes", quoteExcerpt(record), paddingBytes)
	}
	return nil
}
