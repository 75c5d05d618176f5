package history

import (
	"maps"
	"slices"
)

// The kinds of queries that search all groups in shared rounds, or use the keyed exchange.
const (
	// CustomerSummaries is a mode and a percentile for each customer.
	CustomerSummaries QueryKind = "customer-summaries"
	// CustomerTopSums is the leading objects of each customer.
	CustomerTopSums QueryKind = "customer-top-sums"
	// DistinctObjects counts the objects of each customer.
	DistinctObjects QueryKind = "distinct-objects"
	// CountPercentile is a percentile of the objects' counts.
	CountPercentile QueryKind = "count-percentile"
	// BilledRates is a percentile of each customer's sums per time bucket. With the method "shuffle", the workers exchange series.
	BilledRates QueryKind = "billed-rates"
)

// billingSeconds is the length of the time buckets of BilledRates.
const billingSeconds = 10

// groupedFormats take the table with its WHERE clause, the fraction and the limit.
var groupedFormats = map[QueryKind]string{
	CustomerSummaries: "SELECT customer, mode(object), percentile_disc(%[2]s) WITHIN GROUP (ORDER BY amount) FROM %[1]s GROUP BY 1 ORDER BY 1",
	CustomerTopSums: "SELECT customer, object, total FROM (SELECT customer, object, sum(amount) AS total, " +
		"row_number() OVER (PARTITION BY customer ORDER BY sum(amount) DESC, object) AS position FROM %[1]s GROUP BY 1, 2) ranked " +
		"WHERE position <= %[3]d ORDER BY customer, position",
	DistinctObjects: "SELECT customer, count(DISTINCT object) FROM %[1]s GROUP BY 1 ORDER BY 1",
	CountPercentile: "SELECT percentile_disc(%[2]s) WITHIN GROUP (ORDER BY n) FROM (SELECT count(*) AS n FROM %[1]s GROUP BY object) counts",
	BilledRates: "SELECT customer, count(*), percentile_disc(%[2]s) WITHIN GROUP (ORDER BY total) FROM (SELECT customer, " +
		"date_bin('" + formatInteger(billingSeconds) + " seconds', ts, '1970-01-01'), sum(amount) AS total FROM %[1]s GROUP BY 1, 2) traffic GROUP BY 1 ORDER BY 1",
}

// customerTotals is the matching records of one customer.
type customerTotals struct {
	// counts and sums are by object, and bucketSums by time bucket.
	counts, sums, bucketSums map[int64]int64
	amounts                  []int64
}

// computeGroupedAnswer is computeAnswer for the kinds in groupedFormats.
func (q Query) computeGroupedAnswer(batches [][]Record) (rows [][]string) {
	customers, counts := map[int32]*customerTotals{}, map[int64]int64{}
	for _, records := range batches {
		for _, record := range records {
			if !q.matchRecord(record) {
				continue
			}
			if customers[record.Customer] == nil {
				customers[record.Customer] = &customerTotals{counts: map[int64]int64{}, sums: map[int64]int64{}, bucketSums: map[int64]int64{}}
			}
			totals, object := customers[record.Customer], int64(record.Object)
			counts[object]++
			totals.counts[object]++
			totals.sums[object] += record.Amount
			totals.bucketSums[record.UnixTime/billingSeconds] += record.Amount
			totals.amounts = append(totals.amounts, record.Amount)
		}
	}
	if q.Kind == CountPercentile {
		return [][]string{{findPercentile(slices.Collect(maps.Values(counts)), q.Percent)}}
	}
	for _, customer := range slices.Sorted(maps.Keys(customers)) {
		switch name, totals := formatCustomer(int64(customer)), customers[customer]; q.Kind {
		case CustomerSummaries:
			rows = append(rows, []string{name, findMode(totals.counts), findPercentile(totals.amounts, q.Percent)})
		case BilledRates:
			rows = append(rows, []string{name, formatInteger(int64(len(totals.bucketSums))), findPercentile(slices.Collect(maps.Values(totals.bucketSums)), q.Percent)})
		case DistinctObjects:
			delete(totals.counts, nullObject)
			rows = append(rows, []string{name, formatInteger(int64(len(totals.counts)))})
		default:
			for _, row := range listTopGroups(totals.sums, q.Limit, formatObject) {
				rows = append(rows, append([]string{name}, row...))
			}
		}
	}
	return rows
}
