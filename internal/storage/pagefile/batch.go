package pagefile

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

// Batch reads pages of any sections of any files together. It coalesces the neighbors among those that are not cached,
// and has their reads in flight at the same time. The zero Batch is empty. One goroutine uses it at a time, and may reuse it.
type Batch struct {
	entries []batchEntry
	// readCount is the number of entries that have their data.
	readCount int
	requests  []blockRequest
	// buffers holds the results of ReadUncached, and spare is the unused end of the last one.
	buffers []*readBuffer
	spare   []byte
}

type batchEntry struct {
	section   *Section
	pageIndex int
	page      *page
	data      []byte
}

// Add requests a page for the next read, and returns its index in the batch. Indexes are consecutive from 0.
func (b *Batch) Add(section *Section, pageIndex int) (index int) {
	b.entries = append(b.entries, batchEntry{section: section, pageIndex: pageIndex})
	return len(b.entries) - 1
}

// GetPage returns a page that has been read.
func (b *Batch) GetPage(index int) []byte { return b.entries[index].data }

// Read reads the pages that were added since the last successful read, as Section.ReadPage does.
func (b *Batch) Read(access *pagecache.Access) error {
	return b.readMissing(access, func() error {
		return readAndCopy(access, b.requests, func(index int, data []byte) {
			entry := &b.entries[index]
			entry.data = cloneAligned(data)
			entry.page.data.Put(entry.section.reader.config.Owner, access, entry.data, cap(entry.data))
		})
	})
}

// ReadUncached is Read for a large scan. It uses cached pages, but neither adds any to the cache nor
// copies them, so the pages are valid only until Reset. The caller accounts for their memory.
func (b *Batch) ReadUncached(access *pagecache.Access) error {
	return b.readMissing(access, func() error {
		return readRuns(b.requests, func(run blockRun) error {
			return run.read(access, b.takeBuffer(run.getSize()), func(index int, data []byte) { b.entries[index].data = data })
		})
	})
}

// Reset empties the batch, and releases its buffers.
func (b *Batch) Reset() {
	for _, buffer := range b.buffers {
		readBuffers.Put(buffer)
	}
	clear(b.entries)
	clear(b.buffers)
	*b = Batch{entries: b.entries[:0], requests: b.requests, buffers: b.buffers[:0]}
}

// takeBuffer returns size bytes that stay reserved until Reset, or nil if size exceeds a pooled buffer.
func (b *Batch) takeBuffer(size int) (taken []byte) {
	if size > maxReadBytes {
		return nil
	}
	if size > len(b.spare) {
		buffer := readBuffers.Get().(*readBuffer)
		b.buffers, b.spare = append(b.buffers, buffer), buffer[:]
	}
	taken, b.spare = b.spare[:size], b.spare[size:]
	return taken
}

// readMissing completes the new entries from the cache, and calls read with the others in b.requests, in the order of the disk.
func (b *Batch) readMissing(access *pagecache.Access, read func() error) error {
	b.prefetchPageIndexes(access)
	defer func() {
		clear(b.requests)
		b.requests = b.requests[:0]
	}()
	for index := b.readCount; index < len(b.entries); index++ {
		entry := &b.entries[index]
		pages, err := entry.section.loadPages(access)
		if err != nil {
			return err
		}
		var isCached bool
		entry.page = &pages[entry.pageIndex]
		if entry.data, isCached = entry.section.reader.findPage(access, entry.page); !isCached {
			b.requests = append(b.requests, blockRequest{entry.page.blockReference, entry.section.reader, index})
		}
	}
	slices.SortFunc(b.requests, func(x, y blockRequest) int {
		return cmp.Or(cmp.Compare(x.reader.GetID(), y.reader.GetID()), cmp.Compare(x.offset, y.offset), cmp.Compare(x.size, y.size))
	})
	if err := read(); err != nil {
		return err
	}
	b.readCount = len(b.entries)
	return nil
}

// prefetchPageIndexes keeps a batch over many cold sections from waiting for each page index in turn.
func (b *Batch) prefetchPageIndexes(access *pagecache.Access) {
	var coldSections map[*Section]bool
	for _, entry := range b.entries[b.readCount:] {
		s := entry.section
		if _, isCached := s.pages.Find(access); isCached || s.pageCount == 1 || coldSections[s] {
			continue
		}
		if coldSections == nil {
			coldSections = map[*Section]bool{}
		}
		coldSections[s] = true
		s.reader.prefetch(s.root.offset, s.root.getPaddedSize())
	}
}
