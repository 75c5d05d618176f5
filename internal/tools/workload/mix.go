package workload

import (
	"math/rand/v2"
	"slices"
)

// analystQueries holds each query of the analyst mix in proportion to its frequency: 50% mode
// or top-k (k = 1, 10 and 100 as 2:2:1), 35% percentiles, and 15% sums and counts.
var analystQueries = slices.Concat(
	slices.Repeat([]Query{NewScalarQuery(NewMode(KeyColumn))}, 4),
	listTopKQueries(RecordCount, 10, 10, 10, 10, 100, 100),
	listPercentileQueries(500, 500, 500, 900, 950, 990, 999),
	[]Query{NewScalarQuery(TotalBytes), NewScalarQuery(TotalBytes), NewScalarQuery(RecordCount)},
)

func listTopKQueries(aggregate Aggregate, limits ...int) (queries []Query) {
	for _, k := range limits {
		queries = append(queries, NewTopKQuery(KeyColumn, k, aggregate))
	}
	return queries
}

func listPercentileQueries(permilles ...int) (queries []Query) {
	for _, permille := range permilles {
		queries = append(queries, NewScalarQuery(NewPercentile(ValueColumn, permille)))
	}
	return queries
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// drawBusyCustomer draws a customer in proportion to its traffic.
func (d *Dataset) drawBusyCustomer(random *rand.Rand) int64 {
	return int64(d.customerSampler.drawRank(random.Uint64()))
}

// drawSizeBound returns the condition that response_bytes is at least that of a random record.
func (d *Dataset) drawSizeBound(random *rand.Rand) Condition {
	var records Records
	shard, row := random.IntN(d.Spec.ShardCount), random.IntN(1<<30)
	d.FillRecords(&records, shard, row, row+1)
	return d.NewLowerBound(ValueColumn, records[ValueColumn][0])
}

// DrawAnalystQuery draws one query of the analyst mix.
func (d *Dataset) DrawAnalystQuery(random *rand.Rand) Query {
	query := drawElement(random, analystQueries...)
	query.Filter = d.DrawAnalystFilter(random)
	return query
}

// DrawAnalystFilter returns a filter that has a condition on a column other than ts with
// probability 1/2 and, independently, a window with probability 4/5.
func (d *Dataset) DrawAnalystFilter(random *rand.Rand) Filter {
	var filter Filter
	if random.IntN(5) > 0 {
		filter = d.drawWindow(random, Hour+random.Int64N(Day-Hour))
	}
	switch percent := random.IntN(100); {
	case percent < 30:
		filter.Conditions = []Condition{d.NewMembership(CustomerColumn, d.drawBusyCustomer(random))}
	case percent < 38:
		filter.Conditions = []Condition{d.NewMembership(CustomerColumn, d.drawBusyCustomer(random), d.drawBusyCustomer(random), d.drawBusyCustomer(random))}
	case percent < 44 && d.Spec.KeyType == URLKeys && d.Spec.Table == NarrowTable:
		section := random.IntN(SectionCount)
		filter.Conditions = []Condition{d.newKeyPattern(sectionPrefixes[section]+"%", SectionCount-1, int64(section))}
	case percent < 50:
		filter.Conditions = []Condition{d.drawSizeBound(random)}
	}
	return filter
}

// drawWindow returns a window of length microseconds, which is less than a day. One in three ends at the present, and so
// includes the records that are arriving.
func (d *Dataset) drawWindow(random *rand.Rand, length int64) Filter {
	if random.IntN(3) == 0 {
		return Filter{StartTime: d.GetEndTime() - length}
	}
	start := StartTime + random.Int64N(d.GetEndTime()-StartTime-length)
	return Filter{StartTime: start, EndTime: start + length}
}
