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
//
// Rule 1 alone would not do for all fields: with `$http_referer $http_user_agent`, it refuses every browser.
type ambiguityResolver struct {
	*accessLayout
	// isStored[i] is set if fields[i] fills a column.
	isStored []bool
	line     []byte
	// matches holds the results for the current line, and matchIndexes[i] those that begin with fields[i], by kind and start.
	matches      []fieldMatch
	matchIndexes [][]int
	// remainingWork is in bytes, and bounds the time of one line.
	remainingWork int
}

// fieldMatch is the best match of the fields from one on with the line from start on.
type fieldMatch struct {
	requestKind requestKind
	// end is noIndex if nothing matches.
	start, end int
	// nextIndex is the index in matches of the next field's match.
	nextIndex      int
	irregularCount int
	// conflict is a field that breaks rule 1, and tiedConflict one that breaks rule 2.
	conflict, tiedConflict *layoutField
}

const noIndex = -1

func (r *ambiguityResolver) setLine(line []byte) {
	r.line, r.matches, r.remainingWork = line, r.matches[:0], countAllowedAttempts(line)*len(line)
	for index := range r.matchIndexes {
		r.matchIndexes[index] = r.matchIndexes[index][:0]
	}
}

// resolveLine overwrites cells with the only valid match of line. It leaves them unchanged if nothing matches.
func (r *ambiguityResolver) resolveLine(line []byte, cells []cell) (isMatch bool, err error) {
	r.setLine(line)
	best := r.matchLine(validRequest)
	r.mergeMatch(0, &best, r.matchLine(invalidRequest))
	if slices.ContainsFunc(r.fields, func(field layoutField) bool { return field.name == hostHeaderField }) {
		r.mergeMatch(0, &best, r.matchLine(invalidHost))
	}
	for kind := escapedRequest; best.end == noIndex && kind <= unescapedRequest; kind++ {
		best = r.matchLine(kind)
	}
	switch conflict := cmp.Or(best.conflict, best.tiedConflict); {
	case r.remainingWork < 0:
		return true, newRecordError("record %s has too many separators within its values to be matched with --log-format", quoteExcerpt(line))
	case conflict != nil:
		return true, newRecordError("record %s matches --log-format with several values of %s, because a value contains a separator; "+
			"put the fields that clients send in quotes in the server's format", quoteExcerpt(line), conflict.directive)
	case best.end == noIndex:
		return false, nil
	}
	for index := range r.fields {
		if cells[index] = newLogCell(line[best.start:best.end]); best.nextIndex != noIndex {
			best = r.matches[best.nextIndex]
		}
	}
	return true, nil
}

func (r *ambiguityResolver) matchLine(kind requestKind) fieldMatch {
	if !bytes.HasPrefix(r.line, r.prefix) {
		return fieldMatch{end: noIndex}
	}
	index := r.matchFields(kind, 0, len(r.prefix))
	return r.matches[index]
}

// matchFields returns the index in r.matches of the result for the fields from fieldIndex on.
func (r *ambiguityResolver) matchFields(kind requestKind, fieldIndex, start int) int {
	position, isKnown := slices.BinarySearchFunc(r.matchIndexes[fieldIndex], start, func(index, start int) int {
		return cmp.Or(cmp.Compare(r.matches[index].requestKind, kind), cmp.Compare(r.matches[index].start, start))
	})
	if isKnown {
		return r.matchIndexes[fieldIndex][position]
	}
	best := r.findBestMatch(kind, fieldIndex, start)
	r.matchIndexes[fieldIndex] = slices.Insert(r.matchIndexes[fieldIndex], position, len(r.matches))
	r.matches = append(r.matches, best)
	return len(r.matches) - 1
}

func (r *ambiguityResolver) findBestMatch(kind requestKind, fieldIndex, start int) fieldMatch {
	field, text := &r.fields[fieldIndex], r.line[start:]
	best := fieldMatch{requestKind: kind, start: start, end: noIndex, nextIndex: noIndex}
	maxLength := field.measureLongestValue(text, kind)
	r.remainingWork -= maxLength
	if fieldIndex == len(r.fields)-1 {
		if last, found := field.cutLastValue(text); found && len(last) <= maxLength && field.isPossibleValue(last, kind) {
			best.end, best.irregularCount = start+len(last), field.countIrregularities(last)
		}
		return best
	}
	text = text[:min(len(text), maxLength+max(1, len(field.suffix)))]
	for end := field.findEnd(text, 0); end >= 0 && r.remainingWork >= 0; end = field.findEnd(text, end+1) {
		if r.remainingWork -= end + len(r.fields); field.isPossibleValue(text[:end], kind) {
			nextIndex := r.matchFields(kind, fieldIndex+1, start+end+len(field.suffix))
			if candidate := r.matches[nextIndex]; candidate.end != noIndex {
				candidate.start, candidate.end, candidate.nextIndex = start, start+end, nextIndex
				candidate.irregularCount += field.countIrregularities(text[:end])
				r.mergeMatch(fieldIndex, &best, candidate)
			}
		}
		if len(field.suffix) == 0 {
			break
		}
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
	if candidate.irregularCount == best.irregularCount {
		best.tiedConflict = cmp.Or(tiedConflict, best.tiedConflict, candidate.tiedConflict)
	} else if candidate.irregularCount < best.irregularCount {
		*best = candidate
	}
	best.conflict = conflict
}

// compareMatches returns a field in which a and b break rule 1, and one in which they would break rule 2.
func (r *ambiguityResolver) compareMatches(fieldIndex int, a, b fieldMatch) (conflict, tiedConflict *layoutField) {
	for ; ; fieldIndex++ {
		field, first, second := &r.fields[fieldIndex], r.line[a.start:a.end], r.line[b.start:b.end]
		if r.isStored[fieldIndex] && !bytes.Equal(first, second) {
			tiedConflict = cmp.Or(tiedConflict, field)
			// A Host header is free text, but its first word names the customer.
			if !field.isClientText || (slices.Contains(hostFields, field.name) && !bytes.Equal(getFirstWord(first), getFirstWord(second))) {
				return field, tiedConflict
			}
		}
		if a.nextIndex == b.nextIndex {
			return nil, tiedConflict
		}
		a, b = r.matches[a.nextIndex], r.matches[b.nextIndex]
	}
}
