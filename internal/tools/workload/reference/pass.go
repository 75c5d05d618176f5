package reference

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	chunkRows = 4096
	// chunksPerThread chunks per thread are generated together, and then read by every request of the pass.
	chunksPerThread = 4
)

// chunk is a row range of one shard.
type chunk struct {
	shard, startRow, endRow int
	records                 workload.Records
	// keyHashes holds hashCode of each row's KeyColumn.
	keyHashes []uint64
	// A few records are hours late, so the range of all times would overlap most windows. The rows
	// are therefore divided into lateRows, and timelyRows, whose times lie in timelyRange.
	timelyRows, lateRows []int32
	timelyRange          workload.CodeRange
}

func (c *chunk) generate(dataset *workload.Dataset) {
	dataset.FillRecords(&c.records, c.shard, c.startRow, c.endRow)
	times := c.records[workload.TimeColumn]
	c.timelyRange = workload.CodeRange{Min: slices.Max(times[:min(len(times), 8)]) - workload.Minute, Max: slices.Max(times)}
	c.keyHashes, c.timelyRows, c.lateRows = c.keyHashes[:0], c.timelyRows[:0], c.lateRows[:0]
	for row, key := range c.records[workload.KeyColumn] {
		if c.keyHashes = append(c.keyHashes, hashCode(key)); times[row] < c.timelyRange.Min {
			c.lateRows = append(c.lateRows, int32(row))
		} else {
			c.timelyRows = append(c.timelyRows, int32(row))
		}
	}
}

// NewLocalCounter returns the Counter that regenerates, on all cores, the shards whose index is partIndex modulo partCount.
func NewLocalCounter(dataset *workload.Dataset, partIndex, partCount int) Counter {
	return func(ctx context.Context, requests []*Request) ([]*Tally, error) {
		laneCount := chooseLaneCount(requests)
		accumulators := make([]*accumulator, len(requests)*laneCount)
		runParallel(len(accumulators), func(index int) { accumulators[index] = newAccumulator(requests[index/laneCount]) })
		block := make([]chunk, 0, chunksPerThread*runtime.GOMAXPROCS(0))
		for shard := partIndex; shard < dataset.Spec.ShardCount; shard += partCount {
			rowCount := 0
			for _, request := range requests {
				rowCount = max(rowCount, request.RowCounts[shard])
			}
			for startRow := 0; startRow < rowCount && ctx.Err() == nil; startRow += chunkRows {
				block = block[:len(block)+1] // The chunk's records are reused.
				next := &block[len(block)-1]
				next.shard, next.startRow, next.endRow = shard, startRow, min(startRow+chunkRows, rowCount)
				if len(block) == cap(block) {
					countBlock(dataset, block, accumulators, laneCount)
					block = block[:0]
				}
			}
		}
		countBlock(dataset, block, accumulators, laneCount)
		tallies := make([]*Tally, len(requests))
		runParallel(len(requests), func(index int) {
			tallies[index] = accumulators[index*laneCount].tally
			for _, other := range accumulators[index*laneCount+1:][:laneCount-1] {
				tallies[index].add(other.tally)
			}
		})
		return tallies, ctx.Err()
	}
}

// chooseLaneCount returns the number of accumulators per request, which is above 1 if cores would be idle and memory allows.
func chooseLaneCount(requests []*Request) int {
	counterCount := 1
	for _, request := range requests {
		for _, search := range request.Searches {
			for _, bucket := range search.Buckets {
				counterCount += 1 << bucket.SplitBits
			}
		}
	}
	return max(1, min(runtime.GOMAXPROCS(0)/max(1, len(requests)), 4*passBudget/counterCount))
}

// countBlock gives each of a request's laneCount adjacent accumulators every laneCount-th chunk.
func countBlock(dataset *workload.Dataset, block []chunk, accumulators []*accumulator, laneCount int) {
	runParallel(len(block), func(index int) { block[index].generate(dataset) })
	runParallel(len(accumulators), func(index int) {
		var buffer [chunkRows]int32
		accumulator := accumulators[index]
		for chunkIndex := index % laneCount; chunkIndex < len(block); chunkIndex += laneCount {
			chunk := &block[chunkIndex]
			if rowCount := min(chunk.endRow, accumulator.request.RowCounts[chunk.shard]) - chunk.startRow; rowCount > 0 {
				accumulator.addChunk(chunk, selectRows(&accumulator.request.Query.Filter, chunk, rowCount, &buffer))
			}
		}
	})
}

// runParallel calls process for each index in [0, count), on all cores.
func runParallel(count int, process func(index int)) {
	var nextIndex atomic.Int64
	var group sync.WaitGroup
	for range min(count, runtime.GOMAXPROCS(0)) {
		group.Go(func() {
			for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
				process(index)
			}
		})
	}
	group.Wait()
}
