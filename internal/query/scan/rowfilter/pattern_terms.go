package rowfilter

import (
	"iter"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// findLongestTerm returns a term of length 0 if the index has none of the pattern. isExact states that the pattern matches every text with the term.
func (m *PatternMatcher) findLongestTerm() (term segment.TermMatches, isExact bool) {
	literals, isInfix := m.pattern.listRequiredLiterals()
	for _, literal := range literals {
		if found, isFound := m.Column.FindTerm(literal); isFound && found.Length > term.Length {
			term = found
		}
	}
	return term, term.Length > 0 && isInfix && term.Length == len(literals[0])
}

// MaybeScanIndexedRuns returns the ascending runs of the codes that the pattern matches,
// before any negation, if the term index stores exactly those. Otherwise it returns nil. It allocates no set of codes.
func (m *PatternMatcher) MaybeScanIndexedRuns() iter.Seq[bitpack.Range] {
	if term, isExact := m.findLongestTerm(); isExact && term.FirstGroup == 0 {
		return term.MaybeScanRuns()
	}
	return nil
}

// MaybeReadDirectory is segment.TermMatches.ReadDirectory for a term that every matching text contains.
func (m *PatternMatcher) MaybeReadDirectory(measure schema.ColumnID) (segment.Directory, bool) {
	term, _ := m.findLongestTerm()
	if term.Length == 0 || m.IsNegated {
		return segment.Directory{}, false
	}
	return term.ReadDirectory(measure)
}

// consultTermIndex sets Matches, and either isIndexed or groups. It decides every group that the term index covers if the pattern is a term between percent
// signs. If the pattern only contains a term, it decides the groups without that term, and sets candidates.
func (m *PatternMatcher) consultTermIndex() {
	term, isExact := m.findLongestTerm()
	if m.isIndexed = isExact && term.FirstGroup == 0 && !m.IsNegated; m.isIndexed {
		m.Matches = term.ReadCodes()
		return
	}
	m.Matches = make(bitpack.Set, bitpack.CountSetWords(m.Column.DistinctCount+1))
	if m.groups = make([]textGroup, m.Column.DistinctCount/segment.TextGroupSize+1); term.Length == 0 {
		return
	}
	codes := term.ReadCodes()
	if !isExact && term.FirstGroup > 0 {
		codes = slices.Clone(codes)
		codes.AddRange(bitpack.Range{Max: uint32(term.FirstGroup*segment.TextGroupSize - 1)})
	}
	if !isExact {
		m.candidates = codes
	}
	decidedCount := 0
	for index := term.FirstGroup; index < len(m.groups); index++ {
		if tested := m.clipToCandidates(m.getGroupCodes(index)); isExact || tested.Start == tested.End {
			m.finishGroup(index, codes[index*groupWords:], m.IsNegated)
			decidedCount++
		}
	}
	m.evaluatedCount.Add(int32(decidedCount))
}

// ClassifyCodes reads the words of Matches for a narrow range of decided codes.
func (m *PatternMatcher) ClassifyCodes(first, last uint32) Coverage {
	const maxWordCount = 8
	if last/64-first/64 >= maxWordCount {
		return matchesSome
	}
	var matching, failing uint64
	for word := first / 64; word <= last/64; word++ {
		inside := ^uint64(0) << (max(first, word*64) % 64) & (^uint64(0) >> (63 - min(last, word*64+63)%64))
		matching, failing = matching|m.Matches[word]&inside, failing|inside&^m.Matches[word]
	}
	switch {
	case matching == 0:
		return MatchesNone
	case failing == 0:
		return MatchesAll
	}
	return matchesSome
}

// IsCandidate returns false only if the term index proves that the pattern, before any negation, does not match code.
func (m *PatternMatcher) IsCandidate(code uint32) bool {
	return m.candidates == nil || m.candidates.GetBit(code) != 0
}

// clipToCandidates removes the words without a candidate from both ends of the codes of a group.
func (m *PatternMatcher) clipToCandidates(codes CodeInterval) CodeInterval {
	if m.candidates == nil {
		return codes
	}
	for codes.Start < codes.End && m.candidates[codes.Start/64] == 0 {
		codes.Start = min(codes.Start+64, codes.End)
	}
	for codes.Start < codes.End && m.candidates[(codes.End-1)/64] == 0 {
		codes.End = (codes.End - 1) &^ 63
	}
	return codes
}
