package summary

import (
	"slices"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// Histogram is the exact distribution of the non-NULL values of one number column in one group and period.
// Values are physical int64s. The caller must not keep it beyond its current round.
type Histogram struct {
	// Pages is ascending. Its bounds are exact (value, rank) points, which often spare reading a page.
	Pages []HistogramPage

	summary   *Summary
	valuesTag pagefile.Tag
	// firstPage is the index of Pages[0] in its section.
	firstPage int
}

// HistogramPage describes the values with First <= value <= Last. Both bounds occur.
type HistogramPage struct {
	First, Last int64
	// StartRank is the number of smaller values, and EndRank that of the values up to Last.
	StartRank, EndRank uint64
}

// RankedValue is a value, and the number of values up to and including it.
type RankedValue struct {
	Value   int64
	EndRank uint64
}

// ReadHistogram reads the page index of a histogram. isFound is false if the summary has none for column and group.
func (s *Summary) ReadHistogram(column schema.ColumnID, group Group, periodIndex int) (_ Histogram, isFound bool, _ error) {
	variant := slices.Index(s.HistogramColumns, column)
	if variant < 0 {
		return Histogram{}, false, nil
	}
	indexTag := newTag(histogramIndexSection, periodIndex, variant)
	pageIndex, isFound := s.findGroupPage(indexTag, group)
	if !isFound {
		return Histogram{}, false, nil
	}
	histogram, err := readPage(s, indexTag, pageIndex, func(reader *wire.Reader) (Histogram, int) {
		firstPage := int(reader.ReadUint())
		pages, previous := make([]HistogramPage, reader.ReadCount()), HistogramPage{}
		for index := range pages {
			page := HistogramPage{First: previous.Last + int64(reader.ReadUint()), StartRank: previous.EndRank}
			page.Last, page.EndRank = page.First+int64(reader.ReadUint()), page.StartRank+reader.ReadUint()
			pages[index], previous = page, page
		}
		return Histogram{Pages: pages, firstPage: firstPage}, len(pages) * int(unsafe.Sizeof(previous))
	})
	histogram.summary, histogram.valuesTag = s, newTag(histogramValuesSection, periodIndex, variant)
	return histogram, true, err
}

// encodeHistogramIndex writes differences, which wrap around and so always fit a uint64.
func encodeHistogramIndex(firstPage int, pages []HistogramPage) []byte {
	var writer wire.Writer
	var previous HistogramPage
	writer.PutCount(firstPage)
	writer.PutCount(len(pages))
	for _, page := range pages {
		writer.PutUint(uint64(page.First - previous.Last))
		writer.PutUint(uint64(page.Last - page.First))
		writer.PutUint(page.EndRank - page.StartRank)
		previous = page
	}
	return writer.Buffer
}

// CountValues returns the number of values, duplicates included.
func (h *Histogram) CountValues() uint64 {
	if len(h.Pages) == 0 {
		return 0
	}
	return h.Pages[len(h.Pages)-1].EndRank
}

// ReadValues returns the distinct values of one page in ascending order.
func (h *Histogram) ReadValues(pageIndex int) ([]RankedValue, error) {
	page := h.Pages[pageIndex]
	return readPage(h.summary, h.valuesTag, h.firstPage+pageIndex, func(reader *wire.Reader) ([]RankedValue, int) {
		values, previous := make([]RankedValue, reader.ReadCount()), RankedValue{Value: page.First, EndRank: page.StartRank}
		for index := range values {
			previous.Value += int64(reader.ReadUint())
			values[index].Value = previous.Value
		}
		for index := range values {
			previous.EndRank += reader.ReadUint()
			values[index].EndRank = previous.EndRank
		}
		return values, len(values) * int(unsafe.Sizeof(previous))
	})
}

// encodeHistogramPage writes the gaps apart from the counts, which compresses better: size | gap... | count...
func encodeHistogramPage(page HistogramPage, values []RankedValue) []byte {
	var gaps, counts wire.Writer
	gaps.PutCount(len(values))
	previous := RankedValue{Value: page.First, EndRank: page.StartRank}
	for _, each := range values {
		gaps.PutUint(uint64(each.Value - previous.Value))
		counts.PutUint(each.EndRank - previous.EndRank)
		previous = each
	}
	return append(gaps.Buffer, counts.Buffer...)
}
