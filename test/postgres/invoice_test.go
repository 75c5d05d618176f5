package postgres

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

var (
	logRecordCount = flag.Int("records", 300_000, "number of records in the month of TestBillingQuestions and BenchmarkLookups")
	networkCount   = flag.Int("networks", 120_000, "number of networks in their lookup tables")
)

const (
	customerCount = 5000
	inDecember    = "ts >= '2026-12-01' AND ts < '2027-01-01'"
)

// startBillingCluster gives the nodes so little memory that a lookup of 500,000 rows just fits.
func startBillingCluster(t testing.TB) *testCluster {
	return startConfiguredCluster(t, localcluster.Config{CoordinatorCount: 1, WorkerThreads: 1, WorkerMemory: 1 << 30, CoordinatorMemory: 1 << 30})
}

// generatedTable is a table whose rows are lines of CSV.
type generatedTable struct {
	name, columns string
	rowCount      int
	formatRow     func(index int) string
}

// listBillingTables returns a month of logs with their lookups. Customers and addresses are skewed, and some have no row in a lookup.
func listBillingTables() []generatedTable {
	random := rand.New(rand.NewPCG(*seed, 36))
	customers, objects := rand.NewZipf(random, 1.05, 20, customerCount+99), rand.NewZipf(random, 1.1, 1, 200_000)
	plans, pops := []string{"free", "pro", "business", "enterprise"}, []string{"fra1", "iad1", "sin1", "gru1"}
	formatAddress := func(number int) string {
		return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, uint32(1<<24+number)))).String()
	}
	formatCountry := func(index int) string { return fmt.Sprintf("%c%c", 'A'+index*7919%13, 'A'+index*104729%17) }
	start, step := time.Date(2026, 11, 30, 0, 0, 0, 0, time.UTC), 33*24*time.Hour/time.Duration(*logRecordCount)
	return []generatedTable{
		{"requests", "ts timestamptz, customer text, object_id text, response_bytes bigint, pop text, client_ip inet", *logRecordCount, func(index int) string {
			client := random.IntN(max(*logRecordCount/15, 150_000)) * 104729 % (*networkCount * 280)
			return fmt.Sprintf("%s,c%d.example,/%d,%d,%s,%s", start.Add(time.Duration(index)*step).Format(time.RFC3339), customers.Uint64(), objects.Uint64(),
				random.IntN(1<<random.IntN(24)), pops[random.IntN(len(pops))], formatAddress(client))
		}},
		{"accounts", "customer text, account text, plan text", customerCount, func(index int) string {
			return fmt.Sprintf("c%d.example,account%d,%s", index, index*7%1500, plans[index%len(plans)])
		}},
		{"prices", "plan text, pop text, usd_per_gb numeric(10, 4)", len(plans) * len(pops), func(index int) string {
			return fmt.Sprintf("%s,%s,0.0%d", plans[index%len(plans)], pops[index/len(plans)], 105+37*index)
		}},
		{"samples", "client_ip inet", *networkCount / 4, func(index int) string { return formatAddress(index * 1100) }},
		{"networks", "network cidr, country text", *networkCount, func(index int) string { return formatAddress(index*256) + "/24," + formatCountry(index) }},
		{"ranges", "first_ip inet, last_ip inet, country text", *networkCount, func(index int) string {
			return formatAddress(index*256) + "," + formatAddress(index*256+200) + "," + formatCountry(index)
		}},
	}
}

// load creates the table in cluster, and in postgres unless that is nil.
func (g generatedTable) load(t testing.TB, cluster *testCluster, postgres *pgx.Conn) {
	const batchRowCount, shardCount = 50_000, 12
	create := fmt.Sprintf("CREATE TABLE %s (%s)", g.name, g.columns)
	header := regexp.MustCompile(` [a-z]+(\(.*\))?(,|$) ?`).ReplaceAllString(g.columns, "$2") + "\n"
	if execute(t, connect(t, cluster.connectionString), create); postgres != nil {
		execute(t, postgres, create)
	}
	for first := 0; first < g.rowCount; first += batchRowCount {
		body := []byte(header)
		for index := first; index < min(first+batchRowCount, g.rowCount); index++ {
			body = append(append(body, g.formatRow(index)...), '\n')
		}
		_, err := cluster.client.WriteBatch(t.Context(), client.BatchRequest{
			Table: g.name, Shard: fmt.Sprint("shard", first/batchRowCount%shardCount), ContentType: client.ContentTypeCSV, Body: body,
		})
		if require.NoError(t, err); postgres != nil {
			_, err = postgres.PgConn().CopyFrom(t.Context(), bytes.NewReader(body), "COPY "+g.name+" FROM STDIN (FORMAT csv, HEADER)")
			require.NoError(t, err)
		}
	}
}

// formatBill returns the zero-filled 95th percentile of 5-minute sums for each key of subjects, from the start of December until end.
func formatBill(key, subjects, source, end string) string {
	return fmt.Sprintf("SELECT %[1]s, percentile_disc(0.95) WITHIN GROUP (ORDER BY coalesce(bytes, 0)), round(avg(coalesce(bytes, 0)), 3) FROM %[2]s "+
		"CROSS JOIN generate_series(timestamptz '2026-12-01', timestamptz '%[4]s' - interval '5 minutes', interval '5 minutes') AS s (slot) "+
		"LEFT JOIN (SELECT %[1]s, date_bin('5 minutes', ts, '2026-12-01') AS slot, sum(response_bytes) AS bytes FROM %[3]s GROUP BY 1, 2) AS u USING (%[1]s, slot) "+
		"GROUP BY 1 ORDER BY 1", key, subjects, source, end)
}

// TestBillingQuestions has more groups and lookup rows than the tree carries, so that it takes the plans of large inputs.
func TestBillingQuestions(t *testing.T) {
	shorttest.Skip(t)
	cluster, postgres := startBillingCluster(t), connect(t, startPostgres(t))
	for _, table := range listBillingTables() {
		table.load(t, cluster, postgres)
	}
	execute(t, postgres, "ANALYZE; SET work_mem = '256MB'")
	shardstat := connect(t, cluster.connectionString)
	const joined = "requests JOIN accounts USING (customer)"
	for name, texts := range map[string][]string{
		"invoice":           {"SELECT account, round(sum(response_bytes / 1e9 * usd_per_gb), 6) FROM " + joined + " JOIN prices USING (plan, pop) WHERE " + inDecember + " GROUP BY 1 ORDER BY 1"},
		"factored invoice":  {"SELECT account, sum(response_bytes * usd_per_gb) / 1e9 FROM " + joined + " JOIN prices USING (plan, pop) GROUP BY 1 ORDER BY 1"},
		"one account":       {"SELECT mode() WITHIN GROUP (ORDER BY object_id), sum(response_bytes) FROM " + joined + " WHERE account = 'account7'"},
		"unknown customers": {"SELECT customer, count(*) FROM requests r WHERE NOT EXISTS (SELECT 1 FROM accounts a WHERE a.customer = r.customer) GROUP BY 1 ORDER BY 1"},
		"daily usage":       {"SELECT customer, date_trunc('day', ts, 'America/New_York'), pop, sum(response_bytes) FROM requests WHERE " + inDecember + " GROUP BY 1, 2, 3 ORDER BY 1, 2, 3"},
		"daily accounts":    {"SELECT account, date_trunc('hour', ts), count(*) FROM " + joined + " GROUP BY 1, 2 ORDER BY 1, 2"},
		"top objects":       {"SELECT plan, object_id, count(*) FROM " + joined + " GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20"},
		"returning clients": {"SELECT count(DISTINCT client_ip) FROM requests WHERE ts >= '2026-12-25' AND client_ip IN (SELECT client_ip FROM requests WHERE ts < '2026-12-25')"},
		"customer bills":    {formatBill("customer", "accounts", "requests", "2026-12-01 12:00")},
		"account bills":     {formatBill("account", "(SELECT DISTINCT account FROM accounts) AS a", joined, "2026-12-02")},
		// PostgreSQL takes a minute for containments and ranges, so it gets the same questions as equalities.
		"networks": {
			"SELECT country, count(*), median(response_bytes) AS m FROM requests LEFT JOIN networks ON client_ip <<= network GROUP BY 1 ORDER BY 1",
			"SELECT country, count(*), percentile_disc(0.5) WITHIN GROUP (ORDER BY response_bytes) AS m " +
				"FROM requests LEFT JOIN networks ON network(set_masklen(client_ip, 24)) = network GROUP BY 1 ORDER BY 1",
		},
		"more networks than records": {
			"SELECT country, count(*) FROM samples JOIN networks ON client_ip <<= network GROUP BY 1 ORDER BY 1",
			"SELECT country, count(*) FROM samples JOIN networks ON network(set_masklen(client_ip, 24)) = network GROUP BY 1 ORDER BY 1",
		},
		"ranges": {
			"SELECT country, count(*) FROM requests JOIN ranges ON client_ip BETWEEN first_ip AND last_ip GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
			"SELECT country, count(*) FROM requests JOIN ranges ON host(network(set_masklen(client_ip, 24)))::inet = first_ip AND client_ip <= last_ip " +
				"GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
		},
	} {
		t.Run(name, func(t *testing.T) {
			expected, err := runAsText(t, postgres, texts[len(texts)-1])
			require.NoError(t, err)
			require.Greater(t, len(expected), 1)
			for range 2 { // The second run finds the lookups cached.
				actual, err := runAsText(t, shardstat, texts[0])
				require.NoError(t, err)
				assertSameLines(t, expected, actual, texts[0])
			}
		})
	}
}

// BenchmarkLookups runs each query through a lookup in alternation with the same query on the stored column, and reports their medians.
func BenchmarkLookups(b *testing.B) {
	cluster := startBillingCluster(b)
	for _, table := range listBillingTables() {
		table.load(b, cluster, nil)
	}
	connection := connect(b, cluster.connectionString)
	execute(b, connection, "SET shardstat.no_cache = on")
	runners := map[string]func(string){
		"postgres": func(text string) { execute(b, connection, text) },
		"http": func(text string) {
			_, err := cluster.client.Query(b.Context(), client.QueryRequest{SQL: text, NoCache: true})
			require.NoError(b, err, text)
		},
	}
	listCustomers := func(step int) (list string) {
		for index := 1; index < customerCount; index += step {
			list += fmt.Sprintf(", 'c%d.example'", index)
		}
		return "customer IN (" + list[2:] + ")"
	}
	const joined, top = "requests JOIN accounts USING (customer)", " GROUP BY 1 ORDER BY 2 DESC LIMIT 10"
	for _, pair := range [][3]string{
		{"filter_account", "SELECT mode(object_id) FROM " + joined + " WHERE account = 'account7'", "SELECT mode(object_id) FROM requests WHERE " + listCustomers(1500)},
		{"filter_plan", "SELECT mode(object_id) FROM " + joined + " WHERE plan = 'pro'", "SELECT mode(object_id) FROM requests WHERE " + listCustomers(4)},
		{"filter_in", "SELECT sum(response_bytes) FROM requests WHERE customer IN (SELECT customer FROM accounts WHERE account = 'account7')",
			"SELECT sum(response_bytes) FROM requests WHERE " + listCustomers(1500)},
		{"group_sum", "SELECT account, sum(response_bytes) FROM " + joined + " GROUP BY 1", "SELECT customer, sum(response_bytes) FROM requests GROUP BY 1"},
		{"group_top", "SELECT account, count(*) FROM " + joined + top, "SELECT customer, count(*) FROM requests" + top},
		{"group_median", "SELECT account, median(response_bytes) FROM " + joined + " GROUP BY 1", "SELECT customer, median(response_bytes) FROM requests GROUP BY 1"},
		{"group_mode", "SELECT account, mode(object_id) FROM " + joined + " GROUP BY 1", "SELECT customer, mode(object_id) FROM requests GROUP BY 1"},
		{"bill", formatBill("account", "(SELECT DISTINCT account FROM accounts) AS a", joined, "2027-01-01"), formatBill("customer", "accounts", "requests", "2027-01-01")},
		// The baseline of networks is every group of the address. Only their number is returned, because the rows would cost more than the grouping.
		{"networks", "SELECT country, count(*) FROM requests JOIN networks ON client_ip <<= network GROUP BY 1", "SELECT count(*), max(n) FROM (SELECT count(*) AS n FROM requests GROUP BY client_ip) AS g"},
		{"ranges", "SELECT country, count(*) FROM requests JOIN ranges ON client_ip BETWEEN first_ip AND last_ip GROUP BY 1", "SELECT count(*), max(n) FROM (SELECT count(*) AS n FROM requests GROUP BY client_ip) AS g"},
	} {
		for _, protocol := range slices.Sorted(maps.Keys(runners)) {
			b.Run(pair[0]+"/"+protocol, func(b *testing.B) { comparePair(b, runners[protocol], pair[1], pair[2]) })
		}
	}
}

func comparePair(b *testing.B, run func(string), lookupText, storedText string) {
	measureMilliseconds := func(text string) float64 {
		start := time.Now()
		run(text)
		return time.Since(start).Seconds() * 1000
	}
	first := measureMilliseconds(lookupText)
	var lookup, stored []float64
	for b.Loop() {
		lookup, stored = append(lookup, measureMilliseconds(lookupText)), append(stored, measureMilliseconds(storedText))
	}
	slices.Sort(lookup)
	slices.Sort(stored)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(first, "first-ms")
	b.ReportMetric(lookup[len(lookup)/2], "lookup-ms")
	b.ReportMetric(stored[len(stored)/2], "stored-ms")
	b.ReportMetric(lookup[len(lookup)/2]/stored[len(stored)/2], "ratio")
}
