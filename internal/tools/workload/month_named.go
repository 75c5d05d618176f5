package workload

import "fmt"

const newYorkOffset = -5 * Hour

// setWindows gives each of queries the window of filter.
func setWindows(filter Filter, queries []NamedQuery) []NamedQuery {
	for index, query := range queries {
		queries[index].Query = query.withWindow(filter.StartTime-StartTime, filter.EndTime-StartTime)
	}
	return queries
}

// newLongWindow returns 30 days from an arbitrary second.
func (d *Dataset) newLongWindow() Filter {
	return Filter{StartTime: StartTime + arbitraryOffset, EndTime: StartTime + arbitraryOffset + d.getLongWindowLength()}
}

func newBillQuery(keys ...GroupKey) Query {
	return Query{GroupBy: append(keys, byFiveMinutes), Aggregates: []Aggregate{TotalBytes}, OuterPermille: 950}
}

// ListBillQueries returns the zero-filled p95 of 5-minute sums over a month in New York, for all customers and for a typical one.
func (d *Dataset) ListBillQueries() []NamedQuery {
	return setWindows(d.newLocalMonth(newYorkOffset), []NamedQuery{
		{"bill_all", newBillQuery(byCustomer)},
		{"bill_customer", newBillQuery().withConditions(d.NewMembership(CustomerColumn, TypicalCustomer))},
	})
}

// ListMonthCustomerQueries returns a mode, a top-3 and a p95 for every customer, over a month in New York.
func (d *Dataset) ListMonthCustomerQueries() (queries []NamedQuery) {
	for _, query := range d.ListGroupedQueries() {
		if query.GroupBy[0] == byCustomer {
			queries = append(queries, NamedQuery{"month_" + query.Name, query.Query})
		}
	}
	return setWindows(d.newLocalMonth(newYorkOffset), queries)
}

// ListUnprunableQueries returns queries over 30 days whose filters no sort order or bound of a block can exclude.
func (d *Dataset) ListUnprunableQueries() []NamedQuery {
	p95, isLarge := newPercentileQuery(ValueColumn, 950), d.NewLowerBound(ValueColumn, 1_000_000)
	isLargeOrFailed := NewDisjunction(isLarge, d.NewMembership(StatusColumn, 503))
	const divisor, remainder = 16, 3
	hasRemainder := Condition{
		SQL: fmt.Sprintf("response_bytes %% %d = %d", divisor, remainder), Column: ValueColumn, Mask: divisor - 1, Ranges: []CodeRange{{remainder, remainder}},
	}
	queries := []NamedQuery{
		{"unprunable_p95_or", p95.withConditions(isLargeOrFailed)},
		{"unprunable_top100_or", newTopCountQuery(KeyColumn, 100).withConditions(isLargeOrFailed)},
		{"unprunable_p95_suffix", p95.withConditions(d.newExtensionPattern(".mp4"))},
		// That percentile is the size of one popular object, which the loss of many records leaves unchanged. These totals would differ.
		{"unprunable_totals_suffix", NewScalarQuery(RecordCount, TotalBytes).withConditions(d.newExtensionPattern(".mp4"))},
		{"unprunable_sum_remainder", NewScalarQuery(TotalBytes).withConditions(hasRemainder)},
	}
	if d.HasClientColumns() {
		isLargeOrSlow := NewDisjunction(isLarge, d.NewLowerBound(TTFBColumn, 200*doubleScale))
		queries = append(queries, NamedQuery{"unprunable_p95_latency_or", p95.withConditions(isLargeOrSlow)})
	}
	return setWindows(d.newLongWindow(), queries)
}

// ListMonthClassQueries returns one query over 30 days for each class of the production mix that stresses another part of the layout.
func (d *Dataset) ListMonthClassQueries() []NamedQuery {
	top100, top1000 := newTopCountQuery(KeyColumn, 100), newTopCountQuery(KeyColumn, 1000)
	byBytes, p95 := NewTopKQuery(KeyColumn, 100, TotalBytes), newPercentileQuery(ValueColumn, 950)
	isTypical, isMiss := d.NewMembership(CustomerColumn, TypicalCustomer), d.NewMembership(CacheStatusColumn, cacheMiss)
	isLarge, isVideo := d.NewLowerBound(ValueColumn, 1_000_000), d.newDirectoryPattern("video")
	isSuccess := Condition{SQL: "status < 300", Column: StatusColumn, Mask: -1, Ranges: []CodeRange{{0, 299}}}
	queries := []NamedQuery{
		{"month_top100", top100},
		{"month_bytes100", byBytes},
		{"month_top1000", top1000},
		{"month_top100_small_customer", top100.withConditions(d.NewMembership(CustomerColumn, smallCustomer))},
		{"month_bytes100_customer", byBytes.withConditions(isTypical)},
		{"month_top1000_customer", top1000.withConditions(isTypical)},
		{"month_top100_status", top100.withConditions(d.NewMembership(StatusColumn, 404))},
		{"month_bytes100_cache_status", byBytes.withConditions(isMiss)},
		{"month_top100_size", top100.withConditions(isLarge)},
		{"month_bytes100_size", byBytes.withConditions(isLarge)},
		{"month_top100_infix", top100.withConditions(isVideo)},
		{"month_p95", p95},
		{"month_p95_cache_status", p95.withConditions(isMiss)},
		{"month_p95_infix", p95.withConditions(isVideo)},
		{"month_sum_prefix", NewScalarQuery(TotalBytes).withConditions(d.newPrefixPattern(TypicalCustomer, "video"))},
		{"month_invoice_status", NewScalarQuery(RecordCount, TotalBytes).withGroups(byCustomer).withConditions(isSuccess)},
		{"month_top100_flat", top100.withConditions(d.newDirectoryPattern(contentTypes[archiveContent].directory))},
	}
	if d.HasClientColumns() {
		queries = append(queries, NamedQuery{"month_top100_client", top100.withClientColumns()}, NamedQuery{"month_top1000_client", top1000.withClientColumns()})
	}
	return setWindows(d.newLongWindow(), queries)
}
