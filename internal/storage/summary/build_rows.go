package summary

import (
	"iter"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// chunkSize is the number of elements that a loop processes between two yields, in at most about 0.2 ms.
const chunkSize = 8192

// EstimateReaderMemory returns the size of the largest decoded segment of a build, with the tables that a pass indexes by its codes.
func EstimateReaderMemory(segments []*segment.Segment) (maxBytes int64) {
	const bytesPerRow, bytesPerKey = 18, 20
	for _, each := range segments {
		maxBytes = max(maxBytes, int64(bytesPerRow*each.CountRows()+bytesPerKey*each.GetColumn(each.GetKeyColumn()).DistinctCount))
	}
	return maxBytes
}

// yield lets queries run. It ends a canceled build in the way of a failed read.
func (b *builder) yield() { segment.RaiseReadError(cpu.Yield(b.ctx)) }

// scanChunks divides [start, end) into ranges of chunkSize, and yields the core before each.
func (b *builder) scanChunks(start, end int) iter.Seq2[int, int] {
	return func(visit func(start, end int) bool) {
		for ; start < end; start += chunkSize {
			if b.yield(); !visit(start, min(start+chunkSize, end)) {
				return
			}
		}
	}
}

// scanValues yields the value and the row count of each code that has a row, NULL included.
func scanValues(column *segment.Column) iter.Seq2[value.Value, int] {
	return func(yield func(value.Value, int) bool) {
		for code := range uint32(column.DistinctCount) {
			if !yield(value.New(column.GetKey(code)), column.CountRows(code)) {
				return
			}
		}
		if column.NullCount > 0 {
			yield(value.Value{}, column.NullCount)
		}
	}
}

// groupRows is the rows of a segmentRows with start <= row < end, which are all that group has there.
type groupRows struct {
	group      Group
	start, end int
}

// numberRows is a decoded number column. The last element of numbers is 0, and its index is the code of NULL.
type numberRows struct {
	codes   []uint32
	numbers []int64
}

func (c *numberRows) getNullCode() uint32 { return uint32(len(c.numbers) - 1) }

// segmentRows is the decoded columns of one segment, sorted by group. Whatever the segment's
// order, a pass then works on one group at a time, whose tables fit the processor's cache.
// The next segment reuses its memory.
type segmentRows struct {
	source *segment.Segment
	// groups starts with AllRecords. The others are in the order of the codes of the cluster column.
	groups   []groupRows
	slots    []timeSlot
	measures [maxMeasures]numberRows
	keys     []uint32
	// digests has an element for each non-NULL code of keys.
	digests []segment.Digest
}

// resize returns length elements, which are zero or left in buffer by its earlier uses. The spare capacity serves a slightly longer slice later.
func resize[T any](buffer []T, length int) []T {
	if cap(buffer) < length {
		return make([]T, length, length+length/64)
	}
	return buffer[:length]
}

// loadRows replaces b.rows. It leaves the keys out unless hasKeys is set.
func (b *builder) loadRows(source *segment.Segment, hasKeys bool) {
	rows := &b.rows
	rows.source, rows.groups = source, append(rows.groups[:0], groupRows{end: source.CountRows()})
	if b.ClusterColumn != 0 {
		start := 0
		for cluster, rowCount := range scanValues(source.GetColumn(b.ClusterColumn)) {
			index, _ := slices.BinarySearchFunc(b.clusters, cluster, value.Compare)
			rows.groups, start = append(rows.groups, groupRows{Group(index + 1), start, start + rowCount}), start+rowCount
			b.yield()
		}
	}
	times := source.GetColumn(b.TimeColumn)
	rows.slots = loadColumn(b, rows.slots, times, b.newSlotTable(times).translateCodes)
	for index, id := range b.Measures {
		b.loadNumbers(&rows.measures[index], source.GetColumn(id))
	}
	if !hasKeys {
		return
	}
	keys := source.GetColumn(b.KeyColumn)
	rows.keys, rows.digests = loadColumn(b, rows.keys, keys, copyCodes), resize(rows.digests, keys.DistinctCount)[:0]
	reader := keys.NewDigestReader()
	for start, end := range b.scanChunks(0, keys.DistinctCount) {
		rows.digests = reader.AppendDigests(rows.digests, start, end)
	}
}

func (b *builder) loadNumbers(target *numberRows, column *segment.Column) {
	target.codes, target.numbers = loadColumn(b, target.codes, column, copyCodes), resize(target.numbers, column.DistinctCount+1)
	for start, end := range b.scanChunks(0, column.DistinctCount) {
		column.DecodeNumbers(start, target.numbers[start:end])
	}
	target.numbers[column.DistinctCount] = 0
}

func copyCodes(target, codes []uint32) { copy(target, codes) }

// loadColumn returns, in buffer, the result of translate for the rows of column, in the order of b.rows.groups.
func loadColumn[T any](b *builder, buffer []T, column *segment.Column, translate func(target []T, codes []uint32)) []T {
	source := b.rows.source
	buffer = resize(buffer, source.CountRows())
	// nextRows is indexed by the codes of the cluster column. Without one, every row has the code 0.
	var nextRows []int
	for _, rows := range b.rows.groups[min(1, len(b.rows.groups)-1):] {
		nextRows = append(nextRows, rows.start)
	}
	clusters := source.GetColumn(b.ClusterColumn)
	var codes, clusterCodes [bitpack.BlockSize]uint32
	var translated [bitpack.BlockSize]T
	for pageIndex := range source.CountPages() {
		b.yield()
		page, clusterPage := column.Codes.ReadPage(pageIndex), clusters.Codes.ReadPage(pageIndex)
		for block, bounds := range clusterPage.Blocks {
			size := min(len(buffer)-pageIndex*segment.PageValues-block*bitpack.BlockSize, bitpack.BlockSize)
			if page.Unpack(block, codes[:]); bounds.Min == bounds.Max {
				translate(buffer[nextRows[bounds.Min]:][:size], codes[:size])
				nextRows[bounds.Min] += size
				continue
			}
			translate(translated[:size], codes[:size])
			clusterPage.Unpack(block, clusterCodes[:])
			for index, code := range clusterCodes[:size] {
				buffer[nextRows[code]] = translated[index]
				nextRows[code]++
			}
		}
	}
	return buffer
}

// addRows adds each row in [start, end) to the Totals that starts at cells[offsets[slot]], where slot is the row's.
func (b *builder) addRows(cells []int64, offsets []uint32, start, end int) {
	slots := b.rows.slots[start:end]
	for _, slot := range slots {
		cells[offsets[slot]]++
	}
	for index := range b.Measures {
		measure, sums := &b.rows.measures[index], cells[1+2*index:]
		numbers, nullCode := measure.numbers, measure.getNullCode()
		for row, code := range measure.codes[start:end] {
			if offset := offsets[slots[row]]; code != nullCode {
				sums[offset]++
				sums[offset+1] += numbers[code]
			}
		}
	}
}
