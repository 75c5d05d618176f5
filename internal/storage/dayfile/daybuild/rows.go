package daybuild

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// rowTranslator copies the rows of the segments to two unsorted tables with the codes of the day: all rows, and the outlying
// ones with their exact times. Every later pass reads those, and so needs no memory for the dictionaries of a segment.
type rowTranslator struct {
	*builder
	// sources has the time column first, if there is one. Each is one column of the tables, before their count.
	sources []*dayfile.Source
	// A source has codeMaps[i] if it is coded, and otherwise numbers[i]. Both are indexed by the segment's codes.
	codeMaps [][]uint32
	numbers  [][]int64
	// isLive has a bit for each batch of the spans.
	isLive  bitpack.Set
	writers [2]*projection.Writer

	// codes and batchIndexes hold one page of a segment, and values a piece of it that fits a page of a table.
	codes        [][]uint32
	batchIndexes []uint32
	values       []*intpack.Buffer
	selected     []*intpack.Buffer
}

// ensureRows adds the tables of rows at its first call.
func (b *builder) ensureRows() {
	if b.hasTranslatedRows {
		return
	}
	t := &rowTranslator{builder: b, sources: b.listRole(dayfile.TimeRole), isLive: make(bitpack.Set, bitpack.CountSetWords(int(b.BatchCount)))}
	for index := range b.Sources {
		if source := &b.Sources[index]; source.Role != dayfile.UnusedRole && source.Role != dayfile.TimeRole {
			t.sources = append(t.sources, source)
		}
	}
	for _, span := range b.Spans {
		for batch := span.Start; batch < span.End; batch++ {
			t.isLive.Add(uint32(batch))
		}
	}
	tables := [2]*table{{Projection: t.describeTable(dayfile.AllRows, shortSlotWidth)}, {Projection: t.describeTable(dayfile.OutlyingRows, 1)}}
	t.allocateBuffers()
	defer intpack.ReleaseBuffers(slices.Concat(t.values, t.selected)...)
	b.totals.sums = map[schema.ColumnID]int64{}
	file := b.writeScratchFile(func(output *pagefile.Writer) {
		for index, each := range tables {
			t.writers[index] = projection.NewWriter(output, index, b.getFormat(&each.Projection))
		}
		firstBatch := snapshot.Sequence(0)
		for index, each := range b.input.Segments {
			t.translateSegment(index, firstBatch)
			firstBatch += snapshot.Sequence(each.CountBatches())
			segment.RaiseReadError(output.Err())
		}
		for index, each := range tables {
			each.CellCount, each.ByteCount = t.writers[index].Finish()
		}
	})
	for index, each := range tables {
		each.file, each.reader = file, projection.NewReader(file.Reader, b.access, index, len(each.Columns))
	}
	b.removeScratchFile(b.codeMaps)
	b.tables, b.hasTranslatedRows, b.totals.outlierCount = append(b.tables, tables[:]...), true, int64(tables[1].CellCount)
}

func (t *rowTranslator) describeTable(rows dayfile.Rows, slotWidth int64) dayfile.Projection {
	var columns []dayfile.Column
	for _, source := range t.sources {
		columns = append(columns, getStoredColumn(source, slotWidth))
	}
	return dayfile.Projection{Name: "rows", Columns: append(columns, countColumn), Rows: rows}
}

// getStoredColumn returns the column that holds source in a table of rows.
func getStoredColumn(source *dayfile.Source, slotWidth int64) dayfile.Column {
	switch source.Role {
	case dayfile.TimeRole:
		return dayfile.Column{Kind: dayfile.TimeSlotKind, Source: source.ID, Width: slotWidth}
	case dayfile.MeasureRole:
		return dayfile.Column{Kind: dayfile.ValueKind, Source: source.ID}
	default:
		return dayfile.Column{Kind: dayfile.CodeKind, Source: source.ID}
	}
}

func (t *rowTranslator) allocateBuffers() {
	t.codeMaps, t.numbers, t.codes = make([][]uint32, len(t.sources)), make([][]int64, len(t.sources)), make([][]uint32, len(t.sources))
	for index, source := range t.sources {
		maxCount := 0
		for _, each := range t.input.Segments {
			maxCount = max(maxCount, each.GetColumn(source.ID).DistinctCount)
		}
		if source.Role.IsCoded() {
			t.codeMaps[index] = make([]uint32, maxCount+1)
		} else {
			t.numbers[index] = make([]int64, maxCount+1)
		}
	}
	t.values, t.selected = intpack.TakeBuffers(len(t.sources)+1), intpack.TakeBuffers(len(t.sources)+1)
	for index := range t.values[len(t.sources)] {
		t.values[len(t.sources)][index] = 1
	}
}

func (t *rowTranslator) loadDictionaries(segmentIndex int) {
	const numbersPerYield = 1 << 16
	for index, source := range t.sources {
		if source.Role.IsCoded() {
			t.codeMaps[index] = t.readCodeMap(t.codeMaps[index], source, segmentIndex)
			continue
		}
		column, numbers := t.input.Segments[segmentIndex].GetColumn(source.ID), t.numbers[index]
		for start := 0; start < column.DistinctCount; start += numbersPerYield {
			column.DecodeNumbers(start, numbers[start:min(start+numbersPerYield, column.DistinctCount)])
			t.yield()
		}
		numbers[column.DistinctCount] = t.GetNull(getStoredColumn(source, 1))
	}
}

// translateSegment makes one pass for each row span that the segment overlaps. That is one, unless it has changed since the plan.
func (t *rowTranslator) translateSegment(segmentIndex int, firstBatch snapshot.Sequence) {
	source := t.input.Segments[segmentIndex]
	endBatch := firstBatch + snapshot.Sequence(source.CountBatches())
	t.loadDictionaries(segmentIndex)
	for _, span := range t.RowSpans {
		start, end := max(span.Span.Start, firstBatch), min(span.Span.End, endBatch)
		if start >= end {
			continue
		}
		isWhole := start == firstBatch && end == endBatch && slices.ContainsFunc(t.Spans, func(live snapshot.Span) bool { return live.Start <= start && end <= live.End })
		for _, each := range t.sources {
			if each.HasSums && isWhole {
				t.totals.sums[each.ID] += int64(source.GetColumn(each.ID).Sum.Low)
			}
		}
		for pageIndex := range source.CountPages() {
			t.translatePage(source, pageIndex, firstBatch, span, isWhole)
		}
	}
}

func (t *rowTranslator) translatePage(source *segment.Segment, pageIndex int, firstBatch snapshot.Sequence, span dayfile.RowSpan, isWhole bool) {
	for index, each := range t.sources {
		t.codes[index] = source.GetColumn(each.ID).Codes.AppendPage(t.codes[index][:0], pageIndex)
	}
	if !isWhole {
		t.batchIndexes = source.AppendBatchIndexes(t.batchIndexes[:0], pageIndex)
	}
	for start := 0; start < len(t.codes[0]); start += intpack.MaxCount {
		count := min(len(t.codes[0])-start, intpack.MaxCount)
		t.gatherValues(start, count)
		var live intpack.Bitmap
		if live.SetFirst(count); !isWhole {
			for offset, batchIndex := range t.batchIndexes[start : start+count] {
				if batch := firstBatch + snapshot.Sequence(batchIndex); batch < span.Span.Start || batch >= span.Span.End || t.isLive.GetBit(uint32(batch)) == 0 {
					live[offset/64] &^= 1 << (offset % 64)
				}
			}
			t.addToSums(&live)
		}
		if t.sources[0].Role == dayfile.TimeRole {
			t.splitByTime(live, count, span)
		}
		t.appendSelected(t.writers[dayfile.AllRows], &live, count)
		t.yield()
	}
}

func (t *rowTranslator) gatherValues(start, count int) {
	for index, source := range t.sources {
		values, codes := t.values[index][:count], t.codes[index][start:start+count]
		if codeMap, numbers := t.codeMaps[index], t.numbers[index]; source.Role.IsCoded() {
			for offset, code := range codes {
				values[offset] = int64(codeMap[code])
			}
		} else {
			for offset, code := range codes {
				values[offset] = numbers[code]
			}
		}
	}
}

// addToSums is for some of the batches of a segment, whose sums the segment does not store.
func (t *rowTranslator) addToSums(live *intpack.Bitmap) {
	for index, source := range t.sources {
		if !source.HasSums {
			continue
		}
		sum := t.totals.sums[source.ID]
		for offset := range bitpack.Set(live[:]).ScanValues() {
			if number := t.values[index][offset]; number <= source.Max {
				sum += number
			}
		}
		t.totals.sums[source.ID] = sum
	}
}

// splitByTime appends the outlying ones of the live rows to their table, and then replaces all times with their slots.
func (t *rowTranslator) splitByTime(live intpack.Bitmap, count int, span dayfile.RowSpan) {
	source, times := t.sources[0], t.values[0]
	intpack.MatchRange(times, count, source.Min, source.Max, &live)
	if punctual := live; span.PunctualStart <= span.PunctualEnd {
		intpack.MatchRange(times, count, span.PunctualStart, span.PunctualEnd, &punctual)
		for index, word := range punctual {
			live[index] &^= word
		}
	}
	t.appendSelected(t.writers[dayfile.OutlyingRows], &live, count)
	nullSlot := t.GetNull(getStoredColumn(source, shortSlotWidth))
	for index, time := range times[:count] {
		if times[index] = dayfile.GetTimeSlot(time, shortSlotWidth); time > source.Max {
			times[index] = nullSlot
		}
	}
}

func (t *rowTranslator) appendSelected(writer *projection.Writer, selection *intpack.Bitmap, count int) {
	columns, isComplete := make([][]int64, len(t.values)), selection.Count() == count
	for index, values := range t.values {
		if columns[index] = values[:count]; !isComplete {
			columns[index] = t.selected[index][:intpack.Compress(selection, values, count, t.selected[index])]
		}
	}
	writer.Append(columns)
}
