package pgregexp

import (
	"encoding/binary"
	"regexp/syntax"
	"slices"
	"unicode/utf8"
	"unsafe"
)

const (
	// These bound the memory of a pattern's deterministic states, which can be exponentially many.
	// The bound grows with the NFA, because one text visits a state for each repetition of a count such as {1,255}.
	minDFACacheBytes, maxDFACacheBytes, dfaCacheBytesPerNFAState = 512 << 10, 8 << 20, 4 << 10
	// noCharacter is what lies beyond either end of a text, as in syntax.EmptyOpContext.
	noCharacter rune = -1
)

// regexpDFA runs one fragment of an NFA in one direction. It builds a state when a text first reaches it.
type regexpDFA struct {
	nfa                      *regexpNFA
	direction                scanDirection
	initialState, finalState nfaState
	// isUnanchored starts a match at every position, not only at the first.
	isUnanchored bool
	// skipsEmptyMatch makes findBoundary give the fragment at least one character.
	skipsEmptyMatch bool
	states          map[dfaKey]*dfaState
	// startStates has the first state of a scan for each element of contextCharacters.
	startStates [len(contextCharacters)]*dfaState
}

// contextCharacters has one character of each kind that assertions can tell apart.
var contextCharacters = [...]rune{noCharacter, 'a', ' '}

func getContextIndex(character rune) uint8 {
	switch {
	case character == noCharacter:
		return 0
	case syntax.IsWordChar(character):
		return 1
	}
	return 2
}

type dfaKey struct {
	encodedStates string
	// contextIndex describes the last character, and followsMatch states that a match ended before it.
	contextIndex uint8
	followsMatch bool
}

type dfaState struct {
	dfaKey
	nfaStates []nfaState
	// asciiSuccessors starts with that of noCharacter.
	asciiSuccessors [1 + utf8.RuneSelf]*dfaState
	otherSuccessors map[rune]*dfaState
}

func (a *regexpNFA) addDFA(fragment nfaFragment, direction scanDirection) *regexpDFA {
	dfa := &regexpDFA{nfa: a, direction: direction, initialState: fragment.begin, finalState: fragment.end}
	if direction == scanBackward {
		dfa.initialState, dfa.finalState = fragment.end, fragment.begin
	}
	a.dfas = append(a.dfas, dfa)
	return dfa
}

// decodeCharacter returns the character that follows offset in direction, and the offset after it.
func decodeCharacter(text string, offset int, direction scanDirection) (character rune, nextOffset int) {
	switch {
	case direction == scanForward && offset < len(text):
		character, size := utf8.DecodeRuneInString(text[offset:])
		return character, offset + size
	case direction == scanBackward && offset > 0:
		character, size := utf8.DecodeLastRuneInString(text[:offset])
		return character, offset - size
	}
	return noCharacter, offset
}

// scanText reads text from offset to limit, and calls visit with each offset at which a match is complete, until that returns false.
// Assertions see the whole text.
func (d *regexpDFA) scanText(text string, offset, limit int, visit func(offset int) bool) {
	previous, _ := decodeCharacter(text, offset, d.direction^scanBackward)
	contextIndex, firstOffset := getContextIndex(previous), offset
	state := d.startStates[contextIndex]
	if state == nil {
		state = d.findState([]nfaState{d.initialState}, dfaKey{contextIndex: contextIndex})
		d.startStates[contextIndex] = state
	}
	for len(state.nfaStates) > 0 && d.nfa.isRunning() {
		character, nextOffset := decodeCharacter(text, offset, d.direction)
		if character < utf8.RuneSelf && state.asciiSuccessors[character+1] != nil {
			state = state.asciiSuccessors[character+1]
		} else {
			state = d.findSuccessor(state, character)
		}
		if state.followsMatch && !visit(offset) || offset == limit {
			break
		}
		offset = nextOffset
	}
	d.nfa.addSteps(1 + max(offset-firstOffset, firstOffset-offset))
}

// matchesSpan reports whether a forward automaton matches exactly text[start:end].
func (d *regexpDFA) matchesSpan(text string, start, end int) (isMatch bool) {
	d.scanText(text, start, end, func(offset int) bool {
		isMatch = offset == end
		return true
	})
	return isMatch
}

// markMatchStarts sets element n of the result if a backward automaton that begins at end completes a match at start+n. It reuses marks.
func (d *regexpDFA) markMatchStarts(marks []bool, text string, start, end int) []bool {
	marks = append(marks[:0], make([]bool, end-start+1)...)
	d.scanText(text, end, start, func(offset int) bool {
		marks[offset-start] = true
		return true
	})
	return marks
}

func (d *regexpDFA) findSuccessor(state *dfaState, character rune) *dfaState {
	const mapEntryBytes = 32
	if successor := state.otherSuccessors[character]; successor != nil {
		return successor
	}
	successor := d.computeSuccessor(state, character)
	switch {
	case character < utf8.RuneSelf:
		state.asciiSuccessors[character+1] = successor
	case state.otherSuccessors == nil:
		state.otherSuccessors = map[rune]*dfaState{character: successor}
	default:
		state.otherSuccessors[character] = successor
		d.nfa.cachedBytes += mapEntryBytes
	}
	return successor
}

func (d *regexpDFA) computeSuccessor(state *dfaState, character rune) *dfaState {
	before, after := contextCharacters[state.contextIndex], character
	if d.direction == scanBackward {
		before, after = after, before
	}
	step := nfaStep{direction: d.direction, finalState: d.finalState, assertions: syntax.EmptyOpContext(before, after), character: character}
	key := dfaKey{contextIndex: getContextIndex(character)}
	var successors []nfaState
	d.nfa.resetVisits()
	for _, source := range state.nfaStates {
		var isMatch bool
		successors, isMatch = d.nfa.appendSuccessors(successors, source, step)
		key.followsMatch = key.followsMatch || isMatch
	}
	if d.isUnanchored {
		successors = append(successors, d.initialState)
	}
	slices.Sort(successors)
	return d.findState(successors, key)
}

// findState completes key with nfaStates, and adds its state if that is new. A full cache is emptied first.
func (d *regexpDFA) findState(nfaStates []nfaState, key dfaKey) *dfaState {
	if d.nfa.cachedBytes > min(maxDFACacheBytes, max(minDFACacheBytes, dfaCacheBytesPerNFAState*len(d.nfa.edges))) {
		for _, dfa := range d.nfa.dfas {
			dfa.states = nil
			clear(dfa.startStates[:])
		}
		d.nfa.cachedBytes = 0
	}
	encoded := make([]byte, 0, 4*len(nfaStates))
	for _, state := range nfaStates {
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(state))
	}
	if key.encodedStates = string(encoded); d.states == nil {
		d.states = map[dfaKey]*dfaState{}
	}
	state := d.states[key]
	if state == nil {
		state = &dfaState{dfaKey: key, nfaStates: nfaStates}
		d.states[key] = state
		d.nfa.cachedBytes += int(unsafe.Sizeof(*state)) + 2*len(encoded)
	}
	return state
}
