//go:build !purego

package bitpack

import "testing"

func TestFallbackKernelsEqualNaiveEvaluation(t *testing.T) {
	defer func(avx2, avx512 bool) { hasAVX2, hasAVX512 = avx2, avx512 }(hasAVX2, hasAVX512)
	testKernels := func(t *testing.T) {
		TestKernelsEqualNaiveEvaluation(t)
		TestBlockOperationsEqualThoseOfEachBlock(t)
		TestMatchAtLeastEqualsComparison(t)

		TestAppendValuesEqualsScanValues(t)
		TestRiceCoderEqualsNaiveCoding(t)
		TestRiceCoderRefusesMalformedInput(t)
	}
	hasAVX512 = false
	t.Run("without AVX-512", testKernels)
	hasAVX2 = false
	t.Run("without AVX2", testKernels)
}
