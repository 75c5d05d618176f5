package scan

import (
	"bytes"
	"unicode/utf8"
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
		start := bytes.Index(text, p[0])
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
