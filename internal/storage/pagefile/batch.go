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
	// listedCount is the number of entries that were cached or are in requests.
	listedCount int
	requests    []blockRequest
	// queue and buffers hold the results of ReadUncached. spare is the unused end of the last buffer.
	queue   readQueue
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

// Read reads the pages that were added since the last read, as Section.ReadPage does. After an error, only Reset may be called.
func (b *Batch) Read(access *pagecache.Access) error {
	requests, err := b.listMissing(access)
	if err != nil {
		return err
	}
	return readAndCopy(access, requests, func(index int, data []byte) error {
		entry := &b.entries[index]
		entry.data = cloneAligned(data)
		entry.page.data.Put(entry.section.reader.config.Owner, access, entry.data, cap(entry.data))
		return nil
	})
}

// StartUncached lets the disk work on the added pages while the caller computes. The next read must be ReadUncached.
func (b *Batch) StartUncached(access *pagecache.Access) error { return b.startUncached(access, false) }

func (b *Batch) startUncached(access *pagecache.Access, readsAtOnce bool) error {
	requests, err := b.listMissing(access)
	b.queue.unstarted = append(b.queue.unstarted, coalesceRequests(requests)...)
	b.queue.startGroups(readsAtOnce)
	return err
}

// ReadUncached is Read for a large scan. It uses cached pages, but neither adds any to the cache nor
// copies them, so the pages are valid only until Reset. The caller accounts for their memory.
func (b *Batch) ReadUncached(access *pagecache.Access) error {
	if err := b.startUncached(access, true); err != nil {
		return err
	}
	return b.queue.readAll(access, true, b.takeBuffer, func(index int, data []byte) error {
		b.entries[index].data = data
		return nil
	})
}

// Reset empties the batch, and releases its buffers. It waits for the reads of StartUncached.
func (b *Batch) Reset() {
	b.queue.release()
	for _, buffer := range b.buffers {
		readBuffers.Put(buffer)
	}
	clear(b.entries)
	clear(b.requests)
	clear(b.buffers)
	*b = Batch{entries: b.entries[:0], requests: b.requests[:0], queue: b.queue, buffers: b.buffers[:0]}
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

// listMissing completes the new entries from the cache, and returns the others in the order of the disk.
func (b *Batch) listMissing(access *pagecache.Access) ([]blockRequest, error) {
	b.prefetchPageIndexes(access)
	start := len(b.requests)
	for ; b.listedCount < len(b.entries); b.listedCount++ {
		entry := &b.entries[b.listedCount]
		table, err := entry.section.loadPages(access)
		if err != nil {
			return nil, err
		}
		var isCached bool
		entry.page = &table.pages[entry.pageIndex]
		if entry.data, isCached = entry.section.findPage(access, table, entry.pageIndex); !isCached {
			table.recordMiss(access)
			b.requests = append(b.requests, entry.page.newRequest(entry.section.reader, b.listedCount))
		}
	}
	slices.SortFunc(b.requests[start:], func(x, y blockRequest) int {
		return cmp.Or(cmp.Compare(x.reader.GetID(), y.reader.GetID()), cmp.Compare(x.offset, y.offset), cmp.Compare(x.size, y.size))
	})
	return b.requests[start:], nil
}

// prefetchPageIndexes keeps a batch over many cold sections from waiting for each page index in turn.
func (b *Batch) prefetchPageIndexes(access *pagecache.Access) {
	var coldSections map[*Section]bool
	for _, entry := range b.entries[b.listedCount:] {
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
