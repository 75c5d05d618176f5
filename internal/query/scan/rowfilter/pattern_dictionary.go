package rowfilter

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// A query evaluates a pattern at most once on each text of a day's dictionary. The day file and all slim segments of the extent take
// their results from one matcher per chunk of that dictionary.

// maxExternalTextsPerCode bounds the texts of the dictionary that are evaluated for one text of a slim segment. An hour has about one in 14.
const maxExternalTextsPerCode = 32

// LoadDictionaryMatcher returns the query's matcher of predicate for one chunk of a day's dictionary.
func LoadDictionaryMatcher(chunk segment.DictionaryChunk, predicate *plan.Predicate) *PatternMatcher {
	type matcherKey struct {
		pattern  string
		operator plan.Operator
		isRegexp bool
		isUnion  bool
	}
	// Matches and candidates have a bit per code, and the groups less than that.
	costBytes := 3 * chunk.Column.DistinctCount / 8
	key := matcherKey{predicate.Pattern, predicate.Operator, predicate.IsRegexp, len(predicate.Children) > 0}
	return segment.LoadForQuery(chunk, key, costBytes, func() *PatternMatcher {
		return NewPatternMatcher(chunk.Column, predicate)
	})
}

// EvaluateAllGroups completes Matches of a result of LoadDictionaryMatcher.
func (m *PatternMatcher) EvaluateAllGroups(ctx context.Context) {
	if !m.IsDecided() {
		indexes := make([]int, len(m.groups))
		for index := range indexes {
			indexes[index] = index
		}
		m.streamGroups(indexes, func() { segment.RaiseReadError(cpu.Yield(ctx)) })
	}
	m.isComplete.Store(true)
}

// streamGroups evaluates the ascending groups, and reads their texts past the page cache. It calls pace after each group that it has read.
func (m *PatternMatcher) streamGroups(indexes []int, pace func()) {
	var ranges []bitpack.Range
	for _, index := range indexes {
		switch codes := m.clipToCandidates(m.getGroupCodes(index)); {
		case m.groups[index].isEvaluated.Load():
		case codes.Start == codes.End || !m.pattern.mayMatchGroup(m.Column, index):
			m.evaluateGroup(index, MatchesNone)
		default:
			ranges = append(ranges, bitpack.Range{Min: uint32(codes.Start), Max: uint32(codes.End - 1)})
		}
	}
	var found groupBits
	stream := segment.TextStream{Column: m.Column, Ranges: ranges, FinishRange: func(codes bitpack.Range) {
		m.maybeFinishGroup(int(codes.Min/segment.TextGroupSize), func() (groupBits, bool) { return found, m.IsNegated })
		found = groupBits{}
		pace()
	}}
	if matcher := m.pattern.maybeNewSuffixMatcher(); matcher != nil {
		stream.MatchSuffixes(matcher, found.addCode)
		return
	}
	if m.pattern.dependsOnPrefixes() {
		stream.MaybeSkipBlock = func(codes bitpack.Range, prefix []byte) bool {
			known := m.pattern.classifyPrefix(prefix)
			if known == MatchesAll {
				bitpack.Set(found[:]).AddRange(bitpack.Range{Min: codes.Min % segment.TextGroupSize, Max: codes.Max % segment.TextGroupSize})
			}
			return known != matchesSome
		}
	}
	stream.ScanBlocks(func(block segment.TextBlock) bool {
		m.pattern.matchBlock(block, found.addCode)
		return true
	})
}

// ExcludesCodes reports whether the indexes, or what has been evaluated so far, show that no code in bounds satisfies the condition. It reads no text.
func (m *PatternMatcher) ExcludesCodes(bounds bitpack.Range) bool {
	if m.allocateGroups(); m.isIndexed {
		return !slices.ContainsFunc(m.Matches[bounds.Min/64:bounds.Max/64+1], func(word uint64) bool { return word != 0 })
	}
	for group := bounds.Min / segment.TextGroupSize; group <= bounds.Max/segment.TextGroupSize; group++ {
		if !m.ExcludesGroup(group) {
			return false
		}
	}
	return true
}

// externalChunk is a chunk of the dictionary of a slim column, with its matcher.
type externalChunk struct {
	segment.DictionaryChunk
	matcher *PatternMatcher
}

// loadExternalChunk keeps its last result, so that an eviction from the page cache does not repeat the work on a chunk for each group.
func (m *PatternMatcher) loadExternalChunk(externalCode int) *externalChunk {
	chunk := m.lastExternalChunk.Load()
	if chunk == nil || externalCode < chunk.FirstCode || externalCode >= chunk.FirstCode+chunk.Column.DistinctCount {
		found := m.Column.GetExternalDictionary().FindChunk(externalCode)
		chunk = &externalChunk{found, LoadDictionaryMatcher(found, m.predicate)}
		m.lastExternalChunk.Store(chunk)
	}
	return chunk
}

// isDecidedExternally reports whether the column is slim, and the query has probably evaluated all of codes on its dictionary.
func (m *PatternMatcher) isDecidedExternally(codes CodeInterval) bool {
	return m.Column.IsSlim() && m.loadExternalChunk(m.Column.GetExternalCode(codes.Start)).matcher.isComplete.Load()
}

// maybeMatchExternally returns the codes of one group of a slim column that satisfy the condition, including any negation.
// It returns false if they are too sparse in the dictionary, so that reading each by itself is faster.
func (m *PatternMatcher) maybeMatchExternally(codes CodeInterval) (matches groupBits, isDense bool) {
	var buffer [segment.TextGroupSize]int64
	externalCodes := buffer[:codes.End-codes.Start]
	m.Column.ReadExternalCodes(codes.Start, externalCodes)
	for start, end := 0, 0; start < len(externalCodes); start = end {
		chunk := m.loadExternalChunk(int(externalCodes[start]))
		end, _ = slices.BinarySearch(externalCodes, int64(chunk.FirstCode+chunk.Column.DistinctCount))
		if !chunk.maybeEvaluateCodes(externalCodes[start:end]) {
			return matches, false
		}
		for offset := start; offset < end; offset++ {
			matches[offset/64] |= chunk.matcher.Matches.GetBit(uint32(int(externalCodes[offset])-chunk.FirstCode)) << (offset % 64)
		}
	}
	return matches, true
}

// maybeEvaluateCodes evaluates the groups of the ascending externalCodes, unless too many of those are missing.
func (c *externalChunk) maybeEvaluateCodes(externalCodes []int64) (areEvaluated bool) {
	m := c.matcher
	if m.IsDecided() {
		return true
	}
	var missing []int
	for _, code := range externalCodes {
		if index := (int(code) - c.FirstCode) / segment.TextGroupSize; !m.groups[index].isEvaluated.Load() && (missing == nil || missing[len(missing)-1] != index) {
			missing = append(missing, index)
		}
	}
	// The first and the last group are shared with the neighboring codes.
	if (len(missing)-2)*segment.TextGroupSize > maxExternalTextsPerCode*len(externalCodes) {
		return false
	}
	if len(missing) > 0 {
		m.streaming.Lock()
		defer m.streaming.Unlock()
		m.streamGroups(missing, func() {})
	}
	return true
}
