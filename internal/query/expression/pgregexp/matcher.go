// Package pgregexp matches PostgreSQL's advanced regular expressions by its rules, in time linear in the text.
package pgregexp

import (
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// noOffset is the start and the end of a group that took no part in a match.
const noOffset = -1

// Meter counts work, in units of about one byte of text, and reports whether the search may continue.
// After it has returned false, the results of the Matcher are meaningless.
type Meter func(stepCount int) bool

// Matcher finds the matches and groups that PostgreSQL does, each in time linear in the text.
// Package regexp cannot: it lacks the shortest match, and gives a group the first alternative instead of the longest.
type Matcher struct {
	tree       *regexpNode
	nfa        *regexpNFA
	whole      nfaFragment
	preference lengthPreference
	groupCount int
	// literal is part of every match.
	literal string
	// searchDFA finds whether there is a match, startDFA where matches start, and endDFA where one of them ends.
	searchDFA, startDFA, endDFA *regexpDFA
	// isMatchStart and match are the scratch space of IterateMatches.
	isMatchStart []bool
	match        []int
}

// Compile returns a Matcher that is not safe for concurrent use. It refuses back references and lookaround.
func Compile(pattern string, ignoresCase bool, meter Meter) (*Matcher, error) {
	tree, groupCount, err := parseRegexp(pattern, ignoresCase)
	if err != nil {
		return nil, err
	}
	nfa := &regexpNFA{meter: meter}
	whole := nfa.addWithGroups(tree)
	if nfa.addSteps(len(nfa.edges)); nfa.isTooLarge() {
		return nil, errcode.New(errcode.InvalidInput, "the regular expression %.80q is too complex: it expands to more than %d states", pattern, maxNFAStateCount)
	}
	m := &Matcher{
		tree: tree, nfa: nfa, whole: whole, preference: tree.preference, groupCount: groupCount,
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

// CountGroups returns the number of capturing groups.
func (m *Matcher) CountGroups() int { return m.groupCount }

// EstimateBytes returns the memory of the automata, which grows as searches add states.
func (m *Matcher) EstimateBytes() int { return m.nfa.estimateBytes() }

// MatchText reports whether text contains a match.
func (m *Matcher) MatchText(text string) (isMatch bool) {
	if strings.Contains(text, m.literal) {
		m.searchDFA.scanText(text, 0, len(text), func(int) bool {
			isMatch = true
			return false
		})
	}
	return isMatch
}

// IterateMatches yields the start and the end of each match, followed by those of its groups if needsGroups is set.
// Each match overwrites the previous one. An empty match may directly follow another, as for 'a*' at the end of 'aa'.
func (m *Matcher) IterateMatches(text string, needsGroups bool) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		if !strings.Contains(text, m.literal) {
			return
		}
		if !m.searchDFA.isUnanchored { // The only possible start needs no backward scan.
			if m.MatchText(text) {
				if m.completeMatch(text, 0, needsGroups); m.nfa.isRunning() {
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
			if m.completeMatch(text, offset+distance, needsGroups); !m.nfa.isRunning() || !yield(m.match) {
				return
			}
		}
	}
}

func (m *Matcher) completeMatch(text string, start int, needsGroups bool) {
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

// FindFirstMatch returns the first result of IterateMatches, or nil.
func (m *Matcher) FindFirstMatch(text string, needsGroups bool) []int {
	for match := range m.IterateMatches(text, needsGroups) {
		return match
	}
	return nil
}
