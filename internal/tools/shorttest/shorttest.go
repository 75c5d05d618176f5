// Package shorttest selects what `go test -short` runs. Without that flag it changes nothing.
package shorttest

import "testing"

// countDivisor is the ratio of the seeds and generated cases of the full tier to those of the short one.
const countDivisor = 5

// Skip skips a slow test in the short tier.
func Skip(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too slow for -short")
	}
}

// ReduceCount returns how many of fullCount seeds or generated cases to run: a fifth, rounded up, in the short tier, and otherwise all.
func ReduceCount[N int | uint64](fullCount N) N {
	if testing.Short() {
		return (fullCount + countDivisor - 1) / countDivisor
	}
	return fullCount
}
