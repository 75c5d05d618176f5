package rowfilter

import (
	"slices"
	"unicode/utf8"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/substring"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// likePattern applies a LIKE pattern to the texts of a segment.
type likePattern struct {
	expression.LikePattern
	// literals are the texts that every match contains, and longest is one of them, or empty.
	literals [][]byte
	longest  []byte
}

func compileLikePattern(pattern string) (compiled likePattern) {
	var err error
	if compiled.LikePattern, err = expression.CompileLikePattern(pattern); err != nil {
		panic(err) // A plan has only valid patterns.
	}
	for _, literal := range compiled.ListLiterals() {
		if compiled.literals = append(compiled.literals, []byte(literal)); len(literal) > len(compiled.longest) {
			compiled.longest = []byte(literal)
		}
	}
	return compiled
}

func (p *likePattern) matchText(text []byte) bool {
	return p.MatchText(unsafe.String(unsafe.SliceData(text), len(text)))
}

// matchBlock calls report with the code of each matching text. It searches the whole block for
// the pattern's longest literal, and tests only the texts in which that begins.
func (p *likePattern) matchBlock(block segment.TextBlock, report func(code int)) {
	longest, isInfix := p.longest, p.IsInfix()
	for index, start := 0, uint32(0); index < len(block.Ends); index, start = index+1, block.Ends[index] {
		offset := substring.FindIndex(block.Bytes[start:block.Ends[len(block.Ends)-1]], longest)
		if offset < 0 {
			return
		}
		found := start + uint32(offset)
		for ; len(longest) > 0 && block.Ends[index] <= found; index++ {
			start = block.Ends[index]
		}
		if end := block.Ends[index]; isInfix && found+uint32(len(longest)) <= end || p.matchText(block.Bytes[start:end]) {
			report(block.FirstCode + index)
		}
	}
}

// mayMatchGroup is true if the pattern matches any text of a group of column.
func (p *likePattern) mayMatchGroup(column *segment.Column, group int) bool {
	return !slices.ContainsFunc(p.literals, func(literal []byte) bool { return !column.MayContain(group, literal) })
}

// matchesExtensions reports whether prefix proves that the pattern matches every text that begins with it.
// A prefix that ends within a character proves nothing, because its last bytes would count as characters.
func (p *likePattern) matchesExtensions(prefix []byte) bool {
	return p.EndsWithPercent() && utf8.Valid(prefix) && p.matchText(prefix)
}
