//go:build !purego

package intpack

import "testing"

func TestPortableLoopsEqualNaiveEvaluation(t *testing.T) {
	defer func(previous bool) { hasAVX512 = previous }(hasAVX512)
	hasAVX512 = false
	TestDecodeInvertsAppend(t)
	TestEveryWidthIsDecoded(t)
	TestFiltersEqualNaiveEvaluation(t)
}
