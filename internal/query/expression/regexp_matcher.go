package expression

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"
)

// regexpMatcher is a regular expression that decides most texts without package regexp, which takes
// 10 to 100 ns a byte. It first searches for a literal, and then runs a deterministic automaton.
type regexpMatcher struct {
	*regexp.Regexp
	// literal is part of every match.
	literal string
	// program is nil if the automaton cannot run it.
	program *syntax.Prog
	// states are built when a text first reaches them. stateIndexes finds them by their instructions.
	states       []automatonState
	stateIndexes map[string]stateIndex
}

type stateIndex uint16

const (
	// The first states have no instructions. unknownState also stands for those beyond maxStateCount.
	unknownState stateIndex = iota
	matchedState
	failedState
	startState

	// maxStateCount bounds the memory and the construction time of an automaton, whose states can be exponentially many.
	maxStateCount = 256
	// maxAutomatonInstructions bounds the size of a state.
	maxAutomatonInstructions = 1024
)

// automatonState is the instructions that wait for the next character or for the end of the text.
type automatonState struct {
	successors   [utf8.RuneSelf]stateIndex
	instructions []rune
	matchesAtEnd bool
}

func newRegexpMatcher(compiled *regexp.Regexp, tree *syntax.Regexp) *regexpMatcher {
	m := &regexpMatcher{Regexp: compiled, literal: findRequiredLiteral(tree), stateIndexes: map[string]stateIndex{}}
	program, err := syntax.Compile(tree.Simplify())
	if err == nil && len(program.Inst) <= maxAutomatonInstructions && !slices.ContainsFunc(program.Inst, func(instruction syntax.Inst) bool {
		return instruction.Op == syntax.InstEmptyWidth && syntax.EmptyOp(instruction.Arg)&^(syntax.EmptyBeginText|syntax.EmptyEndText) != 0
	}) {
		m.program = program
	}
	return m
}

// findRequiredLiteral returns the longest literal that is in no alternative and no optional part of tree.
func findRequiredLiteral(tree *syntax.Regexp) (longest string) {
	// The replacement character also matches invalid UTF-8.
	if tree.Op == syntax.OpLiteral && tree.Flags&syntax.FoldCase == 0 && !slices.Contains(tree.Rune, utf8.RuneError) {
		return string(tree.Rune)
	}
	if tree.Op == syntax.OpConcat || tree.Op == syntax.OpCapture || tree.Op == syntax.OpPlus {
		for _, child := range tree.Sub {
			if literal := findRequiredLiteral(child); len(literal) > len(longest) {
				longest = literal
			}
		}
	}
	return longest
}

// matchText is MatchString.
func (m *regexpMatcher) matchText(text string) bool {
	if !strings.Contains(text, m.literal) {
		return false
	}
	if m.program == nil || text == "" {
		return m.MatchString(text)
	}
	if m.states == nil {
		m.states = make([]automatonState, startState)
		if m.findState(nil, syntax.EmptyBeginText) != startState { // The pattern ignores the text.
			m.program = nil
			return m.MatchString(text)
		}
	}
	current := startState
	for offset := range len(text) {
		character := text[offset]
		if character >= utf8.RuneSelf {
			return m.MatchString(text)
		}
		next := m.states[current].successors[character]
		if next < startState {
			if next == unknownState && len(m.states) < maxStateCount {
				next = m.addSuccessor(current, character)
			}
			if next < startState {
				return next == matchedState || next == unknownState && m.MatchString(text)
			}
		}
		current = next
	}
	return m.states[current].matchesAtEnd
}

func (m *regexpMatcher) addSuccessor(current stateIndex, character byte) stateIndex {
	var pending []rune
	for _, index := range m.states[current].instructions {
		if instruction := &m.program.Inst[index]; instruction.Op != syntax.InstEmptyWidth && instruction.MatchRune(rune(character)) {
			pending = append(pending, rune(instruction.Out))
		}
	}
	next := m.findState(pending, 0)
	m.states[current].successors[character] = next
	return next
}

// findState returns the state that continues at pending, and that also starts a new match. It adds the state if that is new.
func (m *regexpMatcher) findState(pending []rune, position syntax.EmptyOp) stateIndex {
	instructions, isMatch := m.followInstructions(append(pending, rune(m.program.Start)), position)
	if isMatch {
		return matchedState
	} else if len(instructions) == 0 {
		return failedState
	}
	index, found := m.stateIndexes[string(instructions)]
	if !found {
		_, matchesAtEnd := m.followInstructions(slices.Clone(instructions), syntax.EmptyEndText)
		index, m.states = stateIndex(len(m.states)), append(m.states, automatonState{instructions: instructions, matchesAtEnd: matchesAtEnd})
		m.stateIndexes[string(instructions)] = index
	}
	return index
}

// followInstructions runs pending as far as needs no character, and returns the instructions that wait, in ascending order.
func (m *regexpMatcher) followInstructions(pending []rune, position syntax.EmptyOp) (waiting []rune, isMatch bool) {
	isVisited := make([]bool, len(m.program.Inst))
	for len(pending) > 0 {
		index := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; isVisited[index] {
			continue
		}
		isVisited[index] = true
		switch instruction := &m.program.Inst[index]; instruction.Op {
		case syntax.InstMatch:
			return nil, true
		case syntax.InstFail:
		case syntax.InstAlt, syntax.InstAltMatch:
			pending = append(pending, rune(instruction.Out), rune(instruction.Arg))
		case syntax.InstCapture, syntax.InstNop:
			pending = append(pending, rune(instruction.Out))
		case syntax.InstEmptyWidth:
			if missing := syntax.EmptyOp(instruction.Arg) &^ position; missing == 0 {
				pending = append(pending, rune(instruction.Out))
			} else if missing == syntax.EmptyEndText {
				waiting = append(waiting, index)
			}
		default:
			waiting = append(waiting, index)
		}
	}
	slices.Sort(waiting)
	return waiting, false
}
