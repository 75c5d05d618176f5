package loader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/loadtag"
)

func computeLineHash(parts ...string) string {
	var hasher lineHasher
	for _, part := range parts {
		hasher.addText([]byte(part))
	}
	return hasher.getSum()
}

func TestLineHashIsIndependentOfChunksAndTerminators(t *testing.T) {
	expected := computeLineHash("[\n{},\n{}")
	for _, text := range []string{"[\n{},\n{}\n", "[\r\n{},\r\n{}", "\n[\r{},\n\n{}\r\n"} {
		for offset := range len(text) {
			require.Equal(t, expected, computeLineHash(text[:offset], text[offset:]), "%q at offset %d", text, offset)
		}
	}
	require.NotEqual(t, computeLineHash("1\n23\n"), computeLineHash("12\n3\n"))
}

func TestVariantHashesAreIndependentOfChunks(t *testing.T) {
	const text = "a\r\n\r\nb\r\n"
	for offset := range len(text) {
		hasher := newVariantHasher(false)
		hasher.addText([]byte(text[:offset]))
		hasher.addText([]byte(text[offset:]))
		hashes := hasher.listTextHashes()
		for _, variant := range []string{"a\n\nb", "a\n\nb\n", byteOrderMark + text} {
			expected := newPrefix()
			expected.extend([]byte(variant))
			require.Contains(t, hashes, loadtag.GetTextHash(expected.encodeDigest()), "%q at offset %d", variant, offset)
		}
	}
}
