package segment

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	// ordinalBits is the part of a text digest that is not its keyhash.Hash. It equals bitpack.LowBits.
	ordinalBits = 64 - keyhash.Bits
	ordinalMask = 1<<ordinalBits - 1
)

// Column is a dictionary-encoded column. Each of its distinct non-NULL values has
// two numbers in [0, DistinctCount): a code, which rows store, and an ordinal,
// which is its index in ascending value order.
//
// In a sorted column, code and ordinal are equal. In a hashed column, codes are
// grouped into tiers by frequency and follow hash order within a tier.
type Column struct {
	// DistinctCount is the number of distinct non-NULL values.
	DistinctCount int
	// NullCount is the number of NULL rows.
	NullCount int
	// Codes holds each row's code, or GetNullCode().
	Codes bitpack.Array
	// Counts holds the number of rows with each code.
	Counts bitpack.Array
	// Tiers partition the codes, most frequent values first. A sorted column has at most one.
	Tiers []Tier
	// Digests is empty in a sorted column. In a hashed column it holds, by code,
	// keyhash.Mix of a number, or the hash of a text above its ordinal.
	Digests []uint64
	// Sum is the sum of a bigint column.
	Sum value.Int128

	id        schema.ColumnID
	valueType value.Type
	// sharedHashes lists, in ascending order, the hashes of more than one value of a hashed column.
	sharedHashes []keyhash.Hash
	// blockSums holds the high and the low word of each row block's sum, in a bigint column.
	blockSums []uint64
	// duplicatesBelow holds, for each ordinal and for DistinctCount, the number of
	// rows with a smaller ordinal, minus the ordinal. It takes no bits if all values differ.
	duplicatesBelow bitpack.Array

	// A column has exactly one of these three, each indexed by ordinal.
	numbers        bitpack.SortedArray // sorted numbers
	codesByOrdinal bitpack.Array       // hashed numbers
	texts          textArray           // text, which is always hashed
}

// Tier is the codes with Start <= code < End.
type Tier struct {
	Start, End uint32
	// MaxCount is the largest row count of any of the codes.
	MaxCount uint32
}

// IsHashed reports whether codes follow hash order within tiers, not value order.
func (c *Column) IsHashed() bool { return len(c.Digests) > 0 }

// IsText reports whether the column stores text.
func (c *Column) IsText() bool { return c.valueType == value.Text }

// MayShareHash reports whether more than one value may have the full-width hash.
func (c *Column) MayShareHash(hash keyhash.Hash) bool {
	_, found := slices.BinarySearch(c.sharedHashes, hash)
	return found || !c.IsHashed()
}

// GetNullCode returns the code of NULL, which is above all other codes.
func (c *Column) GetNullCode() uint32 { return uint32(c.DistinctCount) }

// GetNullRange returns the range that holds only the code of NULL.
func (c *Column) GetNullRange() bitpack.Range {
	return bitpack.Range{Min: c.GetNullCode(), Max: c.GetNullCode()}
}

// GetNumber returns the physical int64 of a non-NULL code.
func (c *Column) GetNumber(code uint32) int64 {
	if c.IsHashed() {
		return keyhash.Unmix(c.Digests[code])
	}
	return c.numbers.Get(int(code))
}

// ReadNumbers sets numbers[i] to the physical int64 of codes[i], or to 0 for NULL.
func (c *Column) ReadNumbers(codes []uint32, numbers []int64) {
	if !c.IsHashed() {
		c.numbers.Gather(codes, c.GetNullCode(), numbers)
		return
	}
	for index, code := range codes {
		numbers[index] = 0
		if int(code) < len(c.Digests) {
			numbers[index] = keyhash.Unmix(c.Digests[code])
		}
	}
}

// DecodeNumbers sets numbers to the physical int64 of the non-NULL codes from
// firstCode on, which is a multiple of bitpack.BlockSize.
func (c *Column) DecodeNumbers(firstCode int, numbers []int64) {
	if !c.IsHashed() {
		c.numbers.Decode(firstCode, numbers)
		return
	}
	for index, digest := range c.Digests[firstCode:][:len(numbers)] {
		numbers[index] = keyhash.Unmix(digest)
	}
}

// AppendKey appends the value.Key of a non-NULL code to buffer.
func (c *Column) AppendKey(buffer []byte, code uint32) []byte {
	if c.IsText() {
		return c.texts.appendText(buffer, int(c.GetTextOrdinal(code)))
	}
	return value.AppendIntKey(buffer, c.GetNumber(code))
}

// GetTextOrdinal returns the ordinal of a non-NULL code of a text column.
func (c *Column) GetTextOrdinal(code uint32) uint32 { return uint32(c.Digests[code] & ordinalMask) }

// PrefetchText starts to load the text of a non-NULL code, for a later AppendKey.
func (c *Column) PrefetchText(code uint32) { c.texts.prefetchText(int(c.GetTextOrdinal(code))) }

// GetBlockSum returns the sum of one block of rows of a bigint column.
func (c *Column) GetBlockSum(blockIndex int) value.Int128 {
	if c.DistinctCount == 0 {
		return value.Int128{}
	}
	return value.Int128{High: int64(c.blockSums[2*blockIndex]), Low: c.blockSums[2*blockIndex+1]}
}
