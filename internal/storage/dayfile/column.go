package dayfile

import (
	"fmt"
	"math"

	"github.com/shardstat/shardstat/internal/base/logbucket"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// Kind is what a projection's column holds about its source. The numbers are part of the format.
type Kind uint8

// A projection is sorted by columns of these kinds. In those from CodeKind to TimeSlotKind, NULL is Manifest.GetNull, above all values.
const (
	// TierKind is the weight tier of the key, over all clusters.
	TierKind Kind = iota + 1
	// CodeKind is the index of the value in the dictionary.
	CodeKind
	// ZoneKind is the zone of the key. See File.ReadZoneStarts.
	ZoneKind
	// ValueKind is the physical int64 of a measure.
	ValueKind
	// BucketKind is Manifest.GetBucket of a measure.
	BucketKind
	// TimeSlotKind is the time divided by Column.Width, rounded down.
	TimeSlotKind
	// HashKind is the result of the zero keyhash.Hasher, or 0 for NULL. See also Projection.IsKeyIndex.
	HashKind
	// SoleClusterKind is the code of the cluster that all records of the key have, or else SeveralClusters. It is
	// also that for all keys of a tier whose cells the key alone locates.
	SoleClusterKind
	// HashPrefixKind is the HashKind of a key other than NULL, shifted right by Column.Shift.
	HashPrefixKind
)

// These kinds are aggregates over the records of a cell.
const (
	// CountKind is the number of records.
	CountKind Kind = iota + 32
	// ValueCountKind is the number of values that are not NULL. It accompanies each sum of a source that HasNulls.
	ValueCountKind
	SumKind
	// PositiveSumKind leaves out the negative values.
	PositiveSumKind
	// MinKind and MaxKind occur only beside the measure's bucket. In the bucket of NULL, they are the NULL of ValueKind.
	MinKind
	MaxKind
	// MaxCountKind and MaxSumKind are the largest count and the largest positive sum of one key of Projection.Ranked.
	MaxCountKind
	MaxSumKind
)

// SeveralClusters is a value of SoleClusterKind.
const SeveralClusters = -1

var kindNames = map[Kind]string{
	TierKind: "tier", CodeKind: "code", ZoneKind: "zone", ValueKind: "value", BucketKind: "bucket", TimeSlotKind: "time", HashKind: "hash",
	SoleClusterKind: "sole_cluster", CountKind: "count", ValueCountKind: "value_count", SumKind: "sum", PositiveSumKind: "positive_sum",
	MinKind: "min", MaxKind: "max", MaxCountKind: "max_count", MaxSumKind: "max_sum", HashPrefixKind: "hash_prefix",
}

// IsAggregate reports whether the kind is computed over the records of a cell.
func (k Kind) IsAggregate() bool { return k >= CountKind }

// Column is one column of a projection.
type Column struct {
	_      struct{} `cbor:",toarray"`
	Kind   Kind
	Source schema.ColumnID
	// Width is the length of a time slot in microseconds. With 1, the slot is the time.
	Width int64
	// Shift makes a bucket the union of 1<<Shift of the finest ones.
	Shift uint8
}

// String returns a text such as sum(4), where 4 is the ID of the source.
func (c Column) String() string {
	switch {
	case c.Source == 0:
		return kindNames[c.Kind]
	case c.Kind == TimeSlotKind:
		return fmt.Sprintf("time(%d)/%d", c.Source, c.Width)
	case c.Kind == BucketKind:
		return fmt.Sprintf("bucket(%d)>>%d", c.Source, c.Shift)
	}
	return fmt.Sprintf("%s(%d)", kindNames[c.Kind], c.Source)
}

// GetNull returns the value that stands for NULL in a column of a kind from CodeKind to TimeSlotKind. It is above all other
// values, unless the source has no NULL and contains math.MaxInt64. So check Source.HasNulls before comparing a cell with it.
func (m *Manifest) GetNull(column Column) int64 {
	source := m.FindSource(column.Source)
	last := source.Max
	switch column.Kind {
	case CodeKind:
		return int64(source.DistinctCount)
	case ZoneKind:
		return int64(source.ZoneCount)
	case BucketKind:
		last = m.GetBucket(column, last)
	case TimeSlotKind:
		last = GetTimeSlot(last, column.Width)
	default:
	}
	return min(last, math.MaxInt64-1) + 1
}

// GetTimeSlot returns the slot of a time, for slots of width microseconds.
func GetTimeSlot(time, width int64) int64 { return time/width + time%width>>63 }

// GetBucketGrid returns the grid of a column of BucketKind.
func (m *Manifest) GetBucketGrid(column Column) logbucket.Grid {
	return logbucket.Grid{IsDouble: m.FindSource(column.Source).Type == value.Double, Shift: column.Shift}
}

// GetBucket returns the bucket of a number in a column of BucketKind.
func (m *Manifest) GetBucket(column Column, number int64) int64 {
	return m.GetBucketGrid(column).GetBucket(number)
}

// GetBucketBounds returns the numbers of a bucket other than that of NULL.
func (m *Manifest) GetBucketBounds(column Column, bucket int64) projection.Range {
	return m.GetBucketGrid(column).GetBounds(bucket)
}
