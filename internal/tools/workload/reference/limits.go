package reference

import (
	"runtime"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// MinMemoryBytes is the memory that a pass may need for its tallies, whatever its budget.
const MinMemoryBytes = 2560 << 20

// limits are the sizes that tests reduce, to reach every path with few records.
type limits struct {
	chunkRows int
	// A key ranking uses running totals if it covers minSharedSpanCount consecutive spans per checker, which pays for two copies of them per thread.
	minSharedSpanCount int
	// maxSlotCount bounds the key table, with its dense blocks counted as the slots of the same size.
	maxSlotCount int
	// A dense block has 2^denseBlockBits keys.
	denseBlockBits int
}

// computeLimits keeps the chunks of a small shard short in time, because a window's ends are tested row by row.
// The key table gets two thirds of memoryBytes. The rest is for the plan, the messages and garbage.
func computeLimits(spec workload.Spec, memoryBytes int64) limits {
	const minChunkRows, minChunksPerShard = 4096, 256
	return limits{
		chunkRows:          min(maxChunkRows, max(minChunkRows, spec.RecordsPerShard/minChunksPerShard)),
		minSharedSpanCount: 2 * runtime.GOMAXPROCS(0),
		maxSlotCount:       int(max(memoryBytes, MinMemoryBytes) * 2 / 3 / int64(slotBytes)),
		denseBlockBits:     20,
	}
}
