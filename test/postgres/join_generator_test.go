package postgres

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// createLookups adds tables with unique, repeated and NULL keys, with keys that no record has, and without rows.
func (c *comparison) createLookups(t *testing.T, g *generator) {
	var ports []string
	for port := range 600 { // So many keys change where an aggregation tests them.
		ports = append(ports, fmt.Sprintf("(%d, %s, %d.%d)", port+port/7, g.pick("'web'", "'mail'", "'db'", "NULL"), g.IntN(9), g.IntN(999)))
	}
	for _, text := range []string{
		"CREATE TABLE accounts (customer text, account text, plan varchar(8), quota bigint)",
		"INSERT INTO accounts VALUES ('acme', 'a1', 'pro', 100), ('Acme', 'a1', 'free', NULL), ('globex', 'a2', 'pro', 5), ('', NULL, NULL, 0)",
		"INSERT INTO accounts (account, customer, plan) VALUES ('a3', 'absent', 'free'), ('a4', NULL, 'pro'), ('a5', NULL, 'pro')",
		"CREATE TABLE contacts (customer text, account text, plan varchar(8), quota bigint)",
		"INSERT INTO contacts VALUES ('acme', 'a1', 'pro', 100), ('acme', 'a2', 'free', 3), ('acme', 'a2', 'free', 3), ('globex', 'a2', 'pro', NULL), " +
			"(' ', 'a3', NULL, 7), (' ', NULL, 'pro', 2000), ('absent', 'a3', 'pro', 1), (NULL, 'a4', 'pro', 1)",
		"CREATE TABLE nobody (customer text, account text, plan varchar(8), quota bigint)",
		"CREATE TABLE prices (plan text, status integer, usd numeric(10, 4), valid_from date, valid_to date)",
		"INSERT INTO prices VALUES ('pro', 200, 0.02, '1980-01-01', '2021-03-14'), ('pro', 200, 0.01555, '2021-03-14', NULL), ('pro', 404, 1.5, '2011-12-30', '2021-09-05'), " +
			"('free', 200, 0, '2020-11-01', '2021-11-07'), ('free', 304, -2.00005, NULL, '2021-01-01'), (NULL, 0, NULL, '2021-01-02', '2021-01-01')",
		"CREATE TABLE networks (network cidr, country text)",
		"INSERT INTO networks VALUES ('10.0.0.0/8', 'US'), ('10.1.2.0/24', 'DE'), ('10.1.2.3/32', 'DE'), ('192.168.1.0/24', NULL), ('2001:db8::/32', 'FR'), " +
			"('0.0.0.0/5', 'JP'), (NULL, 'XX')",
		"CREATE TABLE ranges (first_ip inet, last_ip inet, country text)",
		"INSERT INTO ranges VALUES ('10.1.2.0', '10.1.2.9', 'US'), ('10.1.2.10', '10.1.3.3', 'DE'), ('10.1.200.255', '10.1.200.255', 'US'), " +
			"('192.168.0.1', '::1', NULL), ('9.0.0.0', NULL, 'XX'), ('11.0.0.9', '11.0.0.1', 'XX')",
		"CREATE TABLE ports (port integer, service text, weight numeric)",
		"INSERT INTO ports VALUES " + strings.Join(ports, ", "),
		"CREATE VIEW billable (name) AS SELECT r.customer, a.account, a.plan, a.quota, r.id, r.response_bytes, r.status, r.ts FROM requests r " +
			"JOIN accounts a USING (customer) WHERE status <> 404",
		"CREATE VIEW usage AS SELECT account, count(*) AS n, sum(response_bytes) AS bytes FROM billable GROUP BY 1",
	} {
		c.executeOnBoth(t, text)
		c.reference.execute(t, text)
	}
}

// joinCase is a FROM clause with the records of requests as r, and expressions on its other side.
type joinCase struct {
	from                        string
	labels, numbers, conditions []string
}

func (g *generator) drawJoinKind() string { return g.pick("JOIN", "JOIN", "LEFT JOIN") }

func (g *generator) drawAccounts() string {
	return g.pick("accounts", "accounts", "accounts", "contacts", "contacts", "nobody", "(SELECT DISTINCT * FROM contacts)", "(SELECT * FROM contacts ORDER BY 1, 2, 3, 4 LIMIT 5)",
		"(SELECT customer, min(host) AS account, 'pro' AS plan, count(*) AS quota FROM requests GROUP BY 1 ORDER BY 4 DESC, 1 LIMIT 3)",
		"(SELECT * FROM (VALUES ('acme', 'a1', 'pro', 9), ('initech', 'a1', NULL, 70), (NULL, 'a2', 'pro', 1)) v (customer, account, plan, quota))")
}

func (g *generator) drawAccountCondition() string {
	return g.pick("a.customer = r.customer", "r.customer = a.customer", "lower(r.customer) = a.customer") + g.pick("", "", "", " AND a.plan = 'pro'", " AND r.status = 200",
		" AND r.port > a.quota", " AND (a.quota IS NULL OR r.hops < 4)", " AND a.quota <> 0 AND r.port / a.quota > 1", " AND false", " AND r.port BETWEEN a.quota AND a.quota * 9")
}

func (g *generator) drawJoinCase() joinCase {
	accounts := joinCase{
		labels: []string{"a.account", "a.plan", "a.customer", "upper(a.account)", "coalesce(a.account, r.host)"}, numbers: []string{"a.quota", "a.quota + r.hops"},
		conditions: []string{"a.plan = 'pro'", "a.account IS NULL", "a.account <> 'a1'", "NOT a.quota > 4", "a.plan = 'free' OR r.is_cached", "a.quota < r.port", "a.customer IS NOT NULL"},
	}
	countries := joinCase{labels: []string{"g.country"}, numbers: []string{"length(g.country)"}, conditions: []string{"g.country = 'DE'", "g.country IS NULL", "g.country <> 'US'"}}
	switch g.IntN(12) {
	case 0:
		accounts.from = fmt.Sprintf("requests r %s %s a USING (customer)", g.pick("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"), g.drawAccounts())
	case 1:
		accounts.from = fmt.Sprintf("%s a %s requests r ON %s", g.drawAccounts(), g.pick("JOIN", "RIGHT JOIN"), g.drawAccountCondition())
	case 2:
		accounts.from = fmt.Sprintf("requests r, %s a", g.drawAccounts())
		for index, condition := range accounts.conditions {
			accounts.conditions[index] = "a.customer = r.customer AND (" + condition + ")"
		}
	case 3, 4:
		accounts.from = fmt.Sprintf("requests r %s %s a ON %s %s prices p ON p.plan = a.plan AND p.status = r.status%s", g.drawJoinKind(), g.drawAccounts(), g.drawAccountCondition(),
			g.drawJoinKind(), g.pick("", " AND r.ts >= p.valid_from AND (p.valid_to IS NULL OR r.ts < p.valid_to)", " AND r.ts::date BETWEEN p.valid_from AND p.valid_to"))
		accounts.labels, accounts.numbers = append(accounts.labels, "p.valid_from", "p.usd"), []string{"p.usd", "r.response_bytes / 1e9 * p.usd"}
		accounts.conditions = append(accounts.conditions, "p.usd = 0.02", "p.usd > 0", "p.valid_from < '2021-03-14'", "p.valid_from = timestamptz '2021-03-14'")
	case 5:
		countries.from = fmt.Sprintf("requests r %s networks g ON %s", g.drawJoinKind(),
			g.pick("r.client <<= g.network", "r.client << g.network", "g.network >>= r.client", "r.client >>= g.network", "r.client <<= g.network AND masklen(g.network) > r.hops * 3"))
		countries.labels = append(countries.labels, "g.network")
		return countries
	case 6:
		countries.from = fmt.Sprintf("requests r %s ranges g ON %s", g.drawJoinKind(), g.pick("r.client BETWEEN g.first_ip AND g.last_ip", "g.first_ip < r.client AND g.last_ip > r.client",
			"r.client >= g.first_ip", "r.client >= g.first_ip AND (r.client <= g.last_ip OR g.last_ip IS NULL)"))
		return countries
	case 7:
		return joinCase{
			from:   fmt.Sprintf("requests r %s ports p ON %s", g.drawJoinKind(), g.pick("p.port = r.port", "p.port = r.response_bytes / 3", "r.hops = p.weight", "p.port = r.port AND r.id = p.port + 9", "r.port > p.port AND r.port <= p.port + 2")),
			labels: []string{"p.service"}, numbers: []string{"p.weight", "p.port"}, conditions: []string{"p.service = 'web'", "p.service IS DISTINCT FROM 'db'", "p.weight >= 4.50"},
		}
	case 8:
		return joinCase{
			from:   fmt.Sprintf("requests r %s prices p ON %s", g.drawJoinKind(), g.pick("r.ts >= p.valid_from AND r.ts < p.valid_to", "r.ts::date = p.valid_from", "r.ts::date > p.valid_from AND r.ts::date <= p.valid_to")),
			labels: []string{"p.plan", "p.valid_to"}, numbers: []string{"p.usd"}, conditions: []string{"p.plan = 'pro'", "p.plan IS NULL", "p.usd <= 1.50"},
		}
	default:
		accounts.from = fmt.Sprintf("requests r %s %s a ON %s", g.drawJoinKind(), g.drawAccounts(), g.drawAccountCondition())
	}
	return accounts
}

func (g *generator) drawRecordJoin() string {
	join := g.drawJoinCase()
	label, number := g.oneOf(join.labels...), g.oneOf(join.numbers...)
	source := "FROM " + join.from + g.choose(g.oneOf("", " WHERE r.hops > 2"), format(" WHERE %s", g.oneOf(join.conditions...)))
	key, measure := func() string {
		return g.choose(label, label, g.oneOf("r.status", "date_trunc('day', r.ts)", "r.customer"))
	}, g.oneOf("r.response_bytes", "r.hops", "r.ratio")
	aggregate := func() string {
		return g.choose(g.oneOf("count(*)", "count(*)", "sum(r.response_bytes)", "count(r.port)", "avg(r.hops)", "sum(r.latency)", "mode() WITHIN GROUP (ORDER BY r.object_id)"),
			format("sum(%s * %s::numeric%s)", g.oneOf("r.response_bytes", "r.port", "0.25 * r.hops"), number, g.oneOf("", " * r.hops", " / 8")),
			format("%s(%s)", g.oneOf("sum", "min", "max", "count"), number), format("count(%s%s)", g.oneOf("", "DISTINCT "), label), format("mode() WITHIN GROUP (ORDER BY %s)", label),
			format("percentile_disc(0.7) WITHIN GROUP (ORDER BY %s)", measure), format("%s FILTER (WHERE %s)", g.oneOf("count(*)", "max(r.id)", "sum(r.hops)"), g.oneOf(join.conditions...)))
	}
	return g.choose(
		format("SELECT %s, %s "+source, aggregate, aggregate),
		format("SELECT %s, %s, %s "+source+" GROUP BY 1 ORDER BY 1", label, aggregate, aggregate),
		format("SELECT %s, %s, %s "+source+" GROUP BY 1, 2 ORDER BY 1, 2", key, label, aggregate),
		format("SELECT %s, %s, count(*) "+source+" GROUP BY 1, 2 HAVING count(*) > 1 ORDER BY 3 DESC, 1, 2 LIMIT 4", label, key),
		format("SELECT %s, rank() OVER (ORDER BY count(*)), sum(count(*)) OVER () "+source+" GROUP BY 1 ORDER BY 1", label),
		format("SELECT DISTINCT %s "+source+" ORDER BY 1", label),
		format("SELECT r.id, %s, %s "+source+" ORDER BY 2, 1, 3 LIMIT 30", label, number))
}

func (g *generator) drawSemiJoin() string {
	lookup := g.oneOf("accounts", "contacts", "nobody")
	condition := func() string {
		return g.pick("", "NOT ") + g.choose(
			format("EXISTS (SELECT 1 FROM %s a WHERE %s)", g.drawAccounts, g.drawAccountCondition),
			format("EXISTS (SELECT * FROM %s a WHERE a.customer = r.customer AND %sEXISTS (SELECT 1 FROM prices p WHERE p.plan = a.plan AND p.status = r.status))", lookup, g.oneOf("", "NOT ")),
			g.oneOf("EXISTS (SELECT 1 FROM networks WHERE client <<= network AND country <> 'US')", "EXISTS (SELECT 1 FROM ranges WHERE client BETWEEN first_ip AND last_ip LIMIT 1)",
				"EXISTS (SELECT 1 FROM requests o WHERE o.id = r.port AND o.is_cached)", "port IN (SELECT port FROM ports WHERE service = 'web')",
				"id IN (SELECT n * 3 FROM generate_series(1, 11000) n)", "port IN (SELECT nullif(n, 5) * 2 FROM generate_series(1, 11000) n)"),
			format("customer %sIN (SELECT customer FROM %s%s)", g.oneOf("", "NOT "), lookup, g.oneOf("", " WHERE plan = 'free'", " WHERE customer > 'a'")),
			format("(customer, port) IN (SELECT customer, quota FROM %s)", lookup))
	}
	return g.choose(
		format("SELECT count(*), sum(response_bytes), mode() WITHIN GROUP (ORDER BY object_id) FROM requests r WHERE %s", condition),
		format("SELECT status, count(*) FROM requests r WHERE %s %s %s GROUP BY 1 ORDER BY 1", condition, g.oneOf("AND", "OR"), condition),
		format("SELECT %s, count(*) FROM requests r GROUP BY 1 ORDER BY 1", condition),
		format("SELECT id, %s FROM requests r ORDER BY 1 LIMIT 40", condition),
		format("SELECT * FROM %s a WHERE %sEXISTS (SELECT 1 FROM requests r WHERE r.customer = a.customer AND r.hops = 3) ORDER BY 1, 2, 3, 4", lookup, g.oneOf("", "NOT ")),
		format("SELECT customer FROM requests %s SELECT customer FROM %s ORDER BY 1", g.oneOf("EXCEPT", "INTERSECT", "UNION"), lookup))
}

func (g *generator) drawGroupedJoin() string {
	const usage = "(SELECT customer, status, hops, port, count(*) AS n, sum(response_bytes) AS bytes FROM requests GROUP BY 1, 2, 3, 4) r"
	kind := g.oneOf("JOIN", "LEFT JOIN", "RIGHT JOIN")
	return g.choose(
		format("SELECT a.account, r.status, sum(%s) FROM "+usage+" %s %s a ON %s GROUP BY 1, 2 ORDER BY 1, 2", g.oneOf("bytes", "n", "bytes * quota"), kind, g.drawAccounts, g.drawAccountCondition),
		format("SELECT a.*, n FROM %s a %s (SELECT customer, count(*) AS n FROM requests GROUP BY 1) r USING (customer) ORDER BY 1, 2, 3, 4, 5", g.drawAccounts, kind),
		format("SELECT account, percentile_disc(0.95) WITHIN GROUP (ORDER BY bytes) FROM (SELECT account, slot, sum(bytes) AS bytes FROM (SELECT customer, "+
			"date_bin('1 hour', ts, '2021-01-01') AS slot, sum(response_bytes) AS bytes FROM requests GROUP BY 1, 2) r %s %s a USING (customer) GROUP BY 1, 2) s GROUP BY 1 ORDER BY 1", kind, g.drawAccounts),
		format("SELECT name, %s FROM billable %s GROUP BY 1 ORDER BY 1", g.oneOf("count(*)", "max(id)", "sum(quota)"), g.oneOf("", "WHERE plan = 'pro'", "WHERE ts >= '2021-03-14'")),
		format("SELECT * FROM usage u %s %s a USING (account) ORDER BY 1, 2, 3, 4, 5, 6", kind, g.drawAccounts),
		format("SELECT %s, count(*), sum(usd) FROM prices WHERE %s GROUP BY 1 ORDER BY 1", g.oneOf("usd", "valid_from", "plan"),
			g.oneOf("usd IN (0.020, 1.5, 0)", "usd <> 1.5", "usd > 0.02", "usd <= 0", "valid_from >= timestamptz '2021-03-14'", "valid_to > timestamptz '2021-09-05 00:30'", "extract(year FROM valid_from) = 2021")))
}

// drawBill returns aggregates of a grid of subjects and intervals, also just outside the form that needs no row for each pair.
func (g *generator) drawBill() string {
	start := g.drawInstant().Truncate(time.Hour).Add(-6 * time.Hour)
	series := fmt.Sprintf("generate_series(timestamptz '%s', timestamptz '%s', interval '%s') s (slot)",
		start.Format(time.RFC3339), start.Add(time.Duration(g.IntN(14))*time.Hour).Format(time.RFC3339), g.pick("1 hour", "1 hour", "1 hour", "30 minutes", "2 hours"))
	subjects := g.pick("accounts", "contacts", "nobody", "(SELECT DISTINCT customer, 'a1' AS account FROM requests)", "(SELECT * FROM accounts WHERE customer IS NOT NULL)") + " c"
	bucket := g.pick("date_bin('1 hour', ts, '2021-01-01Z')", "date_bin('1 hour', ts, '2021-01-01Z')", "date_trunc('hour', ts)")
	totals := fmt.Sprintf("(SELECT customer, %s AS slot, sum(response_bytes) AS bytes, count(*) AS n FROM requests%s GROUP BY %s%s) u",
		bucket, g.pick("", " WHERE status = 200"), g.pick("1, 2", "1, 2", "2, 1", "1, 2, is_cached"), g.pick("", "", " HAVING count(*) > 2"))
	from := g.pick(subjects+" CROSS JOIN "+series, series+" CROSS JOIN "+subjects) + " LEFT JOIN " + totals +
		g.pick(" USING (customer, slot)", " ON u.slot = s.slot AND c.customer = u.customer", " ON u.slot = s.slot AND c.customer = u.customer AND n > 1")
	key := g.pick("c.customer", "c.customer", "c.customer, c.account", "c.account")
	if g.IntN(4) == 0 {
		key, from = "account", fmt.Sprintf("(SELECT DISTINCT account FROM accounts) c CROSS JOIN %s LEFT JOIN (SELECT account, %s AS slot, sum(response_bytes) AS bytes, count(*) AS n "+
			"FROM requests JOIN %s a USING (customer) GROUP BY 1, 2) u USING (account, slot)", series, bucket, g.drawAccounts())
	}
	argument := g.oneOf("coalesce(bytes, 0)", "coalesce(bytes, 0)", "coalesce(n, 0)", "coalesce(bytes, 0) * 8", "coalesce(bytes * 8, 0)", "coalesce(n, 3)", "bytes", "coalesce(bytes, n, 1)")
	aggregate := func() string {
		return g.choose(format("percentile_disc(%s) WITHIN GROUP (ORDER BY %s%s)", g.oneOf("0.95", "0.5", "0"), argument, g.oneOf("", " DESC")),
			format("percentile_cont(0.75) WITHIN GROUP (ORDER BY %s)", argument), format("%s(%s)", g.oneOf("sum", "avg", "min", "max", "count"), argument),
			format("count(%s)", g.oneOf("*", "DISTINCT coalesce(n, 0)")))
	}
	return fmt.Sprintf("SELECT %s, %s, %s FROM %s%s GROUP BY %[1]s ORDER BY %[1]s", key, aggregate(), aggregate(), from,
		g.pick("", "", " WHERE c.account <> 'a2'", " WHERE extract(hour FROM s.slot) % 3 > 0", " WHERE n IS NULL"))
}

func TestSameAnswersOnLookups(t *testing.T) {
	g := &generator{Rand: rand.New(rand.NewPCG(*seed, 35))}
	c := newComparison(t, g)
	c.createLookups(t, g)
	c.compareFamilies(t, g, []queryFamily{
		{"records", g.drawRecordJoin, 0, mayFail},
		{"semi-joins", g.drawSemiJoin, 0, mayFail},
		{"groups and views", g.drawGroupedJoin, 0, mayFail},
		{"bills", g.drawBill, 0, mustSucceed},
	})
}
