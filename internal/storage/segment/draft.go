package segment

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// draftColumn is a column of a segment that is being built. Each field is freed as soon as it is written.
type draftColumn struct {
	*columnHeader
	output  *pagefile.Writer
	options Options
	// sorter is shared by the columns of a segment.
	sorter *numberSorter
	profile

	// numbers holds the value of each code. Texts go straight to the file, and only their hashes stay.
	numbers  []int64
	texts    *textWriter
	hashes   []keyhash.Hash
	trigrams *trigramCollector
	terms    *termCollector
	// rankedTerms is set from writeTermIndex until writeHeavyValues has ended.
	rankedTerms []rankedTerm
	// scanTexts reads the texts of ascending codes from the source again. Only the key column has it.
	scanTexts func(codes []uint32, visit func(text []byte))
	isKey     bool
	// frequentCodes and heavyCodes hold the codes that the column's directories list, in any order.
	frequentCodes, heavyCodes []uint32
	// maxLightSum is at least the main measure's positive sum for every code outside heavyCodes.
	maxLightSum uint64
	// strideCodes becomes StrideCounts.Codes.
	strideCodes []uint32
	// subsets holds the subsets of a filtered column, until the key column has written their directories.
	subsets []*subsetDraft
	// codes holds the code of each row in source order, or distinctCount for NULL. packCodes moves them to packedCodes.
	codes       []uint32
	packedCodes bitpack.Array
	// counts holds the number of rows with each code, followed by that of NULL.
	counts []uint32
}

// beginTexts prepares for at most maxCount calls of addText.
func (d *draftColumn) beginTexts(ctx context.Context, maxCount int) {
	d.texts, d.hashes = newTextWriter(d.output, d.id, 0, len(d.codes) < minCompressedRows && !d.options.IsStored), make([]keyhash.Hash, 0, maxCount)
	d.texts.Yield = func() { offerCore(ctx) }
	if d.options.IsTransient {
		d.texts.LimitTraining()
	}
	if d.meanLength >= minFilteredLength && maxCount > TextGroupSize && !d.options.IsTransient {
		d.trigrams = new(trigramCollector)
	}
	if d.trigrams != nil && d.isKey && len(d.codes) >= minTermIndexRows {
		d.terms = newTermCollector()
	}
}

// addText gives the next code to text.
func (d *draftColumn) addText(text []byte, hash keyhash.Hash) {
	d.encodeText(text)
	d.hashes = append(d.hashes, hash)
}

// encodeText is addText for a column that keeps no hashes.
func (d *draftColumn) encodeText(text []byte) {
	prefixLength := d.texts.AddText(text)
	d.trigrams.addText(text, prefixLength)
	d.terms.addText(text, prefixLength)
	d.distinctCount, d.textBytes = d.distinctCount+1, d.textBytes+int64(len(text))
}

func (d *draftColumn) setNumbers(numbers []int64) {
	d.numbers, d.distinctCount = numbers, uint32(len(numbers))
}

func (d *draftColumn) getHash(code int) keyhash.Hash {
	if d.valueType == value.Text {
		return d.hashes[code]
	}
	return keyhash.Hasher{}.HashInt(d.numbers[code])
}

// finishDictionary writes the values of column, and sets its counts.
func (b *builder) finishDictionary(column *draftColumn) {
	if column.valueType == value.Text {
		column.texts.finish()
		column.texts = nil
	} else {
		b.writeNumbers(column)
	}
	column.counts = countCodes(column.codes, int(column.distinctCount)+1)
	column.nullCount = column.counts[column.distinctCount]
}

// writeCounts writes Column.duplicatesBelow, and frees the counts.
func (b *builder) writeCounts(column *draftColumn) {
	counts, total := column.counts, uint32(0)
	for code, count := range counts {
		counts[code], total = total, total+count-1
	}
	b.writeCompressibleArray(newTag(column.id, duplicatesSection), counts)
	column.counts = nil
}

func (d *draftColumn) packCodes() {
	d.packedCodes.Repack(d.codes)
	d.codes = nil
}

func (d *draftColumn) isPacked() bool { return d.packedCodes.Data != nil }

// unpackCodes returns the codes in source order, in whichever form they are kept.
func (d *draftColumn) unpackCodes(rowCount int) []uint32 {
	if d.isPacked() {
		return d.packedCodes.AppendAll(nil, rowCount)
	}
	return d.codes
}

// estimateCost orders the columns by the time that they still take.
func (d *draftColumn) estimateCost() int {
	if d.isPacked() {
		return 0
	}
	return d.sampleDistinctCount * (d.meanLength + 8)
}
