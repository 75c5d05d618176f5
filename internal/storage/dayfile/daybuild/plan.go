package daybuild

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// plan is the header of dayfile.PlanPart. It holds every decision that depends on the boundaries of the segments or
// on an option. A resumed build follows it, so its parts fit the earlier ones even if a repair has changed the segments.
type plan struct {
	// Manifest has no Projections and no Parts, and its Sources have no tiers.
	dayfile.Manifest `cbor:"1,keyasint"`
	// MainMeasure is 0, or the measure that the cells of keys hold.
	MainMeasure schema.ColumnID `cbor:"2,keyasint"`
	// A key's weight is its count, or its positive sum of MainMeasure divided by WeightUnit if that is more.
	WeightUnit int64 `cbor:"3,keyasint"`
	TierBits   int   `cbor:"4,keyasint"`
	// MaxProjectionBytes limits the size of all projections.
	MaxProjectionBytes int `cbor:"5,keyasint"`
	MinZoneKeys        int `cbor:"6,keyasint"`
	// Declared is the option of the table.
	Declared schema.ProjectionColumns `cbor:"7,keyasint"`
}

// firstFreePart follows the parts with fixed indexes.
const firstFreePart = dayfile.KeyDictionaryPart + 1

func countBatches(segments []*segment.Segment) (batchCount snapshot.Sequence) {
	for _, each := range segments {
		batchCount += snapshot.Sequence(each.CountBatches())
	}
	return batchCount
}

// isFor reports whether a build of input may follow the plan.
func (p *plan) isFor(input Input) bool {
	return p.BatchCount == countBatches(input.Segments) && slices.Equal(p.Spans, input.Spans)
}

// readProjectionColumns returns the table's option, as the newest segment that has one declares it.
func readProjectionColumns(segments []*segment.Segment) (declared schema.ProjectionColumns) {
	for _, each := range segments {
		declared = cmp.Or(each.ReadDeclaredLayout().Projections, declared)
	}
	return declared
}

// newPlan makes the decisions that need no merged dictionary. keyColumn is as in chooseRoles.
func newPlan(input Input, keyColumn schema.ColumnID, options Options) plan {
	p := plan{
		Manifest: dayfile.Manifest{BatchCount: countBatches(input.Segments), Spans: input.Spans},
		TierBits: cmp.Or(options.TierBits, chooseTierBits(input)), MinZoneKeys: options.MinZoneKeys,
		Declared: readProjectionColumns(input.Segments),
	}
	columns, nextPart := collectStatistics(input.Segments), firstFreePart
	newRoleChooser(columns, p.Declared).chooseRoles(input.Segments, keyColumn, options.Roles)
	for _, column := range columns {
		source := column.Source
		switch source.HasSums = source.HasSums && source.Role == dayfile.MeasureRole; source.Role {
		case dayfile.KeyRole:
			source.DictionaryPart = dayfile.KeyDictionaryPart
		case dayfile.IdentifierRole:
			source.DictionaryPart, nextPart = nextPart, nextPart+1
		default:
		}
		p.Sources = append(p.Sources, source)
	}
	if measures := slices.DeleteFunc(columns, func(column *columnStatistics) bool { return column.Role != dayfile.MeasureRole }); len(measures) > 0 {
		main := slices.MinFunc(measures, compareAsMeasures)
		if p.MainMeasure = main.ID; main.HasSums {
			// With twice the mean, the count decides the tier of a typical key, and the sum that of a large object.
			p.WeightUnit = max(int64(2*main.absoluteSum/float64(main.valueCount)), 1)
		}
	}
	p.describeSegments(input.Segments, options.DiskShare)
	return p
}

func (p *plan) describeSegments(segments []*segment.Segment, diskShare float64) {
	start := snapshot.Sequence(0)
	for _, each := range segments {
		span := dayfile.RowSpan{Span: snapshot.Span{Start: start, End: start + snapshot.Sequence(each.CountBatches())}, PunctualStart: math.MinInt64, PunctualEnd: math.MaxInt64}
		if source := p.FindRole(dayfile.TimeRole); source != nil {
			span.PunctualStart, span.PunctualEnd = findPunctualTimes(each.GetColumn(source.ID), each.CountRows())
		}
		for _, live := range p.Spans {
			if first, end := max(live.Start, start), min(live.End, span.Span.End); first < end {
				p.RecordCount += segment.Slice{Segment: each, StartBatch: int(first - start), EndBatch: int(end - start)}.CountRecords()
			}
		}
		p.RowSpans, start = append(p.RowSpans, span), span.Span.End
		p.MaxProjectionBytes += int(diskShare * float64(each.GetFileSize()))
	}
}

// findPunctualTimes widens the times of a segment's middle rows by a margin. At most one row in 32 is beyond each end.
// The range is empty if all times are NULL.
func findPunctualTimes(times *segment.Column, rowCount int) (start, end int64) {
	const tailDivisor = 32
	valueCount := rowCount - times.NullCount
	if valueCount == 0 {
		return math.MaxInt64, math.MinInt64
	}
	low, high := times.GetNumberBounds()
	first := times.GetNumber(uint32(times.FindCodeAtRank(valueCount / tailDivisor)))
	last := times.GetNumber(uint32(times.FindCodeAtRank(valueCount - 1 - valueCount/tailDivisor)))
	// The differences are unsigned, because those of extreme times overflow. Concurrent writers commit
	// whole batches out of order, which thins out both ends, so the margin is wider than an even rate would need.
	const marginDivisor = 12
	margin := uint64(last-first) / marginDivisor
	// An extent starts at midnight. If one row of the day before counted as punctual, a window of whole days would open the segment.
	sinceMidnight := uint64((first%calendar.Day + calendar.Day) % calendar.Day)
	return first - int64(min(margin, sinceMidnight, uint64(first-low))), last + int64(min(margin, uint64(high-last)))
}

// listRole returns the columns with any of roles, in ascending order of ID.
func (p *plan) listRole(roles ...dayfile.Role) (sources []*dayfile.Source) {
	for index := range p.Sources {
		if slices.Contains(roles, p.Sources[index].Role) {
			sources = append(sources, &p.Sources[index])
		}
	}
	return sources
}

// chooseTierBits returns the finest spacing that leaves at most maxHeaviestKeys in tier 0. In a small extent, the k-th key of
// a ranking has only a few records, so the keys that occur once must be in a tier of their own.
func chooseTierBits(input Input) int {
	const maxHeaviestKeys = 1 << 16
	rowCount := 0
	for _, each := range input.Segments {
		rowCount += each.CountRows()
	}
	if rowCount <= maxHeaviestKeys<<(dayfile.TierCount-1) {
		return 1
	}
	return 2
}
