package loader

import (
	"bytes"
	"slices"

	"github.com/shardstat/shardstat/internal/model/loadtag"
)

// textVariant hashes a text with one line terminator, without and with a byte-order mark.
type textVariant struct {
	terminator []byte
	prefixes   []*prefix
}

// variantHasher hashes a text with LF, CRLF and CR, each with and without a byte-order mark. Release 0.4.0 has recorded only a hash of an object's bytes.
type variantHasher struct {
	variants []textVariant
	// pending are the terminators at the end of the text so far, which may end within a CRLF.
	pending []byte
	// terminator is the one in the text that is not LF. Where lines end with LF or CRLF, a CR alone is part of a field.
	terminator []byte
}

// newVariantHasher takes whether the lines of the text end with CR alone.
func newVariantHasher(endsLinesWithCR bool) *variantHasher {
	hasher := &variantHasher{terminator: []byte("\r\n")}
	if endsLinesWithCR {
		hasher.terminator = []byte("\r")
	}
	for _, terminator := range []string{"\n", "\r\n", "\r"} {
		marked := newPrefix()
		marked.extend([]byte(byteOrderMark))
		hasher.variants = append(hasher.variants, textVariant{terminator: []byte(terminator), prefixes: []*prefix{newPrefix(), marked}})
	}
	return hasher
}

// addText takes the next part of a text without a byte-order mark. The part may begin and end anywhere.
func (h *variantHasher) addText(text []byte) {
	text = slices.Concat(h.pending, text)
	content := bytes.TrimRight(text, "\r\n")
	h.pending = slices.Clone(text[len(content):])
	content = bytes.ReplaceAll(content, h.terminator, []byte("\n"))
	for _, variant := range h.variants {
		converted := bytes.ReplaceAll(content, []byte("\n"), variant.terminator)
		for _, hashed := range variant.prefixes {
			hashed.extend(converted)
		}
	}
}

// listTextHashes returns the loadtag.GetTextHash of each variant, with and without a final terminator. It can be called once.
func (h *variantHasher) listTextHashes() (hashes []string) {
	for _, variant := range h.variants {
		for _, hashed := range variant.prefixes {
			hashes = append(hashes, loadtag.GetTextHash(hashed.encodeDigest()))
			hashed.extend(variant.terminator)
			hashes = append(hashes, loadtag.GetTextHash(hashed.encodeDigest()))
		}
	}
	return hashes
}
