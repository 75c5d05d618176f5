//go:build !purego

package huffpack

import "golang.org/x/sys/cpu"

// GODEBUG=cpu.avx512f=off selects the portable loops.
var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasPOPCNT

// advanceVectorized does the work of expansion.finish for a prefix of the values.
func (e *expansion) advanceVectorized() {
	stepCount := len(e.symbols) / laneCount
	if !hasAVX512 || stepCount == 0 {
		return
	}
	exceptionCount := expandAVX512(&e.values[0], &e.symbols[0], stepCount, e.dictionary, e.exceptions, e.previous, e.isDelta)
	count := stepCount * laneCount
	e.previous, e.values, e.symbols, e.exceptions = e.values[count-1], e.values[count:], e.symbols[count:], e.exceptions[exceptionCount:]
}

// expandAVX512 returns the number of exceptions that it has needed. If they are too few, that exceeds their number.
//
//go:noescape
func expandAVX512(values *uint32, symbols *byte, stepCount int, dictionary *[256]uint32, exceptions []uint32, previous uint32, isDelta bool) (exceptionCount int)
