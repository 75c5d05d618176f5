package pagefile

import "github.com/shardstat/shardstat/internal/storage/pagecache"

// A query that misses a page after minSequentialPages neighbors is taken for a scan. It then reads
// readAheadFactor times as many pages as it has behind it, up to maxReadAheadPages and about maxPendingBytes.
const minSequentialPages, readAheadFactor, maxReadAheadPages = 3, 2, 128

// maybeReadAhead lets any loop over the pages of a section read them together, without a prefetch of its own.
// A failure is left to the read of the page that it concerns.
func (s *Section) maybeReadAhead(access *pagecache.Access, table *pageTable, pageIndex int) {
	if _, isCached := s.findPage(access, table, pageIndex); isCached {
		return
	}
	pages, usedCount := table.pages, 0
	for ; usedCount < min(pageIndex, maxReadAheadPages/readAheadFactor); usedCount++ {
		if earlier := &pages[pageIndex-usedCount-1]; !earlier.data.WasLastUsedBy(access) && !earlier.decoded.WasLastUsedBy(access) {
			break
		}
	}
	if usedCount < minSequentialPages {
		return
	}
	var pageIndexes []int
	for next, byteCount := pageIndex, 0; next < min(len(pages), pageIndex+readAheadFactor*usedCount) && byteCount < maxPendingBytes; next++ {
		pageIndexes, byteCount = append(pageIndexes, next), byteCount+int(pages[next].size)
	}
	_ = s.PrefetchUndecoded(access, pageIndexes)
}
