//go:build !amd64 || purego

package textpack

func decodeVectorized(Page, []byte, []uint32, *decoding) {}

func (*entryWalk) maybeRunVectorized(Page, int) bool { return false }
