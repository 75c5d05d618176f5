package loader

import (
	"testing"

	"github.com/stretchr/testify/require"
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
