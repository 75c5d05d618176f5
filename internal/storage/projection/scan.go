package projection

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

const (
	// batchPages of a scan past the cache are read together. They take about 1 MiB, which stays in the processor's cache until they are decoded.
	batchPages = 128
	// A scan of more than maxCachedPages would displace other pages, and copying its own into the cache would make it 40% slower.
	maxCachedPages = 256
)

// Reader is one query's view of a projection. It is safe for concurrent use. Like a segment, it
// reports a failed read, and the end of a context, by a panic that segment.RecoverReadError stops.
type Reader struct {
	file            *pagefile.Reader
	access          *pagecache.Access
	id, columnCount int
}

// NewReader returns the projection of file with the given ID. It reads nothing.
func NewReader(file *pagefile.Reader, access *pagecache.Access, id, columnCount int) *Reader {
	return &Reader{file: file, access: access, id: id, columnCount: columnCount}
}

// PageList is the pages of a projection that may have cells that satisfy a condition, in their stored order.
type PageList struct {
	reader    *Reader
	condition Condition
	pages     []listedPage
	// bounds has reader.columnCount elements for each page.
	bounds     []Range
	isUncached bool
}

type listedPage struct {
	section          *pagefile.Section
	index, cellCount int32
	verdict          Verdict
}

var batchPool = sync.Pool{New: func() any { return new(pagefile.Batch) }}

func releaseBatch(batch *pagefile.Batch) {
	batch.Reset()
	batchPool.Put(batch)
}

// readBatch reads without a core, unless the first page is cached: the others then usually are, and giving up the core would cost more.
func (r *Reader) readBatch(ctx context.Context, first listedPage, read func(*pagecache.Access) error) {
	err := cpu.Yield(ctx)
	if err == nil && first.section.IsPageCached(r.access, int(first.index)) {
		err = read(r.access)
	} else if err == nil {
		cpu.Block(ctx, func() { err = read(r.access) })
	}
	segment.RaiseReadError(err)
}

// FindPages reads the directories, and no page of cells.
func (r *Reader) FindPages(ctx context.Context, condition Condition) PageList {
	pages := PageList{reader: r, condition: condition}
	r.appendPages(ctx, &pages, r.findChunks(ctx, condition))
	return pages
}

// FindFewPages is FindPages for a caller that has an alternative. It returns false as soon as the pages have more than
// maxCellCount cells, or are likely to, and also if reading the directories would cost about as much as reading that many.
func (r *Reader) FindFewPages(ctx context.Context, condition Condition, maxCellCount int) (_ PageList, areFew bool) {
	const pagesPerDirectory, minExtrapolatedChunks = 2, 8
	pages, chunks := PageList{reader: r, condition: condition}, r.findChunks(ctx, condition)
	selectedCount := 0
	for _, chunk := range chunks.pages {
		if chunk.verdict == AllCells {
			selectedCount += int(chunk.cellCount)
		}
	}
	if max(selectedCount, (chunks.CountPages()-1)*pagesPerDirectory*MaxPageCells) > maxCellCount {
		return pages, false
	}
	for start, end := 0, 0; start < chunks.CountPages(); start = end {
		end = min(2*start+2, chunks.CountPages())
		r.appendPages(ctx, &pages, chunks.Slice(start, end))
		if cellCount := pages.CountCells(); cellCount > maxCellCount || end >= minExtrapolatedChunks && cellCount*chunks.CountPages()/end > maxCellCount {
			return pages, false
		}
	}
	return pages, true
}

// findChunks returns the directories of the chunks that condition does not exclude.
func (r *Reader) findChunks(ctx context.Context, condition Condition) PageList {
	directories := r.file.FindSection(getDirectoryTag(r.id))
	if directories == nil {
		segment.RaiseReadError(fmt.Errorf("%w: the file has no projection with ID %d", pagefile.ErrCorrupt, r.id))
	}
	root := PageList{pages: []listedPage{{section: directories, index: int32(directories.CountPages() - 1)}}}
	chunks := PageList{reader: r, condition: condition}
	r.appendChildren(ctx, &chunks, root, func(int32) *pagefile.Section { return directories })
	return chunks
}

func (r *Reader) appendPages(ctx context.Context, pages *PageList, chunks PageList) {
	r.appendChildren(ctx, pages, chunks, func(chunk int32) *pagefile.Section { return r.file.FindSection(getChunkTag(r.id, int(chunk))) })
	pages.isUncached = len(pages.pages) > maxCachedPages
}

// appendChildren appends the entries of the directories that the condition of children does not exclude. getSection takes the index of a directory.
func (r *Reader) appendChildren(ctx context.Context, children *PageList, directories PageList, getSection func(int32) *pagefile.Section) {
	if len(directories.pages) == 0 {
		return
	}
	batch, directory := batchPool.Get().(*pagefile.Batch), takePage()
	defer releaseBatch(batch)
	defer directory.release()
	directories.Prefetch(batch)
	r.readBatch(ctx, directories.pages[0], batch.Read)
	columns, bounds := make([][]int64, 2*r.columnCount+1), make([]Range, r.columnCount)
	for position, parent := range directories.pages {
		directory.load(batch.GetPage(position), len(columns), nil)
		if directory.filter(entryCondition{children.condition}); directory.selectedCount == 0 {
			continue
		}
		for column := range columns {
			columns[column] = directory.decodeRange(column, directory.selectedStart, directory.selectedEnd)[:]
		}
		section := getSection(parent.index)
		for index := range bitpack.Set(directory.selection[:]).ScanValues() {
			cellCount := columns[2*r.columnCount][index]
			for column := range bounds {
				bounds[column] = Range{columns[2*column][index], columns[2*column+1][index]}
			}
			if verdict := classify(children.condition, bounds); verdict != NoCell {
				// Doubling copies less than append, which grows a long slice by a quarter.
				if len(children.pages) == cap(children.pages) {
					children.pages, children.bounds = slices.Grow(children.pages, len(children.pages)), slices.Grow(children.bounds, len(children.bounds))
				}
				children.pages = append(children.pages, listedPage{section, int32(index), int32(cellCount), verdict})
				children.bounds = append(children.bounds, bounds...)
			}
		}
	}
}

// Scan is FindPages and then PageList.Scan.
func (r *Reader) Scan(ctx context.Context, condition Condition, visit func(*Page) bool) {
	r.FindPages(ctx, condition).Scan(ctx, visit)
}

// CountPages returns the number of pages.
func (l PageList) CountPages() int { return len(l.pages) }

// CountCells returns the number of cells in the pages, which bounds the number of selected ones.
func (l PageList) CountCells() (cellCount int) {
	for _, page := range l.pages {
		cellCount += int(page.cellCount)
	}
	return cellCount
}

// GetBounds returns the minimum and the maximum of each column of a page.
func (l PageList) GetBounds(pageIndex int) []Range {
	return l.bounds[pageIndex*l.reader.columnCount:][:l.reader.columnCount]
}

// Slice returns the pages with start <= index < end, for example as the share of one goroutine.
func (l PageList) Slice(start, end int) PageList {
	l.pages, l.bounds = l.pages[start:end], l.bounds[start*l.reader.columnCount:end*l.reader.columnCount]
	return l
}

// Restrict returns the list of the cells that also satisfy condition. It reads nothing.
func (l PageList) Restrict(condition Condition) PageList {
	restricted := PageList{reader: l.reader, condition: And(l.condition, condition), isUncached: l.isUncached}
	for index, page := range l.pages {
		if page.verdict = min(page.verdict, classify(condition, l.GetBounds(index))); page.verdict != NoCell {
			restricted.pages, restricted.bounds = append(restricted.pages, page), append(restricted.bounds, l.GetBounds(index)...)
		}
	}
	return restricted
}

// WithoutCache returns a list whose scan adds no page to the cache, as that of a long list does.
func (l PageList) WithoutCache() PageList {
	l.isUncached = true
	return l
}

// Prefetch adds the pages to batch. One Batch.Read then loads the lists of many files into the cache together.
func (l PageList) Prefetch(batch *pagefile.Batch) {
	for _, page := range l.pages {
		batch.Add(page.section, int(page.index))
	}
}

// scanBatches yields consecutive slices of l, each with a batch that has read its pages.
func (l PageList) scanBatches(ctx context.Context) iter.Seq2[PageList, *pagefile.Batch] {
	return func(yield func(PageList, *pagefile.Batch) bool) {
		current, next := batchPool.Get().(*pagefile.Batch), batchPool.Get().(*pagefile.Batch)
		defer releaseBatch(current)
		defer releaseBatch(next)
		if !l.isUncached && len(l.pages) > 0 {
			l.Prefetch(current)
			l.reader.readBatch(ctx, l.pages[0], current.Read)
			yield(l, current)
			return
		}
		getGroup := func(start int) PageList {
			return l.Slice(min(start, len(l.pages)), min(start+batchPages, len(l.pages)))
		}
		getGroup(0).Prefetch(current)
		for start := 0; start < len(l.pages); start, current, next = start+batchPages, next, current {
			// The disk reads the next batch while the caller decodes the current one.
			getGroup(start + batchPages).Prefetch(next)
			l.reader.readBatch(ctx, l.pages[start], func(access *pagecache.Access) error {
				return cmp.Or(current.StartUncached(access), next.StartUncached(access), current.ReadUncached(access))
			})
			if !yield(getGroup(start), current) {
				return
			}
			current.Reset()
		}
	}
}

// Scan calls visit with each page that has a selected cell, until visit returns false.
func (l PageList) Scan(ctx context.Context, visit func(*Page) bool) {
	page := takePage()
	defer page.release()
	page.ctx, page.laterPageCount = ctx, len(l.pages)
	for group, batch := range l.scanBatches(ctx) {
		for index, listed := range group.pages {
			page.laterPageCount--
			if page.load(batch.GetPage(index), l.reader.columnCount, group.GetBounds(index)); listed.verdict != AllCells {
				page.filter(l.condition)
			}
			if page.selectedCount > 0 && !visit(page) {
				return
			}
		}
	}
}
