//go:build !purego

package textpack

import "testing"

func TestPortableDecoder(t *testing.T) {
	defer func(previous bool) { hasAVX2 = previous }(hasAVX2)
	hasAVX2 = false
	TestEveryTextIsReadBackInSequenceAndAtRandom(t)
}

func TestPortableSuffixMatcher(t *testing.T) {
	defer func(previous bool) { hasAVX512 = previous }(hasAVX512)
	hasAVX512 = false
	TestSuffixMatcherEqualsHasSuffix(t)
}
