//go:build !purego

package keyhash

import "golang.org/x/sys/cpu"

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ

// filterIntsVectorized is FilterInts for the first doneCount numbers.
func filterIntsVectorized(numbers []int64, firstIndex uint64, hashes Range, output []uint64) (doneCount, count int) {
	const laneCount = 8
	if doneCount = len(numbers) &^ (laneCount - 1); !hasAVX512 || doneCount == 0 {
		return 0, 0
	}
	return doneCount, filterIntsAVX512(&numbers[0], doneCount, firstIndex, uint64(hashes.Start), uint64(hashes.End-hashes.Start), &output[0])
}

//go:noescape
func filterIntsAVX512(numbers *int64, length int, firstIndex, start, width uint64, output *uint64) int
