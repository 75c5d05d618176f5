package workload

import (
	"math/rand/v2"
	"slices"
)

const (
	daysPerMonth = 31
	// maxWindowDays is the longest window that starts at an arbitrary second.
	maxWindowDays = 30
	// maxFlatRecordsPerShard gives each worker of a small cluster the flat selection that it has among 1,000.
	maxFlatRecordsPerShard = maxFlatRecords / 1000
	maxConditionCount      = 3
)

// zoneOffsets holds the UTC offsets in January of Los Angeles, Chicago, New York, São Paulo, London, Berlin, Kolkata, Singapore, Tokyo and Sydney.
var zoneOffsets = []int64{-8 * Hour, -6 * Hour, -5 * Hour, -3 * Hour, 0, Hour, 5*Hour + 30*Minute, 8 * Hour, 9 * Hour, 11 * Hour}

// The draws in this file use the same random numbers whatever Dataset.MonthDays is, so that two
// runs with different values time the same queries and give the growth per day.

// DrawMonthQuery draws one query of the month mix, on a table with client columns. It has the classes of the production mix.
// 65% of the windows are up to a day long, 23% are 1 to 30 days, and 12% are a local month. Two thirds of the queries
// have a filter, and one in ten ranks the client address or takes a percentile of the latency.
func (d *Dataset) DrawMonthQuery(random *rand.Rand) Query {
	query, isFlat := drawProductionClass(random)
	if isFlat {
		return d.drawMonthFlatQuery(random)
	}
	switch percent := flatPercent + random.IntN(100-flatPercent); { // The flat queries are among the short windows.
	case percent < 65:
		query.Filter = d.drawStoredWindow(random, drawProductionLength(random))
	case percent < 88:
		query.Filter = d.drawStoredWindow(random, Day+int64(random.Float64()*float64(d.getLongWindowLength()-Day)))
	default:
		query.Filter = d.newLocalMonth(drawElement(random, zoneOffsets...))
	}
	if random.IntN(3) > 0 {
		query.Filter.Conditions = d.drawMonthConditions(random, query.isRanking(), query.Filter.IsLongerThanDay())
	}
	const searchPercent = 87 // The share of the rankings and percentiles.
	if random.IntN(searchPercent) < 10 {
		return query.withClientColumns()
	}
	return query
}

// DrawMonthProductionQuery draws one query of the production mix, with a window of 30 days unless its keys are flat.
func (d *Dataset) DrawMonthProductionQuery(random *rand.Rand) Query {
	query, isFlat := drawProductionClass(random)
	if isFlat {
		return d.drawMonthFlatQuery(random)
	}
	query.Filter = d.drawStoredWindow(random, d.getLongWindowLength())
	if random.IntN(3) > 0 {
		query.Filter.Conditions = d.drawProductionConditions(random, query.isRanking())
	}
	return query
}

func (d *Dataset) drawMonthFlatQuery(random *rand.Rand) Query {
	return d.drawFlatQuery(random, maxFlatRecordsPerShard*d.Spec.ShardCount, d.drawStoredWindow)
}

func (d *Dataset) getLongWindowLength() int64 { return int64(min(maxWindowDays, d.MonthDays)) * Day }

// drawStoredWindow returns a window of length microseconds, rounded down, that starts at any second of the stored days.
func (d *Dataset) drawStoredWindow(random *rand.Rand, length int64) Filter {
	start := StartTime + int64(random.Float64()*float64(d.GetEndTime()-StartTime-length))/Second*Second
	return Filter{StartTime: start, EndTime: start + length/Second*Second}
}

// newLocalMonth returns MonthDays from the first stored midnight of the zone with the given UTC offset.
// East of Greenwich that is 2 January, so that the window cuts a stored day at both ends in every zone but UTC.
func (d *Dataset) newLocalMonth(zoneOffset int64) Filter {
	start := StartTime + (Day-zoneOffset)%Day
	return Filter{StartTime: start, EndTime: start + int64(d.MonthDays)*Day}
}

// drawMonthConditions combines one to three conditions of the production mix. One filter in ten joins two of them by OR.
func (d *Dataset) drawMonthConditions(random *rand.Rand, isRanking, isLongWindow bool) (conditions []Condition) {
	hasDisjunction, conditionCount := random.IntN(10) == 0, 1+random.IntN(maxConditionCount)
	random = rand.New(rand.NewPCG(random.Uint64(), 0)) // The number of further draws depends on isLongWindow.
	var operands []Condition
	for hasDisjunction && conditions == nil {
		operands = slices.Concat(d.drawProductionConditions(random, isRanking), d.drawProductionConditions(random, isRanking))
		if len(operands) == 2 && operands[0].SQL != operands[1].SQL && (!isLongWindow || !isAcrossMeasures(operands[0], operands[1])) {
			conditions = []Condition{NewDisjunction(operands...)}
		}
	}
	for len(operands) < conditionCount {
		added := d.drawProductionConditions(random, isRanking)
		isRedundant := slices.ContainsFunc(added, func(condition Condition) bool { return slices.ContainsFunc(operands, condition.overlaps) })
		if !isRedundant && len(operands)+len(added) <= conditionCount {
			conditions, operands = append(conditions, added...), append(operands, added...)
		}
	}
	return conditions
}

// isAcrossMeasures reports whether the disjunction of a and b bounds the size on one side, and tests another column on the other.
// No sort order prunes that, so over more than a day it belongs to the unprunable queries and not to the month mix.
func isAcrossMeasures(a, b Condition) bool {
	return (a.Column == ValueColumn) != (b.Column == ValueColumn)
}

// overlaps reports whether c and other restrict the same attribute, so that their conjunction is usually redundant or empty.
func (c Condition) overlaps(other Condition) bool {
	fixesCustomer := func(c Condition) bool {
		return c.Column == CustomerColumn || c.Column == KeyColumn && c.Mask>>ownerShift != 0
	}
	return c.Column == other.Column || fixesCustomer(c) && fixesCustomer(other)
}

// withClientColumns returns q with client_ip in place of a ranked URL, and ttfb in place of a percentile's size.
func (q Query) withClientColumns() Query {
	switch aggregate := q.Aggregates[0]; {
	case q.Limit > 0:
		q.GroupBy = []GroupKey{{Column: ClientIPColumn}}
	case aggregate.Function == Mode:
		q.Aggregates = []Aggregate{NewMode(ClientIPColumn)}
	case aggregate.Function == Percentile:
		q.Aggregates = []Aggregate{NewPercentile(TTFBColumn, aggregate.Permille)}
	}
	return q
}
