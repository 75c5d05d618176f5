package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// QueryKind selects one of the statements that readers send.
type QueryKind string

// The kinds of queries.
const (
	// ListBatches reveals which batches a snapshot holds, and how many records of each.
	ListBatches QueryKind = "batches"
	Summary     QueryKind = "summary"
	Mode        QueryKind = "mode"
	Percentile  QueryKind = "percentile"
	TopObjects  QueryKind = "top-objects"
	TopSums     QueryKind = "top-sums"
	// TopAmounts is top-k on near-uniform keys.
	TopAmounts QueryKind = "top-amounts"
)

// Query is one statement and its request options. Zero fields are unused.
type Query struct {
	Table    Table
	Kind     QueryKind
	Customer int32 `json:",omitempty"`
	// WindowStart <= ts < WindowEnd, in Unix time.
	WindowStart, WindowEnd int64  `json:",omitempty"`
	Limit, Percent         int    `json:",omitempty"`
	Method                 string `json:",omitempty"`
	NoCache                bool   `json:",omitempty"`
	// IsRestricted states that the condition on Customer is that of the request's token, and not part of the statement.
	IsRestricted bool `json:",omitempty"`
}

// FormatCustomerCondition returns the condition that selects the records of customer.
func FormatCustomerCondition(customer int32) string {
	return fmt.Sprintf("customer = '%s'", formatCustomer(int64(customer)))
}

// FormatSQL returns the statement.
func (q Query) FormatSQL() string {
	source := string(q.Table)
	keyword := "WHERE"
	if q.Customer != 0 && !q.IsRestricted {
		source += " WHERE " + FormatCustomerCondition(q.Customer)
		keyword = "AND"
	}
	if q.WindowEnd != 0 {
		source += fmt.Sprintf(" %s ts >= '%s' AND ts < '%s'", keyword, formatTime(q.WindowStart), formatTime(q.WindowEnd))
	}
	if format, isGrouped := groupedFormats[q.Kind]; isGrouped {
		return fmt.Sprintf(format, source, fmt.Sprintf("%.2f", float64(q.Percent)/100), q.Limit)
	}
	const topK = "SELECT %[1]s, %[2]s FROM %[3]s GROUP BY %[1]s ORDER BY %[2]s DESC, %[1]s LIMIT %[4]d"
	switch q.Kind {
	case ListBatches:
		return "SELECT batch, count(*) FROM " + source + " GROUP BY batch ORDER BY batch"
	case Summary:
		return "SELECT mode(object), median(amount), count(*), count(object) FROM " + source
	case Mode:
		return "SELECT mode() WITHIN GROUP (ORDER BY object) FROM " + source
	case Percentile:
		return fmt.Sprintf("SELECT percentile_disc(%.2f) WITHIN GROUP (ORDER BY amount) FROM %s", float64(q.Percent)/100, source)
	case TopObjects:
		return fmt.Sprintf(topK, "object", "count(*)", source, q.Limit)
	case TopSums:
		return fmt.Sprintf(topK, "object", "sum(amount)", source, q.Limit)
	case TopAmounts:
		return fmt.Sprintf(topK, "amount", "count(*)", source, q.Limit)
	}
	panic("unknown query kind " + q.Kind)
}

func (q Query) matchRecord(record Record) bool {
	return (q.Customer == 0 || record.Customer == q.Customer) &&
		(q.WindowEnd == 0 || q.WindowStart <= record.UnixTime && record.UnixTime < q.WindowEnd)
}

// computeAnswer is the single-machine computation of any query but ListBatches.
func (q Query) computeAnswer(batches [][]Record) [][]string {
	if groupedFormats[q.Kind] != "" {
		return q.computeGroupedAnswer(batches)
	}
	totals := map[int64]int64{}
	var amounts []int64
	for _, records := range batches {
		for _, record := range records {
			if !q.matchRecord(record) {
				continue
			}
			amounts = append(amounts, record.Amount)
			switch q.Kind {
			case TopSums:
				totals[int64(record.Object)] += record.Amount
			case TopAmounts:
				totals[record.Amount]++
			case Summary, Mode, TopObjects:
				totals[int64(record.Object)]++
			}
		}
	}
	switch q.Kind {
	case Summary:
		count := int64(len(amounts))
		objectCount := count - totals[nullObject]
		return [][]string{{findMode(totals), findPercentile(amounts, 50), formatInteger(count), formatInteger(objectCount)}}
	case Mode:
		return [][]string{{findMode(totals)}}
	case Percentile:
		return [][]string{{findPercentile(amounts, q.Percent)}}
	case TopAmounts:
		return listTopGroups(totals, q.Limit, formatInteger)
	default:
		return listTopGroups(totals, q.Limit, formatObject)
	}
}

// listTopGroups orders by total, descending, and then by key with NULL last.
func listTopGroups(totals map[int64]int64, limit int, formatKey func(int64) string) [][]string {
	getOrder := func(key int64) int64 {
		if key == nullObject {
			return math.MaxInt64
		}
		return key
	}
	type group struct{ key, total int64 }
	groups := make([]group, 0, len(totals))
	for key, total := range totals {
		groups = append(groups, group{key, total})
	}
	slices.SortFunc(groups, func(a, b group) int {
		return cmp.Or(cmp.Compare(b.total, a.total), cmp.Compare(getOrder(a.key), getOrder(b.key)))
	})
	var rows [][]string
	for _, group := range groups[:min(limit, len(groups))] {
		rows = append(rows, []string{formatKey(group.key), formatInteger(group.total)})
	}
	return rows
}

func findMode(counts map[int64]int64) string {
	for _, row := range listTopGroups(counts, 2, formatObject) {
		if row[0] != Null {
			return row[0]
		}
	}
	return Null
}

// findPercentile sorts amounts, and returns the one at rank max(1, ceil(percent * n / 100)).
func findPercentile(amounts []int64, percent int) string {
	if len(amounts) == 0 {
		return Null
	}
	slices.Sort(amounts)
	return formatInteger(amounts[max(1, (percent*len(amounts)+99)/100)-1])
}
