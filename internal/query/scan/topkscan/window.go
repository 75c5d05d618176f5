package topkscan

import (
	"context"
	"maps"
	"math"
	"math/bits"
	"sync"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/prefetch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// A segment stores no order by hash. For the rounds that read all keys in slices of the hash space,
// one pass therefore counts and hashes every key, and distributes the results to partitions by hash.
// If they do not all fit in memory, each pass keeps one window of adjacent partitions. A sweep
// visits them in order, and its slices, like the windows, are a power of two in number.

// windowLayout divides the hash space. The fields other than maxBytes and sliceBytes are set by the first pass.
type windowLayout struct {
	// maxBytes limits a window, and any other list of keys.
	maxBytes int64
	// sliceBytes is what a window may take even if that exceeds maxBytes. The concurrent requests
	// of a slice that needed two windows would build those in turn, again and again.
	sliceBytes int64
	// otherWindowCount is the number of windows that the worker's other scans were using, such as that of a hedged task.
	otherWindowCount int
	// A partition is the hashes that agree above partitionShift, and a window those that agree above windowShift.
	partitionShift, windowShift uint8
	// sumShift is the position of the sum in an entry's payload.
	sumShift uint8
	// A slab is allocated at a time, and cut into blocks. Both sizes count entries.
	blockSize, slabSize int
}

const (
	windowEntryBytes = 12
	// partitionKeys entries and their sorted copy fit the second-level cache.
	partitionKeys = 1 << 15
	codeBits      = 24
	entryHashBits = 32
	// Stores retire in order, so each one that misses the cache would stall all others. A partition's later entries are therefore prefetched.
	entryPrefetchDistance = 6
	largeSumBytes         = 96
)

// windowEntry is one key of one part. Its partition implies the high bits of the hash. The payload is
//
//	| sum, signed | part index | code: 24 bits |
//
// The two smallest values of the sum's field stand for NULL, and for a sum that is in windowWriter.largeSums.
type windowEntry struct {
	lowHash, lowPayload, highPayload uint32
}

func (e windowEntry) getPayload() uint64 { return uint64(e.highPayload)<<32 | uint64(e.lowPayload) }

// getHighHash returns the bits of hash that an entry leaves out.
func getHighHash(hash keyhash.Hash) keyhash.Hash { return hash >> entryHashBits << entryHashBits }

func getEntryBytes(entries []windowEntry) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(entries))), len(entries)*windowEntryBytes)
}

func (l *windowLayout) getNullMark() int64 { return math.MinInt64 >> l.sumShift }

func (l *windowLayout) getSlabBytes() int64 {
	return int64(bufferpool.GetAllocatedBytes(l.slabSize * windowEntryBytes))
}

func (l *windowLayout) plan(keyCount, partCount, parallelism int, isText bool) {
	const minPartitionBits, maxPartitionBits = keyhash.Bits - entryHashBits, 20
	partitionBits := min(max(bits.Len(uint(keyCount/partitionKeys)), minPartitionBits), maxPartitionBits)
	// The margin covers blocks that are not full.
	windowBits, totalBytes := 0, int64(keyCount+keyCount/8)*windowEntryBytes
	maxBytes := max(l.maxBytes, l.sliceBytes, 1)
	if !isText {
		// Hashing a number costs a fraction of storing and sorting it, so a few more passes are cheaper than the pages that they would evict.
		const minBytes, minShare = 32 << 20, 4
		maxBytes = min(maxBytes, max(minBytes/int64(1+l.otherWindowCount), totalBytes/minShare+1))
	}
	if totalBytes > maxBytes {
		windowBits = min(bits.Len64(uint64((totalBytes-1)/maxBytes)), partitionBits)
	}
	l.partitionShift, l.windowShift = uint8(keyhash.Bits-partitionBits), uint8(keyhash.Bits-windowBits)
	l.sumShift = uint8(codeBits + bits.Len(uint(partCount)))
	l.blockSize = min(max(keyCount>>partitionBits/6/parallelism, 8), 512)
	const minSlabBlocks, maxSlabBytes, slabsPerWriter = 64, 8 << 20, 2
	l.slabSize = max(min((keyCount+keyCount/8)>>windowBits/parallelism/slabsPerWriter, maxSlabBytes/windowEntryBytes), minSlabBlocks*l.blockSize)
}

// hashWindow is the matching keys of all parts whose hashes lie in one range. It does not change once it is built.
type hashWindow struct {
	layout *windowLayout
	hashes keyhash.Range
	// Each goroutine of the pass has filled a writer of its own.
	writers []*windowWriter
	memory  *memory.Reservation
	// largeSums maps the low bits of a payload to its sum.
	largeSums map[uint64]value.Int128
	// writeBlock is set while a hashSpill is written. It receives each full block, which is then reused.
	writeBlock func(partition int, block []windowEntry)
}

// windowWriter holds a list of blocks per partition, which are cut from pooled slabs.
type windowWriter struct {
	window *hashWindow
	// open has the last block of each partition, and full the others.
	open      [][]windowEntry
	full      [][][]windowEntry
	slabs     [][]windowEntry
	free      []windowEntry
	largeSums map[uint64]value.Int128
}

// windowTask is the keys that one goroutine hashes at a time.
type windowTask struct {
	partIndex int
	codes     bitpack.Range
}

// listWindowTasks splits the parts whose counts are stored. Any other part counts its rows in one scan.
func (t *Totals) listWindowTasks() (tasks []windowTask) {
	const taskCodes = 1 << 18
	for index, part := range t.parts {
		all, size := part.getAllCodes(), uint32(segment.MaxRows)
		if part.hasStoredCounts() && !part.head.isComplete {
			size = taskCodes
		}
		for start := uint32(0); start <= all.Max; start += size {
			tasks = append(tasks, windowTask{index, bitpack.Range{Min: start, Max: min(start+size-1, all.Max)}})
		}
	}
	return tasks
}

func (t *Totals) newWindow(layout *windowLayout, hashes keyhash.Range) *hashWindow {
	return &hashWindow{layout: layout, hashes: hashes, memory: t.cacheMemory.NewSibling("the query's keys in hash order")}
}

func (w *hashWindow) countPartitions() int {
	return int((w.hashes.End - w.hashes.Start) >> w.layout.partitionShift)
}

func (t *Totals) buildWindow(hashes keyhash.Range) *hashWindow {
	window, isBuilt := t.newWindow(&t.layout, hashes), false
	defer func() {
		if !isBuilt {
			window.release()
		}
	}()
	if t.spill != nil {
		t.readSpill(window)
	} else {
		t.hashKeys(window)
	}
	isBuilt = true
	return window
}

// fillWindow calls fill with each index in [0, count), on the query's cores, and with a writer that no other call is using.
func (t *Totals) fillWindow(window *hashWindow, count int, fill func(writer *windowWriter, index int)) {
	var mu sync.Mutex
	idle := make(chan *windowWriter, t.parallelism)
	t.forEach(count, func(index int) {
		var writer *windowWriter
		select {
		case writer = <-idle:
		default:
			partitionCount := window.countPartitions()
			writer = &windowWriter{window: window, open: make([][]windowEntry, partitionCount), full: make([][][]windowEntry, partitionCount)}
			mu.Lock()
			window.writers = append(window.writers, writer)
			mu.Unlock()
		}
		fill(writer, index)
		idle <- writer
	})
}

// hashKeys fills window in one pass over all keys.
func (t *Totals) hashKeys(window *hashWindow) {
	t.forEach(len(t.parts), func(index int) { t.parts[index].maybeKeepRepeats(t.ctx) })
	tasks := t.listWindowTasks()
	t.fillWindow(window, len(tasks), func(writer *windowWriter, index int) {
		task := tasks[index]
		part := t.parts[task.partIndex]
		if part.canScanDigests(t.ctx, window.hashes) {
			part.scanDigests(t.ctx, task.codes, window.hashes, func(digests []segment.Digest, counts []uint32) {
				writer.addCounts(t.ctx, task.partIndex, digests, counts)
			})
		} else {
			part.scanHashedKeys(t.ctx, task.codes, func(totals []keyTotal) { writer.addKeys(t.ctx, task.partIndex, totals) })
		}
		// Only such a part has selected rows, and it is in one task.
		if !part.hasStoredCounts() {
			part.settleRows()
		}
	})
	window.largeSums = map[uint64]value.Int128{}
	for _, writer := range window.writers {
		maps.Copy(window.largeSums, writer.largeSums)
		writer.largeSums = nil
	}
}

func (w *windowWriter) addKeys(ctx context.Context, partIndex int, totals []keyTotal) {
	layout, hashes, open := w.window.layout, w.window.hashes, w.open
	nullMark, partitionShift, sumShift := layout.getNullMark(), layout.partitionShift&63, layout.sumShift&63
	for index := range totals {
		total := &totals[index]
		hash := total.digest.GetHash()
		partition := uint64(hash-hashes.Start) >> partitionShift
		if partition >= uint64(len(open)) {
			continue
		}
		reference, sum := uint64(partIndex)<<codeBits|uint64(total.getCode()), int64(total.sum.Low)
		if total.sum.High != sum>>63 || sum <= nullMark+1 || sum > ^nullMark {
			sum = w.markSum(ctx, reference, total.sum)
		}
		block := &open[partition]
		if len(*block) == cap(*block) {
			w.addBlock(ctx, int(partition))
		}
		prefetch.LoadElement(*block, appendEntry(block, hash, uint64(sum)<<sumShift|reference)+entryPrefetchDistance)
	}
}

// addCounts is addKeys for digests that lie in the window.
func (w *windowWriter) addCounts(ctx context.Context, partIndex int, digests []segment.Digest, counts []uint32) {
	layout, start, open := w.window.layout, w.window.hashes.Start, w.open
	maxCount, partitionShift, sumShift := uint64(^layout.getNullMark()), layout.partitionShift&63, layout.sumShift&63
	for index, digest := range digests {
		reference, sum := uint64(partIndex)<<codeBits|uint64(digest.GetCode()), uint64(counts[index])
		if sum > maxCount {
			sum = uint64(w.markSum(ctx, reference, value.Int128{Low: sum}))
		}
		partition := (digest.GetHash() - start) >> partitionShift
		block := &open[partition]
		if len(*block) == cap(*block) {
			w.addBlock(ctx, int(partition))
		}
		prefetch.LoadElement(*block, appendEntry(block, digest.GetHash(), sum<<sumShift|reference)+entryPrefetchDistance)
	}
}

// appendEntry takes a block that is not full, and returns the index of the entry.
func appendEntry(block *[]windowEntry, hash keyhash.Hash, payload uint64) int {
	length := len(*block)
	*block = (*block)[:length+1]
	entry := &(*block)[length]
	entry.lowHash, entry.lowPayload, entry.highPayload = uint32(hash), uint32(payload), uint32(payload>>32)
	return length
}

// markSum returns what stands for a sum that does not fit a payload.
func (w *windowWriter) markSum(ctx context.Context, reference uint64, sum value.Int128) int64 {
	if sum == nullSum {
		return w.window.layout.getNullMark()
	}
	if w.largeSums == nil {
		w.largeSums = map[uint64]value.Int128{}
	}
	if len(w.largeSums)%chunkCodes == 0 {
		// A hashSpill retains the large sums of all windows.
		if w.window.writeBlock != nil && int64(len(w.largeSums))*largeSumBytes > w.window.layout.maxBytes {
			segment.RaiseReadError(errTooManyLargeSums)
		}
		segment.RaiseReadError(w.window.memory.Grow(ctx, chunkCodes*largeSumBytes))
	}
	w.largeSums[reference] = sum
	return w.window.layout.getNullMark() + 1
}

func (w *windowWriter) addBlock(ctx context.Context, partition int) {
	if block := w.open[partition]; len(block) > 0 && w.window.writeBlock != nil {
		w.window.writeBlock(partition, block)
		w.open[partition] = block[:0]
		return
	}
	size := w.window.layout.blockSize
	if len(w.free) < size {
		segment.RaiseReadError(w.window.memory.Grow(ctx, w.window.layout.getSlabBytes()))
		slab := bufferpool.Get[windowEntry](w.window.layout.slabSize)
		w.slabs, w.free = append(w.slabs, slab), slab[:cap(slab)]
	}
	if block := w.open[partition]; len(block) > 0 {
		w.full[partition] = append(w.full[partition], block)
	}
	w.open[partition], w.free = w.free[:0:size], w.free[size:]
}

// decodeSum returns the sum of a payload, as keyTotal has it.
func (w *hashWindow) decodeSum(payload uint64) value.Int128 {
	switch sum := int64(payload) >> w.layout.sumShift; sum {
	case w.layout.getNullMark():
		return nullSum
	case w.layout.getNullMark() + 1:
		return w.largeSums[payload&(1<<w.layout.sumShift-1)]
	default:
		return value.NewInt128(sum)
	}
}

func (w *hashWindow) releaseBlocks() {
	for _, writer := range w.writers {
		for _, slab := range writer.slabs {
			bufferpool.Put(slab)
		}
		w.memory.Shrink(int64(len(writer.slabs)) * w.layout.getSlabBytes())
	}
	w.writers = nil
}

func (w *hashWindow) release() {
	w.releaseBlocks()
	w.memory.Release()
}

// MaybeReleaseWindow implements scan.WindowHolder.
func (t *totalsState) MaybeReleaseWindow(idleTick uint64) (mayHoldWindow bool) {
	if !t.mu.TryLock() {
		return true
	}
	defer t.mu.Unlock()
	if t.lastCallTick < idleTick {
		t.releaseWindow()
	}
	return t.window != nil
}
