package scan

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

const (
	// textGroupSize consecutive codes are evaluated together.
	textGroupSize = 1024
	// maxSingleTests texts at random codes take as long to test as a whole group in sequence.
	maxSingleTests = 96
)

// patternMatcher evaluates LIKE or NOT LIKE on the texts that rows use. It tests single texts of a group until that
// has cost as much as the whole group would, and then evaluates the group. So it needs no estimate of the rows to come.
type patternMatcher struct {
	column    *segment.Column
	pattern   likePattern
	isNegated bool

	allocation sync.Once
	// matches has the matching codes of the evaluated groups.
	matches bitpack.Set
	groups  []textGroup
	// evaluatedCount is the number of groups whose isEvaluated is set.
	evaluatedCount atomic.Int32
}

type textGroup struct {
	singleTestCount atomic.Int32
	isEvaluated     atomic.Bool
	// evaluation guards the group's words of matches until isEvaluated is set.
	evaluation sync.Mutex
}

func newPatternMatcher(column *segment.Column, predicate *plan.Predicate) *patternMatcher {
	return &patternMatcher{column: column, pattern: compileLikePattern(predicate.Pattern), isNegated: predicate.Operator == plan.NotLike}
}

func (m *patternMatcher) classifyPage(int) coverage { return matchesSome }

func (m *patternMatcher) prefetchPages(pageIndexes []int) { m.column.Codes.PrefetchPages(pageIndexes) }

func (m *patternMatcher) matchBlocks(firstBlock int, masks []bitpack.Mask) {
	m.allocation.Do(func() {
		m.matches = make(bitpack.Set, bitpack.CountSetWords(m.column.DistinctCount+1))
		m.groups = make([]textGroup, m.column.DistinctCount/textGroupSize+1)
	})
	page, offset := m.column.Codes.ReadPage(firstBlock/segment.PageBlocks), firstBlock%segment.PageBlocks
	reader := m.column.NewTextReader()
	var codes codeBuffer
	for index := range masks {
		switch mask := &masks[index]; {
		case mask.IsEmpty():
		case m.isEvaluated(page.Blocks[offset+index]):
			page.MatchSet(offset+index, m.matches, mask)
		default:
			page.Extract(offset+index, bitpack.AllValues, mask, codes[:])
			m.matchRows(&reader, &codes, mask)
		}
	}
}

// isEvaluated reports whether matches is known to be final for all codes of block.
func (m *patternMatcher) isEvaluated(block bitpack.Block) bool {
	first, last := block.Min/textGroupSize, block.Max/textGroupSize
	return last-first <= 1 && m.groups[first].isEvaluated.Load() && m.groups[last].isEvaluated.Load() || int(m.evaluatedCount.Load()) == len(m.groups)
}

// matchRows clears the bits of mask whose codes do not match. codes has an element for each bit.
func (m *patternMatcher) matchRows(reader *segment.TextReader, codes *codeBuffer, mask *bitpack.Mask) {
	position, previous, isMatch := 0, m.column.GetNullCode(), false
	for word, remaining := range mask {
		for ; remaining != 0; remaining, position = remaining&(remaining-1), position+1 {
			if code := codes[position]; code != previous {
				previous, isMatch = code, m.matchCode(reader, code)
			}
			if !isMatch {
				mask[word] &^= 1 << bits.TrailingZeros64(remaining)
			}
		}
	}
}

func (m *patternMatcher) matchCode(reader *segment.TextReader, code uint32) bool {
	if group := &m.groups[code/textGroupSize]; !group.isEvaluated.Load() {
		if group.singleTestCount.Add(1) <= maxSingleTests {
			return code != m.column.GetNullCode() && m.pattern.matchText(reader.ReadText(code)) != m.isNegated
		}
		m.evaluateGroup(int(code / textGroupSize))
	}
	return m.matches.GetBit(code) != 0
}

// evaluateGroup can be repeated after a failed read, because it only adds codes that match.
func (m *patternMatcher) evaluateGroup(index int) {
	group := &m.groups[index]
	group.evaluation.Lock()
	defer group.evaluation.Unlock()
	if group.isEvaluated.Load() {
		return
	}
	for code, text := range m.column.ScanTexts(index*textGroupSize, min((index+1)*textGroupSize, m.column.DistinctCount)) {
		if m.pattern.matchText(text) != m.isNegated {
			m.matches.Add(uint32(code))
		}
	}
	group.isEvaluated.Store(true)
	m.evaluatedCount.Add(1)
}
