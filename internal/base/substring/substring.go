// Package substring searches long texts for a short one. bytes.Index looks for the first byte
// of its argument, and slows to a byte at a time if that is frequent, as a slash is in URLs.
package substring

import "bytes"

// FindIndex returns what bytes.Index returns.
func FindIndex(text, needle []byte) int {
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
