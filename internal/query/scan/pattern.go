package scan

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/textpack"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

const (
	// prefixTestCount single tests of a group make it worth reading the group's first and last text.
	prefixTestCount = 16
	// maxSingleTests texts at random codes take as long to test as a whole group in sequence.
	maxSingleTests = 96
	groupWords     = segment.TextGroupSize / 64
)

// patternMatcher evaluates LIKE or NOT LIKE on the texts that rows use. Most groups of texts are decided by the term index, by their
// trigram filter or by their common prefix. In the others it tests single texts until that has cost as much
// as the whole group would, and then evaluates the group. So it needs no estimate of the rows to come.
type patternMatcher struct {
	column    *segment.Column
	pattern   likePattern
	isNegated bool

	allocation sync.Once
	// isIndexed states that the term index has set all of matches. groups is then nil.
	isIndexed bool
	groups    []textGroup
	// matches has the matching codes of the evaluated groups, of which there are evaluatedCount.
	matches        bitpack.Set
	evaluatedCount atomic.Int32
	// candidates is nil, or has every code that the pattern matches before any negation.
	candidates bitpack.Set
}

// textGroup is the state of segment.TextGroupSize consecutive codes.
type textGroup struct {
	singleTestCount atomic.Int32
	// evaluation guards outcome and the group's words of matches, until isEvaluated is set.
	evaluation  sync.Mutex
	isEvaluated atomic.Bool
	outcome     coverage
}

func newPatternMatcher(column *segment.Column, predicate *plan.Predicate) *patternMatcher {
	return &patternMatcher{column: column, pattern: compileLikePattern(predicate.Pattern), isNegated: predicate.Operator == plan.NotLike}
}

func (m *patternMatcher) allocateGroups() {
	m.allocation.Do(func() {
		m.matches = make(bitpack.Set, bitpack.CountSetWords(m.column.DistinctCount+1))
		m.consultTermIndex()
	})
}

// isDecided reports whether matches is final for every code, so that a test reads no text.
func (m *patternMatcher) isDecided() bool {
	m.allocateGroups()
	return int(m.evaluatedCount.Load()) == len(m.groups)
}

// matchCode reports whether the value of code, which may be that of NULL, satisfies the condition.
func (m *patternMatcher) matchCode(reader *segment.TextReader, code uint32) bool {
	if m.allocateGroups(); m.maybeEvaluateGroup(code/segment.TextGroupSize, 1) {
		return m.matches.GetBit(code) != 0
	}
	return code != m.column.GetNullCode() && m.testText(reader, code)
}

func (m *patternMatcher) testText(reader *segment.TextReader, code uint32) bool {
	return (m.isCandidate(code) && m.pattern.matchText(reader.ReadText(code))) != m.isNegated
}

// maybeEvaluateGroup is told that testCount texts of a group are about to be tested. It reports whether matches has the whole group.
func (m *patternMatcher) maybeEvaluateGroup(groupIndex uint32, testCount int) bool {
	if m.isIndexed || m.groups[groupIndex].isEvaluated.Load() {
		return true
	}
	group, index := &m.groups[groupIndex], int(groupIndex)
	count, codes := int(group.singleTestCount.Add(int32(testCount))), m.getGroupCodes(index)
	switch previous := count - testCount; {
	case codes.start == codes.end || previous == 0 && !m.pattern.mayMatchGroup(m.column, index):
		m.evaluateGroup(index, matchesNone)
	case previous < prefixTestCount && count >= prefixTestCount && m.pattern.matchesExtensions(m.readCommonPrefix(codes)):
		m.evaluateGroup(index, matchesAll)
	case count > maxSingleTests:
		m.evaluateGroup(index, matchesSome)
	default:
		return false
	}
	return true
}

func (m *patternMatcher) getGroupCodes(index int) codeInterval {
	return codeInterval{index * segment.TextGroupSize, min((index+1)*segment.TextGroupSize, m.column.DistinctCount)}
}

// readCommonPrefix returns the bytes with which all texts of codes begin.
func (m *patternMatcher) readCommonPrefix(codes codeInterval) []byte {
	const expectedBytes = 256
	buffer := make([]byte, 2*expectedBytes)
	first := m.column.AppendKey(buffer[:0:expectedBytes], uint32(codes.start))
	last := m.column.AppendKey(buffer[expectedBytes:expectedBytes], uint32(codes.end-1))
	return first[:textpack.CountCommonPrefix(first, last)]
}

// evaluateGroup is told how many of the group's texts the pattern matches, before any negation.
func (m *patternMatcher) evaluateGroup(index int, known coverage) {
	group, codes := &m.groups[index], m.getGroupCodes(index)
	group.evaluation.Lock()
	defer group.evaluation.Unlock()
	if group.isEvaluated.Load() {
		return
	}
	var found [groupWords]uint64
	if known == matchesSome {
		tested := m.clipToCandidates(codes)
		for block := range m.column.ScanTextBlocks(tested.start, tested.end) {
			m.pattern.matchBlock(block, func(code int) { bitpack.Set(found[:]).Add(uint32(code - codes.start)) })
		}
	}
	m.finishGroup(index, found[:], (known == matchesAll) != m.isNegated)
	m.evaluatedCount.Add(1)
}

// finishGroup stores the result of a group. found has a bit for each of its texts, which is set for those that fail if isInverted.
func (m *patternMatcher) finishGroup(index int, found []uint64, isInverted bool) {
	group, codes, matchCount := &m.groups[index], m.getGroupCodes(index), 0
	for word, matches := range found[:(codes.end-codes.start+63)/64] {
		if isInverted {
			matches = ^matches & (1<<min(codes.end-codes.start-64*word, 64) - 1)
		}
		m.matches[codes.start/64+word], matchCount = matches, matchCount+bits.OnesCount64(matches)
	}
	if group.outcome = matchesSome; matchCount == 0 {
		group.outcome = matchesNone
	} else if matchCount == codes.end-codes.start {
		group.outcome = matchesAll
	}
	group.isEvaluated.Store(true)
}
