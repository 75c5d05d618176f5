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
	prefixTestCount = 4
	// maxSingleTests texts at random codes take as long to test as a whole group in sequence.
	maxSingleTests = 96
)

// patternMatcher evaluates LIKE or NOT LIKE on the texts that rows use. Most groups of texts are decided by their
// trigram filter or by their common prefix. In the others it tests single texts until that has cost as much
// as the whole group would, and then evaluates the group. So it needs no estimate of the rows to come.
type patternMatcher struct {
	column    *segment.Column
	pattern   likePattern
	isNegated bool

	allocation sync.Once
	groups     []textGroup
	// matches has the matching codes of the evaluated groups, of which there are evaluatedCount.
	matches        bitpack.Set
	evaluatedCount atomic.Int32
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
		m.groups = make([]textGroup, m.column.DistinctCount/segment.TextGroupSize+1)
	})
}

func (m *patternMatcher) classifyPage(int) coverage { return matchesSome }

func (m *patternMatcher) prefetchPages(pageIndexes []int) { m.column.Codes.PrefetchPages(pageIndexes) }

func (m *patternMatcher) matchBlocks(firstBlock int, masks []bitpack.Mask) {
	m.allocateGroups()
	page, offset := m.column.Codes.ReadPage(firstBlock/segment.PageBlocks), firstBlock%segment.PageBlocks
	reader := m.column.NewTextReader()
	var codes codeBuffer
	for index := range masks {
		mask := &masks[index]
		if mask.IsEmpty() {
			continue
		}
		switch outcome, isEvaluated := m.classifyBlock(page.Blocks[offset+index]); {
		case !isEvaluated:
			page.Extract(offset+index, bitpack.AllValues, mask, codes[:])
			m.matchRows(&reader, &codes, mask)
		case outcome == matchesNone:
			*mask = bitpack.Mask{}
		case outcome == matchesSome:
			page.MatchSet(offset+index, m.matches, mask)
		}
	}
}

// classifyBlock also reports whether matches is known to be final for all codes of block.
func (m *patternMatcher) classifyBlock(block bitpack.Block) (outcome coverage, isEvaluated bool) {
	groups := m.groups[block.Min/segment.TextGroupSize : block.Max/segment.TextGroupSize+1]
	first, last := &groups[0], &groups[len(groups)-1]
	if len(groups) > 2 || !first.isEvaluated.Load() || !last.isEvaluated.Load() {
		return matchesSome, int(m.evaluatedCount.Load()) == len(m.groups)
	}
	if first.outcome != last.outcome || block.Max == m.column.GetNullCode() {
		return matchesSome, true
	}
	return first.outcome, true
}

// matchRows clears the bits of mask whose codes do not match. codes has an element for each bit.
func (m *patternMatcher) matchRows(reader *segment.TextReader, codes *codeBuffer, mask *bitpack.Mask) {
	position, previous, rejection := 0, m.column.GetNullCode(), uint64(1)
	for word, remaining := range mask {
		var rejected uint64
		for ; remaining != 0; remaining, position = remaining&(remaining-1), position+1 {
			if code := codes[position]; m.groups[code/segment.TextGroupSize].isEvaluated.Load() {
				previous, rejection = code, m.matches.GetBit(code)^1
			} else if code != previous {
				if previous, rejection = code, 1; m.matchCode(reader, code) {
					rejection = 0
				}
			}
			rejected |= rejection << (bits.TrailingZeros64(remaining) & 63)
		}
		mask[word] &^= rejected
	}
}

// matchCode reports whether the value of code, which may be that of NULL, satisfies the condition.
func (m *patternMatcher) matchCode(reader *segment.TextReader, code uint32) bool {
	m.allocateGroups()
	index := int(code / segment.TextGroupSize)
	group := &m.groups[index]
	if !group.isEvaluated.Load() {
		switch count, codes := group.singleTestCount.Add(1), m.getGroupCodes(index); {
		case count == 1 && (codes.start == codes.end || !m.pattern.mayMatchGroup(m.column, index)):
			m.evaluateGroup(index, matchesNone)
		case count == prefixTestCount && codes.start < codes.end && m.pattern.matchesExtensions(m.readCommonPrefix(codes)):
			m.evaluateGroup(index, matchesAll)
		case count > maxSingleTests:
			m.evaluateGroup(index, matchesSome)
		default:
			return code != m.column.GetNullCode() && m.pattern.matchText(reader.ReadText(code)) != m.isNegated
		}
	}
	return m.matches.GetBit(code) != 0
}

func (m *patternMatcher) getGroupCodes(index int) codeInterval {
	return codeInterval{index * segment.TextGroupSize, min((index+1)*segment.TextGroupSize, m.column.DistinctCount)}
}

// readCommonPrefix returns the bytes with which all texts of codes begin.
func (m *patternMatcher) readCommonPrefix(codes codeInterval) []byte {
	first, last := m.column.AppendKey(nil, uint32(codes.start)), m.column.AppendKey(nil, uint32(codes.end-1))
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
	var found [segment.TextGroupSize / 64]uint64
	if known == matchesSome {
		for block := range m.column.ScanTextBlocks(codes.start, codes.end) {
			m.pattern.matchBlock(block, func(code int) { bitpack.Set(found[:]).Add(uint32(code - codes.start)) })
		}
	}
	matchCount := 0
	for word, matches := range found[:(codes.end-codes.start+63)/64] {
		if (known == matchesAll) != m.isNegated {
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
	m.evaluatedCount.Add(1)
}
