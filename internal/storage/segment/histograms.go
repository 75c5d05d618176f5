package segment

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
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
type Histograms struct {
	pages, lightPages section
	// usesLightKeys is set by WithLightKeys.
	usesLightKeys bool
}

// OpenHistograms returns false if the column has no histograms of measure. It reads no page.
func (c *Column) OpenHistograms(measure *Column) (Histograms, bool) {
	// A computed column has a file of its own.
	if measure.segment.metadata != c.segment.metadata {
		return Histograms{}, false
	}
	open := func(kind sectionKind) section {
		return c.segment.openSection(newVariantTag(c.header.id, kind, uint32(measure.header.id)))
	}
	opened := Histograms{pages: open(histogramsSection), lightPages: open(lightHistogramsSection)}
	return opened, !opened.pages.isAbsent()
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

// loadLists returns disjoint lists of keys, and the largest weight of any other key.
func (h Histograms) loadLists(query MeasureQuery) (lists []*decodedHistograms, residual uint64) {
	hot := loadHistograms(h.pages)
	lists, residual = []*decodedHistograms{hot}, query.boundWeight(hot.maxOtherCount, hot.maxOtherSum)
	if !h.usesLightKeys {
		return lists, residual
	}
	if lightResidual := query.boundWeight(h.boundUnlistedCount(query.MinNumber), hot.maxOtherSum); lightResidual < residual {
		return append(lists, loadHistograms(h.lightPages)), lightResidual
	}
	return lists, residual
}

// ListHeaviestKeys returns a directory of about limit keys or fewer, in ascending order of code. Its Sums are the exact weights.
func (h Histograms) ListHeaviestKeys(query MeasureQuery, limit int) Directory {
	lists, residual := h.loadLists(query)
	largest, indexesByList := cutoff.New(limit), make([][]int, len(lists))
	for position, decoded := range lists {
		indexesByList[position] = decoded.listCandidates(query, residual, &largest)
	}
	keys := Directory{Residual: max(residual, largest.GetResidual())}
	for position, decoded := range lists {
		indexes := slices.DeleteFunc(indexesByList[position], func(index int) bool {
			return query.boundWeight(uint64(decoded.keys[index].rowCount), decoded.keys[index].sum) <= keys.Residual
		})
		keys = decoded.addWeights(keys, indexes, query)
	}
	return keys
}

// listCandidates returns the keys whose weights may exceed both residual and the residual of largest, to which it adds lower bounds of those weights.
func (d *decodedHistograms) listCandidates(query MeasureQuery, residual uint64, largest *cutoff.Cutoff) (indexes []int) {
	const chunkKeys = 512
	for start := 0; start < len(d.keys); start += chunkKeys {
		// Most keys fail this test, but unpredictably, so its loop has no branch that depends on them.
		var passed [chunkKeys]uint16
		chunk, passedCount := d.keys[start:min(start+chunkKeys, len(d.keys))], uint64(0)
		for offset := range chunk {
			_, isBelowMinimum := bits.Sub64(chunk[offset].maxNumber, query.MinNumber, 0)
			_, isAboveResidual := bits.Sub64(residual, query.selectWeight(uint64(chunk[offset].rowCount), chunk[offset].sum), 0)
			passed[passedCount%chunkKeys] = uint16(offset)
			passedCount += isAboveResidual &^ isBelowMinimum
		}
		// Most rows of a key have its largest number. They bound its weight from below, without the cache misses of a search.
		for _, offset := range passed[:passedCount] {
			indexes = append(indexes, start+int(offset))
			if key := &chunk[offset]; key.maxNumber <= query.MaxNumber {
				largest.AddWeight(query.selectWeight(uint64(key.maxNumberRowCount), uint64(key.maxNumberRowCount)*key.maxNumber))
			}
		}
		residual = max(residual, largest.GetResidual())
	}
	return indexes
}

// LookUpKeys returns those of the ascending codes that have a histogram, with their weights as Sums. Its Residual bounds the other codes.
func (h Histograms) LookUpKeys(query MeasureQuery, codes []uint32) Directory {
	lists, residual := h.loadLists(query)
	keys := Directory{Residual: residual}
	for _, decoded := range lists {
		indexes, index := make([]int, 0, len(codes)), 0
		for _, code := range codes {
			if index = decoded.seekCode(index, code); index < len(decoded.keys) && decoded.getDigest(index).GetCode() == code {
				indexes = append(indexes, index)
			}
		}
		keys = decoded.addWeights(keys, indexes, query)
	}
	return keys
}

// seekCode returns the first index from start on whose code is at least code. It doubles its steps, because seeks may be short or long.
func (d *decodedHistograms) seekCode(start int, code uint32) int {
	end := start + 1
	for end < len(d.digests) && d.getDigest(end-1).GetCode() < code {
		end += end - start
	}
	return start + sort.Search(min(end, len(d.digests))-start, func(offset int) bool { return d.getDigest(start+offset).GetCode() >= code })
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

func loadHistograms(stored section) *decodedHistograms {
	decoded, err := pagefile.ReadDecoded(stored.pages, stored.access, 0, func(page []byte) (*decodedHistograms, int, error) {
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

// addWeights returns the union of keys and the keys at the ascending indexes, which it lacks, in ascending order of code.
func (d *decodedHistograms) addWeights(keys Directory, indexes []int, query MeasureQuery) Directory {
	const prefetchDistance, prefetchedBytes = 8, 32
	capacity := len(keys.Digests) + len(indexes)
	union, next := Directory{Digests: make([]Digest, 0, capacity), Sums: make([]uint64, 0, capacity), Residual: keys.Residual}, 0
	for position, index := range indexes {
		if ahead := position + prefetchDistance; ahead < len(indexes) {
			prefetch.LoadBytes(d.entries, int(d.keys[indexes[ahead]].offset), prefetchedBytes)
		}
		digest, weight := d.getDigest(index), d.sumFrom(index, query, query.MinNumber)
		if d.keys[index].maxNumber > query.MaxNumber {
			weight -= d.sumFrom(index, query, query.MaxNumber+1)
		}
		for ; next < len(keys.Digests) && keys.Digests[next].GetCode() < digest.GetCode(); next++ {
			union.Digests, union.Sums = append(union.Digests, keys.Digests[next]), append(union.Sums, keys.Sums[next])
		}
		union.Digests, union.Sums = append(union.Digests, digest), append(union.Sums, weight)
	}
	union.Digests, union.Sums = append(union.Digests, keys.Digests[next:]...), append(union.Sums, keys.Sums[next:]...)
	return union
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
	hotCodes := slices.Concat(key.frequentCodes, key.heavyCodes)
	slices.Sort(hotCodes)
	hotCodes = slices.Compact(hotCodes)
	groups := groupMeasureCodes(key, measure, hotCodes)
	page := b.maybeEncodeHistograms(groups, func(uint32, []uint32) bool { return true })
	if page == nil {
		return
	}
	b.output.WriteSection(newVariantTag(key.id, histogramsSection, uint32(measure.id)), page)
	b.writeLightHistograms(groups)
}

// maybeEncodeHistograms returns the page of the keys that isSelected accepts, or nil if they have too many entries.
func (b *builder) maybeEncodeHistograms(groups measureGroups, isSelected func(code uint32, measureCodes []uint32) bool) []byte {
	var header, digests, histograms wire.Writer
	entryCount := 0
	for code, measureCodes := range groups.scanKeys() {
		if !isSelected(code, measureCodes) {
			continue
		}
		digests.Buffer = binary.LittleEndian.AppendUint64(digests.Buffer, uint64(NewDigest(groups.key.getHash(int(code)), code)))
		entryCount += encodeHistogram(&histograms, measureCodes, groups.measure.numbers)
		if entryCount > b.rowCount/minRowsPerHistogramEntry {
			return nil
		}
	}
	header.PutUint(uint64(groups.key.maxInfrequentCount))
	header.PutUint(groups.key.maxLightSum)
	header.PutCount(len(digests.Buffer) / 8)
	header.PutCount(entryCount)
	return slices.Concat(header.Buffer, digests.Buffer, histograms.Buffer)
}

// measureGroups has the measure's code in each row of the ascending keyCodes, ordered by key and then by that code.
type measureGroups struct {
	key, measure           *draftColumn
	keyCodes, measureCodes []uint32
}

// scanKeys yields each key that has a non-NULL measure, with the ascending codes of those.
func (g measureGroups) scanKeys() iter.Seq2[uint32, []uint32] {
	return func(yield func(uint32, []uint32) bool) {
		remaining := g.measureCodes
		for _, code := range g.keyCodes {
			rows := remaining[:g.key.counts[code]]
			remaining = remaining[len(rows):]
			// The code of NULL is the largest.
			for len(rows) > 0 && rows[len(rows)-1] == g.measure.distinctCount {
				rows = rows[:len(rows)-1]
			}
			if len(rows) > 0 && !yield(code, rows) {
				return
			}
		}
	}
}

func groupMeasureCodes(key, measure *draftColumn, keyCodes []uint32) measureGroups {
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
	for _, code := range keyCodes {
		slices.Sort(grouped[offsets[code]-key.counts[code] : offsets[code]])
	}
	return measureGroups{key, measure, keyCodes, grouped}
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
