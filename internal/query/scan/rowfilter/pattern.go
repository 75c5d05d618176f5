package rowfilter

import (
	"context"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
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

// PatternMatcher evaluates LIKE or NOT LIKE on the texts that rows use. Most groups of texts are decided by the term index, by their
// trigram filter or by their common prefix. In the others it tests single texts until that has cost as much
// as the whole group would, and then evaluates the group. So it needs no estimate of the rows to come.
type PatternMatcher struct {
	Column    *segment.Column
	pattern   likePattern
	IsNegated bool

	allocation sync.Once
	// isIndexed states that the term index has set all of Matches. groups is then nil.
	isIndexed bool
	groups    []textGroup
	// Matches has the matching codes of the evaluated groups, of which there are evaluatedCount.
	Matches        bitpack.Set
	evaluatedCount atomic.Int32
	// candidates is nil, or has every code that the pattern matches before any negation.
	candidates bitpack.Set
}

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
	return &PatternMatcher{Column: column, pattern: compileLikePattern(predicate.Pattern), IsNegated: predicate.Operator == plan.NotLike}
}

func (m *PatternMatcher) allocateGroups() {
	m.allocation.Do(func() {
		m.Matches = make(bitpack.Set, bitpack.CountSetWords(m.Column.DistinctCount+1))
		m.consultTermIndex()
	})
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
	return (m.IsCandidate(code) && m.pattern.matchText(reader.ReadText(code))) != m.IsNegated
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
	case previous < prefixTestCount && count >= prefixTestCount && m.pattern.matchesExtensions(m.readCommonPrefix(codes)):
		m.evaluateGroup(index, MatchesAll)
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

// readCommonPrefix returns the bytes with which all texts of codes begin.
func (m *PatternMatcher) readCommonPrefix(codes CodeInterval) []byte {
	const expectedBytes = 256
	buffer := make([]byte, 2*expectedBytes)
	first := m.Column.AppendKey(buffer[:0:expectedBytes], uint32(codes.Start))
	last := m.Column.AppendKey(buffer[expectedBytes:expectedBytes], uint32(codes.End-1))
	return first[:textpack.CountCommonPrefix(first, last)]
}

// evaluateGroup is told how many of the group's texts the pattern matches, before any negation.
func (m *PatternMatcher) evaluateGroup(index int, known Coverage) {
	group, codes := &m.groups[index], m.getGroupCodes(index)
	group.evaluation.Lock()
	defer group.evaluation.Unlock()
	if group.isEvaluated.Load() {
		return
	}
	var found [groupWords]uint64
	if known == matchesSome {
		tested := m.clipToCandidates(codes)
		for block := range m.Column.ScanTextBlocks(tested.Start, tested.End) {
			m.pattern.matchBlock(block, func(code int) { bitpack.Set(found[:]).Add(uint32(code - codes.Start)) })
		}
	}
	m.finishGroup(index, found[:], (known == MatchesAll) != m.IsNegated)
	m.evaluatedCount.Add(1)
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
func (m *PatternMatcher) MatchPattern(text []byte) bool { return m.pattern.matchText(text) }

// MatchPatternInBlock calls report with the code of each text of block that the pattern matches, before any negation.
func (m *PatternMatcher) MatchPatternInBlock(block segment.TextBlock, report func(code int)) {
	m.pattern.matchBlock(block, report)
}

// EvaluateAllGroups completes Matches. It reads the texts of many groups together, apart from those that a trigram filter excludes.
func (m *PatternMatcher) EvaluateAllGroups(ctx context.Context) error {
	// A page has more texts than codesPerPrefetch, unless they are very long.
	const groupsPerBatch, codesPerPrefetch = 64, 32
	var codes []uint32
	for start := 0; !m.IsDecided() && start < len(m.groups); start += groupsPerBatch {
		end := min(start+groupsPerBatch, len(m.groups))
		codes = codes[:0]
		for index := start; index < end; index++ {
			if group := m.getGroupCodes(index); !m.groups[index].isEvaluated.Load() && group.Start < group.End && m.pattern.mayMatchGroup(m.Column, index) {
				for code := group.Start; code < group.End; code += codesPerPrefetch {
					codes = append(codes, uint32(code))
				}
			}
		}
		m.Column.PrefetchTextPages(codes)
		for index := start; index < end; index++ {
			if !m.MaybeEvaluateGroup(uint32(index), segment.TextGroupSize) {
				m.evaluateGroup(index, matchesSome)
			}
		}
		if err := cpu.Yield(ctx); err != nil {
			return err
		}
	}
	return nil
}
