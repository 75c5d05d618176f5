package segment

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
)

// hashOrderSection has a page per HashPartition.
const hashOrderSection sectionKind = 68

const (
	// HashPartitionShift is the number of low bits in which the hashes of one partition differ.
	HashPartitionShift = 32
	hashPartitionCount = 1 << (keyhash.Bits - HashPartitionShift)
)

// HashPartition is the values whose hashes agree above HashPartitionShift, in ascending order of hash. It refers to a page.
type HashPartition struct {
	LowHashes []uint32
	// Counts[i] is the number of rows with the value of LowHashes[i].
	Counts []uint8
}

// HasHashOrder reports whether ReadHashPartition may be called.
func (c *Column) HasHashOrder() bool { return !c.openSection(hashOrderSection).isAbsent() }

// ReadHashPartition reads one page.
func (c *Column) ReadHashPartition(index int) HashPartition {
	data := c.openSection(hashOrderSection).readPage(index)
	end := len(data) / (4 + 1) * 4
	return HashPartition{viewAs[uint32](data[:end]), data[end:]}
}

// writeHashOrder serves the sweeps over a small segment whose identifiers are near-uniform, for 5 bytes per
// value. No directory helps there, and hashing and sorting the values would take longer than the rest of a search.
func (b *builder) writeHashOrder(column *draftColumn) {
	isFlat := int(column.distinctCount) > b.rowCount/2 && column.maxCount > 1 && column.maxCount <= math.MaxUint8
	if !isFlat || !column.isIdentifier || column.valueType != value.Bigint || b.rowCount < minHashedRows || b.rowCount >= maxHashedRows {
		return
	}
	// An item is a hash above a count. One counting sort brings the items of each partition together.
	items, ends := make([]uint64, column.distinctCount), make([]uint32, hashPartitionCount)
	for code := range items {
		ends[column.getHash(code)>>HashPartitionShift]++
	}
	convertToOffsets(ends)
	for code := range items {
		hash := column.getHash(code)
		items[ends[hash>>HashPartitionShift]] = uint64(hash)<<8 | uint64(column.counts[code])
		ends[hash>>HashPartitionShift]++
	}
	pages, start := b.output.AddSection(newTag(column.id, hashOrderSection)), uint32(0)
	var page HashPartition
	for _, end := range ends {
		slices.Sort(items[start:end])
		page = HashPartition{page.LowHashes[:0], page.Counts[:0]}
		for _, item := range items[start:end] {
			page.LowHashes, page.Counts = append(page.LowHashes, uint32(item>>8)), append(page.Counts, uint8(item))
		}
		pages.AddPage(slices.Concat(viewBytes(page.LowHashes), page.Counts))
		start = end
	}
	pages.Flush()
}
