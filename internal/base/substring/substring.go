// Package substring searches long texts for a short one. bytes.Index looks for the first byte
// of its argument, and slows to a byte at a time if that is frequent, as a slash is in URLs.
package substring

import "bytes"

// longNeedleBytes is the length above which bytes.Index is too slow in its worst case, which compares the whole needle at many offsets.
const longNeedleBytes = 1024

// FindIndex returns what bytes.Index returns, in linear time.
func FindIndex(text, needle []byte) int {
	if len(needle) == 1 {
		return bytes.IndexByte(text, needle[0])
	}
	if len(needle) > longNeedleBytes && len(text) >= len(needle) {
		return findLongNeedle(text, needle)
	}
	for start := 0; ; start++ {
		offset, isSupported := maybeFindCandidate(text[start:], needle)
		if !isSupported {
			offset = bytes.Index(text[start:], needle)
		}
		if start += offset; offset < 0 {
			return -1
		}
		if bytes.HasPrefix(text[start:], needle) {
			return start
		}
	}
}

// findLongNeedle is the algorithm of Knuth, Morris and Pratt.
func findLongNeedle(text, needle []byte) int {
	borders := make([]int32, len(needle)) // Element n is the length of the longest proper prefix of needle[:n+1] that is also its suffix.
	extendMatch := func(length int32, next byte) int32 {
		for length > 0 && needle[length] != next {
			length = borders[length-1]
		}
		if needle[length] == next {
			length++
		}
		return length
	}
	for offset := 1; offset < len(needle); offset++ {
		borders[offset] = extendMatch(borders[offset-1], needle[offset])
	}
	length := int32(0)
	for offset, next := range text {
		if length = extendMatch(length, next); int(length) == len(needle) {
			return offset + 1 - len(needle)
		}
	}
	return -1
}
