package simulation

import (
	"maps"
	"slices"
	"strconv"
	"strings"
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
	{"SELECT batch % 3, median(object), median(amount - batch) FROM events GROUP BY 1 ORDER BY 1", func(records []record) [][]string {
		return answerGroups(records, func(group []record) [][]string {
			slices.SortFunc(group, func(a, b record) int { return strings.Compare(a.object, b.object) })
			differences := mapRecords(group, func(r record) record { return record{amount: r.amount - r.batch} })
			return [][]string{{group[(len(group)-1)/2].object, findMedian(differences)}}
		})
	}},
	{"SELECT DISTINCT ON (batch % 3) batch % 3, amount FROM events ORDER BY 1, amount DESC", func(records []record) [][]string {
		return answerGroups(records, func(group []record) [][]string {
			return [][]string{{strconv.Itoa(slices.MaxFunc(group, func(a, b record) int { return a.amount - b.amount }).amount)}}
		})
	}},
	{"SELECT object, count(*) FROM events GROUP BY 1 HAVING count(*) > 2 ORDER BY 2 DESC, 1", func(records []record) [][]string {
		return slices.DeleteFunc(rankObjects(records, len(records), func(record) int { return 1 }), func(row []string) bool { return row[1] == "1" || row[1] == "2" })
	}},
	// With the method "shuffle", the next three are a keyed exchange of series, one with a rollup, and one with an outer aggregation.
	{"SELECT part, count(*), median(total), max(total) FROM (SELECT batch % 3 AS part, date_bin('4 seconds', ts, '2000-01-01'), " +
		"sum(amount) AS total FROM events GROUP BY 1, 2) traffic GROUP BY 1 ORDER BY 1", func(records []record) [][]string {
		return answerGroups(records, func(group []record) [][]string {
			return summarizeSums(group, func(r record) int { return r.getSecond() / 4 })
		})
	}},
	{"SELECT part, count(*), median(total), max(total) FROM (SELECT batch % 3 AS part, object, sum(amount) AS total " +
		"FROM events GROUP BY 1, 2) traffic GROUP BY 1 ORDER BY 1", func(records []record) [][]string {
		return answerGroups(records, func(group []record) [][]string { return summarizeSums(group, record.getObject) })
	}},
	{"SELECT count(*), median(total), max(total) FROM (SELECT sum(amount) AS total FROM events GROUP BY object) traffic", func(records []record) [][]string {
		return summarizeSums(records, record.getObject)
	}},
}

// summarizeSums adds up the amounts by getKey, and returns one row with the number of these sums, their median and their maximum.
func summarizeSums[Key comparable](records []record, getKey func(record) Key) [][]string {
	sumsByKey := map[Key]int{}
	for _, r := range records {
		sumsByKey[getKey(r)] += r.amount
	}
	sums := slices.Sorted(maps.Values(sumsByKey))
	if len(sums) == 0 {
		return [][]string{{"0", null, null}}
	}
	return [][]string{{strconv.Itoa(len(sums)), strconv.Itoa(sums[(len(sums)-1)/2]), strconv.Itoa(sums[len(sums)-1])}}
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
