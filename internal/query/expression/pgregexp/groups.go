package pgregexp

import (
	"regexp/syntax"
	"slices"
)

// PostgreSQL first fixes the whole match, and then divides it from the outside in: each part, from left to right,
// takes the longest or the shortest text after which the other parts can still match the rest.

// groupAssigner records the offsets of a fragment's groups in match, given that the fragment matches text[start:end].
type groupAssigner func(text string, start, end int, match []int)

func (a *regexpNFA) assignGroups(fragment nfaFragment, text string, start, end int, match []int) {
	if fragment.assigner != nil && a.isRunning() {
		fragment.assigner(text, start, end, match)
	}
}

// addWithGroups returns a fragment that matches what node does, with the assigner of its groups.
func (a *regexpNFA) addWithGroups(node *regexpNode) nfaFragment {
	switch {
	case !node.hasGroups || a.isTooLarge():
		return a.addWithoutGroups(node)
	case node.kind == regexpSequence:
		parts := splitSequence(node.children)
		suffix := a.addWithGroups(parts[len(parts)-1])
		for _, part := range slices.Backward(parts[:len(parts)-1]) {
			suffix = a.concatenateWithGroups(a.addWithGroups(part), suffix, part.preference)
		}
		return suffix
	case node.kind == regexpAlternation:
		return a.addAlternation(node.children)
	case node.kind == regexpRepetition && node.minCount == 0:
		return a.addIteration(node.children[0], node.maxCount)
	case node.kind == regexpRepetition: // Only the last repetition records groups, and the others are one part.
		return a.concatenateWithGroups(a.addRepetition(node.children[0], node.minCount-1, node.maxCount-1), a.addWithGroups(node.children[0]), node.preference)
	}
	inner := a.addWithGroups(node.children[0])
	return nfaFragment{inner.begin, inner.end, func(text string, start, end int, match []int) {
		match[2*node.groupNumber], match[2*node.groupNumber+1] = start, end
		a.assignGroups(inner, text, start, end, match)
	}}
}

// splitSequence returns the parts of a sequence. Adjacent nodes are one part for as long as they are uniform together.
func splitSequence(nodes []*regexpNode) (parts []*regexpNode) {
	run := &regexpNode{kind: regexpSequence}
	for _, node := range nodes {
		if !run.combineWith(node.regexpAttributes).isUniform() {
			parts, run = append(parts, node), &regexpNode{kind: regexpSequence}
		} else if run.addChild(node); len(run.children) == 1 {
			parts = append(parts, run)
		}
	}
	return parts
}

func (a *regexpNFA) concatenateWithGroups(prefix, suffix nfaFragment, preference lengthPreference) nfaFragment {
	whole := a.concatenateFragments(prefix, suffix)
	if prefix.assigner == nil && suffix.assigner == nil {
		return whole
	}
	prefixDFA, suffixDFA := a.addDFA(prefix, scanForward), a.addDFA(suffix, scanBackward)
	whole.assigner = func(text string, start, end int, match []int) {
		boundary := a.findBoundary(prefixDFA, suffixDFA, preference, text, start, end)
		a.assignGroups(prefix, text, start, boundary, match)
		a.assignGroups(suffix, text, boundary, end, match)
	}
	return whole
}

// findBoundary returns the offset that divides text[start:end] into matches of prefix and suffix, by the preference of prefix.
func (a *regexpNFA) findBoundary(prefix, suffix *regexpDFA, preference lengthPreference, text string, start, end int) int {
	boundary := end
	a.isSuffixStart = suffix.markMatchStarts(a.isSuffixStart, text, start, end)
	prefix.scanText(text, start, end, func(offset int) bool {
		if !a.isSuffixStart[offset-start] || offset == start && prefix.skipsEmptyMatch {
			return true
		}
		boundary = offset
		return preference != prefersShortest
	})
	return boundary
}

// addAlternation records the groups of the first branch that matches.
func (a *regexpNFA) addAlternation(nodes []*regexpNode) nfaFragment {
	branches, dfas := make([]nfaFragment, len(nodes)), make([]*regexpDFA, len(nodes))
	for index, node := range nodes {
		branches[index] = a.addWithGroups(node)
		dfas[index] = a.addDFA(branches[index], scanForward)
	}
	choice := a.addChoice(branches...)
	choice.assigner = func(text string, start, end int, match []int) {
		if index := slices.IndexFunc(dfas, func(dfa *regexpDFA) bool { return dfa.matchesSpan(text, start, end) }); index >= 0 {
			a.assignGroups(branches[index], text, start, end, match)
		}
	}
	return choice
}

// addIteration matches atom up to maxCount times, and records the groups of the last time. Each repetition has the
// preference of atom, not that of the quantifier. One is empty only if the whole text is, and atom is not lazy.
func (a *regexpNFA) addIteration(atom *regexpNode, maxCount int) nfaFragment {
	last := a.addWithGroups(atom) // It only ever runs alone, so no edge leads to it.
	atomDFA := a.addDFA(last, scanForward)
	atomDFA.skipsEmptyMatch = true
	whole := a.addRepetition(atom, 0, min(maxCount, 0))
	var suffixDFAs []*regexpDFA // Element n matches up to n repetitions.
	for len(suffixDFAs) < maxCount && !a.isTooLarge() {
		suffixDFAs = append(suffixDFAs, a.addDFA(whole, scanBackward))
		whole = a.addOptional(a.concatenateFragments(a.addWithoutGroups(atom), whole))
	}
	whole.assigner = func(text string, start, end int, match []int) {
		if start == end && (atom.preference == prefersShortest || !atomDFA.matchesSpan(text, start, end)) {
			return
		}
		if maxCount == unboundedCount {
			start = a.findLastRepetition(last, atom.preference, text, start, end)
		}
		for remainingCount := maxCount - 1; remainingCount > 0; remainingCount-- {
			boundary := a.findBoundary(atomDFA, suffixDFAs[remainingCount], atom.preference, text, start, end)
			if boundary == end {
				break
			}
			start = boundary
		}
		a.assignGroups(last, text, start, end, match)
	}
	return whole
}

// repetitionThreads are the repetitions that a backward scan is in, the preferred one first.
type repetitionThreads struct {
	states []nfaState
	// lastStarts has, for each state, the start of the last repetition that follows. It is noOffset in the last repetition itself.
	lastStarts []int
}

// findLastRepetition returns the start of the last of any number of matches of atom that make up text[start:end].
// Finding one boundary after another would take quadratic time, so it follows all of them in one backward scan.
func (a *regexpNFA) findLastRepetition(atom nfaFragment, preference lengthPreference, text string, start, end int) int {
	var current, next repetitionThreads
	for offset := end; start < end && a.isRunning(); {
		after, _ := decodeCharacter(text, offset, scanForward)
		before, nextOffset := decodeCharacter(text, offset, scanBackward)
		step := nfaStep{direction: scanBackward, finalState: atom.begin, assertions: syntax.EmptyOpContext(before, after), character: before}
		lastStart, isBoundary := a.advanceThreads(current, &next, step)
		if isBoundary && lastStart == noOffset {
			lastStart = offset
		}
		if offset == start {
			return lastStart
		}
		if isBoundary || offset == end { // Another repetition may end here. It is shorter than all running ones.
			index := len(current.states)
			if preference == prefersShortest {
				index = 0
			}
			current = repetitionThreads{slices.Insert(current.states, index, atom.end), slices.Insert(current.lastStarts, index, lastStart)}
			a.advanceThreads(current, &next, step)
		}
		current, next, offset = next, current, nextOffset
	}
	return start
}

// advanceThreads sets next to the successors of current. It returns the element of lastStarts of the first thread that is complete.
func (a *regexpNFA) advanceThreads(current repetitionThreads, next *repetitionThreads, step nfaStep) (lastStart int, isComplete bool) {
	next.states, next.lastStarts, lastStart = next.states[:0], next.lastStarts[:0], noOffset
	a.resetVisits()
	for index, state := range current.states {
		var isMatch bool
		if next.states, isMatch = a.appendSuccessors(next.states, state, step); isMatch {
			lastStart, isComplete = current.lastStarts[index], true
		}
		for len(next.lastStarts) < len(next.states) {
			next.lastStarts = append(next.lastStarts, current.lastStarts[index])
		}
	}
	return lastStart, isComplete
}
