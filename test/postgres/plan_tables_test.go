package postgres

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// columnKind is a class of SQL types whose values can be compared with each other.
type columnKind int

const (
	integerKind columnKind = iota
	numericKind
	doubleKind
	textKind
	booleanKind
	timeKind
	intervalKind
	inetKind
)

func (k columnKind) isNumber() bool { return k <= doubleKind }

// planColumn is an expression with the properties that the generator needs. Every double is a multiple of 1/8, so that its sums are exact.
type planColumn struct {
	text string
	kind columnKind
	// domain, unless it is empty, is a key of domainSizes. Columns with one domain have common values, and so can be joined.
	domain string
	// hasMixedTexts states that equal values may print differently, as 2 and 2.0 do. SQL leaves open which of those an aggregate or a key returns.
	hasMixedTexts bool
	// isComputed marks the result of an aggregate, a window function or EXISTS, and isJoined a column of the last join's second side.
	isComputed, isJoined bool
	// isJoinKey marks the column of that side which equals one of the first.
	isJoinKey bool
}

const planRecordCount = 240

// domainSizes has the approximate number of distinct values of each domain.
var domainSizes = map[string]int{"id": planRecordCount, "object": 25, "customer": 6, "account": 3, "status": 4, "version": 3, "hour": 6, "flag": 2}

// planTables has the columns of each table. A lookup has unique keys, repeated keys, or ranges.
var planTables = []planScope{
	{from: "requests", rowCount: planRecordCount, columns: []planColumn{
		{text: "ts", kind: timeKind}, {text: "id", domain: "id"}, {text: "customer", kind: textKind, domain: "customer"},
		{text: "object", kind: textKind, domain: "object"}, {text: "status", domain: "status"}, {text: "bytes"}, {text: "latency", kind: doubleKind},
		{text: "version", kind: numericKind, domain: "version", hasMixedTexts: true}, {text: "client", kind: inetKind},
		{text: "is_cached", kind: booleanKind, domain: "flag"},
	}},
	{from: "accounts", rowCount: 6, columns: []planColumn{
		{text: "customer", kind: textKind, domain: "customer"}, {text: "account", kind: textKind, domain: "account"}, {text: "quota"}, {text: "price", kind: numericKind},
	}},
	{from: "fees", rowCount: 16, columns: []planColumn{
		{text: "customer", kind: textKind, domain: "customer"}, {text: "status", domain: "status"}, {text: "fee"},
		{text: "version", kind: numericKind, domain: "version", hasMixedTexts: true}, {text: "is_active", kind: booleanKind, domain: "flag"},
	}},
	{from: "tiers", rowCount: 5, columns: []planColumn{
		{text: "account", kind: textKind, domain: "account"}, {text: "status", domain: "status"}, {text: "low"}, {text: "high"},
		{text: "rate", kind: numericKind, hasMixedTexts: true},
	}},
}

const planRecordHeader = "ts,id,customer,object,status,bytes,latency,version,client,is_cached\n"

// drawPlanTables returns the statements that create the tables, and fill all but requests.
func drawPlanTables(random *rand.Rand) []string {
	g := &generator{Rand: random}
	var fees []string
	for index := range 16 {
		fees = append(fees, fmt.Sprintf("(nullif('c%d', 'c6'), %s, %s, %s, %s)", index%7, g.pick("200", "200", "304", "404", "NULL"),
			g.pick("0", "1", "3", "7", "20", "200", "-5", "NULL"), g.pick("1.1", "2", "2.0", "2.00", "3"), g.pick("true", "false")))
	}
	return []string{
		"CREATE TABLE requests (ts timestamptz, id bigint, customer text, object text, status integer, bytes bigint, latency double precision, " +
			"version numeric, client inet, is_cached boolean)",
		"CREATE TABLE accounts (customer text, account text, quota bigint, price numeric(10, 4))",
		"INSERT INTO accounts VALUES ('c0', 'a1', 100, 0.02), ('c1', 'a1', 5, 1.5), ('c2', 'a2', NULL, -0.125), ('c3', 'a1', 20, NULL), ('c4', NULL, 0, 3), ('c9', 'a3', 7, 0)",
		"CREATE TABLE fees (customer text, status integer, fee bigint, version numeric, is_active boolean)",
		"INSERT INTO fees VALUES " + strings.Join(fees, ", "),
		"CREATE TABLE tiers (account text, status integer, low bigint, high bigint, rate numeric)",
		"INSERT INTO tiers VALUES ('a1', 200, -10, 3, 0.5), ('a1', 304, 3, 20, 0.50), ('a2', 404, 20, 300, 'Infinity'), ('a3', NULL, 300, 100000, 2), (NULL, 500, 5, NULL, NULL)",
	}
}

// drawPlanRecords returns the CSV lines of requests. Its keys are skewed, so that a few groups are large.
func drawPlanRecords(random *rand.Rand) (lines []string) {
	g := &generator{Rand: random}
	drawSkewed := func(count int) int { return g.IntN(1 + g.IntN(count)) }
	for id := range planRecordCount {
		cells := []string{
			fmt.Sprintf("2021-03-14T%02d:%02d:00Z", g.IntN(6), 10*g.IntN(6)), fmt.Sprint(id), fmt.Sprint("c", drawSkewed(6)), fmt.Sprint("/o", drawSkewed(1+g.IntN(40))),
			g.pick("200", "200", "200", "304", "404"), fmt.Sprint(g.IntN(1<<g.IntN(11)) - 1), fmt.Sprint(float64(g.IntN(40)-4) / 8),
			g.pick("1.1", "2", "2.0", "2.00", "3.0"), g.pick("10.0.0.1", "10.0.0.2", "192.168.1.9", "2001:db8::1"), g.pick("true", "false"),
		}
		for index := 2; index < len(cells); index++ {
			if g.IntN(14) == 0 {
				cells[index] = ""
			}
		}
		lines = append(lines, strings.Join(cells, ",")+"\n")
	}
	return lines
}
