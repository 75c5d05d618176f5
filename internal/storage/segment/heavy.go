package segment

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// heavyValuesSection has the ID of the summed column as its variant.
const heavyValuesSection sectionKind = 64

const (
	// A directory has one entry per this many rows, within the limits below. The key column is ranked most often, by the first measure.
	rowsPerHeavyKey   = 256
	rowsPerHeavyValue = 1024
	minHeavyValues    = 64
	maxHeavyValues    = 16384
)

// HeavyValues is the values of a column with the largest positive sums of a bigint column. A positive sum leaves
// out the negative numbers, so it bounds the sum of any subset of a value's rows. It refers to a page:
//
//	| Digests | Sums | MaxOtherSum |
type HeavyValues struct {
	// Digests is in ascending order of code. Sums[i] is the positive sum of Digests[i], at most math.MaxUint64.
	Digests []Digest
	Sums    []uint64
	// MaxOtherSum is at least the positive sum of every unlisted value. A listed key with many rows may have a smaller sum.
	MaxOtherSum uint64
}

// ReadHeavyValues reads one page. It returns false if the segment has no directory for the sums of measure.
func (c *Column) ReadHeavyValues(measure schema.ColumnID) (HeavyValues, bool) {
	stored := c.segment.openSection(newVariantTag(c.header.id, heavyValuesSection, uint32(measure)))
	if stored.isAbsent() {
		return HeavyValues{}, false
	}
	data := stored.readPage(0)
	words := viewAs[uint64](data)
	count := len(words) / 2
	return HeavyValues{Digests: viewAs[Digest](data)[:count], Sums: words[count : 2*count], MaxOtherSum: words[2*count]}, true
}

// writeHeavyValues indexes the key column by every measure, and the other likely keys by the likeliest measure.
func (b *builder) writeHeavyValues(column *draftColumn) {
	defer func() { column.rankedTerms = nil }()
	measures, limit := b.measures, b.rowCount/rowsPerHeavyKey
	if column.id != b.header.keyColumn {
		if !column.isIdentifier || column.maxCount <= 1 || column.distinctCount < minHeavyValues {
			return
		}
		measures, limit = measures[:min(len(measures), 1)], b.rowCount/rowsPerHeavyValue
	}
	for index, measure := range measures {
		if index > 0 {
			limit = b.rowCount / rowsPerHeavyValue
		}
		sums := sumPositiveParts(column, measure)
		heavy := b.listHeavyValues(column, sums, min(max(limit, minHeavyValues), maxHeavyValues))
		if index == 0 {
			for _, digest := range heavy.Digests {
				column.heavyCodes = append(column.heavyCodes, digest.GetCode())
			}
			column.maxLightSum = heavy.MaxOtherSum
			writeLevels(b, column, measure.id, sums, heavy.MaxOtherSum)
			writeTermDirectories(b, column, measure.id, sums, heavy.MaxOtherSum)
		}
		tag := newVariantTag(column.id, heavyValuesSection, uint32(measure.id))
		b.output.WriteSection(tag, slices.Concat(viewBytes(heavy.Digests), viewBytes(heavy.Sums), viewBytes([]uint64{heavy.MaxOtherSum})))
	}
}

// listHeavyValues lists the limit largest of sums. It adds the long keys, whose sums a ranking of lighter keys would take long to compute.
func (b *builder) listHeavyValues(column *draftColumn, sums []uint64, limit int) (heavy HeavyValues) {
	largest, hasLongKeys := cutoff.New(limit), column.isKey && b.hasRankedSize()
	for _, sum := range sums {
		largest.AddWeight(sum)
	}
	for code, sum := range sums {
		if sum <= largest.GetResidual() {
			heavy.MaxOtherSum = max(heavy.MaxOtherSum, sum)
		}
		if sum > largest.GetResidual() || hasLongKeys && column.counts[code] >= minLongKeyRows && sum > 0 {
			heavy.Digests, heavy.Sums = append(heavy.Digests, NewDigest(column.getHash(code), uint32(code))), append(heavy.Sums, sum)
		}
	}
	return heavy
}

// sumPositiveParts returns the positive sum of measure for each non-NULL code of column.
func sumPositiveParts(column, measure *draftColumn) []uint64 {
	sums, numbers := make([]uint64, column.distinctCount+1), measure.numbers
	var buffer [bitpack.BlockSize]uint32
	var weights [bitpack.BlockSize]uint64
	for block := range bitpack.CountBlocks(len(column.codes)) {
		// Two loops let the cache misses of each overlap.
		measure.packedCodes.Unpack(block, buffer[:])
		for index, code := range &buffer {
			if weights[index] = 0; int(code) < len(numbers) {
				weights[index] = uint64(max(numbers[code], 0))
			}
		}
		for index, code := range column.codes[block*bitpack.BlockSize : min((block+1)*bitpack.BlockSize, len(column.codes))] {
			sums[code] = saturating.Add(sums[code], weights[index])
		}
	}
	return sums[:column.distinctCount]
}
