package postgres

import "github.com/shardstat/shardstat/internal/query/plan/choice"

// planCase is a query that few generated ones resemble, with the overrides under which it once failed or takes a rare branch.
type planCase struct {
	text      string
	overrides map[choice.Point]int
}

const (
	feesByCustomer = "(SELECT customer, sum(fee) AS fee FROM fees GROUP BY 1) f"
	objectUsage    = "(SELECT customer, object, sum(bytes) AS bytes, count(DISTINCT id) AS ids FROM requests GROUP BY 1, 2) u"
	durations      = "make_interval(days => (id % 2)::int, hours => 24 * (id % 3)::int)"
)

var (
	largeGroupOverrides = map[choice.Point]int{choice.TooManyGroups: 1, choice.LargeGroups: 1, choice.LargeGroupRecords: 12}
	planCases           = []planCase{
		{"SELECT status, sum(fee), max(fee), count(DISTINCT id) FROM requests JOIN " + feesByCustomer + " USING (customer) GROUP BY 1", nil},
		{
			"SELECT account, sum(fee) FROM (SELECT customer, max(fee) AS fee FROM requests JOIN " + feesByCustomer + " USING (customer) GROUP BY 1) m " +
				"JOIN accounts USING (customer) GROUP BY 1", nil,
		},
		{"SELECT account, sum(bytes) FROM " + objectUsage + " JOIN accounts USING (customer) GROUP BY 1", map[choice.Point]int{choice.MergeJoinedGroupings: 1}},
		{"SELECT customer, sum(bytes), max(ids) FROM " + objectUsage + " GROUP BY 1", largeGroupOverrides},
		{"SELECT *, sum(bytes) OVER (PARTITION BY customer), rank() OVER (PARTITION BY customer ORDER BY ids) FROM " + objectUsage, largeGroupOverrides},
		{"SELECT customer, ids, object, fee FROM " + objectUsage + " JOIN fees USING (customer) ORDER BY 1, 2 DESC", map[choice.Point]int{choice.PageRows: 7}},
		{
			"SELECT fee, version FROM fees f WHERE EXISTS (SELECT 1 FROM requests r WHERE r.version::text = f.version::text)",
			map[choice.Point]int{choice.DistinctKeys: 1},
		},
		{"SELECT account, sum(bytes * price) FROM requests JOIN accounts USING (customer) GROUP BY 1", map[choice.Point]int{choice.LiftProduct: 1}},
		{"SELECT status, sum(bytes * rate) FROM requests JOIN tiers USING (status) GROUP BY 1", nil},
		{
			"SELECT low, count(DISTINCT id) FROM requests JOIN (SELECT * FROM tiers WHERE high IS NOT NULL) t ON bytes + 0.5 >= low AND bytes + 0.5 < high GROUP BY 1",
			map[choice.Point]int{choice.MissTest: 1},
		},
		{
			"SELECT status, extract(epoch FROM mode() WITHIN GROUP (ORDER BY " + durations + ")), percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes) FROM requests GROUP BY 1",
			map[choice.Point]int{choice.SeparateModes: 1},
		},
		{"SELECT object, count(*) FROM requests WHERE bytes < 100 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3", map[choice.Point]int{choice.CheaperSegments: 1}},
		{"SELECT status, sum(DISTINCT bytes), count(DISTINCT object) FROM requests GROUP BY 1", map[choice.Point]int{choice.SeparateSearches: 1}},
		{
			"SELECT customer, id, sum(bytes) FROM requests GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 100",
			map[choice.Point]int{choice.RankNullSums: 1},
		},
		{
			"SELECT * FROM (SELECT customer, id, sum(bytes), rank() OVER (PARTITION BY customer ORDER BY sum(bytes) DESC) AS r FROM requests GROUP BY 1, 2) s WHERE r <= 9",
			map[choice.Point]int{choice.VisitBytes: 1 << 10, choice.NodeBytes: 4 << 10},
		},
		{"SELECT status, sum(bytes), sum(sum(bytes)) OVER () FROM requests GROUP BY 1", map[choice.Point]int{choice.GrandTotal: 1}},
		{
			"SELECT ids, count(*) FROM " + objectUsage + " GROUP BY 1 HAVING count(*) > 1",
			map[choice.Point]int{choice.TooManyGroups: 1, choice.OuterSlices: 1},
		},
		{
			"SELECT hour, n FROM generate_series(timestamptz '2021-03-13 23:00Z', timestamptz '2021-03-14 04:00Z', interval '1 hour') h (hour) " +
				"LEFT JOIN (SELECT date_trunc('hour', ts) AS hour, count(*) AS n FROM requests GROUP BY 1) t USING (hour)",
			map[choice.Point]int{choice.JoinSeries: 1},
		},
	}
)

// listRuns returns the default plan, and the query and its export under the overrides of c.
func (c planCase) listRuns() []planRun {
	return []planRun{{}, {overrides: c.overrides}, {isExport: true, overrides: c.overrides}}
}
