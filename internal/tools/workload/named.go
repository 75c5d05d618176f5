package workload

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
)

const (
	// smallCustomer has about 0.02% of a request log's records, and rareCustomer 0.005%.
	smallCustomer, rareCustomer = 500, 2000
	// arbitraryOffset is a time of day at which no stored unit starts.
	arbitraryOffset = 14*Hour + 23*Minute + 17*Second
)

// NamedQuery is a fixed query of a benchmark.
type NamedQuery struct {
	Name string
	Query
}

var (
	byCustomer    = GroupKey{Column: CustomerColumn}
	byHour        = GroupKey{Column: TimeColumn, BucketWidth: Hour}
	byFiveMinutes = GroupKey{Column: TimeColumn, BucketWidth: 5 * Minute}
	// The offset is that of winter time, which lasts for the first 66 days of a dataset.
	byNewYorkDay = GroupKey{Column: TimeColumn, BucketWidth: Day, BucketOffset: 5 * Hour, Zone: "America/New_York"}
)

func (q Query) withConditions(conditions ...Condition) Query {
	q.Filter.Conditions = conditions
	return q
}

// withWindow takes times from StartTime.
func (q Query) withWindow(start, end int64) Query {
	q.Filter.StartTime, q.Filter.EndTime = StartTime+start, StartTime+end
	return q
}

func (q Query) withGroups(keys ...GroupKey) Query {
	q.GroupBy = keys
	return q
}

func newTopCountQuery(key schema.ColumnID, k int) Query { return NewTopKQuery(key, k, RecordCount) }

func newPercentileQuery(column schema.ColumnID, permille int) Query {
	return NewScalarQuery(NewPercentile(column, permille))
}

// ListGroupedQueries returns a mode, a top-3 and a percentile for every customer, and a percentile for every 5 minutes and for 8,640 time buckets.
func (d *Dataset) ListGroupedQueries() []NamedQuery {
	const bucketCount = 8640 // A month of 5 minutes, or a day of 10 seconds. Late records add earlier buckets.
	return []NamedQuery{
		{"customer_mode", NewScalarQuery(NewMode(KeyColumn)).withGroups(byCustomer)},
		{"customer_top3", newTopCountQuery(KeyColumn, 3).withGroups(byCustomer, GroupKey{Column: KeyColumn})},
		{"customer_p95", newPercentileQuery(ValueColumn, 950).withGroups(byCustomer)},
		{"five_minute_p95", newPercentileQuery(ValueColumn, 950).withGroups(byFiveMinutes)},
		{"many_buckets_p95", newPercentileQuery(ValueColumn, 950).withGroups(GroupKey{Column: TimeColumn, BucketWidth: (d.GetEndTime() - StartTime) / bucketCount})},
	}
}

// ListHistoryQueries returns what is asked of all days at once: for all customers, for a typical one, and the invoice.
func (d *Dataset) ListHistoryQueries() (queries []NamedQuery) {
	for _, query := range []NamedQuery{
		{"history_mode", NewScalarQuery(NewMode(KeyColumn))},
		{"history_top100", newTopCountQuery(KeyColumn, 100)},
		{"history_top100_by_bytes", NewTopKQuery(KeyColumn, 100, TotalBytes)},
		{"history_p95", newPercentileQuery(ValueColumn, 950)},
	} {
		query.Query = query.withWindow(0, d.GetEndTime()-StartTime)
		queries = append(queries, query, NamedQuery{query.Name + "_customer", query.withConditions(d.NewMembership(CustomerColumn, TypicalCustomer))})
	}
	invoice := NewScalarQuery(RecordCount, TotalBytes).withGroups(byCustomer).withWindow(0, d.GetEndTime()-StartTime)
	return append(queries, NamedQuery{"history_invoice", invoice})
}

// ListHistoryEdgeQueries returns ListHistoryQueries for what day summaries cover only in part: the days
// of another time zone, a window that starts at an arbitrary second and ends at the present, and a small customer.
func (d *Dataset) ListHistoryEdgeQueries() (queries []NamedQuery) {
	const zoneOffset = -newYorkOffset
	span := d.GetEndTime() - StartTime
	for _, query := range d.ListHistoryQueries() {
		queries = append(queries,
			NamedQuery{query.Name + "_zone", query.withWindow(zoneOffset, max(span-Day, Hour)+zoneOffset)},
			NamedQuery{query.Name + "_recent", query.withWindow(arbitraryOffset, span)})
		if len(query.Filter.Conditions) > 0 {
			queries = append(queries, NamedQuery{query.Name + "_small", query.withConditions(d.NewMembership(CustomerColumn, smallCustomer))})
		}
	}
	return queries
}

// ListWideQueries returns 46 queries on a WideTable, which cover what an analyst asks of one day.
func (d *Dataset) ListWideQueries() []NamedQuery {
	return slices.Concat(d.listWideRankings(), d.listWidePercentiles(), d.listWideGroupings())
}

func (d *Dataset) listWideRankings() []NamedQuery {
	top10URLs, top100URLs, top10Clients := newTopCountQuery(KeyColumn, 10), newTopCountQuery(KeyColumn, 100), newTopCountQuery(ClientIPColumn, 10)
	isMiss, isServerError := d.NewMembership(CacheStatusColumn, cacheMiss), d.NewLowerBound(StatusColumn, 500)
	isRare, isLarge := d.NewMembership(CustomerColumn, rareCustomer), d.NewMembership(CustomerColumn, TypicalCustomer)
	return []NamedQuery{
		{"mode_url", NewScalarQuery(NewMode(KeyColumn))},
		{"top10_url", top10URLs},
		{"top100_url", top100URLs},
		{"top1000_url", newTopCountQuery(KeyColumn, 1000)},
		{"top10_url_status200", top10URLs.withConditions(d.NewMembership(StatusColumn, 200))},
		{"top10_url_miss", top10URLs.withConditions(isMiss)},
		{"top10_url_countries", top10URLs.withConditions(d.NewMembership(CountryColumn, 1, 2, 6))},
		{"top10_url_over_1mb", top10URLs.withConditions(d.NewLowerBound(ValueColumn, 1_000_001))},
		{"top10_url_5xx", top10URLs.withConditions(isServerError)},
		{"top100_url_5xx", top100URLs.withConditions(isServerError)},
		{"top10_url_like_mp4", top10URLs.withConditions(d.newExtensionPattern(".mp4"))},
		{"top10_url_signed", top10URLs.withConditions(d.newSignaturePattern())},
		{"top10_url_5min", top10URLs.withWindow(12*Hour, 12*Hour+5*Minute)},
		{"top10_url_rare_customer", top10URLs.withConditions(isRare)},
		{"top100_url_rare_customer", top100URLs.withConditions(isRare)},
		{"top100_url_large_customer", top100URLs.withConditions(isLarge)},
		{"mode_client_ip", NewScalarQuery(NewMode(ClientIPColumn))},
		{"top100_client_ip", newTopCountQuery(ClientIPColumn, 100)},
		{"top1000_client_ip", newTopCountQuery(ClientIPColumn, 1000)},
		{"top10_client_ip_404", top10Clients.withConditions(d.NewMembership(StatusColumn, 404))},
		{"top10_client_ip_large_customer", top10Clients.withConditions(isLarge)},
		{"mode_user_agent", NewScalarQuery(NewMode(UserAgentColumn))},
		{"mode_request_id", NewScalarQuery(NewMode(RequestIDColumn))},
		{"top10_request_id_one_hour", newTopCountQuery(RequestIDColumn, 10).withWindow(12*Hour, 13*Hour)},
		{"billing_top100_url_by_bytes", NewTopKQuery(KeyColumn, 100, TotalBytes)},
		{"top100_url_by_bytes_miss", NewTopKQuery(KeyColumn, 100, TotalBytes).withConditions(isMiss)},
		{"top10_client_ip_by_bytes", NewTopKQuery(ClientIPColumn, 10, TotalBytes)},
		{"top10_url_extra_aggregates", NewTopKQuery(KeyColumn, 10,
			RecordCount, TotalBytes, Aggregate{Function: Max, Column: TTFBColumn}, NewPercentile(TTFBColumn, 500))},
	}
}

func (d *Dataset) listWidePercentiles() []NamedQuery {
	medianBytes, p95TTFB := newPercentileQuery(ValueColumn, 500), newPercentileQuery(TTFBColumn, 950)
	isAPI, isRare := d.newDirectoryPattern("api"), d.NewMembership(CustomerColumn, rareCustomer)
	return []NamedQuery{
		{"p50_p95_p99_bytes", NewScalarQuery(NewPercentile(ValueColumn, 500), NewPercentile(ValueColumn, 950), NewPercentile(ValueColumn, 990))},
		{"median_ttfb", newPercentileQuery(TTFBColumn, 500)},
		{"p99_ttfb_miss", newPercentileQuery(TTFBColumn, 990).withConditions(d.NewMembership(CacheStatusColumn, cacheMiss))},
		{"median_bytes_status200", medianBytes.withConditions(d.NewMembership(StatusColumn, 200))},
		{"median_bytes_rare_customer", medianBytes.withConditions(isRare)},
		{"p95_ttfb_like_api", p95TTFB.withConditions(isAPI)},
		{"p95_ttfb_like_api_customer", p95TTFB.withConditions(isAPI, isRare)},
		{"p95_ttfb_like_api_5min", p95TTFB.withConditions(isAPI).withWindow(12*Hour, 12*Hour+5*Minute)},
	}
}

func (d *Dataset) listWideGroupings() []NamedQuery {
	totals, bytes := NewScalarQuery(RecordCount, TotalBytes), NewScalarQuery(TotalBytes)
	billedRate := newBillQuery().withWindow(0, Day).withConditions(d.NewMembership(CustomerColumn, TypicalCustomer))
	return []NamedQuery{
		{"customer_count_sum", totals.withGroups(byCustomer)},
		{"customer_hour_sum", bytes.withGroups(byCustomer, byHour).withWindow(6*Hour, 18*Hour)},
		{"status_cache_count", NewScalarQuery(RecordCount).withGroups(GroupKey{Column: StatusColumn}, GroupKey{Column: CacheStatusColumn})},
		{"hourly_median_bytes", newPercentileQuery(ValueColumn, 500).withGroups(byHour)},
		{"five_minute_p95_ttfb", newPercentileQuery(TTFBColumn, 950).withGroups(byFiveMinutes)},
		{"country_mode_url", NewScalarQuery(NewMode(KeyColumn)).withGroups(GroupKey{Column: CountryColumn})},
		{"hourly_mode_client_ip", NewScalarQuery(NewMode(ClientIPColumn)).withGroups(byHour)},
		{"top500_customer_p95_ttfb", NewTopKQuery(CustomerColumn, 500, RecordCount, NewPercentile(TTFBColumn, 950))},
		{"billing_customer_day", totals.withGroups(byCustomer, byNewYorkDay).withWindow(-7*Day, 31*Day)},
		{"billing_p95_five_minute", billedRate},
	}
}
