package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
)

// This file is the data and the reference answers. It uses no code of the engine.

const (
	tableName      = "events"
	createTableSQL = "CREATE TABLE events (ts timestamptz, batch bigint, object text, amount bigint)"
	null           = "NULL"
)

type record struct {
	batch  int
	object string
	amount int
}

func (r record) getObject() string { return r.object }

// getSecond returns the second of the record's timestamp. All records are in the same minute.
func (r record) getSecond() int { return r.amount % 60 }

// drawRecords returns the records of one batch. Batches favor objects "a" and "b" in
// turn, so that one more or one fewer can change the mode. Amounts are distinct, so
// that it moves the median, and it always changes the counts and the sums.
func drawRecords(random *rand.Rand, batch int) []record {
	records := make([]record, 3+random.IntN(6))
	for index := range records {
		object := string(rune('a' + batch%2))
		if index >= 2 {
			object = fmt.Sprint("rare", random.IntN(40))
		}
		records[index] = record{batch: batch, object: object, amount: random.IntN(1000)*100_000 + batch*10 + index}
	}
	return records
}

func encodeCSV(records []record) []byte {
	encoded := []byte("ts,batch,object,amount\n")
	for _, r := range records {
		encoded = fmt.Appendf(encoded, "2000-01-01T00:00:%02dZ,%d,%s,%d\n", r.getSecond(), r.batch, r.object, r.amount)
	}
	return encoded
}

// query is a statement, and its answer by a naive computation.
type query struct {
	sql    string
	answer func([]record) [][]string
}

// inventoryQuery shows which batches a snapshot holds, and how often.
var inventoryQuery = &query{"SELECT batch, count(*) FROM events GROUP BY batch ORDER BY batch", func(records []record) (rows [][]string) {
	counts := map[int]int{}
	for _, r := range records {
		counts[r.batch]++
	}
	for _, batch := range slices.Sorted(maps.Keys(counts)) {
		rows = append(rows, []string{strconv.Itoa(batch), strconv.Itoa(counts[batch])})
	}
	return rows
}}

var queries = append([]*query{
	inventoryQuery,
	{"SELECT object, count(*) FROM events GROUP BY object ORDER BY count(*) DESC, object LIMIT 6", func(records []record) [][]string {
		return rankObjects(records, 6, func(record) int { return 1 })
	}},
	{"SELECT object, sum(amount) FROM events GROUP BY object ORDER BY sum(amount) DESC, object LIMIT 3", func(records []record) [][]string {
		return rankObjects(records, 3, func(r record) int { return r.amount })
	}},
	{"SELECT mode(object), median(amount) FROM events", func(records []record) [][]string {
		return [][]string{{findMode(records), findMedian(records)}}
	}},
	{"SELECT median(amount), mode(object), count(*) FROM events WHERE object > 'b'", func(records []record) [][]string {
		records = slices.DeleteFunc(slices.Clone(records), func(r record) bool { return r.object <= "b" })
		return [][]string{{findMedian(records), findMode(records), strconv.Itoa(len(records))}}
	}},
}, slices.Concat(groupedQueries, derivedQueries)...)

func rankObjects(records []record, limit int, getWeight func(record) int) (rows [][]string) {
	totals := map[string]int{}
	for _, r := range records {
		totals[r.object] += getWeight(r)
	}
	objects := slices.SortedFunc(maps.Keys(totals), func(a, b string) int { return cmp.Or(totals[b]-totals[a], cmp.Compare(a, b)) })
	for _, object := range objects[:min(limit, len(objects))] {
		rows = append(rows, []string{object, strconv.Itoa(totals[object])})
	}
	return rows
}

func findMode(records []record) string {
	if len(records) == 0 {
		return null
	}
	return rankObjects(records, 1, func(record) int { return 1 })[0][0]
}

func findMedian(records []record) string {
	if len(records) == 0 {
		return null
	}
	sorted := slices.SortedFunc(slices.Values(records), func(a, b record) int { return a.amount - b.amount })
	return strconv.Itoa(sorted[(len(sorted)-1)/2].amount)
}
