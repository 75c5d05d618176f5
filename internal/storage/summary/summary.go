// Package summary condenses a sealed extent, which is about a day of one worker's records,
// so that a query over many days reads a few pages per day and opens no segment.
//
// A summary divides its records in two ways. A period is a range of times, usually one UTC day,
// so late records are apart from the others. A group is the records with one value of the cluster
// column, or all records. A summary holds:
//
//   - the count and the sums of each group per period, and per hour and 5 minutes where that is small;
//   - the heaviest keys of the large groups with their exact totals per period, and a bound on all other keys;
//   - for some of those groups, the hash prefixes that have a key;
//   - optionally, a filter of all keys;
//   - the count of every value of some number columns per period, for all records and the large groups.
//
// It depends on the extent's records only, so it stays valid when segments are merged or repaired.
package summary

import (
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// Version is the version of the summary format. A summary of another version is rebuilt, so none needs a migration.
const Version = 2

// Header says what a summary holds. A column ID is 0 if the extent has no such column.
type Header struct {
	RecordCount   uint64          `cbor:"1,keyasint"`
	TimeColumn    schema.ColumnID `cbor:"2,keyasint"`
	KeyColumn     schema.ColumnID `cbor:"3,keyasint"`
	ClusterColumn schema.ColumnID `cbor:"4,keyasint"`
	// Measures are the summed columns. No sum of their values overflows an int64.
	Measures []schema.ColumnID `cbor:"5,keyasint"`
	// HistogramColumns have a Histogram of AllRecords for each period. They may have those of large groups too.
	HistogramColumns []schema.ColumnID `cbor:"6,keyasint"`
	// Periods are disjoint and ascending, with that of NULL last. Each has a record.
	Periods       []Period `cbor:"7,keyasint"`
	IsTextKey     bool     `cbor:"8,keyasint"`
	IsTextCluster bool     `cbor:"9,keyasint"`
	// NonNegativeMeasures are Measures without a negative value.
	NonNegativeMeasures []schema.ColumnID `cbor:"10,keyasint"`
}

// TimeRange is the times with First <= time <= Last, or the time NULL.
type TimeRange struct {
	_           struct{} `cbor:",toarray"`
	First, Last int64
	IsNull      bool
}

// Period is the records in one range of times, whose bounds are those of the records.
type Period struct {
	_           struct{} `cbor:",toarray"`
	Times       TimeRange
	RecordCount uint64
	// FinestLevel is the finest level with totals of AllRecords, and FinestClusterLevel with those of the other groups.
	FinestLevel, FinestClusterLevel Level
}

// PeriodSet has bit i set if it contains Header.Periods[i].
type PeriodSet uint64

// Contains reports whether the set has the period with the given index.
func (s PeriodSet) Contains(periodIndex int) bool { return s>>periodIndex&1 != 0 }

// Group is AllRecords, or 1 plus an index in the result of ReadClusters.
type Group uint32

// AllRecords is the group that has every record.
const AllRecords Group = 0

// metadata is the only section that Open reads.
type metadata struct {
	Version int    `cbor:"1,keyasint"`
	Header  Header `cbor:"2,keyasint"`
	// FirstGroups holds, for each section that is ordered by group, the first group of each page.
	FirstGroups map[pagefile.Tag][]Group `cbor:"3,keyasint"`
}

// Summary is one reader's view of a summary file. It is safe for concurrent use.
type Summary struct {
	*Header
	firstGroups map[pagefile.Tag][]Group
	file        *pagefile.Reader
	access      *pagecache.Access
	// clusterLists has an element per metric.
	clusterLists []pagecache.Slot[*KeyList]
}

// Open reads the metadata of the summary in file. The result reads pages on behalf of access, which may be nil.
func Open(file *pagefile.Reader, access *pagecache.Access) (_ *Summary, costBytes int, _ error) {
	data, err := file.FindSection(newTag(metadataSection, 0, 0)).ReadAll(access)
	if err != nil {
		return nil, 0, err
	}
	var stored metadata
	if err := wire.Unmarshal(data, &stored); err != nil {
		return nil, 0, fmt.Errorf("metadata of summary: %w", err)
	}
	if stored.Version != Version {
		return nil, 0, fmt.Errorf("summary has format version %d, expected version %d", stored.Version, Version)
	}
	const sectionBytes, decodedSizeRatio = 160, 4
	costBytes = sectionBytes*len(file.ListTags()) + decodedSizeRatio*len(data)
	return &Summary{
		Header: &stored.Header, firstGroups: stored.FirstGroups, file: file, access: access,
		clusterLists: make([]pagecache.Slot[*KeyList], 1+len(stored.Header.Measures)),
	}, costBytes, nil
}

// WithAccess returns a view whose page reads belong to access.
func (s *Summary) WithAccess(access *pagecache.Access) *Summary {
	view := *s
	view.access = access
	return &view
}

// ReadClusters returns the values of the cluster column in ascending order, with NULL last.
func (s *Summary) ReadClusters() ([]value.Value, error) {
	if s.ClusterColumn == 0 {
		return nil, nil
	}
	return readPage(s, newTag(clustersSection, 0, 0), 0, func(reader *wire.Reader) (_ []value.Value, costBytes int) {
		const valueBytes = 24
		keys, clusters := value.Key(reader.ReadBytes()), make([]value.Value, reader.ReadCount())
		costBytes = len(keys) + valueBytes*len(clusters)
		for index := range clusters {
			if size := int(reader.ReadUint()) - 1; size >= 0 && size <= len(keys) {
				clusters[index], keys = value.New(keys[:size]), keys[size:]
			}
		}
		return clusters, costBytes
	})
}

// encodeClusters writes: all keys | count | (size of the key + 1, or 0 for NULL)...
func encodeClusters(clusters []value.Value) []byte {
	var keys []byte
	var writer, sizes wire.Writer
	sizes.PutCount(len(clusters))
	for _, cluster := range clusters {
		if keys = append(keys, cluster.Key...); cluster.Valid {
			sizes.PutCount(len(cluster.Key) + 1)
		} else {
			sizes.PutCount(0)
		}
	}
	writer.PutBytes(keys)
	return append(writer.Buffer, sizes.Buffer...)
}

// Metric is what a total adds up: RecordMetric, or 1 plus an index in Header.Measures.
type Metric int

// RecordMetric gives every record the value 1.
const RecordMetric Metric = 0

// FindMetric returns the metric that sums column, or that counts records if column is 0.
func (h *Header) FindMetric(column schema.ColumnID) (_ Metric, isFound bool) {
	metric := Metric(slices.Index(h.Measures, column) + 1)
	return metric, metric != RecordMetric || column == 0
}

// IsMonotonic reports whether the total of metric in some records is at least that in any subset of them.
func (h *Header) IsMonotonic(metric Metric) bool {
	return metric == RecordMetric || slices.Contains(h.NonNegativeMeasures, h.Measures[metric-1])
}
