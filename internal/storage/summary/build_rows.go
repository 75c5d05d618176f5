package summary

import (
	"iter"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// estimateReaderMemory returns the size of what a pass decodes of one segment: hashes, numbers and time slots per code, or lists of codes.
func estimateReaderMemory(segments []*segment.Segment) (maxBytes int64) {
	const bytesPerRow = 16
	for _, each := range segments {
		maxBytes = max(maxBytes, bytesPerRow*int64(each.CountRows()))
	}
	return maxBytes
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

// codeReader holds the codes of one page of a column's rows.
type codeReader struct {
	*segment.Column
	codes []uint32
}

func (r *codeReader) loadPage(pageIndex int) { r.codes = r.Codes.AppendPage(r.codes[:0], pageIndex) }

// rowReader gives access to one page of a segment's rows at a time.
type rowReader struct {
	times, clusters codeReader
	measures        []codeReader
	// slots, groups and numbers are indexed by the codes of those columns.
	slots   []timeSlot
	groups  []Group
	numbers [][]int64
	// rowSlots and rowNumbers are indexed by row. Filling them in tight loops lets the cache misses overlap.
	rowSlots   []timeSlot
	rowNumbers [maxMeasures][]int64
}

func gather[T any](buffer, byCode []T, codes []uint32) []T {
	buffer = slices.Grow(buffer[:0], len(codes))[:len(codes)]
	for row, code := range codes {
		buffer[row] = byCode[code]
	}
	return buffer
}

// scanPages calls visit with each page of the rows of source, after loading it into extra too, unless that is nil.
func (b *builder) scanPages(source *segment.Segment, extra *codeReader, visit func(rows *rowReader, rowCount int)) error {
	rows := &rowReader{times: codeReader{Column: source.GetColumn(b.TimeColumn)}, clusters: codeReader{Column: source.GetColumn(b.ClusterColumn)}}
	rows.slots = b.listTimeSlots(rows.times.Column)
	for cluster := range scanValues(rows.clusters.Column) {
		index, _ := slices.BinarySearchFunc(b.clusters, cluster, value.Compare)
		rows.groups = append(rows.groups, Group(min(index+1, len(b.clusters))))
	}
	for _, id := range b.Measures {
		column := source.GetColumn(id)
		rows.measures, rows.numbers = append(rows.measures, codeReader{Column: column}), append(rows.numbers, column.LoadNumbers())
	}
	for pageIndex := range source.CountPages() {
		if err := cpu.Yield(b.ctx); err != nil {
			return err
		}
		rows.times.loadPage(pageIndex)
		rows.clusters.loadPage(pageIndex)
		rows.rowSlots = gather(rows.rowSlots, rows.slots, rows.times.codes)
		for index := range rows.measures {
			rows.measures[index].loadPage(pageIndex)
			rows.rowNumbers[index] = gather(rows.rowNumbers[index], rows.numbers[index], rows.measures[index].codes)
		}
		if extra != nil {
			extra.loadPage(pageIndex)
		}
		visit(rows, len(rows.times.codes))
	}
	return nil
}

func (r *rowReader) getSlot(row int) timeSlot { return r.rowSlots[row] }

// getGroup returns the group of the row's cluster, or AllRecords if the summary has no other.
func (r *rowReader) getGroup(row int) Group { return r.groups[r.clusters.codes[row]] }

func (r *rowReader) addToTotals(totals Totals, row int) {
	totals[0]++
	for index := range r.measures {
		if r.measures[index].codes[row] != r.measures[index].GetNullCode() {
			totals[1+2*index]++
			totals[2+2*index] += r.rowNumbers[index][row]
		}
	}
}

// sumPositiveParts returns the sum of the positive values of metric in the rows [start, end).
func (r *rowReader) sumPositiveParts(metric Metric, start, end int) (sum uint64) {
	if metric == RecordMetric {
		return uint64(end - start)
	}
	for _, number := range r.rowNumbers[metric-1][start:end] {
		sum += uint64(max(number, 0))
	}
	return sum
}
