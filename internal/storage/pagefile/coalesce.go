package pagefile

import (
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

const (
	// maxReadBytes bounds a read of several blocks. From about this size on, a solid-state disk reaches its bandwidth.
	maxReadBytes = 256 << 10
	// maxGapBytes is the largest gap that is read and discarded, which takes less time than another call.
	maxGapBytes = 8 << 10
	// maxParallelReads is the queue depth of one call of readBlocks.
	maxParallelReads = 8
)

var readBuffers = sync.Pool{New: func() any { return new([maxReadBytes]byte) }}

// countCoalescedBlocks returns the length of the non-empty prefix of blocks that one read should cover.
func countCoalescedBlocks(blocks []blockReference) int {
	for index := 1; index < len(blocks); index++ {
		gap := blocks[index].offset - blocks[index-1].getEnd()
		if gap < 0 || gap > maxGapBytes || blocks[index].getEnd()-blocks[0].offset > maxReadBytes {
			return index
		}
	}
	return len(blocks)
}

// readBlocks calls consume, concurrently, with the verified bytes of each block. They are valid during that call.
func (r *Reader) readBlocks(access *pagecache.Access, blocks []blockReference, consume func(blockIndex int, data []byte)) error {
	if len(blocks) == 0 {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(maxParallelReads - 1)
	for nextIndex := 0; ; {
		start := nextIndex
		run := blocks[start:][:countCoalescedBlocks(blocks[start:])]
		read := panics.WrapTask(func() error {
			return r.readRun(access, run, func(index int, data []byte) { consume(start+index, data) })
		})
		if nextIndex += len(run); nextIndex < len(blocks) {
			group.Go(read)
			continue
		}
		// The last run, which is often the only one, needs no goroutine.
		err := read()
		if groupErr := group.Wait(); groupErr != nil {
			return groupErr
		}
		return err
	}
}

func (r *Reader) readRun(access *pagecache.Access, run []blockReference, consume func(blockIndex int, data []byte)) error {
	pooled := readBuffers.Get().(*[maxReadBytes]byte)
	defer readBuffers.Put(pooled)
	buffer, start := pooled[:], run[0].offset
	size := int(run[len(run)-1].getEnd() - start)
	if size > len(buffer) {
		buffer = make([]byte, size)
	}
	if r.data != nil {
		access = nil // The heap is not a disk.
	}
	if err := r.readAt(access, buffer[:size], start); err != nil {
		return err
	}
	for index, block := range run {
		padded := buffer[block.offset-start:][:block.getPaddedSize()]
		if err := r.checkBlock(block, padded); err != nil {
			return err
		}
		consume(index, padded[:block.size])
	}
	return nil
}
