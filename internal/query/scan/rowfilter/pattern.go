package rowfilter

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

// PatternMatcher evaluates a TextPattern, or its negation, on the texts that rows use. Most groups of texts are decided by the term index, by their
// trigram filter or by their common prefix. In the others it tests single texts until that has cost as much
// as the whole group would, and then evaluates the group. So it needs no estimate of the rows to come.
type PatternMatcher struct {
	Column    *segment.Column
	predicate *plan.Predicate
	pattern   TextPattern
	IsNegated bool

	// allocation guards the fields up to candidates until isAllocated is set. A sync.Once would count a failed read of the term index as done.
	allocation  sync.Mutex
	isAllocated atomic.Bool
	// isIndexed states that the term index has set all of Matches, which other queries may share. groups is then nil.
	isIndexed bool
	groups    []textGroup
	// Matches has the matching codes of the evaluated groups, of which there are evaluatedCount.
	Matches        bitpack.Set
	evaluatedCount atomic.Int32
	// candidates is nil, or has every code that the pattern matches before any negation.
	candidates bitpack.Set

	// The matcher of a chunk of a day's dictionary has these two. EvaluateAllGroups sets isComplete. streaming keeps
	// segments that are scanned in parallel from evaluating the same groups. Its holder does not yield.
	isComplete atomic.Bool
	streaming  sync.Mutex
	// lastExternalChunk is set only for a slim column.
	lastExternalChunk atomic.Pointer[externalChunk]
}

// groupBits has a bit for each code of a group.
type groupBits [groupWords]uint64

func (b *groupBits) addCode(code int) { b[uint(code)/64%groupWords] |= 1 << (uint(code) % 64) }

// textGroup is the state of segment.TextGroupSize consecutive codes.
type textGroup struct {
	singleTestCount atomic.Int32
	// evaluation guards outcome and the group's words of Matches, until isEvaluated is set.
	evaluation  sync.Mutex
	isEvaluated atomic.Bool
	outcome     Coverage
}

// NewPatternMatcher returns the matcher of predicate, whose operator is plan.Like or plan.NotLike. It reads nothing yet.
func NewPatternMatcher(column *segment.Column, predicate *plan.Predicate) *PatternMatcher {
	return &PatternMatcher{Column: column, predicate: predicate, pattern: CompileTextPattern(predicate), IsNegated: predicate.Operator == plan.NotLike}
}

func (m *PatternMatcher) allocateGroups() {
	if !m.isAllocated.Load() {
		m.allocateGroupsOnce()
	}
}

func (m *PatternMatcher) allocateGroupsOnce() {
	m.allocation.Lock()
	defer m.allocation.Unlock()
	if !m.isAllocated.Load() {
		m.consultTermIndex()
		m.isAllocated.Store(true)
	}
}

// IsDecided reports whether Matches is final for every code, so that a test reads no text.
func (m *PatternMatcher) IsDecided() bool {
	m.allocateGroups()
	return int(m.evaluatedCount.Load()) == len(m.groups)
}

// MatchCode reports whether the value of code, which may be that of NULL, satisfies the condition.
func (m *PatternMatcher) MatchCode(reader *segment.TextReader, code uint32) bool {
	if m.allocateGroups(); m.MaybeEvaluateGroup(code/segment.TextGroupSize, 1) {
		return m.Matches.GetBit(code) != 0
	}
	return code != m.Column.GetNullCode() && m.testText(reader, code)
}

func (m *PatternMatcher) testText(reader *segment.TextReader, code uint32) bool {
	return (m.IsCandidate(code) && m.pattern.MatchText(reader.ReadText(code))) != m.IsNegated
}

// MaybeEvaluateGroup is told that testCount texts of a group are about to be tested. It reports whether Matches has the whole group.
func (m *PatternMatcher) MaybeEvaluateGroup(groupIndex uint32, testCount int) bool {
	if m.isIndexed || m.groups[groupIndex].isEvaluated.Load() {
		return true
	}
	group, index := &m.groups[groupIndex], int(groupIndex)
	count, codes := int(group.singleTestCount.Add(int32(testCount))), m.getGroupCodes(index)
	switch previous := count - testCount; {
	case codes.Start == codes.End || previous == 0 && !m.pattern.mayMatchGroup(m.Column, index):
		m.evaluateGroup(index, MatchesNone)
	case previous == 0 && m.isDecidedExternally(codes):
		m.evaluateGroup(index, matchesSome)
	case previous < prefixTestCount && count >= prefixTestCount && m.maybeEvaluateByPrefix(index):
	case count > maxSingleTests:
		m.evaluateGroup(index, matchesSome)
	default:
		return false
	}
	return true
}

func (m *PatternMatcher) getGroupCodes(index int) CodeInterval {
	return CodeInterval{index * segment.TextGroupSize, min((index+1)*segment.TextGroupSize, m.Column.DistinctCount)}
}

// maybeEvaluateByPrefix evaluates a group if the bytes with which all its texts begin decide the pattern.
func (m *PatternMatcher) maybeEvaluateByPrefix(index int) (isEvaluated bool) {
	if !m.pattern.dependsOnPrefixes() {
		return false
	}
	const expectedBytes = 256
	buffer, codes := make([]byte, 2*expectedBytes), m.getGroupCodes(index)
	first := m.Column.AppendKey(buffer[:0:expectedBytes], uint32(codes.Start))
	last := m.Column.AppendKey(buffer[expectedBytes:expectedBytes], uint32(codes.End-1))
	known := m.pattern.classifyPrefix(first[:textpack.CountCommonPrefix(first, last)])
	if known != matchesSome {
		m.evaluateGroup(index, known)
	}
	return known != matchesSome
}

// evaluateGroup is told how many of the group's texts the pattern matches, before any negation.
func (m *PatternMatcher) evaluateGroup(index int, known Coverage) {
	m.maybeFinishGroup(index, func() (found groupBits, isInverted bool) {
		if known != matchesSome {
			return found, (known == MatchesAll) != m.IsNegated
		}
		codes := m.getGroupCodes(index)
		tested := m.clipToCandidates(codes)
		if m.Column.IsSlim() && tested.Start < tested.End {
			if matches, isDense := m.maybeMatchExternally(codes); isDense {
				return matches, false
			}
		}
		pattern := m.pattern.restrictToGroup(m.Column, index)
		for block := range m.Column.ScanTextBlocks(tested.Start, tested.End) {
			pattern.matchBlock(block, found.addCode)
		}
		return found, m.IsNegated
	})
}

// maybeFinishGroup passes the results of evaluate to finishGroup, unless another call has done so.
func (m *PatternMatcher) maybeFinishGroup(index int, evaluate func() (found groupBits, isInverted bool)) {
	group := &m.groups[index]
	group.evaluation.Lock()
	defer group.evaluation.Unlock()
	if !group.isEvaluated.Load() {
		found, isInverted := evaluate()
		m.finishGroup(index, found[:], isInverted)
		m.evaluatedCount.Add(1)
	}
}

// finishGroup stores the result of a group. found has a bit for each of its texts, which is set for those that fail if isInverted.
func (m *PatternMatcher) finishGroup(index int, found []uint64, isInverted bool) {
	group, codes, matchCount := &m.groups[index], m.getGroupCodes(index), 0
	for word, matches := range found[:(codes.End-codes.Start+63)/64] {
		if isInverted {
			matches = ^matches & (1<<min(codes.End-codes.Start-64*word, 64) - 1)
		}
		m.Matches[codes.Start/64+word], matchCount = matches, matchCount+bits.OnesCount64(matches)
	}
	if group.outcome = matchesSome; matchCount == 0 {
		group.outcome = MatchesNone
	} else if matchCount == codes.End-codes.Start {
		group.outcome = MatchesAll
	}
	group.isEvaluated.Store(true)
}

// ExcludesGroup reports whether it is already known, or follows from the indexes, that no text of a group satisfies the condition.
func (m *PatternMatcher) ExcludesGroup(group uint32) bool {
	m.ConsultIndex(group)
	return m.groups[group].isEvaluated.Load() && m.groups[group].outcome == MatchesNone
}

// ConsultIndex decides a group by its trigram filter if that is possible, and reads no text.
func (m *PatternMatcher) ConsultIndex(group uint32) {
	if m.allocateGroups(); m.groups[group].singleTestCount.Load() == 0 {
		m.MaybeEvaluateGroup(group, 1)
	}
}

// IsGroupEvaluated reports whether Matches is final for a group of texts. It may be called only after IsDecided has returned false.
func (m *PatternMatcher) IsGroupEvaluated(group uint32) bool {
	return m.groups[group].isEvaluated.Load()
}

// MatchPattern reports whether the pattern matches text, before any negation.
func (m *PatternMatcher) MatchPattern(text []byte) bool { return m.pattern.MatchText(text) }

// MatchPatternInBlock calls report with the code of each text of block that the pattern matches, before any negation.
func (m *PatternMatcher) MatchPatternInBlock(block segment.TextBlock, report func(code int)) {
	m.pattern.matchBlock(block, report)
}
