// Package stack grows a goroutine's stack in one step.
//
// The runtime doubles a stack whenever it is full, and adjusts every frame on it. A short task that runs deep
// in a new goroutine, or in one whose stack the collector has shrunk, spends a tenth of its time on that.
package stack

// GrowForCall gives the goroutine the stack that a network call needs.
//
//go:noinline
func GrowForCall() {
	if isNeverSet {
		var frame [6 << 10]byte
		useFrame(frame[:])
	}
}

// GrowForScan gives the goroutine the stack that a task of a query needs.
//
//go:noinline
func GrowForScan() {
	if isNeverSet {
		var frame [48 << 10]byte
		useFrame(frame[:])
	}
}

// isNeverSet keeps the frames in the functions, without the time to clear them.
var isNeverSet bool

//go:noinline
func useFrame([]byte) {}
