package topkscan

import (
	"context"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// separateKeyPatterns splits filter, which may be nil, into the patterns that it requires of key, and the rest.
// Such a pattern selects or rejects all rows of a key, so it is tested only on the keys that matter.
func separateKeyPatterns(filter *plan.Predicate, key plan.Column) (rest *plan.Predicate, patterns []*plan.Predicate) {
	switch {
	case filter == nil:
		return nil, nil
	case (filter.Operator == plan.Like || filter.Operator == plan.NotLike) && filter.Column == key:
		return nil, []*plan.Predicate{filter}
	case filter.Operator != plan.And:
		return filter, nil
	}
	rest = &plan.Predicate{Operator: plan.And}
	for index := range filter.Children {
		child, childPatterns := separateKeyPatterns(&filter.Children[index], key)
		if patterns = append(patterns, childPatterns...); child != nil {
			rest.Children = append(rest.Children, *child)
		}
	}
	return rest, patterns
}

// keyTester tests the keys of one part against the query's patterns. It must not outlive a round.
type keyTester struct {
	patterns []*rowfilter.PatternMatcher
	texts    segment.TextReader
	codes    []uint32
	pacer    *cpu.Pacer
}

func (p *totalsPart) newKeyTester(ctx context.Context) keyTester {
	return keyTester{patterns: p.patterns, texts: p.key.NewTextReader(), pacer: cpu.NewPacer(ctx)}
}

// addTests yields in proportion to the texts that are tested, since neither their length nor the number of patterns is small.
func (t *keyTester) addTests(textCount int) { segment.RaiseReadError(t.pacer.AddSteps(textCount)) }

func (p *totalsPart) areAllPatternsDecided() bool {
	return !slices.ContainsFunc(p.patterns, func(pattern *rowfilter.PatternMatcher) bool { return !pattern.IsDecided() })
}

// listDecidedMatches returns the matching codes of each pattern that is decided for all codes.
func (p *totalsPart) listDecidedMatches() (sets []bitpack.Set) {
	for _, pattern := range p.patterns {
		if pattern.IsDecided() {
			sets = append(sets, pattern.Matches)
		}
	}
	return sets
}

// limitKeyEstimate counts the codes that the decided patterns match.
func (p *totalsPart) limitKeyEstimate() {
	for _, matches := range p.listDecidedMatches() {
		matchCount := 0
		for _, word := range matches {
			matchCount += bits.OnesCount64(word)
		}
		p.maxKeyCount = min(p.maxKeyCount, matchCount)
	}
	p.estimate.keyCount = min(p.estimate.keyCount, p.maxKeyCount)
}

// matchKey is fastest for ascending codes.
func (t *keyTester) matchKey(code uint32) bool {
	for _, pattern := range t.patterns {
		t.addTests(1)
		if !pattern.MatchCode(&t.texts, code) {
			return false
		}
	}
	return true
}

// keepMatches removes the keys that fail a pattern. Their codes ascend.
func (t *keyTester) keepMatches(totals []keyTotal) []keyTotal {
	for _, pattern := range t.patterns {
		t.addTests(len(totals))
		if pattern.IsDecided() {
			totals = keepMembers(totals, pattern.Matches)
			continue
		}
		rejected, count := t.testSingleTexts(pattern, totals), 0
		for _, total := range totals {
			code := total.getCode()
			// Whether a key matches is unpredictable, so the usual case takes no branch on it.
			if totals[count] = total; len(rejected) > 0 && rejected[0] == code {
				rejected = rejected[1:]
			} else if pattern.IsGroupEvaluated(code / segment.TextGroupSize) {
				count += int(pattern.Matches.GetBit(code))
			} else {
				count++
			}
		}
		totals = totals[:count]
	}
	return totals
}

// keepMembers removes the keys that are not in codes.
func keepMembers(totals []keyTotal, codes bitpack.Set) []keyTotal {
	count := 0
	for _, total := range totals {
		totals[count] = total
		count += int(codes.GetBit(total.getCode()))
	}
	return totals[:count]
}

// testSingleTexts lets pattern evaluate the groups for which that pays, and returns the codes in other groups that fail it.
func (t *keyTester) testSingleTexts(pattern *rowfilter.PatternMatcher, totals []keyTotal) (rejected []uint32) {
	hotCodes := pattern.Column.ReadHotCodes()
	t.codes = t.codes[:0]
	for start, end := 0, 0; start < len(totals); start = end {
		group := totals[start].getCode() / segment.TextGroupSize
		for end < len(totals) && totals[end].getCode()/segment.TextGroupSize == group {
			end++
		}
		if pattern.IsGroupEvaluated(group) {
			continue
		}
		// A hot key is cheaper to read than anything about its group.
		if !areAllHot(totals[start:end], hotCodes) && pattern.MaybeEvaluateGroup(group, end-start) {
			t.addTests(segment.TextGroupSize)
			continue
		}
		for index := range totals[start:end] {
			t.codes = append(t.codes, totals[start+index].getCode())
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(t.codes), func(code uint32) bool { return !pattern.IsCandidate(code) })
	isFound := make([]bool, len(candidates))
	for index, text := range pattern.Column.ScanKeys(candidates) {
		isFound[index] = pattern.MatchPattern(text)
		t.addTests(1)
	}
	for _, code := range t.codes {
		isMatch := false
		if len(candidates) > 0 && candidates[0] == code {
			isMatch, candidates, isFound = isFound[0], candidates[1:], isFound[1:]
		}
		if isMatch == pattern.IsNegated {
			rejected = append(rejected, code)
		}
	}
	return rejected
}

func areAllHot(totals []keyTotal, hotCodes []uint32) bool {
	position, _ := slices.BinarySearch(hotCodes, totals[0].getCode())
	for index := range totals {
		for position < len(hotCodes) && hotCodes[position] < totals[index].getCode() {
			position++
		}
		if position == len(hotCodes) || hotCodes[position] != totals[index].getCode() {
			return false
		}
	}
	return true
}

// removeRejectedKeys returns rows without those whose keys fail a pattern that is decided for all codes, and without
// the blocks that have no key in codes. Testing a row's code costs less than counting it. The result is valid until release.
func (p *totalsPart) removeRejectedKeys(ctx context.Context, rows rowSet, codes bitpack.Range) (_ rowSet, release func()) {
	decided := slices.DeleteFunc(slices.Clone(p.patterns), func(pattern *rowfilter.PatternMatcher) bool { return !pattern.IsDecided() })
	if len(decided) == 0 {
		return rows, func() {}
	}
	kept, reader := &rowfilter.Selection{Segment: p.rows.segment}, new(blockReader)
	for blockInPage, selected := range reader.scanBlocks(ctx, rows.withoutWeights()) {
		bounds := reader.keyPage.Blocks[blockInPage]
		if bounds.Max < codes.Min || bounds.Min > codes.Max || p.isExcluded(bounds) {
			continue
		}
		mask := *selected
		for _, pattern := range decided {
			if pattern.ClassifyCodes(bounds.Min, bounds.Max) != rowfilter.MatchesAll {
				reader.keyPage.MatchSet(blockInPage, pattern.Matches, &mask)
			}
		}
		block := reader.pageIndex*segment.PageBlocks + blockInPage
		kept.AddBlocks(block, block+1, &mask)
	}
	rows.blocks, rows.maxCount = kept.ScanBlocks(), kept.RowCount
	return rows, kept.Release
}

// isExcluded reports whether the index of a pattern shows that no key of a block of rows matches it.
func (p *totalsPart) isExcluded(block bitpack.Block) bool {
	first, last := block.Min/segment.TextGroupSize, block.Max/segment.TextGroupSize
	for _, pattern := range p.patterns {
		if pattern.IsDecided() {
			if pattern.ClassifyCodes(block.Min, block.Max) == rowfilter.MatchesNone {
				return true
			}
		} else if last-first <= 1 && pattern.ExcludesGroup(first) && pattern.ExcludesGroup(last) {
			return true
		}
	}
	return false
}
