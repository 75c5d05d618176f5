package pagefile

import "github.com/shardstat/shardstat/internal/storage/pagecache"

// preloadedPages is the verified pages of a section, as they are stored. They are one cache entry, which the use of any page keeps
// cached. As separate entries, the pages that each query uses for the first time would be evicted. See journal/preloading.md.
type preloadedPages struct {
	data []byte
	// blocks is the page index, with offsets into data.
	blocks []blockReference
}

// findPreloadedPage returns the bytes of a page if its section is preloaded.
func (t *pageTable) findPreloadedPage(access *pagecache.Access, pageIndex int) (data []byte, isCached bool) {
	preloaded, isCached := t.preloaded.Find(access)
	if !isCached {
		return nil, false
	}
	return preloaded.blocks[pageIndex].sliceFrom(preloaded.data), true
}

// recordMiss counts the read of a page on behalf of access.
func (t *pageTable) recordMiss(access *pagecache.Access) {
	if !access.IsBypassing() {
		t.missCount.Add(1)
	}
}

// Usage is the history of a Section since its page index entered the cache.
type Usage struct {
	// MissCount is the number of pages that were read into the cache since the last Preload.
	MissCount int
	// WasPreloaded states that Preload has succeeded. Its result may have been evicted since.
	WasPreloaded bool
}

// GetUsage does not count as a use of any cache entry.
func (s *Section) GetUsage() Usage {
	table, isCached := s.pages.Find(pagecache.NewBypassAccess())
	if !isCached {
		return Usage{}
	}
	return Usage{MissCount: int(table.missCount.Load()), WasPreloaded: table.wasPreloaded.Load()}
}

// Preload reads and verifies all pages, and caches them as one entry, so that no read of a page needs the disk.
// If that entry is cached, the call only counts as its use.
// pace receives the size of each read, and its error ends the call. Concurrent readers do not wait for Preload.
func (s *Section) Preload(access *pagecache.Access, pace func(readBytes int) error) error {
	table, err := s.loadPages(access)
	if err != nil {
		return err
	}
	if _, isCached := table.preloaded.Find(access); isCached {
		return nil
	}
	blocks, byteCount := make([]blockReference, len(table.pages)), 0
	for index := range blocks {
		blocks[index] = table.pages[index].blockReference
		byteCount += blocks[index].getPaddedSize()
	}
	requests := s.reader.listRequests(blocks)
	data, copiedCount, offset := allocateAligned(byteCount), 0, 0
	if err := readPaced(requests, func(page []byte) {
		copy(data[offset:], page)
		blocks[copiedCount].offset = int64(offset)
		copiedCount, offset = copiedCount+1, offset+addPadding(len(page))
	}, pace); err != nil {
		return err
	}
	table.preloaded.Put(s.reader.config.Owner, access, &preloadedPages{data, blocks}, cap(data)+len(blocks)*referenceBytes)
	table.missCount.Store(0)
	table.wasPreloaded.Store(true)
	return nil
}
