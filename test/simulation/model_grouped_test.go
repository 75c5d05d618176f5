package simulation

import (
	"maps"
	"slices"
	"strconv"
)

// groupedQueries search all groups in shared rounds, or use the keyed exchange. Their groups are the batches' remainders.
var groupedQueries = []*query{
	{"SELECT batch % 3, mode(object), median(amount) FROM events GROUP BY 1 ORDER BY 1", func(records []record) [][]string {
		return answerGroups(records, func(group []record) [][]string { return [][]string{{findMode(group), findMedian(group)}} })
	}},
	{"SELECT part, object, total FROM (SELECT batch % 3 AS part, object, sum(amount) AS total, " +
		"row_number() OVER (PARTITION BY batch % 3 ORDER BY sum(amount) DESC, object) AS position FROM events GROUP BY 1, 2) ranked " +
		"WHERE position <= 3 ORDER BY part, position", func(records []record) [][]string {
		return answerGroups(records, func(group []record) [][]string { return rankObjects(group, 3, func(r record) int { return r.amount }) })
	}},
	{"SELECT batch % 3, count(DISTINCT amount) FROM events GROUP BY 1 ORDER BY 1", func(records []record) [][]string {
		return answerGroups(records, func(group []record) [][]string {
			amounts := map[int]bool{}
			for _, r := range group {
				amounts[r.amount] = true
			}
			return [][]string{{strconv.Itoa(len(amounts))}}
		})
	}},
}

// answerGroups returns the rows that answer gives for each group, after the group's key.
func answerGroups(records []record, answer func([]record) [][]string) (rows [][]string) {
	groups := map[int][]record{}
	for _, r := range records {
		groups[r.batch%3] = append(groups[r.batch%3], r)
	}
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		for _, row := range answer(groups[key]) {
			rows = append(rows, append([]string{strconv.Itoa(key)}, row...))
		}
	}
	return rows
}
