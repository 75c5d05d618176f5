package workload

import "math/rand/v2"

// analystQueries holds each query of the analyst mix in proportion to its frequency: 50% mode
// or top-k (k = 1, 10 and 100 as 2:2:1), 35% percentiles, and 15% sums and counts.
var analystQueries = [20]Query{
	{Kind: Mode}, {Kind: Mode}, {Kind: Mode}, {Kind: Mode},
	{Kind: TopK, K: 10}, {Kind: TopK, K: 10}, {Kind: TopK, K: 10}, {Kind: TopK, K: 10},
	{Kind: TopK, K: 100}, {Kind: TopK, K: 100},
	{Kind: Percentile, Permille: 500}, {Kind: Percentile, Permille: 500}, {Kind: Percentile, Permille: 500},
	{Kind: Percentile, Permille: 900}, {Kind: Percentile, Permille: 950},
	{Kind: Percentile, Permille: 990}, {Kind: Percentile, Permille: 999},
	{Kind: Sum}, {Kind: Sum}, {Kind: Count},
}

// DrawAnalystQuery draws one query of the analyst mix.
func (d *Dataset) DrawAnalystQuery(random *rand.Rand) Query {
	query := analystQueries[random.IntN(len(analystQueries))]
	query.Filter = d.DrawAnalystFilter(random)
	return query
}

// DrawAnalystFilter returns a filter that has a condition on a column other than ts with
// probability 1/2 and, independently, a window with probability 4/5.
func (d *Dataset) DrawAnalystFilter(random *rand.Rand) Filter {
	var filter Filter
	if random.IntN(5) > 0 {
		filter = d.drawWindow(random)
	}
	// Busy customers are asked about more often, in proportion to their traffic.
	drawCustomer := func() uint16 { return uint16(d.customerSampler.drawRank(random.Uint64())) }
	switch percent := random.IntN(100); {
	case percent < 30:
		filter.Customers = []uint16{drawCustomer()}
	case percent < 38:
		filter.Customers = []uint16{drawCustomer(), drawCustomer(), drawCustomer()}
	case percent < 44 && d.Spec.KeyType == URLKeys:
		filter.Section = 1 + random.IntN(SectionCount)
	case percent < 50:
		var threshold [1]int64
		d.fillValues(threshold[:], random.IntN(d.Spec.ShardCount), random.IntN(1<<30))
		filter.MinValue = threshold[0]
	}
	return filter
}

// drawWindow returns a window of 1 to 24 hours. One in three ends at the present, and so
// includes the records that are arriving.
func (d *Dataset) drawWindow(random *rand.Rand) Filter {
	length := Hour + random.Int64N(Day-Hour)
	if random.IntN(3) == 0 {
		return Filter{StartTime: d.GetEndTime() - length}
	}
	start := StartTime + random.Int64N(d.GetEndTime()-StartTime-length)
	return Filter{StartTime: start, EndTime: start + length}
}
