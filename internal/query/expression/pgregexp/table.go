package pgregexp

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/base/lru"
	"github.com/shardstat/shardstat/internal/base/textpack"
)

const (
	// IgnoreCasePrefix makes ASCII letters match in both cases, if a pattern starts with it.
	IgnoreCasePrefix = "(?i)"

	// These bound the memory of a Table to about 64 KiB, and its compilation to a few milliseconds.
	maxTableStates, maxTableClasses, maxTablePatternBytes, maxTableSteps = 256, 128, 1024, 1 << 20
)

// tableState is the index of a row of a Table.
type tableState uint8

// No further character changes the result in rejectingState or in acceptingState.
const (
	rejectingState tableState = iota
	acceptingState
	firstUndecidedState
)

// Table is the complete deterministic automaton of a small pattern. Unlike a Matcher, it is immutable,
// and takes one look-up per character, so that a scan can share it and need not interrupt it.
type Table struct {
	rows []tableRow
	// asciiSuccessors[character][state] is the successor of state. A chain of look-ups in this order needs no arithmetic on the state.
	asciiSuccessors *[utf8.RuneSelf][maxTableStates]tableState
	initialState    tableState
	// classStarts ascends from 0. The pattern does not distinguish the characters from one element up to the next.
	classStarts []rune
	// LikePatterns is not empty, and has a match for every text that the Table matches. If IgnoresCase, they are for the text in lowercase.
	LikePatterns []string
	// AreLikePatternsExact states that LikePatterns match no other text.
	AreLikePatternsExact, IgnoresCase bool
}

type tableRow struct {
	// successors has an element for each of Table.classStarts.
	successors   []tableState
	matchesAtEnd bool
}

// recentTables saves each segment of a scan from compiling the same pattern.
var recentTables = lru.New[string, Table](64)

// MaybeCompileTable returns nil if pattern is invalid, or if its automaton is too large.
func MaybeCompileTable(pattern string) *Table {
	if table := recentTables.Find(pattern); table != nil || len(pattern) > maxTablePatternBytes {
		return table
	}
	stepCount := 0
	matcher, err := Compile(pattern, false, func(added int) bool {
		stepCount += added
		return stepCount <= maxTableSteps
	})
	if err != nil || !matcher.nfa.isRunning() {
		return nil
	}
	table := &Table{classStarts: matcher.nfa.listClassStarts(), IgnoresCase: strings.HasPrefix(pattern, IgnoreCasePrefix)}
	if len(table.classStarts) > maxTableClasses || !table.maybeAddRows(matcher.searchDFA) {
		return nil
	}
	table.finishRows()
	table.LikePatterns, table.AreLikePatternsExact = listLikePatterns(matcher.tree, table.IgnoresCase)
	recentTables.Put(pattern, table)
	return table
}

// listClassStarts returns Table.classStarts. Assertions distinguish the word characters.
func (a *regexpNFA) listClassStarts() []rune {
	starts := []rune{0}
	addBounds := func(set characterSet) {
		for _, each := range set {
			starts = append(starts, each.first, each.last+1)
		}
	}
	addBounds(newCharacterSet(characterClasses["word"]))
	for _, edges := range a.edges {
		for _, edge := range edges[scanForward] {
			addBounds(edge.characters)
		}
	}
	slices.Sort(starts)
	return slices.Compact(starts)
}

// maybeAddRows adds every state that dfa can reach before its first match. It returns false at a limit.
func (t *Table) maybeAddRows(dfa *regexpDFA) bool {
	states := []*dfaState{firstUndecidedState: dfa.findState([]nfaState{dfa.initialState}, dfaKey{})}
	indexes := map[dfaKey]tableState{states[firstUndecidedState].dfaKey: firstUndecidedState}
	t.initialState, t.rows = firstUndecidedState, []tableRow{rejectingState: {}, acceptingState: {matchesAtEnd: true}}
	for state := range firstUndecidedState {
		t.rows[state].successors = slices.Repeat([]tableState{state}, len(t.classStarts))
	}
	for len(t.rows) < len(states) {
		state := states[len(t.rows)]
		row := tableRow{matchesAtEnd: dfa.computeSuccessor(state, noCharacter).followsMatch}
		for _, character := range t.classStarts {
			successor := dfa.computeSuccessor(state, character)
			index, isKnown := indexes[successor.dfaKey]
			if successor.followsMatch {
				index = acceptingState
			} else if !isKnown {
				index, states = tableState(len(states)), append(states, successor)
				indexes[successor.dfaKey] = index
			}
			if row.successors = append(row.successors, index); len(states) > maxTableStates || !dfa.nfa.isRunning() {
				return false
			}
		}
		t.rows = append(t.rows, row)
	}
	return true
}

// finishRows replaces each state whose result no further character can change by rejectingState or acceptingState, and sets asciiSuccessors.
func (t *Table) finishRows() {
	replacements := make([]tableState, len(t.rows))
	for state, row := range t.rows {
		if row.matchesAtEnd {
			replacements[state] = acceptingState
		}
	}
	for isChanged := true; isChanged; {
		isChanged = false
		for state, row := range slices.Backward(t.rows) {
			result := replacements[state]
			if result < firstUndecidedState && slices.ContainsFunc(row.successors, func(successor tableState) bool { return replacements[successor] != result }) {
				replacements[state], isChanged = tableState(state), true
			}
		}
	}
	t.initialState, t.asciiSuccessors = replacements[t.initialState], new([utf8.RuneSelf][maxTableStates]tableState)
	for state, row := range t.rows {
		for class, successor := range row.successors {
			row.successors[class] = replacements[successor]
		}
		for character := range t.asciiSuccessors {
			t.asciiSuccessors[character][state] = row.successors[t.findClass(rune(character))]
		}
	}
}

func (t *Table) findClass(character rune) int {
	next, _ := slices.BinarySearch(t.classStarts, character+1)
	return next - 1
}

// MatchText reports whether text contains a match.
func (t *Table) MatchText(text []byte) bool { return t.matchRest(t.initialState, text) }

// matchRest continues in state with rest, which does not start within a character.
func (t *Table) matchRest(state tableState, rest []byte) bool {
	for len(rest) > 0 && state >= firstUndecidedState {
		if rest[0] < utf8.RuneSelf {
			state, rest = t.asciiSuccessors[rest[0]][state], rest[1:]
		} else {
			character, size := utf8.DecodeRune(rest)
			state, rest = t.rows[state].successors[t.findClass(character)], rest[size:]
		}
	}
	return t.rows[state].matchesAtEnd
}

// MatchPrefix returns the result of every text that starts with prefix, if its leading ASCII characters decide that.
func (t *Table) MatchPrefix(prefix []byte) (isMatch, isDecided bool) {
	state := t.initialState
	for ; len(prefix) > 0 && prefix[0] < utf8.RuneSelf && state >= firstUndecidedState; prefix = prefix[1:] {
		state = t.asciiSuccessors[prefix[0]][state]
	}
	return state == acceptingState, state < firstUndecidedState
}

// Cursor matches a sequence of texts, and skips the prefix that each shares with the previous one, as sorted texts do.
type Cursor struct {
	table *Table
	// prefix is leading ASCII characters of the previous text, and states[n] is the state after n of them.
	prefix []byte
	states [256]tableState
}

// NewCursor returns a Cursor that refers to each text until it is given the next.
func (t *Table) NewCursor() Cursor { return Cursor{table: t, states: [256]tableState{t.initialState}} }

// MatchText is Table.MatchText.
func (c *Cursor) MatchText(text []byte) bool {
	offset := textpack.CountCommonPrefix(c.prefix, text)
	successors, state, recorded := c.table.asciiSuccessors, c.states[offset], text[:min(len(text), len(c.states)-1)]
	for ; offset < len(recorded) && state >= firstUndecidedState && recorded[offset] < utf8.RuneSelf; offset++ {
		state = successors[recorded[offset]][state]
		c.states[uint8(offset+1)] = state
	}
	c.prefix = text[:offset]
	return c.table.matchRest(state, text[offset:])
}
