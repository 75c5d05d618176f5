package summary

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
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

// histogramSet is the histograms of one column, by the index of their group in histogramTable.groups and then by period.
// It may lack the last of those groups.
type histogramSet struct {
	column     schema.ColumnID
	histograms [][]valueCounts
}

// truncate keeps the first groups that fit maxBytes, and returns their size.
func (s *histogramSet) truncate(maxBytes int) (byteCount int) {
	for index, periods := range s.histograms {
		groupBytes := 0
		for _, histogram := range periods {
			groupBytes += len(histogram.encoded)
		}
		if byteCount+groupBytes > maxBytes {
			s.histograms = slices.Delete(s.histograms, index, len(s.histograms))
			break
		}
		byteCount += groupBytes
	}
	return byteCount
}

// histogramTable collects the histograms that fit the limit. Segments answer for a column whose values rarely repeat.
type histogramTable struct {
	*builder
	// groups is AllRecords and the large groups, the largest first. groupIndexes is its inverse.
	groups       []Group
	groupIndexes map[Group]int
	sets         []*histogramSet

	// otherColumn holds a column that is not a measure.
	otherColumn numberRows
	// codesByPeriod has the codes of one group outside its largest period.
	codesByPeriod [][]uint32
	// counts is indexed by code, and countedCodes has those with a count. mergeCounts clears both.
	counts       []uint32
	countedCodes bitpack.Set
	merged       []byte
}

func (b *builder) newHistogramTable() *histogramTable {
	t := &histogramTable{builder: b, groupIndexes: map[Group]int{}, codesByPeriod: make([][]uint32, len(b.Periods))}
	for _, group := range b.listGroupsBySize() {
		if group == AllRecords || b.isLarge(group) {
			t.groupIndexes[group], t.groups = len(t.groups), append(t.groups, group)
		}
	}
	columns := b.listMeasurementColumns()
	for _, column := range columns[:min(len(columns), maxHistograms)] {
		set := &histogramSet{column: column.GetID()}
		for range t.groups {
			set.histograms = append(set.histograms, make([]valueCounts, len(b.Periods)))
		}
		t.sets = append(t.sets, set)
	}
	return t
}

// addSegment adds the loaded rows, and drops the histograms that exceed the limit.
func (t *histogramTable) addSegment() {
	// Buffers have spare capacity, and a merge holds two.
	const memoryFactor = 2
	remainingBytes := min(int(t.options.HistogramBytesPerRecord*float64(t.RecordCount)), int(t.tableBytes/memoryFactor))
	t.sets = slices.DeleteFunc(t.sets, func(set *histogramSet) bool {
		t.addToSet(set)
		remainingBytes -= set.truncate(remainingBytes)
		return len(set.histograms) == 0
	})
}

func (t *histogramTable) addToSet(set *histogramSet) {
	column := &t.otherColumn
	if index := slices.Index(t.Measures, set.column); index >= 0 {
		column = &t.rows.measures[index]
	} else {
		t.loadNumbers(column, t.rows.source.GetColumn(set.column))
	}
	t.counts, t.countedCodes = resize(t.counts, len(column.numbers)), resize(t.countedCodes, len(column.numbers)/64+1)
	for _, rows := range t.rows.groups {
		if index, isFound := t.groupIndexes[rows.group]; isFound && index < len(set.histograms) {
			t.addGroup(set.histograms[index], column, rows)
		}
	}
}

// addGroup counts the period of the middle row at once, since that usually has nearly all rows, and the others afterwards.
func (t *histogramTable) addGroup(histograms []valueCounts, column *numberRows, rows groupRows) {
	firstPeriod := t.rows.slots[(rows.start+rows.end)/2].getPeriodIndex()
	for start, end := range t.scanChunks(rows.start, rows.end) {
		slots := t.rows.slots[start:end]
		for row, code := range column.codes[start:end] {
			if periodIndex := slots[row].getPeriodIndex(); periodIndex == firstPeriod {
				t.countCode(code)
			} else {
				t.codesByPeriod[periodIndex] = append(t.codesByPeriod[periodIndex], code)
			}
		}
	}
	t.mergeCounts(&histograms[firstPeriod], column)
	for periodIndex, codes := range t.codesByPeriod {
		for start, end := range t.scanChunks(0, len(codes)) {
			for _, code := range codes[start:end] {
				t.countCode(code)
			}
		}
		if t.codesByPeriod[periodIndex] = nil; len(codes) > 0 {
			t.mergeCounts(&histograms[periodIndex], column)
		}
	}
}

func (t *histogramTable) countCode(code uint32) {
	t.counts[code]++
	t.countedCodes.Add(code)
}

// mergeCounts moves the counts of the non-NULL codes to histogram.
func (t *histogramTable) mergeCounts(histogram *valueCounts, column *numberRows) {
	const chunkWords = 32
	merger := countMerger{old: histogram.encoded, merged: t.merged[:0]}
	var numbers [64 * chunkWords]int64
	var counts [64 * chunkWords]uint32
	for firstWord := 0; firstWord < len(t.countedCodes); firstWord += chunkWords {
		// Gathering in a loop of its own lets the cache misses overlap.
		words, size := t.countedCodes[firstWord:min(firstWord+chunkWords, len(t.countedCodes))], 0
		for offset := range words.ScanValues() {
			code := 64*firstWord + offset
			if numbers[size], counts[size], t.counts[code] = column.numbers[code], t.counts[code], 0; code != int(column.getNullCode()) {
				size++
			}
		}
		for index, number := range numbers[:size] {
			merger.addValue(number, uint64(counts[index]))
			histogram.valueCount += uint64(counts[index])
		}
		if clear(words); size > 0 {
			t.yield()
		}
	}
	t.merged = merger.finish()
	histogram.encoded = append(histogram.encoded[:0], t.merged...)
}

// writeSections sets HistogramColumns.
func (t *histogramTable) writeSections() {
	for variant, set := range t.sets {
		for periodIndex := range t.Periods {
			values := t.output.AddSection(newTag(histogramValuesSection, periodIndex, variant))
			indexes, pageCount := t.addGroupSection(newTag(histogramIndexSection, periodIndex, variant)), 0
			for _, group := range slices.Sorted(slices.Values(t.groups[:len(set.histograms)])) {
				pages := t.writeHistogramPages(values, &set.histograms[t.groupIndexes[group]][periodIndex])
				indexes.addPage(group, encodeHistogramIndex(pageCount, pages))
				pageCount += len(pages)
			}
			values.Flush()
			indexes.pages.Flush()
		}
		t.HistogramColumns = append(t.HistogramColumns, set.column)
	}
}

func (b *builder) writeHistogramPages(section *pagefile.SectionWriter, histogram *valueCounts) (pages []HistogramPage) {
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
	for reader := wire.NewReader(histogram.encoded); reader.HasMore(); {
		next.Value += int64(reader.ReadUint())
		next.EndRank += reader.ReadUint()
		if len(values) == histogramPageValues || len(values) > 0 && next.EndRank-startRank > maxPageRecords {
			flushPage()
		}
		values = append(values, next)
	}
	if len(values) > 0 {
		flushPage()
	}
	return pages
}
