package expression

import (
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

// Package regexp cannot start a search at an offset, and a search of a suffix changes the meaning of ^ and \y.
// This file runs its program as its NFA simulation does, with the same priorities of threads, and so with the same groups.

// textBoundary is the character before and after a text for syntax.EmptyOpContext.
const textBoundary = -1

type version0Thread struct {
	instruction *syntax.Inst
	startOffset int
	// groupOffsets is shared between threads, and copied before a change.
	groupOffsets []int
}

// version0Closure collects the threads at one offset of the text, by descending priority.
type version0Closure struct {
	program *syntax.Prog
	offset  int
	// assertions are those that hold at offset.
	assertions syntax.EmptyOp
	// visitedOffsets has, for each instruction, the last offset at which a thread reached it.
	visitedOffsets []int
	threads        []version0Thread
}

func (c *version0Closure) addThreads(instructionIndex uint32, thread version0Thread) {
	for ; c.visitedOffsets[instructionIndex] != c.offset; instructionIndex = thread.instruction.Out {
		c.visitedOffsets[instructionIndex], thread.instruction = c.offset, &c.program.Inst[instructionIndex]
		switch instruction := thread.instruction; instruction.Op {
		case syntax.InstNop:
		case syntax.InstFail:
			return
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(instruction.Arg)&^c.assertions != 0 {
				return
			}
		case syntax.InstCapture:
			thread.groupOffsets = slices.Clone(thread.groupOffsets)
			thread.groupOffsets[instruction.Arg] = c.offset
		case syntax.InstAlt, syntax.InstAltMatch:
			c.addThreads(instruction.Out, thread)
			c.addThreads(instruction.Arg, thread)
			return
		default:
			c.threads = append(c.threads, thread)
			return
		}
	}
}

// searchFromOffset returns the first match that starts at or after offset, which is positive. It is nil if the meter has an error.
func (m *version0Matcher) searchFromOffset(text string, offset int) (match []int) {
	closure := version0Closure{program: m.program, visitedOffsets: make([]int, len(m.program.Inst))}
	unsetOffsets := slices.Repeat([]int{-1}, 2*(m.countGroups()+1))
	previous, _ := utf8.DecodeLastRuneInString(text[:offset])
	var advancedThreads []version0Thread
	for m.meter.addSteps(m.instructionCount) {
		character, size := utf8.DecodeRuneInString(text[offset:])
		if size == 0 {
			character = textBoundary
		}
		closure.offset, closure.assertions, closure.threads = offset, syntax.EmptyOpContext(previous, character), closure.threads[:0]
		for _, thread := range advancedThreads {
			closure.addThreads(thread.instruction.Out, thread)
		}
		if match == nil {
			closure.addThreads(uint32(m.program.Start), version0Thread{startOffset: offset, groupOffsets: unsetOffsets})
		}
		if advancedThreads, match = m.advanceThreads(&closure, character, advancedThreads[:0], match); size == 0 || match != nil && len(advancedThreads) == 0 {
			return match
		}
		previous, offset = character, offset+size
	}
	return nil
}

// advanceThreads appends the threads of closure that accept character and can improve match to advanced. It also returns the best match so far.
func (m *version0Matcher) advanceThreads(closure *version0Closure, character rune, advanced []version0Thread, match []int) ([]version0Thread, []int) {
	for _, thread := range closure.threads {
		switch {
		case match != nil && thread.startOffset > match[0]:
		case thread.instruction.Op != syntax.InstMatch:
			if thread.instruction.MatchRune(character) {
				advanced = append(advanced, thread)
			}
		default:
			if match = append(append(match[:0], thread.startOffset, closure.offset), thread.groupOffsets[2:]...); !m.prefersLongest {
				return advanced, match
			}
		}
	}
	return advanced, match
}
