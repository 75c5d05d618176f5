package pgregexp

import "regexp/syntax"

// maxNFAStateCount bounds the memory of a pattern, which repeat counts multiply.
const maxNFAStateCount = 100_000

type nfaState int32

// scanDirection is the order in which an automaton reads a text.
type scanDirection uint8

const (
	scanForward scanDirection = iota
	scanBackward
)

// nfaEdge consumes one of characters. If that is nil, it consumes nothing, and requires assertion.
type nfaEdge struct {
	characters characterSet
	target     nfaState
	assertion  syntax.EmptyOp
}

// regexpNFA is the nondeterministic automaton of a pattern, with the scratch space to run it.
type regexpNFA struct {
	// edges has the edges of each state for each scanDirection.
	edges [][2][]nfaEdge
	meter Meter
	// isInterrupted is the last result of meter. The inner loops test it instead of calling meter for each character.
	isInterrupted bool
	// A state is visited if its element of visitMarks equals currentMark.
	visitMarks  []uint64
	currentMark uint64
	stack       []nfaState
	// dfas run fragments of this automaton. Their states together take about cachedBytes.
	dfas        []*regexpDFA
	cachedBytes int
	// isSuffixStart is the scratch space of findBoundary.
	isSuffixStart []bool
}

// nfaFragment is the states of one part of a pattern. Paths enter it only at begin and leave it only at end,
// and none of its own edges leads to begin or from end. So it can run alone, in both directions.
type nfaFragment struct {
	begin, end nfaState
	// assigner is nil if the fragment records no group.
	assigner groupAssigner
}

func (a *regexpNFA) addSteps(stepCount int) { a.isInterrupted = !a.meter(stepCount) }

func (a *regexpNFA) isRunning() bool { return !a.isInterrupted }

func (a *regexpNFA) isTooLarge() bool { return len(a.edges) > maxNFAStateCount }

func (a *regexpNFA) estimateBytes() int {
	const bytesPerState = 160
	return bytesPerState*len(a.edges) + a.cachedBytes
}

func (a *regexpNFA) addFragment() nfaFragment {
	a.edges, a.visitMarks = append(a.edges, [2][]nfaEdge{}, [2][]nfaEdge{}), append(a.visitMarks, 0, 0)
	return nfaFragment{begin: nfaState(len(a.edges) - 2), end: nfaState(len(a.edges) - 1)}
}

func (a *regexpNFA) addEdge(source nfaState, edge nfaEdge) {
	a.edges[source][scanForward] = append(a.edges[source][scanForward], edge)
	source, edge.target = edge.target, source
	a.edges[source][scanBackward] = append(a.edges[source][scanBackward], edge)
}

func (a *regexpNFA) linkStates(source, target nfaState) { a.addEdge(source, nfaEdge{target: target}) }

// addChoice returns a fragment that matches what any of branches does.
func (a *regexpNFA) addChoice(branches ...nfaFragment) nfaFragment {
	choice := a.addFragment()
	for _, branch := range branches {
		a.linkStates(choice.begin, branch.begin)
		a.linkStates(branch.end, choice.end)
	}
	return choice
}

func (a *regexpNFA) addOptional(inner nfaFragment) nfaFragment {
	optional := a.addChoice(inner)
	a.linkStates(optional.begin, optional.end)
	return optional
}

func (a *regexpNFA) addEmptyMatch() nfaFragment {
	empty := a.addFragment()
	a.linkStates(empty.begin, empty.end)
	return empty
}

func (a *regexpNFA) concatenateFragments(first, second nfaFragment) nfaFragment {
	a.linkStates(first.end, second.begin)
	return nfaFragment{begin: first.begin, end: second.end}
}

// addWithoutGroups returns a fragment that matches what node does, and has no assigner.
func (a *regexpNFA) addWithoutGroups(node *regexpNode) nfaFragment {
	switch {
	case a.isTooLarge() || node.kind == regexpSequence && len(node.children) == 0:
		return a.addEmptyMatch()
	case node.kind == regexpRepetition:
		return a.addRepetition(node.children[0], node.minCount, node.maxCount)
	case node.kind == regexpCharacter || node.kind == regexpAssertion:
		atom := a.addFragment()
		a.addEdge(atom.begin, nfaEdge{characters: node.characters, target: atom.end, assertion: node.assertion})
		return atom
	case node.kind == regexpAlternation:
		var branches []nfaFragment
		for _, child := range node.children {
			branches = append(branches, a.addWithoutGroups(child))
		}
		return a.addChoice(branches...)
	}
	sequence := a.addWithoutGroups(node.children[0])
	for _, child := range node.children[1:] {
		sequence = a.concatenateFragments(sequence, a.addWithoutGroups(child))
	}
	return sequence
}

// addRepetition builds the copies of atom from the last to the first. A negative maxCount is no limit.
func (a *regexpNFA) addRepetition(atom *regexpNode, minCount, maxCount int) nfaFragment {
	suffix, count := a.addEmptyMatch(), maxCount
	if maxCount < 0 {
		loop := a.addWithoutGroups(atom)
		if a.linkStates(loop.end, loop.begin); minCount == 0 {
			return a.addOptional(loop)
		}
		suffix, count = a.addChoice(loop), minCount-1
	}
	for ; count > 0 && !a.isTooLarge(); count-- {
		if suffix = a.concatenateFragments(a.addWithoutGroups(atom), suffix); count > minCount {
			suffix = a.addOptional(suffix)
		}
	}
	return suffix
}

// nfaStep describes one position in a text.
type nfaStep struct {
	direction scanDirection
	// finalState is where a match of the running fragment ends.
	finalState nfaState
	// assertions hold at the position, and character follows it in direction. It is noCharacter at the end of the text.
	assertions syntax.EmptyOp
	character  rune
}

// resetVisits starts a step.
func (a *regexpNFA) resetVisits() { a.currentMark++ }

// appendSuccessors appends the states that source reaches by consuming the character of step, and reports whether it reaches
// the final state without that. It skips all states that were visited since resetVisits.
func (a *regexpNFA) appendSuccessors(successors []nfaState, source nfaState, step nfaStep) (_ []nfaState, isMatch bool) {
	visitCount := 0
	for a.stack = append(a.stack, source); len(a.stack) > 0; visitCount++ {
		state := a.stack[len(a.stack)-1]
		if a.stack = a.stack[:len(a.stack)-1]; a.visitMarks[state] == a.currentMark {
			continue
		}
		if a.visitMarks[state] = a.currentMark; state == step.finalState {
			isMatch = true
			continue
		}
		for _, edge := range a.edges[state][step.direction] {
			if visitCount += len(edge.characters); edge.characters.containsCharacter(step.character) {
				successors = append(successors, edge.target)
			} else if edge.characters == nil && edge.assertion&^step.assertions == 0 {
				a.stack = append(a.stack, edge.target)
			}
		}
	}
	a.addSteps(visitCount)
	return successors, isMatch
}
