package loader

import (
	"bytes"
	"slices"

	"github.com/shardstat/shardstat/internal/model/loadtag"
)

// textVariant hashes a text with one line terminator.
type textVariant struct {
	terminator []byte
	hashed     *prefix
}

// variantHasher hashes a text with LF and with CRLF, each with and without a byte-order mark. Release 0.4.0 has recorded only a hash of an object's bytes.
type variantHasher struct {
	variants []textVariant
	// pending are the terminators at the end of the text so far, which may end within a CRLF.
	pending []byte
}

func newVariantHasher() *variantHasher {
	hasher := new(variantHasher)
	for _, terminator := range []string{"\n", "\r\n"} {
		for _, mark := range []string{"", byteOrderMark} {
			variant := textVariant{terminator: []byte(terminator), hashed: newPrefix()}
			variant.hashed.extend([]byte(mark))
			hasher.variants = append(hasher.variants, variant)
		}
	}
	return hasher
}

// addText takes the next part of a text without a byte-order mark. The part may begin and end anywhere.
func (h *variantHasher) addText(text []byte) {
	text = slices.Concat(h.pending, text)
	content := bytes.TrimRight(text, "\r\n")
	h.pending = slices.Clone(text[len(content):])
	content = bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n"))
	for _, variant := range h.variants {
		variant.hashed.extend(bytes.ReplaceAll(content, []byte("\n"), variant.terminator))
	}
}

// listTextHashes returns the loadtag.GetTextHash of each variant, with and without a final terminator. It can be called once.
func (h *variantHasher) listTextHashes() (hashes []string) {
	for _, variant := range h.variants {
		hashes = append(hashes, loadtag.GetTextHash(variant.hashed.encodeDigest()))
		variant.hashed.extend(variant.terminator)
		hashes = append(hashes, loadtag.GetTextHash(variant.hashed.encodeDigest()))
	}
	return hashes
}
