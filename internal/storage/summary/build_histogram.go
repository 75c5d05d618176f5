package summary

import (
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

const (
	maxHistograms = 3
	// A page has at most histogramPageValues distinct values, and 1/minHistogramPages of the
	// period's records unless one value has more. The page index is then a fine sample by itself.
	histogramPageValues = 2048
	minHistogramPages   = 256
	// minHistogramPageRecords keeps a small period from having many tiny pages.
	minHistogramPageRecords = 1024
)

// valueCounts is ascending values with their counts, as varints: (gap | count)...
type valueCounts struct {
	encoded wire.Writer
	last    int64
}

func (c *valueCounts) appendValue(number int64, count uint64) {
	c.encoded.PutUint(uint64(number - c.last))
	c.encoded.PutUint(count)
	c.last = number
}

// merge returns c with counts[i] more of each of the ascending numbers[i].
func (c *valueCounts) merge(numbers []int64, counts []uint32) (merged valueCounts) {
	merged.encoded.Buffer = make([]byte, 0, len(c.encoded.Buffer)+len(c.encoded.Buffer)/4)
	code, number := 0, int64(0)
	for reader := wire.NewReader(c.encoded.Buffer); reader.HasMore(); {
		number += int64(reader.ReadUint())
		count := reader.ReadUint()
		for ; code < len(counts) && numbers[code] <= number; code++ {
			if numbers[code] == number {
				count += uint64(counts[code])
			} else if counts[code] > 0 {
				merged.appendValue(numbers[code], uint64(counts[code]))
			}
		}
		merged.appendValue(number, count)
	}
	for ; code < len(counts); code++ {
		if counts[code] > 0 {
			merged.appendValue(numbers[code], uint64(counts[code]))
		}
	}
	return merged
}

// writeHistograms writes those that fit the limit. Segments answer for a column whose values rarely repeat.
func (b *builder) writeHistograms() error {
	// A merge holds two copies, and the new one grows.
	const copyCount = 3
	remainingBytes := min(int(b.options.HistogramBytesPerRecord*float64(b.RecordCount)), int(b.tableBytes/copyCount))
	columns := b.listMeasurementColumns()
	for _, column := range columns[:min(len(columns), maxHistograms)] {
		histograms, byteCount := make([]valueCounts, len(b.Periods)), 0
		for index := 0; index < len(b.segments) && byteCount <= remainingBytes; index++ {
			var err error
			if byteCount, err = b.addToHistograms(histograms, b.segments[index], column.GetID()); err != nil {
				return err
			}
		}
		if byteCount > remainingBytes {
			continue
		}
		for periodIndex := range histograms {
			if err := b.writeHistogram(periodIndex, &histograms[periodIndex]); err != nil {
				return err
			}
		}
		b.HistogramColumns, remainingBytes = append(b.HistogramColumns, column.GetID()), remainingBytes-byteCount
	}
	return nil
}

// addToHistograms adds the values of one segment to those of their periods, and returns the size of all.
func (b *builder) addToHistograms(histograms []valueCounts, source *segment.Segment, id schema.ColumnID) (byteCount int, err error) {
	column, codesByPeriod := &codeReader{Column: source.GetColumn(id)}, make([][]uint32, len(b.Periods))
	err = b.scanPages(source, column, func(rows *rowReader, _ int) {
		for row, code := range column.codes {
			codes := &codesByPeriod[rows.getSlot(row).getPeriodIndex()]
			*codes = append(*codes, code)
		}
	})
	numbers, counts := column.LoadNumbers(), make([]uint32, column.DistinctCount+1)
	for periodIndex, codes := range codesByPeriod {
		if len(codes) > 0 && err == nil {
			clear(counts)
			for _, code := range codes {
				counts[code]++
			}
			histograms[periodIndex], err = histograms[periodIndex].merge(numbers, counts[:column.DistinctCount]), cpu.Yield(b.ctx)
		}
		byteCount += len(histograms[periodIndex].encoded.Buffer)
	}
	return byteCount, err
}

// writeHistogram writes the next element of HistogramColumns for one period.
func (b *builder) writeHistogram(periodIndex int, histogram *valueCounts) error {
	section := b.output.AddSection(newTag(histogramValuesSection, periodIndex, len(b.HistogramColumns)))
	maxPageRecords := max(b.Periods[periodIndex].RecordCount/minHistogramPages, minHistogramPageRecords)
	var pages []HistogramPage
	var values []RankedValue
	var next RankedValue
	startRank := uint64(0)
	flushPage := func() {
		last := values[len(values)-1]
		page := HistogramPage{First: values[0].Value, Last: last.Value, StartRank: startRank, EndRank: last.EndRank}
		section.AddPage(compressPage(encodeHistogramPage(page, values)))
		pages, values, startRank = append(pages, page), values[:0], last.EndRank
	}
	for reader := wire.NewReader(histogram.encoded.Buffer); reader.HasMore(); {
		next.Value += int64(reader.ReadUint())
		next.EndRank += reader.ReadUint()
		if len(values) == histogramPageValues || len(values) > 0 && next.EndRank-startRank > maxPageRecords {
			flushPage()
			if err := cpu.Yield(b.ctx); err != nil {
				return err
			}
		}
		values = append(values, next)
	}
	if len(values) > 0 {
		flushPage()
	}
	section.Flush()
	b.output.WriteSection(newTag(histogramIndexSection, periodIndex, len(b.HistogramColumns)), compressPage(encodeHistogramIndex(pages)))
	return nil
}
