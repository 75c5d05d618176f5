package logformat

import "bytes"

// skipValidObject returns the offset after the object at offset and the whitespace that follows it, or -1 if no valid object begins there.
func skipValidObject(data []byte, offset int) int {
	if getByte(data, offset) != '{' {
		return -1
	}
	end := skipValue(data, offset)
	if end < 0 || !isValidJSON(data[offset:end]) {
		return -1
	}
	return skipSpace(data, end)
}

// startsWithConsecutiveObjects reports whether another object follows the first one of line, as in a delivery of Amazon Data Firehose.
func startsWithConsecutiveObjects(line []byte) bool {
	next := skipValidObject(line, skipSpace(line, 0))
	return next >= 0 && getByte(line, next) == '{'
}

// startsWithWholeLine reports whether the first line of head is terminated and fits into a record.
// Such an input is read as lines, so that a truncated one cannot consume the next.
func startsWithWholeLine(head []byte) bool {
	line, _, isTerminated := bytes.Cut(head, []byte("\n"))
	return isTerminated && len(line) < MaxRecordBytes
}

// openConsecutiveObjects is openContainer for a line that consists of several valid objects.
func (s *jsonSyntax) openConsecutiveObjects(line []byte) (container *jsonSyntax, elements []byte) {
	objectCount := 0
	for offset := skipSpace(line, 0); offset < len(line); objectCount++ {
		if offset = skipValidObject(line, offset); offset < 0 {
			return nil, nil
		}
	}
	if objectCount < 2 {
		return nil, nil
	}
	cloned := *s
	cloned.setShape(objectsShape)
	return &cloned, line
}
