package pagefile

import (
	"sync"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

const (
	// maxReadBytes bounds a read of several blocks. From about this size on, a solid-state disk reaches its bandwidth.
	// Four such reads fit a direct buffer, with their alignment.
	maxReadBytes = directBufferBytes/4 - 2*vfs.DirectAlignment
	// maxGapBytes is the largest gap that is read and discarded, which takes less time than another call.
	maxGapBytes = 8 << 10
)

// Prefetcher is a Config.Source that can start a read without waiting for it, such as a vfs.Reader. That
// keeps the disk's queue full from one thread. A goroutine per read would need a thread each, and more CPU time.
type Prefetcher interface {
	Prefetch(offset, size int64)
}

// A readBuffer is larger than the allocator's size classes, so it is aligned.
type readBuffer [maxReadBytes]byte

var readBuffers = sync.Pool{New: func() any { return new(readBuffer) }}

// blockRequest is a block to read. index identifies it to the caller.
type blockRequest struct {
	blockReference
	reader *Reader
	index  int
	// isRepeated states that the block has come from the disk before.
	isRepeated bool
}

// blockConsumer receives the index of a blockRequest and its verified bytes. Its error ends the read.
type blockConsumer func(index int, data []byte) error

func (r *Reader) listRequests(blocks []blockReference) []blockRequest {
	requests := make([]blockRequest, len(blocks))
	for index, block := range blocks {
		requests[index] = blockRequest{blockReference: block, reader: r, index: index}
	}
	return requests
}

// blockRun is neighboring blocks of one file, which one call reads. It is not empty, and no block ends after the last.
type blockRun []blockRequest

// coalesceRequests keeps the order of requests.
func coalesceRequests(requests []blockRequest) (runs []blockRun) {
	start := 0
	for index := 1; index <= len(requests); index++ {
		if index == len(requests) || !blockRun(requests[start:index]).canInclude(requests[index]) {
			runs, start = append(runs, requests[start:index]), index
		}
	}
	return runs
}

func (run blockRun) canInclude(next blockRequest) bool {
	last := run[len(run)-1]
	gap := next.offset - last.getEnd()
	return next.reader == last.reader && (next.blockReference == last.blockReference ||
		0 <= gap && gap <= maxGapBytes && next.getEnd()-run[0].offset <= maxReadBytes)
}

func (run blockRun) getSize() int { return int(run[len(run)-1].getEnd() - run[0].offset) }

func (r *Reader) prefetch(offset int64, size int) {
	if source, canPrefetch := r.config.Source.(Prefetcher); canPrefetch && size > 0 {
		source.Prefetch(offset, int64(size))
	}
}

// read calls consume with the verified bytes of each block. They are in buffer, unless that is too small.
func (run blockRun) read(access *pagecache.Access, buffer []byte, consume blockConsumer) error {
	r, start, size := run[0].reader, run[0].offset, run.getSize()
	if size > len(buffer) {
		buffer = allocateAligned(size)
	}
	if r.data != nil {
		access = nil // The heap is not a disk.
	}
	if err := r.readAt(access, buffer[:size], start); err != nil {
		return err
	}
	return run.verify(buffer, consume)
}

// verify calls consume with each block of data, which holds the run, after it has checked the block.
func (run blockRun) verify(data []byte, consume blockConsumer) error {
	for _, request := range run {
		padded := data[request.offset-run[0].offset:][:request.getPaddedSize()]
		if err := request.reader.checkBlock(request.blockReference, padded); err != nil {
			return err
		}
		if err := consume(request.index, padded[:request.size:len(padded)]); err != nil {
			return err
		}
	}
	return nil
}
