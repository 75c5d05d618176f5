package pagefile

import (
	"sync/atomic"
	"unsafe"

	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

// Section is a list of pages. A nil Section has none.
//
// The bytes of a page are read-only, start at a multiple of 8, and stay valid for
// as long as the caller refers to them, even after an eviction.
type Section struct {
	reader *Reader
	directoryEntry
	// pages is loaded at the first read, and evicted like a page, because a worker
	// has thousands of files of which queries use a few columns.
	pages pagecache.Slot[*pageTable]
}

// pageTable has the cache slots of a section.
type pageTable struct {
	pages     []page
	preloaded pagecache.Slot[*preloadedPages]
	// missCount and wasPreloaded are those of Usage.
	missCount    atomic.Uint32
	wasPreloaded atomic.Bool
}

type page struct {
	blockReference
	data    pagecache.Slot[[]byte]
	decoded pagecache.Slot[any]
	// wasRequested is set by the first call of newRequest.
	wasRequested atomic.Bool
}

func (p *page) newRequest(reader *Reader, index int) blockRequest {
	return blockRequest{p.blockReference, reader, index, p.wasRequested.Swap(true)}
}

// CountPages returns the number of pages.
func (s *Section) CountPages() int {
	if s == nil {
		return 0
	}
	return s.pageCount
}

// CountBytes returns the total size of the pages.
func (s *Section) CountBytes() int {
	if s == nil {
		return 0
	}
	return s.byteCount
}

func (s *Section) loadPages(access *pagecache.Access) (*pageTable, error) {
	if s == nil {
		return new(pageTable), nil
	}
	if table, isCached := s.pages.Find(access); isCached {
		return table, nil
	}
	// Even a reader that bypasses the cache keeps the page index, or it would read it again for each page.
	return s.pages.Load(s.reader.config.Owner, nil, func() (*pageTable, int, error) {
		blocks, err := s.readPageIndex(access)
		pages := make([]page, len(blocks))
		for index, block := range blocks {
			pages[index].blockReference = block
		}
		return &pageTable{pages: pages}, int(unsafe.Sizeof(pageTable{})) + len(pages)*int(unsafe.Sizeof(page{})), err
	})
}

func (s *Section) readPageIndex(access *pagecache.Access) ([]blockReference, error) {
	if s.pageCount == 1 {
		return []blockReference{s.root}, nil
	}
	encoded, err := s.reader.readBlock(access, s.root)
	blocks := make([]blockReference, len(encoded)/referenceBytes)
	for index := range blocks {
		blocks[index] = decodeReference(encoded[index*referenceBytes:])
	}
	return blocks, err
}

// ReadPage returns one page.
func (s *Section) ReadPage(access *pagecache.Access, pageIndex int) ([]byte, error) {
	table, err := s.loadPages(access)
	if err != nil {
		return nil, err
	}
	p := &table.pages[pageIndex]
	if data, isCached := s.findPage(access, table, pageIndex); isCached {
		return data, nil
	}
	s.maybeReadAhead(access, table, pageIndex)
	return p.data.Load(s.reader.config.Owner, access, func() ([]byte, int, error) {
		data, err := s.readMissedPage(access, table, pageIndex)
		return data, cap(data), err
	})
}

// IsPageCached reports whether ReadPage would read nothing from the disk.
func (s *Section) IsPageCached(access *pagecache.Access, pageIndex int) bool {
	table, isCached := s.pages.Find(access)
	if isCached {
		_, isCached = s.findPage(access, table, pageIndex)
	}
	return isCached || s.reader.data != nil
}

// IsAnyFormCached reports whether ReadDecoded would read nothing from the disk.
func (s *Section) IsAnyFormCached(access *pagecache.Access, pageIndex int) bool {
	table, isCached := s.pages.Find(access)
	if isCached {
		_, isCached = table.pages[pageIndex].decoded.Find(access)
	}
	return isCached || s.IsPageCached(access, pageIndex)
}

// findPage prefers a preloaded page, so that its separate copy is evicted.
func (s *Section) findPage(access *pagecache.Access, table *pageTable, pageIndex int) (data []byte, isCached bool) {
	if s.reader.data != nil {
		return table.pages[pageIndex].sliceFrom(s.reader.data), true
	}
	if data, isCached = table.findPreloadedPage(access, pageIndex); isCached {
		return data, true
	}
	return table.pages[pageIndex].data.Find(access)
}

func (s *Section) readMissedPage(access *pagecache.Access, table *pageTable, pageIndex int) ([]byte, error) {
	table.recordMiss(access)
	return s.reader.readBlock(access, table.pages[pageIndex].blockReference)
}

// readUndecodedPage returns bytes that keep no other page alive, since a decoded form may refer to them.
func (s *Section) readUndecodedPage(access *pagecache.Access, table *pageTable, pageIndex int) ([]byte, error) {
	if data, isCached := table.findPreloadedPage(access, pageIndex); isCached {
		return cloneAligned(data), nil
	}
	if data, isCached := s.findPage(access, table, pageIndex); isCached {
		return data, nil
	}
	return s.readMissedPage(access, table, pageIndex)
}

// ReadPages is Batch.Read for the pages of one section.
func (s *Section) ReadPages(access *pagecache.Access, pageIndexes []int) ([][]byte, error) {
	table, err := s.loadPages(access)
	if err != nil {
		return nil, err
	}
	// Most calls find all pages in the cache, so only the others enter the batch.
	var missing Batch
	var missingPositions []int
	contents := make([][]byte, len(pageIndexes))
	for position, pageIndex := range pageIndexes {
		var isCached bool
		if contents[position], isCached = s.findPage(access, table, pageIndex); !isCached {
			missing.Add(s, pageIndex)
			missingPositions = append(missingPositions, position)
		}
	}
	if err := missing.Read(access); err != nil {
		return nil, err
	}
	for index, position := range missingPositions {
		contents[position] = missing.GetPage(index)
	}
	return contents, nil
}

// PrefetchUndecoded is ReadPages for the pages whose decoded form is not cached, so that ReadDecoded need not read them one by one.
func (s *Section) PrefetchUndecoded(access *pagecache.Access, pageIndexes []int) error {
	table, err := s.loadPages(access)
	if err != nil {
		return err
	}
	var missing []int
	for _, pageIndex := range pageIndexes {
		if _, isCached := table.pages[pageIndex].decoded.Find(access); !isCached {
			missing = append(missing, pageIndex)
		}
	}
	if len(missing) > 1 {
		_, err = s.ReadPages(access, missing)
	}
	return err
}

// ReadAll returns the concatenation of all pages in a new buffer, and does not cache
// them. It is for a caller that caches the whole in a pagecache.Slot, or needs it once.
func (s *Section) ReadAll(access *pagecache.Access) ([]byte, error) {
	if s == nil {
		return nil, nil
	}
	blocks, err := s.readPageIndex(access)
	if err != nil {
		return nil, err
	}
	offsets := make([]int, len(blocks)+1)
	for index, block := range blocks {
		offsets[index+1] = offsets[index] + int(block.size)
	}
	whole := allocateAligned(s.byteCount)
	if err := readAndCopy(access, s.reader.listRequests(blocks), func(index int, data []byte) error {
		copy(whole[offsets[index]:], data)
		return nil
	}); err != nil {
		return nil, err
	}
	return whole, nil
}

// ScanPages passes each page to visit, in order and past the cache. The bytes are valid only during the call.
func (s *Section) ScanPages(access *pagecache.Access, visit func(page []byte)) error {
	if s == nil {
		return nil
	}
	blocks, err := s.readPageIndex(access)
	if err != nil {
		return err
	}
	return readAndCopy(access, s.reader.listRequests(blocks), func(_ int, data []byte) error {
		visit(data)
		return nil
	})
}

// StreamPages passes the ascending pageIndexes to visit, past the cache, while the disk reads the following ones.
// The bytes are valid only during the call. An error of visit ends the stream.
func (s *Section) StreamPages(access *pagecache.Access, pageIndexes []int, visit func(pageIndex int, page []byte) error) error {
	table, err := s.loadPages(access)
	if err != nil {
		return err
	}
	requests := make([]blockRequest, len(pageIndexes))
	for position, pageIndex := range pageIndexes {
		requests[position] = table.pages[pageIndex].newRequest(s.reader, pageIndex)
	}
	return readAndCopy(access, requests, visit)
}

// ReadDecoded returns the decoded form of a page, and caches that instead of its bytes. decode
// also returns the heap bytes that its result keeps alive. A page has only one decoded form.
func ReadDecoded[T any](s *Section, access *pagecache.Access, pageIndex int, decode func(data []byte) (T, int, error)) (decoded T, err error) {
	table, err := s.loadPages(access)
	if err != nil {
		return decoded, err
	}
	if s.pageCount > 1 {
		table.preloaded.Find(access) // The use of a decoded page keeps the other pages cached.
	}
	p := &table.pages[pageIndex]
	if value, isCached := p.decoded.Find(access); isCached {
		return value.(T), nil
	}
	s.maybeReadAhead(access, table, pageIndex)
	value, err := p.decoded.Load(s.reader.config.Owner, access, func() (_ any, costBytes int, err error) {
		data, err := s.readUndecodedPage(access, table, pageIndex)
		if err != nil {
			return nil, 0, err
		}
		return decode(data)
	})
	if err != nil {
		return decoded, err
	}
	return value.(T), nil
}
