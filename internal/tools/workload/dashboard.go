package workload

import (
	"math/rand/v2"
	"slices"
)

// dashboardWindow is a time range that a dashboard offers, with the bucket width of its time series.
type dashboardWindow struct{ length, bucketWidth int64 }

var dashboardWindows = slices.Concat(
	slices.Repeat([]dashboardWindow{{30 * Minute, Minute}, {6 * Hour, 5 * Minute}, {7 * Day, Hour}}, 3),
	slices.Repeat([]dashboardWindow{{Day, 5 * Minute}}, 10),
	[]dashboardWindow{{30 * Day, 6 * Hour}})

// DrawDashboardPage draws the six queries of a page for one customer, who is drawn by traffic: totals, a time series, three
// rankings and a percentile. Their window starts 30 minutes to 30 days before now, and includes the records that are arriving.
func (d *Dataset) DrawDashboardPage(random *rand.Rand, now int64) []Query {
	window, totals := drawElement(random, dashboardWindows...), NewScalarQuery(RecordCount, TotalBytes)
	filter := Filter{StartTime: now - window.length, Conditions: []Condition{d.NewMembership(CustomerColumn, d.drawBusyCustomer(random))}}
	page := []Query{
		totals,
		totals.withGroups(GroupKey{Column: TimeColumn, BucketWidth: window.bucketWidth}),
		newTopCountQuery(KeyColumn, 10),
		NewTopKQuery(KeyColumn, 10, TotalBytes),
		newTopCountQuery(StatusColumn, 10),
		newPercentileQuery(ValueColumn, 950),
	}
	for index := range page {
		page[index].Filter = filter
	}
	return page
}
