package segment

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	// maxHeadSize bounds the first tier, so that its counters fit in the L1 cache.
	maxHeadSize = 8192
	// maxSmallDictionary is the number of distinct numbers up to which hashing all
	// of them in a query is as cheap as searching stored hashes.
	maxSmallDictionary = 2048
)

// isIdentifier guesses whether a column is used as a key, not as a ranked value.
// A wrong guess costs only time. Identifiers are spread over their range, while
// nine in ten measurements, such as sizes, lie at the low end of theirs.
func (d *decodedColumn) isIdentifier() bool {
	if d.valueType != value.Bigint {
		return d.valueType == value.Text
	}
	last := len(d.numbers) - 1
	span := uint64(d.numbers[last] - d.numbers[0])
	if span > 1<<48 || len(d.numbers) <= maxSmallDictionary {
		return span > 1<<48
	}
	valueCount, ordinal := len(d.ordinals)-int(d.counts[last+1]), last
	for rowsAbove := int(d.counts[last]); rowsAbove < valueCount/10; rowsAbove += int(d.counts[ordinal]) {
		ordinal--
	}
	return uint64(d.numbers[ordinal]-d.numbers[0]) > span/16
}

// encodeDictionary returns the column without its rows, and the code of each
// ordinal, or nil if codes equal ordinals.
func encodeDictionary(memory workspace, source *decodedColumn) (column *Column, codes []uint32) {
	distinctCount := source.countValues()
	counts := source.counts[:distinctCount]
	column = &Column{
		id: source.id, valueType: source.valueType,
		DistinctCount: distinctCount, NullCount: int(source.counts[distinctCount]),
	}
	if distinctCount == 0 {
		return column, nil
	}
	duplicates := make([]uint32, distinctCount+1)
	for ordinal, count := range counts {
		duplicates[ordinal+1] = duplicates[ordinal] + count - 1
	}
	column.duplicatesBelow = bitpack.Pack(duplicates)
	if !source.isIdentifier() {
		column.numbers = bitpack.PackSorted(source.numbers)
		column.Counts = bitpack.Pack(counts)
		column.Tiers = []Tier{{End: uint32(distinctCount), MaxCount: slices.Max(counts)}}
		return column, nil
	}
	codes = column.assignHashedCodes(memory, source)
	if column.IsText() {
		column.texts = source.texts.textArray
	} else {
		column.codesByOrdinal = bitpack.Pack(codes[:distinctCount])
	}
	return column, codes
}

// assignHashedCodes sets Tiers, Digests and Counts, and returns the code of each ordinal and of NULL.
func (c *Column) assignHashedCodes(memory workspace, source *decodedColumn) []uint32 {
	counts := source.counts[:c.DistinctCount]
	minHeadCount, headSize := chooseHead(counts)
	items := memory.getItems()[:len(counts)]
	next := [2]int{0, headSize}
	for ordinal, count := range counts {
		tier := 0
		if count < minHeadCount {
			tier = 1
		}
		item := &items[next[tier]]
		item.Key, item.Index = source.getDigest(ordinal), uint32(ordinal)
		next[tier]++
	}
	memory.sortItems(items[:headSize])
	memory.sortItems(items[headSize:])

	codes, countsByCode := make([]uint32, len(counts)+1), make([]uint32, len(counts))
	c.Digests = make([]uint64, len(counts))
	for code, item := range items {
		codes[item.Index], c.Digests[code], countsByCode[code] = uint32(code), item.Key, counts[item.Index]
	}
	codes[c.DistinctCount] = c.GetNullCode()
	c.Counts, c.sharedHashes = bitpack.Pack(countsByCode), listSharedHashes(c.Digests[:headSize], c.Digests[headSize:])
	for _, tier := range []Tier{{End: uint32(headSize)}, {Start: uint32(headSize), End: c.GetNullCode()}} {
		if tier.Start < tier.End {
			tier.MaxCount = slices.Max(countsByCode[tier.Start:tier.End])
			c.Tiers = append(c.Tiers, tier)
		}
	}
	return codes
}

// listSharedHashes returns the hashes that occur more than once in two ascending lists of digests.
func listSharedHashes(head, tail []uint64) (shared []keyhash.Hash) {
	previous := keyhash.All.End
	for len(head)+len(tail) > 0 {
		var digest uint64
		if len(tail) == 0 || len(head) > 0 && head[0] < tail[0] {
			digest, head = head[0], head[1:]
		} else {
			digest, tail = tail[0], tail[1:]
		}
		hash := keyhash.Hash(digest >> ordinalBits)
		if hash == previous {
			shared = append(shared, hash)
		}
		previous = hash
	}
	return slices.Compact(shared)
}

func (d *decodedColumn) getDigest(ordinal int) uint64 {
	if d.valueType == value.Text {
		return d.texts.digests[ordinal]
	}
	return keyhash.Mix(d.numbers[ordinal])
}

// chooseHead returns the smallest count above 1 that at most maxHeadSize of counts reach, and how many do.
func chooseHead(counts []uint32) (minCount uint32, size int) {
	// At most maxHeadSize values can have more than MaxRows/maxHeadSize rows.
	var histogram [MaxRows/maxHeadSize + 2]uint32
	for _, count := range counts {
		histogram[min(int(count), len(histogram)-1)]++
	}
	for minCount = uint32(len(histogram)); minCount > 2 && size+int(histogram[minCount-1]) <= maxHeadSize; minCount-- {
		size += int(histogram[minCount-1])
	}
	return minCount, size
}

// encodeRows sets Codes and the sums from the ordinals of the rows, which it overwrites.
func (c *Column) encodeRows(rows []uint32, source *decodedColumn, codes []uint32) {
	if c.valueType == value.Bigint {
		c.blockSums = make([]uint64, 0, 2*bitpack.CountBlocks(len(rows)))
		for block := range slices.Chunk(rows, bitpack.BlockSize) {
			var sum value.Int128
			for _, ordinal := range block {
				if int(ordinal) < len(source.numbers) {
					sum = sum.Add(value.NewInt128(source.numbers[ordinal]))
				}
			}
			c.blockSums = append(c.blockSums, uint64(sum.High), sum.Low)
			c.Sum = c.Sum.Add(sum)
		}
	}
	if codes != nil {
		translate(rows, codes)
	}
	c.Codes = bitpack.Pack(rows)
}
