package sql

import "github.com/shardstat/shardstat/internal/query/sql/syntax"

// The densest syntax trees that were measured take about 70 bytes per byte of text, such as that of "v+1<3 or v+1<3 or ...".
const peakBytesPerTextByte = 80

// EstimateMemory returns the memory that parsing, binding and running a statement of textBytes may take on a coordinator.
func EstimateMemory(textBytes int) int64 {
	return peakBytesPerTextByte * int64(min(textBytes, syntax.MaxTextBytes)) // A longer text is refused before it is parsed.
}
