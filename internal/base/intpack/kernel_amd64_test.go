//go:build !purego

package intpack

import "testing"

func TestFallbackKernelsEqualNaiveEvaluation(t *testing.T) {
	defer func(avx2, avx512 bool) { hasAVX2, hasAVX512 = avx2, avx512 }(hasAVX2, hasAVX512)
	hasAVX512 = false
	for _, hasAVX2 = range []bool{hasAVX2, false} {
		TestDecodeInvertsAppend(t)
		TestEveryWidthIsDecoded(t)
		TestFiltersEqualNaiveEvaluation(t)
	}
}
