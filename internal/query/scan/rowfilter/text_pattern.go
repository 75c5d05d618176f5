package rowfilter

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/substring"
	"github.com/shardstat/shardstat/internal/base/textpack"
	"github.com/shardstat/shardstat/internal/query/expression/pgregexp"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// TextPattern is the LIKE pattern or the regular expression of a predicate, before any negation. It is safe for concurrent use.
// journal/regular-predicates.md has the measurements.
type TextPattern struct {
	// One of alternatives matches each text that the pattern matches, in lowercase if ignoresCase. If isExact, they match no other text.
	alternatives         []likePattern
	isExact, ignoresCase bool
	// table is nil for a LIKE pattern, which is the only alternative.
	table *pgregexp.Table
	// union, unless it is nil, replaces all other fields.
	union patternUnion
}

// CompileTextPattern requires that the operator of predicate is plan.Like or plan.NotLike.
func CompileTextPattern(predicate *plan.Predicate) TextPattern {
	if len(predicate.Children) > 0 {
		return TextPattern{union: compileUnion(predicate)}
	}
	if !predicate.IsRegexp {
		return TextPattern{alternatives: []likePattern{compileLikePattern(predicate.Pattern)}, isExact: true}
	}
	table := pgregexp.MaybeCompileTable(predicate.Pattern) // A plan has only those that compile.
	pattern := TextPattern{isExact: table.AreLikePatternsExact, ignoresCase: table.IgnoresCase, table: table}
	for _, alternative := range table.LikePatterns {
		pattern.alternatives = append(pattern.alternatives, compileLikePattern(alternative))
	}
	return pattern
}

// MatchText reports whether the pattern matches text.
func (p *TextPattern) MatchText(text []byte) bool {
	if p.table != nil {
		return p.table.MatchText(text)
	}
	if p.union != nil {
		return p.union.matchText(text)
	}
	return p.alternatives[0].matchText(text)
}

// dependsOnPrefixes is false if classifyPrefix always returns matchesSome.
func (p *TextPattern) dependsOnPrefixes() bool {
	return p.table != nil || p.union != nil || p.alternatives[0].EndsWithPercent()
}

// classifyPrefix tells how many of the texts that start with prefix the pattern matches.
func (p *TextPattern) classifyPrefix(prefix []byte) Coverage {
	if p.union != nil {
		return p.union.classifyPrefix(prefix)
	}
	if p.table == nil && p.alternatives[0].matchesExtensions(prefix) {
		return MatchesAll
	} else if p.table == nil {
		return matchesSome
	}
	switch isMatch, isDecided := p.table.MatchPrefix(prefix); {
	case isMatch:
		return MatchesAll
	case isDecided:
		return MatchesNone
	}
	return matchesSome
}

// mayMatchGroup is true if the pattern matches any text of a group of column. The trigram filters distinguish the cases of letters.
func (p *TextPattern) mayMatchGroup(column *segment.Column, group int) bool {
	for index := range p.alternatives {
		if p.ignoresCase || p.alternatives[index].mayMatchGroup(column, group) {
			return true
		}
	}
	return slices.ContainsFunc(p.union, func(member *TextPattern) bool { return member.mayMatchGroup(column, group) })
}

// listRequiredLiterals returns texts that every match contains. isInfix states that there is one, and that every text with it matches.
func (p *TextPattern) listRequiredLiterals() (_ [][]byte, isInfix bool) {
	if len(p.alternatives) != 1 || p.ignoresCase {
		return nil, false
	}
	return p.alternatives[0].literals, p.isExact && p.alternatives[0].IsInfix()
}

// maybeNewSuffixMatcher returns nil unless the pattern matches exactly the texts with one of some suffixes.
func (p *TextPattern) maybeNewSuffixMatcher() *textpack.SuffixMatcher {
	if p.union != nil {
		return nil
	}
	var suffixes []string
	for _, alternative := range p.alternatives {
		suffix, isComplete := alternative.GetSuffix()
		if suffixes = append(suffixes, suffix); !p.isExact || !isComplete || suffix == "" {
			return nil
		}
	}
	return textpack.NewSuffixMatcher(suffixes, p.ignoresCase)
}

// matchBlock calls report with the code of each matching text, in ascending order.
func (p *TextPattern) matchBlock(block segment.TextBlock, report func(code int)) {
	if p.union != nil {
		p.union.matchBlock(block, report)
		return
	}
	if p.table == nil {
		p.alternatives[0].matchBlock(block, report)
		return
	}
	var words [segment.TextBlockSize / 64]uint64
	candidates, cursor := bitpack.Set(words[:]), p.table.NewCursor()
	areMatches := p.findCandidates(block, candidates)
	for index := range candidates.ScanValues() {
		if areMatches || cursor.MatchText(block.GetText(index)) {
			report(block.FirstCode + index)
		}
	}
}

// findCandidates adds the indexes in block of all matching texts to candidates. areMatches states that it has added no other.
func (p *TextPattern) findCandidates(block segment.TextBlock, candidates bitpack.Set) (areMatches bool) {
	// Most texts contain a shorter literal.
	const minSearchedBytes = 3
	if slices.ContainsFunc(p.alternatives, func(each likePattern) bool { return len(each.longest) < minSearchedBytes && each.suffixMask == 0 }) {
		candidates.AddRange(bitpack.Range{Max: uint32(len(block.Ends) - 1)})
		return false
	}
	if block.FirstCode = 0; p.ignoresCase {
		block.Bytes = substring.AppendLowercase(bufferpool.Get[byte](len(block.Bytes)), block.Bytes)
		defer bufferpool.Put(block.Bytes)
	}
	for index := range p.alternatives {
		p.alternatives[index].matchBlock(block, func(index int) { candidates[index/64] |= 1 << (index % 64) })
	}
	return p.isExact
}
