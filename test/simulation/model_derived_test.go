package simulation

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// derivedQueries compute expressions in their scans, or return single records.
var derivedQueries = []*query{
	{"SELECT left(object, 5), sum(amount / 7) FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 4", func(records []record) [][]string {
		records = mapRecords(records, func(r record) record { return record{object: r.object[:min(5, len(r.object))], amount: r.amount / 7} })
		return rankObjects(records, 4, func(r record) int { return r.amount })
	}},
	{"SELECT mode(upper(object)), median(amount - batch), count(*) FROM events WHERE amount % 3 <> batch % 3", func(records []record) [][]string {
		records = slices.DeleteFunc(slices.Clone(records), func(r record) bool { return r.amount%3 == r.batch%3 })
		records = mapRecords(records, func(r record) record { return record{object: strings.ToUpper(r.object), amount: r.amount - r.batch} })
		return [][]string{{findMode(records), findMedian(records), strconv.Itoa(len(records))}}
	}},
	{"SELECT batch, object, amount FROM events WHERE object ~ '^[ab]$' ORDER BY amount % 1000 DESC, amount LIMIT 9", func(records []record) (rows [][]string) {
		records = slices.DeleteFunc(slices.Clone(records), func(r record) bool { return len(r.object) > 1 })
		slices.SortFunc(records, func(a, b record) int { return cmp.Or(b.amount%1000-a.amount%1000, a.amount-b.amount, a.batch-b.batch) })
		for _, r := range records[:min(9, len(records))] {
			rows = append(rows, []string{strconv.Itoa(r.batch), r.object, strconv.Itoa(r.amount)})
		}
		return rows
	}},
}

func mapRecords(records []record, convert func(record) record) (converted []record) {
	for _, r := range records {
		converted = append(converted, convert(r))
	}
	return converted
}
