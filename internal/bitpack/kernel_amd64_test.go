//go:build !purego

package bitpack

import "testing"

func TestAVX2KernelsEqualNaiveEvaluation(t *testing.T) {
	if !hasAVX512 {
		t.Skip("the other tests already run without AVX-512")
	}
	hasAVX512 = false
	defer func() { hasAVX512 = true }()
	TestKernelsEqualNaiveEvaluation(t)
	TestMatchAtLeastEqualsComparison(t)
	TestMatchLowBitsEqualsComparison(t)
	TestRiceCoderEqualsNaiveCoding(t)
	TestRiceCoderRefusesMalformedInput(t)
}
