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
	// isWithinLine is set if the last hashed byte is no terminator.
	isWithinLine bool
	// variants, unless nil, receives the text too.
	variants *variantHasher
}

// addText takes the next part of the text, which may begin and end anywhere.
func (h *lineHasher) addText(text []byte) {
	if h.variants != nil {
		h.variants.addText(text)
	}
	h.buffer = h.buffer[:0]
	for line := range bytes.Lines(text) {
		for part := range bytes.SplitAfterSeq(line, []byte("\r")) {
			content := bytes.TrimRight(part, "\r\n")
			h.buffer = append(h.buffer, content...)
			h.isWithinLine = h.isWithinLine || len(content) > 0
			if h.isWithinLine && len(content) < len(part) {
				h.buffer, h.isWithinLine = append(h.buffer, '\n'), false
			}
		}
	}
	_, _ = h.hasher.Write(h.buffer) // It never fails.
}

// getSum terminates the last line.
func (h *lineHasher) getSum() string {
	h.addText([]byte("\n"))
	sum := h.hasher.Sum128().Bytes()
	return hex.EncodeToString(sum[:])
}
