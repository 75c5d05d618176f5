package logformat

import (
	"bytes"
	"cmp"
	"slices"
)

// A server escapes quotes and control characters, but no other separator. A client can therefore make
// a line match a declared layout in several ways, and the first match may hold the client's text as
// the size. ambiguityResolver considers every match that a server could have written, and requires:
//
//  1. All matches agree on each stored field that is not free text of the client.
//  2. The matches with the fewest irregular values agree on every stored field.
//  3. In some match, every value is one that its grammar expects.
//
// Rule 1 alone would not do for all fields: with `$http_referer $http_user_agent`, it refuses every browser.
type ambiguityResolver struct {
	*accessLayout
	// isStored[i] is set if fields[i] fills a column.
	isStored []bool
	line     []byte
	// matches holds the results for the current line, and matchIndexes[i] those of the current reading that begin with fields[i], by start.
	matches      []fieldMatch
	matchIndexes [][]int
	assumed      reading
	// remainingWork is in bytes, and bounds the time of one line.
	remainingWork int
	// failedIndex is the furthest field that was tried, and failedStart its first offset in line.
	failedIndex, failedStart int
}

// fieldMatch is the best match of the fields from one on with the line from start on.
type fieldMatch struct {
	// end is noIndex if nothing matches.
	start, end int
	// nextIndex is the index in matches of the next field's match.
	nextIndex      int
	irregularCount int
	// isExpected is set if this match, or one that it was preferred to, satisfies rule 3.
	isExpected bool
	// conflict is a field that breaks rule 1, and tiedConflict one that breaks rule 2.
	conflict, tiedConflict *layoutField
}

const noIndex = -1

// The work on a line is bounded by a number of passes over it. A line within a web server's limits
// gets a further pass per byte, so that a value full of separators does not make it a bad record.
const (
	minPassCount         = 1024
	maxOrdinaryLineBytes = 64 << 10
)

func (r *ambiguityResolver) setLine(line []byte) {
	r.line, r.matches, r.remainingWork, r.failedIndex, r.failedStart = line, r.matches[:0], minPassCount*len(line), 0, 0
	if len(line) <= maxOrdinaryLineBytes {
		r.remainingWork += len(line) * len(line)
	}
}

func (r *ambiguityResolver) setReading(assumed reading) {
	r.assumed = assumed
	for index := range r.matchIndexes {
		r.matchIndexes[index] = r.matchIndexes[index][:0]
	}
}

// matchAllReadings merges all possible matches of line, also those that break a rule.
func (r *ambiguityResolver) matchAllReadings(line []byte) fieldMatch {
	r.setLine(line)
	best := r.matchAnyRequest(false)
	if !r.hasEmptyValues && (best.end == noIndex || getByte(line, 0) == ' ' || bytes.Contains(line, []byte("  "))) {
		r.mergeMatch(0, &best, r.matchAnyRequest(true))
	}
	if best.end == noIndex {
		best = r.matchReading(reading{request: unescapedRequest})
	}
	return best
}

// resolveLine sets cells to the only valid match of line.
func (r *ambiguityResolver) resolveLine(line []byte, cells []cell) error {
	best := r.matchAllReadings(line)
	switch conflict := cmp.Or(best.conflict, best.tiedConflict); {
	case r.remainingWork < 0:
		return newRecordError("record %s has too many separators within its values to be matched with --log-format", quoteExcerpt(line))
	case best.end == noIndex:
		return r.newMismatchError(r.failedIndex, r.failedStart)
	case conflict != nil:
		return newRecordError("record %s matches --log-format with several values of %s, because a value contains a separator or is empty; "+
			"put the fields that clients send in quotes in the server's format", quoteExcerpt(line), conflict.directive)
	}
	for index, match := 0, best; index < len(r.fields); index++ {
		if !best.isExpected && !r.fields[index].isExpectedValue(line[match.start:match.end]) {
			return r.newMismatchError(index, match.start)
		}
		if cells[index] = newLogCell(line[match.start:match.end]); match.nextIndex != noIndex {
			match = r.matches[match.nextIndex]
		}
	}
	return nil
}

func (r *ambiguityResolver) newMismatchError(fieldIndex, start int) error {
	return &recordError{cause: &mismatchError{layout: r.accessLayout, field: &r.fields[fieldIndex], line: r.line, rest: r.line[start:]}}
}

// matchAnyRequest merges the matches that Apache or nginx could have written. Only if there is none does it try those of other servers.
func (r *ambiguityResolver) matchAnyRequest(isPadded bool) fieldMatch {
	best := r.matchReading(reading{validRequest, isPadded})
	r.mergeMatch(0, &best, r.matchReading(reading{invalidRequest, isPadded}))
	if slices.ContainsFunc(r.fields, func(field layoutField) bool { return field.name == hostHeaderField }) {
		r.mergeMatch(0, &best, r.matchReading(reading{invalidHost, isPadded}))
	}
	if best.end == noIndex {
		return r.matchReading(reading{anyRequest, isPadded})
	}
	return best
}

func (r *ambiguityResolver) matchReading(assumed reading) fieldMatch {
	r.setReading(assumed)
	start := measureSeparator(r.line, r.prefix, assumed.isPadded)
	if start < 0 {
		return fieldMatch{end: noIndex}
	}
	index := r.matchFields(0, start)
	return r.matches[index]
}

// matchFields returns the index in r.matches of the result for the fields from fieldIndex on.
func (r *ambiguityResolver) matchFields(fieldIndex, start int) int {
	if r.assumed.isPadded && !r.fields[fieldIndex].isQuoted {
		start = len(r.line) - len(trimLeadingSpaces(r.line[start:]))
	}
	position, isKnown := slices.BinarySearchFunc(r.matchIndexes[fieldIndex], start, func(index, start int) int {
		return cmp.Compare(r.matches[index].start, start)
	})
	if isKnown {
		return r.matchIndexes[fieldIndex][position]
	}
	best := r.findBestMatch(fieldIndex, start)
	r.matchIndexes[fieldIndex] = slices.Insert(r.matchIndexes[fieldIndex], position, len(r.matches))
	r.matches = append(r.matches, best)
	return len(r.matches) - 1
}

func (r *ambiguityResolver) findBestMatch(fieldIndex, start int) fieldMatch {
	if fieldIndex > r.failedIndex {
		r.failedIndex, r.failedStart = fieldIndex, start
	}
	field, text := &r.fields[fieldIndex], r.line[start:]
	best, maxEnd := fieldMatch{start: start, end: noIndex}, field.measureValue(text, r.assumed)
	r.remainingWork -= maxEnd
	for minEnd := 0; minEnd <= maxEnd && r.remainingWork >= 0; {
		end, next := field.findValue(text, minEnd, maxEnd, r.assumed)
		if end < 0 {
			break
		}
		minEnd, r.remainingWork = end+1, r.remainingWork-end-len(r.fields)
		candidate, nextIndex := fieldMatch{isExpected: true}, noIndex
		if !field.isLast {
			nextIndex = r.matchFields(fieldIndex+1, start+next)
			if candidate = r.matches[nextIndex]; candidate.end == noIndex {
				continue
			}
		}
		candidate.start, candidate.end, candidate.nextIndex = start, start+end, nextIndex
		if candidate.isExpected = candidate.isExpected && field.isExpectedValue(text[:end]); field.isIrregularValue(text[:end]) {
			candidate.irregularCount++
		}
		r.mergeMatch(fieldIndex, &best, candidate)
	}
	return best
}

// mergeMatch keeps the better of two matches that begin with fields[fieldIndex] in best, and records where they disagree.
func (r *ambiguityResolver) mergeMatch(fieldIndex int, best *fieldMatch, candidate fieldMatch) {
	if candidate.end == noIndex {
		return
	}
	if best.end == noIndex {
		*best = candidate
		return
	}
	conflict, tiedConflict := r.compareMatches(fieldIndex, *best, candidate)
	conflict = cmp.Or(conflict, best.conflict, candidate.conflict)
	isExpected := best.isExpected || candidate.isExpected
	if candidate.irregularCount == best.irregularCount {
		best.tiedConflict = cmp.Or(tiedConflict, best.tiedConflict, candidate.tiedConflict)
	} else if candidate.irregularCount < best.irregularCount {
		*best = candidate
	}
	best.conflict, best.isExpected = conflict, isExpected
}

// compareMatches returns a field in which a and b break rule 1, and one in which they would break rule 2.
func (r *ambiguityResolver) compareMatches(fieldIndex int, a, b fieldMatch) (conflict, tiedConflict *layoutField) {
	for ; ; fieldIndex++ {
		field, first, second := &r.fields[fieldIndex], r.line[a.start:a.end], r.line[b.start:b.end]
		if r.isStored[fieldIndex] && !bytes.Equal(first, second) {
			tiedConflict = cmp.Or(tiedConflict, field)
			if field.isConflict(first, second) {
				return field, tiedConflict
			}
		}
		if a.nextIndex == b.nextIndex {
			return nil, tiedConflict
		}
		a, b = r.matches[a.nextIndex], r.matches[b.nextIndex]
	}
}

// isConflict reports whether two different values of the field break rule 1. A Host header is free text, but its first word names the customer.
func (f *layoutField) isConflict(first, second []byte) bool {
	return !f.isClientText || (slices.Contains(hostFields, f.name) && !bytes.Equal(getFirstWord(first), getFirstWord(second)))
}
