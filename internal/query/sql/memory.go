package sql

// The densest syntax trees that were measured take about 70 bytes per byte of text, such as that of "v+1<3 or v+1<3 or ...".
const (
	peakBytesPerTextByte = 80
	// A statement with identifiers and keywords of ordinary length keeps much less, which lets a pool of sessions prepare many.
	ordinaryTextBytes        = 1024
	ordinaryBytesPerTextByte = 16
)

// EstimateMemory returns the memory that parsing, binding and running a statement of textBytes may take on a coordinator.
func EstimateMemory(textBytes int) int64 {
	return peakBytesPerTextByte * int64(min(textBytes, MaxTextBytes)) // A longer text is refused before it is parsed.
}

// EstimateRetainedMemory returns the memory of a prepared statement of textBytes. It is at most EstimateMemory.
func EstimateRetainedMemory(textBytes int) int64 {
	return ordinaryBytesPerTextByte*int64(min(textBytes, ordinaryTextBytes)) + EstimateMemory(max(0, textBytes-ordinaryTextBytes))
}
