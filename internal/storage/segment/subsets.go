package segment

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
)

// subsetsSection belongs to the key column, and has the ID of a filtered column as its variant. Its first page has the
// ID of the summed column, or 0, and then the ascending codes of the subsets. Two pages follow for each of those:
//
//	| Digests | Residual | Counts |    | Digests | Residual | Sums |
const subsetsSection sectionKind = 72

// Subset is the rows that have one value in a column with few values, such as a status. A filter on that value keeps a
// few rows of every key, so the directories of the whole segment end far above the weights that it leaves.
type Subset struct {
	pages   section
	index   int
	measure schema.ColumnID
}

// Directory is the keys with the largest weights in some rows. It refers to a page.
type Directory struct {
	// Either Counts or Sums has the weight of each of Digests. Sums are positive sums, as in HeavyValues.
	Digests []Digest
	Counts  []uint32
	Sums    []uint64
	// Residual is at least the weight of every unlisted key. A listed key may weigh less.
	Residual uint64
}

func (c *Column) openSubsets(filtered *Column) section {
	// A computed column has a file of its own.
	if filtered.segment.metadata != c.segment.metadata {
		return section{}
	}
	return c.segment.openSection(newVariantTag(c.header.id, subsetsSection, uint32(filtered.header.id)))
}

// HasSubsets reports whether FindSubset succeeds for any code of filtered. It reads no page.
func (c *Column) HasSubsets(filtered *Column) bool { return !c.openSubsets(filtered).isAbsent() }

// FindSubset returns false if the column has no directories for the rows whose code in filtered is code.
func (c *Column) FindSubset(filtered *Column, code uint32) (Subset, bool) {
	pages := c.openSubsets(filtered)
	if pages.isAbsent() {
		return Subset{}, false
	}
	words := viewAs[uint32](pages.readPage(0))
	index, isFound := slices.BinarySearch(words[1:], code)
	return Subset{pages, index, schema.ColumnID(words[0])}, isFound
}

// HasSums reports whether ReadSums has the sums of measure.
func (s Subset) HasSums(measure *Column) bool { return s.measure == measure.header.id }

// ReadCounts reads one page. The digests are in ascending order of code.
func (s Subset) ReadCounts() (keys Directory) {
	keys.Digests, keys.Counts, keys.Residual = decodeDirectory[uint32](s.pages.readPage(1+2*s.index), 4)
	return keys
}

// ReadSums is ReadCounts for the sums of the measure.
func (s Subset) ReadSums() (keys Directory) {
	keys.Digests, keys.Sums, keys.Residual = decodeDirectory[uint64](s.pages.readPage(2+2*s.index), 8)
	return keys
}

func decodeDirectory[T uint32 | uint64](page []byte, weightBytes int) (digests []Digest, weights []T, residual uint64) {
	count := (len(page) - 8) / (8 + weightBytes)
	return viewAs[Digest](page)[:count], viewAs[T](page[8*count+8:]), viewAs[uint64](page)[count]
}

func (d *Directory) encode() []byte {
	return slices.Concat(viewBytes(d.Digests), viewBytes([]uint64{d.Residual}), viewBytes(d.Counts), viewBytes(d.Sums))
}
