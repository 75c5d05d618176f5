package summary

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Options limits the size of a summary. Each part gets a share of the record count, so a small
// extent has a small summary. No option affects an answer. See journal/day-summaries.md.
type Options struct {
	// MemoryBytes is what the build may allocate, apart from cached pages. See EstimateTableMemory and GetTableBytes.
	MemoryBytes int64
	// RecordsPerCluster is the least mean size of the groups. With smaller ones, there is only AllRecords.
	RecordsPerCluster int
	// RecordsPerCell limits the totals per hour and per 5 minutes of the groups.
	RecordsPerCell int
	// A group has lists of LongListKeys, and a histogram, if it has RecordsPerKey records per key. Smaller groups may have lists of ShortListKeys.
	// The first serve a top-100 and the second a mode. Lengths in between would cost space and serve neither.
	RecordsPerKey, ShortListKeys, LongListKeys int
	// HistogramBytesPerRecord limits all histograms together, before compression.
	HistogramBytesPerRecord float64
	// HasKeyFilter spares a top-k over many days most lookups of keys that only other workers have. Set it if the regions of a cluster
	// share few keys. It is off because it takes 1.5 bytes per distinct key, which exceeds the goal for storage. See journal/history-queries.md.
	HasKeyFilter bool
	// Columns, unless it is zero, replaces the choice from the data, which needs segments of some size.
	Columns Columns
}

// Columns names the columns of a summary. Time is a timestamp and Measure a bigint; each may be 0.
type Columns struct {
	Time, Key, Cluster, Measure schema.ColumnID
}

// DefaultOptions are the production Options, without MemoryBytes.
var DefaultOptions = Options{
	RecordsPerCluster: 32, RecordsPerCell: 32, RecordsPerKey: 80, ShortListKeys: 64, LongListKeys: 1024, HistogramBytesPerRecord: 0.75,
}

const (
	maxMeasures = 2
	// minMeasureValues excludes codes, such as a status, which nobody sums.
	minMeasureValues = 32
	// A further measure enlarges the lists and the totals by half, so it needs 1/measureValueRatio of the first's values.
	measureValueRatio = 8
)

// builder makes two passes over the segments, and decodes one at a time. The first computes the totals
// and the histograms, and chooses the keys to list. The second counts those keys exactly.
type builder struct {
	Header
	ctx     context.Context
	options Options
	output  *pagefile.Writer
	encoder *zstd.Encoder
	// segments holds those with a row. largest, which is one of them, chooses the columns.
	segments []*segment.Segment
	largest  *segment.Segment
	// tableBytes is the memory for each of the totals, the histograms and the keys. Only the last come near it, in the second pass.
	tableBytes int64

	clusters []value.Value
	// groupSizes holds the number of records of each group.
	groupSizes  []int
	firstGroups map[pagefile.Tag][]Group
	rows        segmentRows
}

// EstimateTableMemory returns the Options.MemoryBytes, beyond EstimateReaderMemory, with which memory limits no part of the summary.
func EstimateTableMemory(recordCount int64) int64 {
	// The lists of all records have a fixed maximum length, which extents of 10^6 records reach.
	const fixedBytes, tableBytesPerRecord, maxSmallBytes, smallBytesPerRecord = 4 << 20, 3, 16 << 20, 16
	return fixedBytes + tableBytesPerRecord*recordCount + min(smallBytesPerRecord*recordCount, maxSmallBytes)
}

// GetTableBytes returns what a build with the given Options.MemoryBytes allocates beyond readerBytes, the result of EstimateReaderMemory.
func GetTableBytes(memoryBytes, readerBytes int64) int64 {
	return max(memoryBytes-readerBytes, memoryBytes/2)
}

// Build writes the summary of all records of segments.
func Build(ctx context.Context, output *pagefile.Writer, segments []*segment.Segment, options Options) (err error) {
	defer segment.RecoverReadError(&err)
	b := &builder{ctx: ctx, options: options, output: output, firstGroups: map[pagefile.Tag][]Group{}}
	if b.encoder, err = newEncoder(); err != nil {
		return err
	}
	b.segments = slices.DeleteFunc(slices.Clone(segments), func(each *segment.Segment) bool { return each.CountRows() == 0 })
	b.tableBytes = GetTableBytes(options.MemoryBytes, EstimateReaderMemory(segments))
	for _, each := range b.segments {
		b.RecordCount += uint64(each.CountRows())
	}
	if b.RecordCount > 0 {
		b.chooseColumns()
		b.choosePeriods()
		b.collectClusters()
		if b.writeParts(); options.HasKeyFilter && b.KeyColumn != 0 {
			b.writeKeyFilter()
		}
	}
	output.WriteSection(newTag(metadataSection, 0, 0), wire.Marshal(metadata{Version: Version, Header: b.Header, FirstGroups: b.firstGroups}))
	return output.Err()
}

func (b *builder) writeParts() {
	totals, histograms, keys := b.newTotalsTable(), b.newHistogramTable(), b.newKeyTable()
	for _, source := range b.segments {
		b.loadRows(source, keys != nil)
		totals.addSegment()
		histograms.addSegment()
		if keys != nil {
			keys.sketchSegment()
		}
	}
	totals.writeSections()
	histograms.writeSections()
	if keys == nil {
		return
	}
	keys.chooseBuckets(totals)
	for _, source := range b.segments {
		if b.loadRows(source, true); !keys.countSegment() {
			return // Keys that are too long for the memory get no lists.
		}
	}
	keys.writeSections()
}

// chooseColumns follows the layout of the largest segment. A wrong guess only leaves the summary unused.
func (b *builder) chooseColumns() {
	b.largest = slices.MaxFunc(b.segments, func(x, y *segment.Segment) int { return cmp.Compare(x.CountRows(), y.CountRows()) })
	b.TimeColumn, b.KeyColumn, b.ClusterColumn = b.largest.GetTimeColumn(), b.largest.GetKeyColumn(), b.largest.GetClusterColumn()
	if given := b.options.Columns; given != (Columns{}) {
		b.TimeColumn, b.KeyColumn, b.ClusterColumn = given.Time, given.Key, given.Cluster
	}
	for _, each := range b.segments { // A column that was added later is absent from some.
		b.IsTextKey = b.IsTextKey || each.GetColumn(b.KeyColumn).IsText()
		b.IsTextCluster = b.IsTextCluster || each.GetColumn(b.ClusterColumn).IsText()
	}
	minValueCount := 0
	for _, column := range b.listMeasurementColumns() {
		if column.GetType() == value.Bigint && len(b.Measures) < maxMeasures && column.DistinctCount >= minValueCount && b.hasSmallSums(column.GetID()) {
			b.Measures, minValueCount = append(b.Measures, column.GetID()), column.DistinctCount/measureValueRatio
		}
	}
	b.NonNegativeMeasures = slices.DeleteFunc(slices.Clone(b.Measures), b.hasNegativeValues)
}

func (b *builder) hasNegativeValues(id schema.ColumnID) bool {
	return slices.ContainsFunc(b.segments, func(each *segment.Segment) bool {
		low, _ := each.GetColumn(id).GetNumberBounds()
		return low < 0
	})
}

// listMeasurementColumns returns the number columns that have many values and are not unique, those with the most values first.
func (b *builder) listMeasurementColumns() []*segment.Column {
	columns := slices.DeleteFunc(b.largest.ListColumns(), func(column *segment.Column) bool {
		if b.options.Columns != (Columns{}) {
			return column.GetID() != b.options.Columns.Measure || column.GetType() != value.Bigint
		}
		return column.GetType() != value.Bigint && column.GetType() != value.Double || column.GetID() == b.KeyColumn || column.GetID() == schema.LineHashColumn.ID ||
			column.GetID() == b.ClusterColumn || column.DistinctCount < minMeasureValues || column.GetMaxCount() == 1
	})
	slices.SortStableFunc(columns, func(x, y *segment.Column) int { return cmp.Compare(y.DistinctCount, x.DistinctCount) })
	return columns
}

// hasSmallSums reports whether every sum of a column's values fits an int64, with a margin for the rounding of this bound.
func (b *builder) hasSmallSums(id schema.ColumnID) bool {
	bound := 0.0
	for _, each := range b.segments {
		if column := each.GetColumn(id); column.DistinctCount > 0 {
			low, high := column.GetNumberBounds()
			bound += float64(each.CountRows()) * max(-float64(low), float64(high))
		}
	}
	return bound < math.MaxInt64/2
}

// collectClusters sets the groups from the dictionaries. It drops a cluster column with too many values.
func (b *builder) collectClusters() {
	// entryBytes covers a group's state in every pass.
	entryBytes := 256 + 8*len(b.newPeriodTotals())
	b.groupSizes = []int{AllRecords: int(b.RecordCount)}
	if b.ClusterColumn == 0 {
		return
	}
	sizes, memoryBytes := map[value.Value]int{}, int64(0)
	for _, each := range b.segments {
		for cluster, rowCount := range scanValues(each.GetColumn(b.ClusterColumn)) {
			if b.yield(); sizes[cluster] == 0 {
				memoryBytes += int64(entryBytes + len(cluster.Key))
			}
			sizes[cluster] += rowCount
			if len(sizes) > int(b.RecordCount)/b.options.RecordsPerCluster || memoryBytes > b.tableBytes {
				b.ClusterColumn = 0
				return
			}
		}
	}
	for cluster := range sizes {
		b.clusters = append(b.clusters, cluster)
	}
	slices.SortFunc(b.clusters, value.Compare)
	for _, cluster := range b.clusters {
		b.groupSizes = append(b.groupSizes, sizes[cluster])
	}
	b.output.WriteSection(newTag(clustersSection, 0, 0), b.compressPage(encodeClusters(b.clusters)))
}
