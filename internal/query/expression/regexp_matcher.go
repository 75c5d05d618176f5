package expression

import (
	"iter"
	"slices"
	"strings"
	"unicode/utf8"
)

// noOffset is the start and the end of a group that took no part in a match.
const noOffset = -1

// regexpMatcher finds the matches and groups that PostgreSQL does, each in time linear in the text.
// Package regexp cannot: it lacks the shortest match, and gives a group the first alternative instead of the longest.
type regexpMatcher struct {
	nfa        *regexpNFA
	whole      nfaFragment
	preference lengthPreference
	groupCount int
	// literal is part of every match.
	literal string
	// searchDFA finds whether there is a match, startDFA where matches start, and endDFA where one of them ends.
	searchDFA, startDFA, endDFA *regexpDFA
	// isMatchStart and match are the scratch space of iterateMatches.
	isMatchStart []bool
	match        []int
}

func compileRegexp(pattern string, ignoresCase bool, meter *workMeter) (*regexpMatcher, error) {
	tree, groupCount, err := parseRegexp(pattern, ignoresCase)
	if err != nil {
		return nil, err
	}
	nfa := &regexpNFA{meter: meter}
	whole := nfa.addWithGroups(tree)
	if meter.addSteps(len(nfa.edges)); nfa.isTooLarge() {
		return nil, newInvalidError("the regular expression %.80q is too complex: it expands to more than %d states", pattern, maxNFAStateCount)
	}
	m := &regexpMatcher{
		nfa: nfa, whole: whole, preference: tree.preference, groupCount: groupCount,
		literal: findRequiredLiteral(tree), match: make([]int, 2*(groupCount+1)),
		searchDFA: nfa.addDFA(whole, scanForward), startDFA: nfa.addDFA(whole, scanBackward), endDFA: nfa.addDFA(whole, scanForward),
	}
	isAnchored := tree.kind == regexpSequence && len(tree.children) > 0 && tree.children[0].assertion == regexpAssertions["^"]
	m.searchDFA.isUnanchored, m.startDFA.isUnanchored = !isAnchored, true
	return m, nil
}

// findRequiredLiteral returns the longest literal that is in no alternative and no optional part of tree.
func findRequiredLiteral(tree *regexpNode) (longest string) {
	if tree.kind == regexpAlternation || tree.kind == regexpRepetition && tree.minCount == 0 {
		return ""
	}
	var run strings.Builder
	for _, child := range tree.children {
		literal := findRequiredLiteral(child)
		// The replacement character also matches invalid UTF-8.
		if child.characters.isSingleCharacter() && child.characters[0].first != utf8.RuneError {
			run.WriteRune(child.characters[0].first)
			literal = run.String()
		} else {
			run.Reset()
		}
		if len(literal) > len(longest) {
			longest = literal
		}
	}
	return longest
}

func (m *regexpMatcher) countGroups() int { return m.groupCount }

func (m *regexpMatcher) estimateBytes() int { return m.nfa.estimateBytes() }

func (m *regexpMatcher) getMeter() *workMeter { return m.nfa.meter }

// matchText reports whether text contains a match.
func (m *regexpMatcher) matchText(text string) (isMatch bool) {
	if strings.Contains(text, m.literal) {
		m.searchDFA.scanText(text, 0, len(text), func(int) bool {
			isMatch = true
			return false
		})
	}
	return isMatch
}

// iterateMatches yields the start and the end of each match, followed by those of its groups if needsGroups is set.
// Each match overwrites the previous one. An empty match may directly follow another, as for 'a*' at the end of 'aa'.
func (m *regexpMatcher) iterateMatches(text string, needsGroups bool) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		if !strings.Contains(text, m.literal) {
			return
		}
		if !m.searchDFA.isUnanchored { // The only possible start needs no backward scan.
			if m.matchText(text) {
				if m.completeMatch(text, 0, needsGroups); m.nfa.meter.err == nil {
					yield(m.match)
				}
			}
			return
		}
		m.isMatchStart = m.startDFA.markMatchStarts(m.isMatchStart, text, 0, len(text))
		for offset := 0; ; offset = max(m.match[1], m.match[0]+1) {
			distance := slices.Index(m.isMatchStart[offset:], true)
			if distance < 0 {
				return
			}
			if m.completeMatch(text, offset+distance, needsGroups); m.nfa.meter.err != nil || !yield(m.match) {
				return
			}
		}
	}
}

func (m *regexpMatcher) completeMatch(text string, start int, needsGroups bool) {
	for index := range m.match {
		m.match[index] = noOffset
	}
	m.endDFA.scanText(text, start, len(text), func(end int) bool {
		m.match[0], m.match[1] = start, end
		return m.preference != prefersShortest
	})
	if needsGroups {
		m.nfa.assignGroups(m.whole, text, start, m.match[1], m.match)
	}
}

// findFirstMatch returns the first result of iterateMatches, or nil.
func (m *regexpMatcher) findFirstMatch(text string, needsGroups bool) []int {
	for match := range m.iterateMatches(text, needsGroups) {
		return match
	}
	return nil
}
