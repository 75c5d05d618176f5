package summary

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

const (
	maxHistograms = 3
	// A page has at most histogramPageValues distinct values, and 1/minHistogramPages of the
	// histogram's values unless one value has more. The page index is then a fine sample by itself.
	histogramPageValues = 2048
	minHistogramPages   = 256
	// minHistogramPageRecords keeps a small histogram from having many tiny pages.
	minHistogramPageRecords = 1024
)

// valueCounts is ascending values with their counts, as varints: (gap | count)...
type valueCounts struct {
	encoded wire.Writer
	last    int64
	// valueCount is the sum of the counts.
	valueCount uint64
}

func (c *valueCounts) appendValue(number int64, count uint64) {
	c.encoded.PutUint(uint64(number - c.last))
	c.encoded.PutUint(count)
	c.last, c.valueCount = number, c.valueCount+count
}

// merge returns c with counts[code] more of numbers[code], for each of the ascending codes.
func (c *valueCounts) merge(codes, counts []uint32, numbers []int64) (merged valueCounts) {
	merged.encoded.Buffer = make([]byte, 0, len(c.encoded.Buffer)+len(c.encoded.Buffer)/4)
	number := int64(0)
	for reader := wire.NewReader(c.encoded.Buffer); reader.HasMore(); {
		number += int64(reader.ReadUint())
		count := reader.ReadUint()
		for ; len(codes) > 0 && numbers[codes[0]] <= number; codes = codes[1:] {
			if numbers[codes[0]] == number {
				count += uint64(counts[codes[0]])
			} else {
				merged.appendValue(numbers[codes[0]], uint64(counts[codes[0]]))
			}
		}
		merged.appendValue(number, count)
	}
	for _, code := range codes {
		merged.appendValue(numbers[code], uint64(counts[code]))
	}
	return merged
}

// histogramSet is the histograms of one column, by period and then by the index of their group in groups.
type histogramSet struct {
	column     schema.ColumnID
	groups     []Group
	histograms []valueCounts
	byteCount  int
}

// writeHistograms writes those that fit the limit. Segments answer for a column whose values rarely repeat.
func (b *builder) writeHistograms() error {
	// Buffers have spare capacity, and a merge holds two.
	const memoryFactor = 2
	remainingBytes := min(int(b.options.HistogramBytesPerRecord*float64(b.RecordCount)), int(b.tableBytes/memoryFactor))
	groups := []Group{AllRecords}
	for group := AllRecords + 1; int(group) < len(b.groupSizes); group++ {
		if b.isLarge(group) {
			groups = append(groups, group)
		}
	}
	columns := b.listMeasurementColumns()
	for columns = columns[:min(len(columns), maxHistograms)]; len(columns) > 0; {
		set := &histogramSet{column: columns[0].GetID(), groups: groups, histograms: make([]valueCounts, len(b.Periods)*len(groups))}
		for index := 0; index < len(b.segments) && set.byteCount <= remainingBytes; index++ {
			if err := b.addToHistograms(set, b.segments[index]); err != nil {
				return err
			}
		}
		if set.byteCount <= remainingBytes {
			if err := b.writeHistogramSet(set); err != nil {
				return err
			}
			remainingBytes -= set.byteCount
		} else if len(groups) > 1 {
			groups = groups[:1]
			continue // The column may still fit without its groups.
		}
		columns = columns[1:]
	}
	return nil
}

// addToHistograms adds the values of one segment.
func (b *builder) addToHistograms(set *histogramSet, source *segment.Segment) error {
	column, codeLists := &codeReader{Column: source.GetColumn(set.column)}, make([][]uint32, len(set.histograms))
	groupIndexes := make([]int, len(b.groupSizes))
	for index, group := range set.groups {
		groupIndexes[group] = index
	}
	err := b.scanPages(source, column, func(rows *rowReader, _ int) {
		for row, code := range column.codes {
			if code == column.GetNullCode() {
				continue
			}
			lists := codeLists[rows.getSlot(row).getPeriodIndex()*len(set.groups):]
			if lists[0] = append(lists[0], code); groupIndexes[rows.getGroup(row)] > 0 {
				index := groupIndexes[rows.getGroup(row)]
				lists[index] = append(lists[index], code)
			}
		}
	})
	numbers, counts := column.LoadNumbers(), make([]uint32, column.DistinctCount)
	for index := 0; index < len(codeLists) && err == nil; index++ {
		distinct, histogram := codeLists[index][:0], &set.histograms[index]
		for _, code := range codeLists[index] {
			if counts[code]++; counts[code] == 1 {
				distinct = append(distinct, code)
			}
		}
		slices.Sort(distinct)
		set.byteCount -= len(histogram.encoded.Buffer)
		*histogram = histogram.merge(distinct, counts, numbers)
		set.byteCount += len(histogram.encoded.Buffer)
		for _, code := range distinct {
			counts[code] = 0
		}
		err = cpu.Yield(b.ctx)
	}
	return err
}

// writeHistogramSet adds an element to HistogramColumns.
func (b *builder) writeHistogramSet(set *histogramSet) error {
	for periodIndex := range b.Periods {
		values := b.output.AddSection(newTag(histogramValuesSection, periodIndex, len(b.HistogramColumns)))
		indexes, pageCount := b.addGroupSection(newTag(histogramIndexSection, periodIndex, len(b.HistogramColumns))), 0
		for groupIndex, group := range set.groups {
			pages, err := b.writeHistogramPages(values, &set.histograms[periodIndex*len(set.groups)+groupIndex])
			if err != nil {
				return err
			}
			indexes.addPage(group, encodeHistogramIndex(pageCount, pages))
			pageCount += len(pages)
		}
		values.Flush()
		indexes.pages.Flush()
	}
	b.HistogramColumns = append(b.HistogramColumns, set.column)
	return nil
}

func (b *builder) writeHistogramPages(section *pagefile.SectionWriter, histogram *valueCounts) (pages []HistogramPage, _ error) {
	maxPageRecords := max(histogram.valueCount/minHistogramPages, minHistogramPageRecords)
	var values []RankedValue
	var next RankedValue
	startRank := uint64(0)
	flushPage := func() {
		last := values[len(values)-1]
		page := HistogramPage{First: values[0].Value, Last: last.Value, StartRank: startRank, EndRank: last.EndRank}
		section.AddPage(b.compressPage(encodeHistogramPage(page, values)))
		pages, values, startRank = append(pages, page), values[:0], last.EndRank
	}
	for reader := wire.NewReader(histogram.encoded.Buffer); reader.HasMore(); {
		next.Value += int64(reader.ReadUint())
		next.EndRank += reader.ReadUint()
		if len(values) == histogramPageValues || len(values) > 0 && next.EndRank-startRank > maxPageRecords {
			flushPage()
			if err := cpu.Yield(b.ctx); err != nil {
				return nil, err
			}
		}
		values = append(values, next)
	}
	if len(values) > 0 {
		flushPage()
	}
	return pages, nil
}
