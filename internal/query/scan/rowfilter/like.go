package rowfilter

import (
	"encoding/binary"
	"slices"
	"unicode/utf8"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/substring"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

const wordBytes = 8

// likePattern applies a LIKE pattern to the texts of a segment.
type likePattern struct {
	expression.LikePattern
	// literals are the texts that every match contains, and longest is one of them, or empty.
	literals [][]byte
	longest  []byte
	// The last 8 bytes of every match equal suffixWord under suffixMask, which is 0 unless the pattern ends with a literal.
	suffixWord, suffixMask uint64
	// isShortSuffix states that every text of at least 8 bytes with that suffix matches.
	isShortSuffix bool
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
	suffix, isComplete := compiled.GetSuffix()
	for _, last := range []byte(suffix) {
		compiled.suffixWord, compiled.suffixMask = compiled.suffixWord>>8|uint64(last)<<56, compiled.suffixMask>>8|0xff<<56
	}
	compiled.isShortSuffix = isComplete && len(suffix) <= wordBytes
	return compiled
}

func (p *likePattern) matchText(text []byte) bool {
	return p.MatchText(unsafe.String(unsafe.SliceData(text), len(text)))
}

// matchBlock calls report with the code of each matching text. It searches the whole block for
// the pattern's longest literal, and tests only the texts in which that begins.
func (p *likePattern) matchBlock(block segment.TextBlock, report func(code int)) {
	if p.suffixMask != 0 {
		p.matchBlockBySuffix(block, report)
		return
	}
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

// matchBlockBySuffix is matchBlock that tests only the texts with the right last bytes.
func (p *likePattern) matchBlockBySuffix(block segment.TextBlock, report func(code int)) {
	// Whether a text has the suffix is unpredictable, so this loop takes no branch on it.
	var candidates [segment.TextBlockSize]uint8
	count, word, mask := 0, p.suffixWord, p.suffixMask
	for index, end := range block.Ends {
		var difference uint64
		if end >= wordBytes {
			difference = binary.LittleEndian.Uint64(block.Bytes[end-wordBytes:end])&mask ^ word
		}
		if candidates[uint8(count)] = uint8(index); difference == 0 {
			count++
		}
	}
	for _, index := range candidates[:count] {
		if text := block.GetText(int(index)); p.isShortSuffix && len(text) >= wordBytes || p.matchText(text) {
			report(block.FirstCode + int(index))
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
