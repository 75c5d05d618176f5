package segment

import (
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// PageBatch loads pages of several segments into the cache with one wait for the disk, where a loop over the segments would wait once
// for each. It affects no result, and may leave out any page. The zero PageBatch is empty. All its columns belong to one query.
type PageBatch struct {
	batch     pagefile.Batch
	access    *pagecache.Access
	byteCount int64
}

// HasReadFromDisk reports whether the current round of the query has waited for a file.
func (s *Segment) HasReadFromDisk() bool { return s.access.HasDiskBytes() }

// addPage leaves out the pages that would evict the earlier ones before their use.
func (b *PageBatch) addPage(c *Column, from section, pageIndex int) {
	if from.pages.IsPageCached(from.access, pageIndex) || b.byteCount >= c.segment.file.GetOwner().GetProbationBytes()/2 {
		return
	}
	b.batch.Add(from.pages, pageIndex)
	b.access, b.byteCount = from.access, b.byteCount+int64(from.pages.CountBytes()/from.pages.CountPages())
}

// hasCachedHotKeys is false for a column that no ranking has read recently, and for one without a dictionary of its own.
func (c *Column) hasCachedHotKeys() bool {
	return c.external == nil && c.openSection(hotCodesSection).isWorthReading(0)
}

// AddSearch adds the pages in which FindCode searches for text, if the hot keys narrow that to a few.
func (b *PageBatch) AddSearch(c *Column, text string) {
	const maxPageCount = 8
	if !c.hasCachedHotKeys() {
		return
	}
	low, high := c.narrowByHotKeys(text)
	_, firstPage, _ := c.locateText(low)
	_, lastPage, _ := c.locateText(high)
	for pageIndex := firstPage; lastPage-firstPage < maxPageCount && pageIndex <= lastPage; pageIndex++ {
		b.addPage(c, c.texts.pages, pageIndex)
	}
}

// AddText adds the page that AppendKey reads for a non-NULL code. It ignores a column without a dictionary of texts of its own.
func (b *PageBatch) AddText(c *Column, code uint32) {
	if !c.texts.pages.isAbsent() {
		_, pageIndex, _ := c.locateText(int(code))
		b.addPage(c, c.texts.pages, pageIndex)
	}
}

// AddKeys adds the pages of the dictionary that ScanKeys reads for the ascending non-NULL codes, if the hot keys tell those.
func (b *PageBatch) AddKeys(c *Column, codes []uint32) {
	if len(codes) == 0 || !c.hasCachedHotKeys() {
		return
	}
	hotCodes, position, endCode := c.ReadHotCodes(), 0, 0
	for _, code := range codes {
		position = seekCode(hotCodes, position, code)
		if isHot := position < len(hotCodes) && hotCodes[position] == code; !isHot && int(code) >= endCode {
			_, pageIndex, page := c.locateText(int(code))
			b.addPage(c, c.texts.pages, pageIndex)
			endCode = page.endCode
		}
	}
}

// AddHashes adds the pages that ReadStoredHashes reads for the ascending codes. It ignores a column without stored hashes.
func (b *PageBatch) AddHashes(c *Column, codes []uint32) {
	if c.hashes.isAbsent() {
		return
	}
	copied, _ := c.caches.hashCopy.slot.Find(c.segment.access)
	lastPageIndex := -1
	for _, code := range codes {
		if pageIndex := int(code / hashesPerPage); pageIndex != lastPageIndex && code != c.GetNullCode() && copied.findHash(code) == nil {
			b.addPage(c, c.hashes, pageIndex)
			lastPageIndex = pageIndex
		}
	}
}

// Read loads the added pages.
func (b *PageBatch) Read() {
	defer b.batch.Reset()
	RaiseReadError(b.batch.Read(b.access))
}
