package dayscan

import (
	"context"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

const (
	// maxEagerGroups groups of texts take about 2 ms to test. If the term index leaves no more undecided, all of them are tested at once.
	maxEagerGroups = 64
	// maxPatternRuns ranges of codes take as much memory as a bitmap of 8 million codes.
	maxPatternRuns = 1 << 16
	// minGroupTests codes of one group in one page make it worth consulting the group's trigram filter.
	minGroupTests = 8
)

// patternLeaf is LIKE or NOT LIKE on a large dictionary. It tests only the texts of the cells that the other conditions have left.
type patternLeaf struct {
	dictionary *dayfile.Dictionary
	// matchers has an element for each chunk of the dictionary. A result of newSetFilter has only nullCode and matches.
	matchers    []*rowfilter.PatternMatcher
	nullCode    int64
	parallelism int
	// sizeShift is Task.SizeShift.
	sizeShift uint

	// singleTestCost is that of the codes of pageCount pages, which have been tested one by one.
	singleTestCost, pageCount atomic.Int64
	// mu guards the computation of matches, which is nil or has all matching codes.
	mu      sync.Mutex
	matches atomic.Pointer[bitpack.Set]
}

// resolvePattern returns a rangeLeaf if the matching codes are cheap to find and form few runs, as those of a directory do.
func resolvePattern(ctx context.Context, dictionary *dayfile.Dictionary, source *dayfile.Source, predicate *plan.Predicate, task *Task) Filter {
	Yield(ctx) // A filter may have thousands of patterns.
	leaf := &patternLeaf{dictionary: dictionary, nullCode: int64(source.DistinctCount), parallelism: task.Parallelism, sizeShift: task.SizeShift}
	for _, chunk := range dictionary.Chunks {
		leaf.matchers = append(leaf.matchers, rowfilter.LoadDictionaryMatcher(chunk, predicate))
	}
	if runs, isIndexed := leaf.maybeListIndexedRuns(); isIndexed && predicate.Operator == plan.NotLike {
		return NewRangeFilter(source, runs.Invert(), false)
	} else if isIndexed {
		return NewRangeFilter(source, runs, false)
	}
	// A matcher has at most two bits per code, and patternLeaf.matches has one.
	matcherBytes := int64(3 * source.DistinctCount / 8)
	segment.RaiseReadError(task.CacheMemory.Grow(ctx, matcherBytes))
	if leaf.maybeDecideAll(maxEagerGroups >> task.SizeShift) {
		if runs, areFew := leaf.listRuns(); areFew {
			task.CacheMemory.Shrink(matcherBytes)
			return NewRangeFilter(source, runs, false)
		}
	}
	return Filter{kind: textPatternLeaf, source: source, pattern: leaf}
}

// maybeListIndexedRuns returns the codes that the pattern matches, before any negation, if the term index of every chunk has them as few runs.
func (l *patternLeaf) maybeListIndexedRuns() (_ RangeSet, isIndexed bool) {
	var runs []Range
	for index, matcher := range l.matchers {
		stored, firstCode := matcher.MaybeScanIndexedRuns(), int64(l.dictionary.Chunks[index].FirstCode)
		if stored == nil {
			return nil, false
		}
		for run := range stored {
			if runs = append(runs, Range{Min: firstCode + int64(run.Min), Max: firstCode + int64(run.Max)}); len(runs) > maxPatternRuns {
				return nil, false
			}
		}
	}
	return NewRangeSet(runs), true
}

// maybeDecideAll evaluates the groups that the term index leaves undecided, unless there are more than maxGroupCount.
func (l *patternLeaf) maybeDecideAll(maxGroupCount int) bool {
	type textGroup struct {
		matcher *rowfilter.PatternMatcher
		index   uint32
	}
	var undecided []textGroup
	for _, matcher := range l.matchers {
		for group := 0; !matcher.IsDecided() && group*segment.TextGroupSize < matcher.Column.DistinctCount; group++ {
			if !matcher.IsGroupEvaluated(uint32(group)) {
				undecided = append(undecided, textGroup{matcher, uint32(group)})
			}
			if len(undecided) > maxGroupCount {
				return false
			}
		}
	}
	for _, group := range undecided {
		group.matcher.MaybeEvaluateGroup(group.index, segment.TextGroupSize)
	}
	return true
}

// decideAll tests every text in the order of the dictionary, and returns the matching codes.
func (l *patternLeaf) decideAll(ctx context.Context) bitpack.Set {
	cpu.Lock(ctx, &l.mu)
	defer l.mu.Unlock()
	if matches := l.matches.Load(); matches != nil {
		return *matches
	}
	matches := make(bitpack.Set, bitpack.CountSetWords(int(l.nullCode))+1)
	scan.RunParallel(ctx, len(l.matchers), l.parallelism, func(index int) { l.matchers[index].EvaluateAllGroups(ctx) })
	for index, matcher := range l.matchers {
		firstCode := l.dictionary.Chunks[index].FirstCode
		for offset, word := range matcher.Matches {
			if start := firstCode + 64*offset; word != 0 {
				matches[start/64] |= word << (start % 64)
				matches[start/64+1] |= word >> (64 - start%64)
			}
		}
	}
	l.matches.Store(&matches)
	return matches
}

// listRuns requires that every code is decided. It returns false if the matches form more than maxPatternRuns runs.
func (l *patternLeaf) listRuns() (_ RangeSet, areFew bool) {
	runCount := 0
	for _, matcher := range l.matchers {
		if runCount += countRuns(matcher.Matches); runCount > maxPatternRuns {
			return nil, false
		}
	}
	runs := make([]Range, 0, runCount)
	for index, matcher := range l.matchers {
		runs = appendRuns(runs, matcher.Matches, int64(l.dictionary.Chunks[index].FirstCode))
	}
	return NewRangeSet(runs), true
}

// countRuns returns the number of members of set whose predecessors are not members.
func countRuns(set bitpack.Set) (runCount int) {
	carry := uint64(0)
	for _, word := range set {
		runCount, carry = runCount+bits.OnesCount64(word&^(word<<1|carry)), word>>63
	}
	return runCount
}

// appendRuns appends the runs of the members of set, plus offset.
func appendRuns(runs []Range, set bitpack.Set, offset int64) []Range {
	for index, word := range set {
		for start := offset + 64*int64(index); word != 0; {
			first := bits.TrailingZeros64(word)
			end := first + bits.TrailingZeros64(^(word >> first))
			if last := len(runs) - 1; last >= 0 && runs[last].Max+1 == start+int64(first) {
				runs[last].Max = start + int64(end) - 1
			} else {
				runs = append(runs, Range{Min: start + int64(first), Max: start + int64(end) - 1})
			}
			word = word >> end << end
		}
	}
	return runs
}

// locateCode returns the matcher of the chunk that has a non-NULL code, and the code within that chunk.
func (l *patternLeaf) locateCode(code int64) (*rowfilter.PatternMatcher, uint32) {
	chunks := l.dictionary.Chunks
	index := sort.Search(len(chunks), func(index int) bool { return int64(chunks[index].FirstCode) > code }) - 1
	return l.matchers[index], uint32(code - int64(chunks[index].FirstCode))
}

// listMatches returns those of the ascending, distinct, non-NULL codes that satisfy the leaf, in no particular order.
func (l *patternLeaf) listMatches(codes []int64) (matches []int64) {
	var untested []uint32
	for len(codes) > 0 {
		matcher, first := l.locateCode(codes[0])
		firstCode, group := codes[0]-int64(first), first/segment.TextGroupSize
		count, _ := slices.BinarySearch(codes, firstCode+int64(min(int(group+1)*segment.TextGroupSize, matcher.Column.DistinctCount)))
		isEvaluated := matcher.IsDecided() || matcher.IsGroupEvaluated(group) || count >= minGroupTests && matcher.MaybeEvaluateGroup(group, count)
		for _, code := range codes[:count] {
			switch local := uint32(code - firstCode); {
			case !isEvaluated && matcher.IsCandidate(local):
				untested = append(untested, uint32(code))
			case isEvaluated && matcher.Matches.GetBit(local) != 0, !isEvaluated && matcher.IsNegated:
				matches = append(matches, code)
			}
		}
		codes = codes[count:]
	}
	// Scattered codes are mostly those of heavy keys, whose texts ScanKeys finds in few pages.
	for index, text := range l.dictionary.ScanKeys(untested) {
		if matcher := l.matchers[0]; matcher.MatchPattern(text) != matcher.IsNegated {
			matches = append(matches, int64(untested[index]))
		}
	}
	return matches
}

// prefersAllTexts is told that the ascending codes of a page are about to be tested. It reports whether the single
// tests of this scan and of the earlier ones are likely to take longer than all texts in the order of the dictionary.
func (c patternCondition) prefersAllTexts(codes []int64, page *projection.Page) bool {
	// The costs are in texts that are read in order. Each call searches the lists of the hot keys. Unless the keys are among those, each group is a cold page.
	const callCost, groupCost, codeCost, minExtrapolatedPages = 4096, 256, 32, 4
	cost := callCost*min(len(codes), 1) + codeCost*len(codes)
	if len(codes) > 0 && (c.tierColumn < 0 || page.GetBounds(c.tierColumn).Max >= c.hotTierCount) {
		cost += groupCost
		for index, code := range codes[1:] {
			cost += groupCost * int(min(code/segment.TextGroupSize-codes[index]/segment.TextGroupSize, 1))
		}
	}
	totalCost, pageCount := c.singleTestCost.Add(int64(cost>>c.sizeShift)), c.pageCount.Add(1)
	if pageCount >= minExtrapolatedPages {
		totalCost += totalCost / pageCount * int64(page.CountLaterPages())
	}
	return totalCost > c.nullCode
}

// patternCondition is the projection.Condition of a patternLeaf.
type patternCondition struct {
	*patternLeaf
	column int
	// tierColumn is -1 unless the projection has the tiers of the keys. Most cells of the first hotTierCount belong to keys with a hot copy.
	tierColumn   int
	hotTierCount int64
}

func newPatternCondition(leaf *patternLeaf, source *dayfile.Source, target *dayfile.Projection, column int) patternCondition {
	return patternCondition{leaf, column, target.FindColumn(dayfile.TierKind, source.ID), int64(source.HotLevelCount)}
}

// Classify excludes a page of neighboring keys by their trigram filters, so a long scan prefers a projection in the order of the keys.
func (c patternCondition) Classify(bounds []Range) projection.Verdict {
	const maxCodeCount = 256 * segment.TextGroupSize
	first, last := bounds[c.column].Min, min(bounds[c.column].Max, c.nullCode-1)
	if last-first >= maxCodeCount {
		return projection.SomeCells
	}
	if c.matchers == nil && first <= last {
		if slices.ContainsFunc((*c.matches.Load())[first/64:last/64+1], func(word uint64) bool { return word != 0 }) {
			return projection.SomeCells
		}
		return projection.NoCell
	}
	for first <= last {
		matcher, start := c.locateCode(first)
		count := min(last+1-first, int64(matcher.Column.DistinctCount)-int64(start))
		if first += count; !matcher.ExcludesCodes(bitpack.Range{Min: start, Max: start + uint32(count) - 1}) {
			return projection.SomeCells
		}
	}
	return projection.NoCell
}

func (c patternCondition) Filter(page *projection.Page, selection *intpack.Bitmap) {
	values := page.DecodeColumn(c.column)
	if matches := c.matches.Load(); matches != nil {
		intpack.MatchSet(values, page.CountCells(), *matches, selection)
		return
	}
	Yield(page.GetContext())
	var codes []int64
	for cell := range bitpack.Set(selection[:]).ScanValues() {
		if code := values[cell]; code != c.nullCode && (len(codes) == 0 || codes[len(codes)-1] != code) {
			codes = append(codes, code)
		}
	}
	slices.Sort(codes)
	if codes = slices.Compact(codes); c.prefersAllTexts(codes, page) {
		intpack.MatchSet(values, page.CountCells(), c.decideAll(page.GetContext()), selection)
		return
	}
	matches := c.listMatches(codes)
	if len(matches) == 0 {
		*selection = intpack.Bitmap{}
		return
	}
	projection.InRanges(c.column, NewPointSet(matches)...).Filter(page, selection)
}
