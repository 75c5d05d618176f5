package topkscan

import (
	"context"
	"errors"
	"sync"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/prefetch"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// A pass over all keys per window makes the time of a sweep quadratic in the keys. Where the windows are many,
// one pass therefore writes every entry to a scratch file, and each window is read from there. The file is only
// a cache: if it cannot be written, the passes remain. See journal/flat-keys.md.

// hashSpill is the matching keys of all parts in a scratch file. Section i has the entries of partition i of keys.
type hashSpill struct {
	// keys covers all hashes. Its writers pass each full block to the file, so it retains only the large sums.
	keys       *hashWindow
	file       *pagefile.Reader
	removeFile func()
}

// spillSection is one partition of a hashSpill that is being written.
type spillSection struct {
	mutex  sync.Mutex
	writer *pagefile.SectionWriter
}

var errTooManyLargeSums = errors.New("the sums that exceed an entry of the scratch file do not fit in memory")

// prefersSpill reports whether writing and reading every entry costs less than the passes that it saves.
func (t *Totals) prefersSpill() bool {
	// Writing and reading an entry takes as long as about four passes over a stored number, or one over a text or a weight.
	const maxCheapWindowBits, maxWindowBits = 2, 1
	windowBits := keyhash.Bits - int(t.layout.windowShift)
	if part := t.parts[0]; part.weight == nil && !part.key.IsText() {
		return windowBits > maxCheapWindowBits
	}
	return windowBits > maxWindowBits
}

// planSpill returns the layout of a hashSpill for the windows of l.
func (l *windowLayout) planSpill(parallelism int) *windowLayout {
	const minBlockSize, maxBlockSize, memoryDivisor = 8, 4096, 8
	spill := *l
	// A section lies within one window, and implies the bits of the hash that an entry leaves out.
	spill.partitionShift, spill.windowShift = min(l.windowShift, entryHashBits), keyhash.Bits
	sectionCount := 1 << (keyhash.Bits - spill.partitionShift)
	spill.maxBytes = max(l.maxBytes, l.sliceBytes) / memoryDivisor / int64(parallelism)
	spill.blockSize = int(min(max(spill.maxBytes/windowEntryBytes/int64(sectionCount), minBlockSize), maxBlockSize))
	spill.slabSize = spill.blockSize * sectionCount
	return &spill
}

// maybeSpill returns nil if the file cannot be written.
func (t *Totals) maybeSpill() *hashSpill {
	spill := &hashSpill{keys: t.newWindow(t.layout.planSpill(t.parallelism), keyhash.All)}
	var err error
	spill.file, spill.removeFile, err = t.scratch.WriteScratchFile(func(output *pagefile.Writer) (err error) {
		defer segment.RecoverReadError(&err)
		t.writeSpill(spill.keys, output)
		return nil
	})
	if err != nil {
		// A failed read of a segment, or a lack of memory, recurs in the pass that follows.
		spill.keys.release()
		yield(t.ctx)
		return nil
	}
	spill.keys.releaseBlocks()
	return spill
}

func (t *Totals) writeSpill(keys *hashWindow, output *pagefile.Writer) {
	output.SkipBuffering()
	sections := make([]spillSection, keys.countPartitions())
	for index := range sections {
		sections[index].writer = output.AddSection(pagefile.Tag(index))
	}
	keys.writeBlock = func(partition int, block []windowEntry) {
		section := &sections[partition]
		section.mutex.Lock()
		defer section.mutex.Unlock()
		section.writer.AddPage(getEntryBytes(block))
		segment.RaiseReadError(output.Err())
	}
	t.hashKeys(keys)
	for _, writer := range keys.writers {
		for partition, block := range writer.open {
			if len(block) > 0 {
				keys.writeBlock(partition, block)
			}
		}
	}
	keys.writeBlock = nil
}

// readSpill fills window from the sections that it covers.
func (t *Totals) readSpill(window *hashWindow) {
	shift, access := t.spill.keys.layout.partitionShift, pagecache.GetAccess(t.ctx)
	t.fillWindow(window, int((window.hashes.End-window.hashes.Start)>>shift), func(writer *windowWriter, index int) {
		start := window.hashes.Start + keyhash.Hash(index)<<shift
		segment.RaiseReadError(t.spill.file.FindSection(pagefile.Tag(start>>shift)).ScanPages(access, func(page []byte) {
			yield(t.ctx)
			entries := unsafe.Slice((*windowEntry)(unsafe.Pointer(unsafe.SliceData(page))), len(page)/windowEntryBytes)
			writer.addEntries(t.ctx, getHighHash(start), entries)
		}))
	})
	window.largeSums = t.spill.keys.largeSums
}

// addEntries adds entries whose hashes lie in the window, and have the high bits highHash.
func (w *windowWriter) addEntries(ctx context.Context, highHash keyhash.Hash, entries []windowEntry) {
	offset, shift := highHash-w.window.hashes.Start, w.window.layout.partitionShift&63
	for _, entry := range entries {
		partition := (offset + keyhash.Hash(entry.lowHash)) >> shift
		block := &w.open[partition]
		if len(*block) == cap(*block) {
			w.addBlock(ctx, int(partition))
		}
		*block = append(*block, entry)
		prefetch.LoadElement(*block, len(*block)+entryPrefetchDistance)
	}
}

func (s *hashSpill) release() {
	if s != nil {
		s.keys.release()
		s.removeFile()
	}
}
