package segment

import (
	"slices"

	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// readFailure is the panic value of a failed read. Kernels read pages in their
// innermost loops, where returning an error from each call would bury the algorithm.
type readFailure struct{ err error }

// RecoverReadError must be deferred, directly, by a function that has called a method
// of this package on its own goroutine. It sets *err if a read has failed. Other panics continue.
func RecoverReadError(err *error) {
	if cause := recover(); cause != nil {
		failure, isReadFailure := cause.(readFailure)
		if !isReadFailure {
			panic(cause)
		}
		*err = failure.err
	}
}

// RaiseReadError continues a failure that RecoverReadError has stopped on another goroutine. It ignores nil.
func RaiseReadError(err error) {
	if err != nil {
		panic(readFailure{err})
	}
}

// section reads the pages of one section for one view. An absent section has none.
type section struct {
	pages  *pagefile.Section
	access *pagecache.Access
	// isCompressed means that the pages are read by readCompressedPage.
	isCompressed bool
}

func (s *Segment) openSection(tag pagefile.Tag) section {
	return section{pages: s.file.FindSection(tag), access: s.access}
}

func (s section) isAbsent() bool { return s.pages == nil }

// readPage returns read-only bytes. They stay valid after an eviction, but then escape
// the cache's accounting, so a caller must not keep them beyond its current round.
func (s section) readPage(pageIndex int) []byte {
	data, err := s.pages.ReadPage(s.access, pageIndex)
	if err != nil {
		RaiseReadError(err)
	}
	return data
}

// isWorthReading reports whether a directory of one page costs less than the lookups that it may spare. A search
// over many days asks each segment for a few keys, and the directories would then be most of what it reads.
func (s section) isWorthReading(lookupCount int) bool {
	// lookupBytes is the size of the pages that a lookup reads.
	const lookupBytes = 8 << 10
	return !s.isAbsent() && (lookupCount*lookupBytes >= s.pages.CountBytes() || s.pages.IsPageCached(s.access, 0))
}

// prefetchPages loads the ascending pageIndexes into the cache, in parallel.
func (s section) prefetchPages(pageIndexes []int) {
	switch {
	case s.isAbsent() || len(pageIndexes) <= 1:
	case s.isCompressed:
		RaiseReadError(s.pages.PrefetchUndecoded(s.access, pageIndexes))
	default:
		_, err := s.pages.ReadPages(s.access, pageIndexes)
		RaiseReadError(err)
	}
}

func (s section) prefetchAllPages() {
	pageIndexes := make([]int, s.pages.CountPages())
	for index := range pageIndexes {
		pageIndexes[index] = index
	}
	s.prefetchPages(pageIndexes)
}

// VectorPageSize is the number of elements in every page of a Vector but the last.
const VectorPageSize = 2048

// Vector is a paged sequence of uncompressed elements, which contain no pointers.
type Vector[T any] struct{ section }

// ReadPage returns the elements from pageIndex*VectorPageSize on.
func (v Vector[T]) ReadPage(pageIndex int) []T { return viewAs[T](v.readPage(pageIndex)) }

// Get returns the element at index.
func (v Vector[T]) Get(index int) T {
	return v.ReadPage(int(uint(index) / VectorPageSize))[uint(index)%VectorPageSize]
}

func writeVector[T any](output *pagefile.Writer, tag pagefile.Tag, elements []T) {
	pages := output.AddSection(tag)
	for page := range slices.Chunk(elements, VectorPageSize) {
		pages.AddPage(viewBytes(page))
	}
	pages.Flush()
}
