package loader

import (
	"bytes"
	"encoding/hex"

	"github.com/zeebo/xxh3"
)

// lineHasher computes a hash that is equal for texts that differ only in their line terminators and empty lines.
type lineHasher struct {
	hasher xxh3.Hasher
	buffer []byte
}

// addLines takes whole lines, the last of which may be unterminated.
func (h *lineHasher) addLines(text []byte) {
	h.buffer = h.buffer[:0]
	for line := range bytes.SplitSeq(text, []byte("\n")) {
		for part := range bytes.SplitSeq(line, []byte("\r")) {
			if len(part) > 0 {
				h.buffer = append(append(h.buffer, part...), '\n')
			}
		}
	}
	_, _ = h.hasher.Write(h.buffer) // It never fails.
}

func (h *lineHasher) getSum() string {
	sum := h.hasher.Sum128().Bytes()
	return hex.EncodeToString(sum[:])
}
