//go:build !amd64 || purego

package keyhash

func filterIntsVectorized([]int64, uint64, Range, []uint64) (doneCount, count int) { return 0, 0 }
