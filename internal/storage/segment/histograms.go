package segment

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/prefetch"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// histogramsSection belongs to the key column, and has the ID of the main measure as its variant. It has one page:
//
//	| maxOtherCount | maxOtherSum | number of keys | number of entries | digests | histogram of each key |
//
// A histogram is the key's largest number and then, for each of its distinct numbers in descending order, an entry: its number
// of rows, and its distance from the next number, or 0 after the last. All but the digests are uvarints.
const histogramsSection sectionKind = 76

// minRowsPerHistogramEntry leaves the section out unless a key nearly determines the measure, as a URL does the size of its response.
const minRowsPerHistogramEntry = 16

// Histograms has the exact distribution of a measure without negative numbers for each frequent or heavy key. It gives the directories
// of the rows whose measure lies in any range, which would otherwise take a test of most blocks of that column.
type Histograms struct{ pages section }

// OpenHistograms returns false if the column has no histograms of measure. It reads no page.
func (c *Column) OpenHistograms(measure *Column) (Histograms, bool) {
	// A computed column has a file of its own.
	if measure.segment.metadata != c.segment.metadata {
		return Histograms{}, false
	}
	pages := c.segment.openSection(newVariantTag(c.header.id, histogramsSection, uint32(measure.header.id)))
	return Histograms{pages}, !pages.isAbsent()
}

// MeasureQuery selects the rows with MinNumber <= measure <= MaxNumber. A key's weight is their sum if IsSum, and otherwise their number.
type MeasureQuery struct {
	MinNumber, MaxNumber uint64
	IsSum                bool
}

func (q MeasureQuery) selectWeight(rowCount, sum uint64) uint64 {
	if q.IsSum {
		return sum
	}
	return rowCount
}

// boundWeight returns the largest weight of a key that has at most rowCount rows, whose measure adds up to at most sum.
func (q MeasureQuery) boundWeight(rowCount, sum uint64) uint64 {
	if q.IsSum {
		return min(sum, saturating.Multiply(rowCount, q.MaxNumber))
	}
	if sum >= saturating.Multiply(rowCount, q.MinNumber) {
		return rowCount
	}
	return sum / q.MinNumber
}

// ListHeaviestKeys returns a directory of about limit keys or fewer, in ascending order of code. Its Sums are the exact weights.
func (h Histograms) ListHeaviestKeys(query MeasureQuery, limit int) Directory {
	decoded, largest := h.load(), cutoff.New(limit)
	// Most rows of a key have its largest number. They bound its weight from below, without the cache misses of a search.
	residual, indexes := query.boundWeight(decoded.maxOtherCount, decoded.maxOtherSum), []int(nil)
	for index := range decoded.keys {
		key := &decoded.keys[index]
		if key.maxNumber < query.MinNumber || query.boundWeight(uint64(key.rowCount), key.sum) <= residual {
			continue
		}
		if indexes = append(indexes, index); key.maxNumber <= query.MaxNumber {
			largest.AddWeight(query.selectWeight(uint64(key.maxNumberRowCount), uint64(key.maxNumberRowCount)*key.maxNumber))
			residual = max(residual, largest.GetResidual())
		}
	}
	indexes = slices.DeleteFunc(indexes, func(index int) bool {
		return query.boundWeight(uint64(decoded.keys[index].rowCount), decoded.keys[index].sum) <= residual
	})
	return decoded.listWeights(indexes, query, residual)
}

// LookUpKeys returns those of the ascending codes that have a histogram, with their weights as Sums. Its Residual bounds the other codes.
func (h Histograms) LookUpKeys(query MeasureQuery, codes []uint32) Directory {
	decoded := h.load()
	var indexes []int
	for _, code := range codes {
		index := sort.Search(len(decoded.keys), func(index int) bool { return decoded.getDigest(index).GetCode() >= code })
		if index < len(decoded.keys) && decoded.getDigest(index).GetCode() == code {
			indexes = append(indexes, index)
		}
	}
	return decoded.listWeights(indexes, query, query.boundWeight(decoded.maxOtherCount, decoded.maxOtherSum))
}

// decodedHistograms is the form in the page cache: the page, and an index from which a weight takes a
// binary search and at most checkpointEntries entries. Decoded entries would take six times the page's size.
type decodedHistograms struct {
	digests [][8]byte
	keys    []histogramKey
	// checkpoints has a cursor after each checkpointEntries entries of a key, if another follows.
	checkpoints                []histogramCursor
	entries                    []byte
	maxOtherCount, maxOtherSum uint64
}

const checkpointEntries = 16

// histogramKey describes the entries of one key, which start at entries[offset]. Its checkpoints end before checkpoints[endCheckpoint].
type histogramKey struct {
	maxNumber, sum                                     uint64
	rowCount, maxNumberRowCount, offset, endCheckpoint uint32
}

// histogramCursor has the totals of a key's entries before the one at offset, whose measure is number.
type histogramCursor struct {
	number, sum      uint64
	rowCount, offset uint32
}

// addEntry returns false after the key's last entry.
func (c *histogramCursor) addEntry(entries []byte) (hasNext bool) {
	rowCount, countBytes := binary.Uvarint(entries[c.offset:])
	distance, distanceBytes := binary.Uvarint(entries[int(c.offset)+countBytes:])
	*c = histogramCursor{c.number - distance, c.sum + rowCount*c.number, c.rowCount + uint32(rowCount), c.offset + uint32(countBytes+distanceBytes)}
	return distance > 0
}

func (d *decodedHistograms) getDigest(index int) Digest {
	return Digest(binary.LittleEndian.Uint64(d.digests[index][:]))
}

func (h Histograms) load() *decodedHistograms {
	decoded, err := pagefile.ReadDecoded(h.pages.pages, h.pages.access, 0, func(page []byte) (*decodedHistograms, int, error) {
		reader := wire.NewReader(page)
		d := &decodedHistograms{maxOtherCount: reader.ReadUint(), maxOtherSum: reader.ReadUint()}
		d.keys = make([]histogramKey, reader.ReadCount())
		d.checkpoints = make([]histogramCursor, 0, reader.ReadCount()/checkpointEntries)
		d.digests = viewAs[[8]byte](reader.ReadFixed(8 * len(d.keys)))
		d.entries = reader.ReadRest()
		if err := reader.Finish(); err != nil {
			return nil, 0, err
		}
		d.indexEntries()
		return d, len(page) + len(viewBytes(d.keys)) + len(viewBytes(d.checkpoints[:cap(d.checkpoints)])), nil
	})
	RaiseReadError(err)
	return decoded
}

// indexEntries fills keys and checkpoints.
func (d *decodedHistograms) indexEntries() {
	offset := uint32(0)
	for index := range d.keys {
		maxNumber, numberBytes := binary.Uvarint(d.entries[offset:])
		key := histogramKey{maxNumber: maxNumber, offset: offset + uint32(numberBytes)}
		cursor := histogramCursor{number: maxNumber, offset: key.offset}
		hasNext := cursor.addEntry(d.entries)
		key.maxNumberRowCount = cursor.rowCount
		for entryCount := 1; hasNext; entryCount++ {
			if entryCount%checkpointEntries == 0 {
				d.checkpoints = append(d.checkpoints, cursor)
			}
			hasNext = cursor.addEntry(d.entries)
		}
		key.sum, key.rowCount, key.endCheckpoint = cursor.sum, cursor.rowCount, uint32(len(d.checkpoints))
		d.keys[index], offset = key, cursor.offset
	}
}

func (d *decodedHistograms) listWeights(indexes []int, query MeasureQuery, residual uint64) Directory {
	const prefetchDistance, prefetchedBytes = 8, 32
	keys := Directory{Digests: make([]Digest, len(indexes)), Sums: make([]uint64, len(indexes)), Residual: residual}
	for position, index := range indexes {
		if ahead := position + prefetchDistance; ahead < len(indexes) {
			prefetch.LoadBytes(d.entries, int(d.keys[indexes[ahead]].offset), prefetchedBytes)
		}
		weight := d.sumFrom(index, query, query.MinNumber)
		if d.keys[index].maxNumber > query.MaxNumber {
			weight -= d.sumFrom(index, query, query.MaxNumber+1)
		}
		keys.Digests[position], keys.Sums[position] = d.getDigest(index), weight
	}
	return keys
}

// sumFrom returns the weight of the rows of keys[index] whose measure is at least minNumber.
func (d *decodedHistograms) sumFrom(index int, query MeasureQuery, minNumber uint64) uint64 {
	key := &d.keys[index]
	checkpoints := d.checkpoints[:key.endCheckpoint]
	if index > 0 {
		checkpoints = checkpoints[d.keys[index-1].endCheckpoint:]
	}
	cursor := histogramCursor{number: key.maxNumber, offset: key.offset}
	if count := sort.Search(len(checkpoints), func(position int) bool { return checkpoints[position].number < minNumber }); count > 0 {
		cursor = checkpoints[count-1]
	}
	for hasNext := true; hasNext && cursor.number >= minNumber; {
		hasNext = cursor.addEntry(d.entries)
	}
	return query.selectWeight(uint64(cursor.rowCount), cursor.sum)
}

// writeHistograms follows the writers that fill key.frequentCodes and key.heavyCodes.
func (b *builder) writeHistograms(key *draftColumn) {
	if !key.isKey || !b.hasRankedSize() || b.order == schema.TimeOrder || len(key.heavyCodes) == 0 {
		return
	}
	// No sum of the measure may be negative or overflow.
	measure := b.measures[0]
	if measure.valueType != value.Bigint || measure.numbers[0] < 0 || measure.numbers[len(measure.numbers)-1] > math.MaxInt64/int64(b.rowCount) {
		return
	}
	codes := slices.Concat(key.frequentCodes, key.heavyCodes)
	slices.Sort(codes)
	codes = slices.Compact(codes)
	var header, digests, histograms wire.Writer
	entryCount, measureCodes := 0, groupMeasureCodes(key, measure, codes)
	for _, code := range codes {
		rows := measureCodes[:key.counts[code]]
		measureCodes = measureCodes[len(rows):]
		slices.Sort(rows)
		// The code of NULL is the largest.
		if valueCount, _ := slices.BinarySearch(rows, measure.distinctCount); valueCount > 0 {
			digests.Buffer = binary.LittleEndian.AppendUint64(digests.Buffer, uint64(NewDigest(key.getHash(int(code)), code)))
			entryCount += encodeHistogram(&histograms, rows[:valueCount], measure.numbers)
		}
		if entryCount > b.rowCount/minRowsPerHistogramEntry {
			return
		}
	}
	header.PutUint(uint64(key.maxInfrequentCount))
	header.PutUint(key.maxLightSum)
	header.PutCount(len(digests.Buffer) / 8)
	header.PutCount(entryCount)
	b.output.WriteSection(newVariantTag(key.id, histogramsSection, uint32(measure.id)), slices.Concat(header.Buffer, digests.Buffer, histograms.Buffer))
}

// groupMeasureCodes returns the measure's code in each row of the ascending keyCodes, ordered by key.
func groupMeasureCodes(key, measure *draftColumn, keyCodes []uint32) []uint32 {
	isListed, offsets, rowCount := make(bitpack.Set, bitpack.CountSetWords(len(key.counts))), make([]uint32, len(key.counts)), uint32(0)
	for _, code := range keyCodes {
		isListed.Add(code)
		offsets[code], rowCount = rowCount, rowCount+key.counts[code]
	}
	grouped := make([]uint32, rowCount)
	var buffer [bitpack.BlockSize]uint32
	for block := range bitpack.CountBlocks(len(key.codes)) {
		measure.packedCodes.Unpack(block, buffer[:])
		for index, code := range key.codes[block*bitpack.BlockSize : min((block+1)*bitpack.BlockSize, len(key.codes))] {
			if isListed.GetBit(code) != 0 {
				grouped[offsets[code]] = buffer[index]
				offsets[code]++
			}
		}
	}
	return grouped
}

// encodeHistogram takes ascending codes of numbers, at least one.
func encodeHistogram(writer *wire.Writer, codes []uint32, numbers []int64) (entryCount int) {
	writer.PutUint(uint64(numbers[codes[len(codes)-1]]))
	for end := len(codes); end > 0; entryCount++ {
		start := end - 1
		for start > 0 && codes[start-1] == codes[start] {
			start--
		}
		writer.PutCount(end - start)
		writer.PutUint(uint64(numbers[codes[start]] - numbers[codes[max(start-1, 0)]]))
		end = start
	}
	return entryCount
}
