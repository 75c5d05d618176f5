package scan

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/base/substring"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// likePattern is a LIKE pattern, split at its percent signs.
type likePattern []likePart

// likePart is a sequence of literals, with one arbitrary character between adjacent ones.
type likePart [][]byte

func compileLikePattern(pattern string) likePattern {
	parts := likePattern{{nil}}
	for index := 0; index < len(pattern); index++ {
		part := &parts[len(parts)-1]
		switch pattern[index] {
		case '%':
			parts = append(parts, likePart{nil})
			continue
		case '_':
			*part = append(*part, nil)
			continue
		case '\\':
			index = min(index+1, len(pattern)-1)
		}
		literal := &(*part)[len(*part)-1]
		*literal = append(*literal, pattern[index])
	}
	return parts
}

// matchText needs no backtracking: every part has a fixed number of characters,
// so the leftmost match of a middle part leaves the most text for the rest.
func (p likePattern) matchText(text []byte) bool {
	text, ok := p[0].cutPrefix(text)
	if len(p) == 1 || !ok {
		return ok && len(text) == 0
	}
	for _, part := range p[1 : len(p)-1] {
		if text, ok = part.cutFirstMatch(text); !ok {
			return false
		}
	}
	return p[len(p)-1].isSuffix(text)
}

// matchBlock calls report with the code of each matching text. It searches the whole block for
// the pattern's longest literal, and tests only the texts in which that begins.
func (p likePattern) matchBlock(block segment.TextBlock, report func(code int)) {
	var longest []byte
	for _, part := range p {
		for _, literal := range part {
			if len(literal) > len(longest) {
				longest = literal
			}
		}
	}
	isInfix := len(p) == 3 && p[0].isEmpty() && len(p[1]) == 1 && p[2].isEmpty()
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
func (p likePattern) mayMatchGroup(column *segment.Column, group int) bool {
	return !slices.ContainsFunc(p, func(part likePart) bool {
		return slices.ContainsFunc(part, func(literal []byte) bool { return len(literal) > 0 && !column.MayContain(group, literal) })
	})
}

// matchesExtensions reports whether prefix proves that the pattern matches every text that begins with it.
// A prefix that ends within a character proves nothing, because its last bytes would count as characters.
func (p likePattern) matchesExtensions(prefix []byte) bool {
	return len(p) > 1 && p[len(p)-1].isEmpty() && utf8.Valid(prefix) && p.matchText(prefix)
}

func (p likePart) isEmpty() bool { return len(p) == 1 && len(p[0]) == 0 }

func (p likePart) cutPrefix(text []byte) (remaining []byte, ok bool) {
	for index, literal := range p {
		if index > 0 {
			_, size := utf8.DecodeRune(text)
			if size == 0 {
				return nil, false
			}
			text = text[size:]
		}
		if text, ok = bytes.CutPrefix(text, literal); !ok {
			return nil, false
		}
	}
	return text, true
}

func (p likePart) cutFirstMatch(text []byte) (remaining []byte, ok bool) {
	for {
		start := substring.FindIndex(text, p[0])
		if start < 0 {
			return nil, false
		}
		if remaining, ok = p.cutPrefix(text[start:]); ok || start == len(text) {
			return remaining, ok
		}
		_, size := utf8.DecodeRune(text[start:])
		text = text[start+size:]
	}
}

func (p likePart) isSuffix(text []byte) (ok bool) {
	for index := len(p) - 1; ; index-- {
		if text, ok = bytes.CutSuffix(text, p[index]); !ok || index == 0 {
			return ok
		}
		_, size := utf8.DecodeLastRune(text)
		if size == 0 {
			return false
		}
		text = text[:len(text)-size]
	}
}
