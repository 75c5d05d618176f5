//go:build !purego

package textpack

import "testing"

func TestPortableDecoder(t *testing.T) {
	defer func(previous bool) { hasAVX2 = previous }(hasAVX2)
	hasAVX2 = false
	TestEveryTextIsReadBackInSequenceAndAtRandom(t)
}
