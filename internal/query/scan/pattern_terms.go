package scan

import (
	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// consultTermIndex sets either isIndexed or groups. It decides every group that the term index covers if the pattern is a term between percent
// signs. If the pattern only contains a term, it decides the groups without that term, and sets candidates.
func (m *patternMatcher) consultTermIndex() {
	var term segment.TermMatches
	for _, literal := range m.pattern.literals {
		if found, isFound := m.column.FindTerm(literal); isFound && found.Length > term.Length {
			term = found
		}
	}
	codes, isExact := m.matches, term.Length > 0 && m.pattern.IsInfix() && term.Length == len(m.pattern.longest)
	if m.isIndexed = isExact && term.FirstGroup == 0 && !m.isNegated; m.isIndexed {
		term.ReadCodes(codes)
		return
	}
	if m.groups = make([]textGroup, m.column.DistinctCount/segment.TextGroupSize+1); term.Length == 0 {
		return
	}
	if !isExact {
		m.candidates = make(bitpack.Set, len(m.matches))
		codes = m.candidates
	}
	if term.ReadCodes(codes); !isExact && term.FirstGroup > 0 {
		codes.AddRange(bitpack.Range{Max: uint32(term.FirstGroup*segment.TextGroupSize - 1)})
	}
	decidedCount := 0
	for index := term.FirstGroup; index < len(m.groups); index++ {
		if tested := m.clipToCandidates(m.getGroupCodes(index)); isExact || tested.start == tested.end {
			m.finishGroup(index, codes[index*groupWords:], m.isNegated)
			decidedCount++
		}
	}
	m.evaluatedCount.Add(int32(decidedCount))
}

// classifyCodes reads the words of matches for a narrow range of decided codes.
func (m *patternMatcher) classifyCodes(first, last uint32) coverage {
	const maxWordCount = 8
	if last/64-first/64 >= maxWordCount {
		return matchesSome
	}
	var matching, failing uint64
	for word := first / 64; word <= last/64; word++ {
		inside := ^uint64(0) << (max(first, word*64) % 64) & (^uint64(0) >> (63 - min(last, word*64+63)%64))
		matching, failing = matching|m.matches[word]&inside, failing|inside&^m.matches[word]
	}
	switch {
	case matching == 0:
		return matchesNone
	case failing == 0:
		return matchesAll
	}
	return matchesSome
}

func (m *patternMatcher) isCandidate(code uint32) bool {
	return m.candidates == nil || m.candidates.GetBit(code) != 0
}

// clipToCandidates removes the words without a candidate from both ends of the codes of a group.
func (m *patternMatcher) clipToCandidates(codes codeInterval) codeInterval {
	if m.candidates == nil {
		return codes
	}
	for codes.start < codes.end && m.candidates[codes.start/64] == 0 {
		codes.start = min(codes.start+64, codes.end)
	}
	for codes.start < codes.end && m.candidates[(codes.end-1)/64] == 0 {
		codes.end = (codes.end - 1) &^ 63
	}
	return codes
}
