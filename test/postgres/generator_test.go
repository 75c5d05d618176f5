package postgres

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	createTable = "CREATE TABLE requests (ts timestamptz, object_id text, response_bytes bigint, customer text, status bigint, " +
		"latency double precision, client inet, port integer, hops smallint, ratio real, is_cached boolean, host varchar(20), id bigint, " +
		"path text GENERATED ALWAYS AS (split_part(object_id, '?', 1)) STORED)"
	// addGeneratedColumn runs when half of the records are stored.
	addGeneratedColumn = `ALTER TABLE requests ADD COLUMN extension text GENERATED ALWAYS AS (substring(object_id FROM '\.([a-z]+)')) STORED`
)

// record maps a column's name to its text, or to nil for NULL.
type record map[string]*string

var (
	// columnNames lists the columns that writers supply, except for the unique id.
	columnNames = []string{"ts", "object_id", "response_bytes", "customer", "status", "latency", "client", "port", "hops", "ratio", "is_cached", "host"}
	// transitions holds, for each zone, instants at which its offset changes. Santiago
	// skips a midnight, Havana repeats one, Lord Howe moves by half an hour, and Apia skips a day.
	transitions = map[string][]string{
		"UTC":                 {"2021-01-01T00:00:00Z"},
		"Asia/Kathmandu":      {"1985-12-31T18:30:00Z"},
		"America/New_York":    {"2021-03-14T07:00:00Z", "2021-11-07T06:00:00Z"},
		"America/Santiago":    {"2021-09-05T04:00:00Z", "2021-04-04T03:00:00Z"},
		"America/Havana":      {"2020-11-01T05:00:00Z"},
		"Australia/Lord_Howe": {"2021-04-03T15:00:00Z", "2021-10-02T15:30:00Z"},
		"Pacific/Apia":        {"2011-12-30T10:00:00Z"},
	}
	zoneNames = slices.Sorted(maps.Keys(transitions))
)

// generator draws records and queries. Its times lie near the transitions of zone.
type generator struct {
	*rand.Rand
	zone string
	// depth is the number of levels that an expression may still nest.
	depth       int
	recordCount int
	// hasInexactFloats selects doubles and reals whose sums PostgreSQL rounds.
	hasInexactFloats bool
}

func (g *generator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

// choose calls one of generators.
func (g *generator) choose(generators ...func() string) string {
	return generators[g.IntN(len(generators))]()
}

// format returns a generator that fills layout with the results of arguments.
func format(layout string, arguments ...func() string) func() string {
	return func() string {
		var texts []any
		for _, generate := range arguments {
			texts = append(texts, generate())
		}
		return fmt.Sprintf(layout, texts...)
	}
}

func (g *generator) oneOf(choices ...string) func() string {
	return func() string { return g.pick(choices...) }
}

func (g *generator) drawInstant() time.Time {
	transition, _ := time.Parse(time.RFC3339, g.pick(transitions[g.zone]...))
	step := []time.Duration{time.Microsecond, 15 * time.Minute, 15 * time.Minute, 3 * time.Hour, 37 * time.Hour}[g.IntN(5)]
	return transition.Add(time.Duration(g.IntN(21)-10) * step)
}

// drawCell returns the text of a non-NULL value. By default, doubles are multiples of 1/8, so
// that PostgreSQL's sums are exact too.
func (g *generator) drawCell(column string) string {
	if g.hasInexactFloats && (column == "latency" || column == "ratio") {
		return g.drawInexactCell()
	}
	switch column {
	case "ts":
		return g.drawInstant().Format(time.RFC3339Nano)
	case "object_id":
		return g.pick("/", "/a", "/A", "/é", "/a_b", "/a%b", `/a\b`, "/it's", "/日本") + g.pick("", "", "/x", ".png", ".js?v=2", strconv.Itoa(g.IntN(30)))
	case "customer":
		return g.pick("acme", "acme", "Acme", "globex", "initech", "", " ")
	case "status":
		return g.pick("200", "200", "200", "304", "404", "-1", "0")
	case "client":
		return g.choose(format("10.1.%s.%s", g.oneOf("2", "3", "200"), g.oneOf("0", "3", "9", "10", "255")), format("192.168.%s.1", g.oneOf("0", "1", "2")),
			g.oneOf("2001:db8::1", "2001:db8:1::/48", "::ffff:10.1.2.3", "::1", "10.1.2.3/16", "10.0.0.0/8", "9.255.255.255"))
	case "port":
		return strconv.Itoa(g.IntN(1 << g.IntN(12)))
	case "hops":
		return strconv.Itoa(g.IntN(9))
	case "ratio":
		return fmt.Sprint(float64(g.IntN(20)-2) / 8)
	case "is_cached":
		return g.pick("true", "t", "false")
	case "host":
		return g.pick("a.example", "b.example", "B.example", "é.example")
	case "latency":
		if g.IntN(300) == 0 {
			return g.pick("NaN", "Infinity", "-Infinity")
		}
		return fmt.Sprint(float64(g.IntN(200)-40) / 8)
	}
	if g.IntN(40) == 0 {
		return g.pick("9223372036854775807", "-9223372036854775808", "9007199254740993")
	}
	return strconv.Itoa(g.IntN(1<<g.IntN(16)) - 3)
}

func (g *generator) drawRecord() record {
	g.zone = g.pick(zoneNames...)
	g.recordCount++
	texts := record{"id": new(strconv.Itoa(g.recordCount))}
	for _, column := range columnNames {
		if texts[column] = nil; g.IntN(12) > 0 {
			texts[column] = new(g.drawCell(column))
		}
	}
	return texts
}

func (g *generator) drawIdentifier() string { return strconv.Itoa(g.IntN(g.recordCount)) }

func quote(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

func (g *generator) drawZone() string {
	return quote(g.pick(g.zone, g.zone, "UTC", "america/new_york"))
}

func (g *generator) drawUnit() string {
	return quote(g.pick("milliseconds", "second", "minute", "hour", "hour", "day", "DAY", "week", "month", "quarter", "year"))
}

func (g *generator) drawStride() string {
	return quote(g.pick("5 minutes", "1 hour", "90 min", "1 day", "1.5 days", "00:20:00", "PT45M", "2 weeks"))
}

func (g *generator) drawInterval() string {
	field := format("%s %s", g.oneOf("1", "2", "-1", "24", "0.5", "1.75", "+3"), g.oneOf("hour", "hours", "day", "days", "mon", "week", "min", "y", "s"))
	return g.choose(format("interval '%s'", field), format("'%s ago'::interval", field), format("%s * interval '%s'", g.oneOf("2", "-3"), field),
		format("interval %s", g.oneOf("'1 day 02:30'", "'-1 day +23:00:00'", "'1 mon -1 day'", "'P1DT2H'", "'1h30m'", "'90'", "'2' hour", "'@ 1 day, 2 hours'")))
}

// drawTimeText returns a literal that may be a skipped or a repeated local time.
func (g *generator) drawTimeText() string {
	location, _ := time.LoadLocation(g.zone)
	instant := g.drawInstant()
	_, offset := instant.Add(time.Duration(g.IntN(3)-1) * 24 * time.Hour).In(location).Zone()
	layout := g.pick(time.DateOnly, time.DateTime, time.DateTime, "2006-01-02 15:04", time.RFC3339Nano, "2006-1-2 15:04:05.999999 -0700")
	return quote(instant.In(time.FixedZone("", offset)).Format(layout) + map[bool]string{true: " " + g.zone}[layout == time.DateTime &&
		g.IntN(4) == 0])
}

// drawTime returns a constant of type timestamptz, timestamp or date.
func (g *generator) drawTime() string {
	literal := format("%s %s", g.oneOf("timestamptz", "timestamp", "date", "timestamp with time zone"), g.drawTimeText)
	return g.choose(literal, literal, literal, literal, literal, literal,
		format("(%s %s %s)", g.drawTime, g.oneOf("+", "-"), g.drawInterval),
		format("(%s AT TIME ZONE %s)", g.drawTime, g.drawZone),
		format("(%s)::%s", g.drawTime, g.oneOf("date", "timestamp", "timestamptz")),
		format("(CAST(%s AS date) %s 1)", g.drawTime, g.oneOf("+", "-")),
		format("date_trunc(%s, %s)", g.drawUnit, g.drawTime),
		format("date_trunc(%s, %s, %s)", g.drawUnit, g.drawTime, g.drawZone),
		format("date_bin(%s, %s, %s '2021-01-01 00:15')", g.drawStride, g.drawTime, g.oneOf("", "timestamp", "timestamptz")))
}

func (g *generator) drawBucket() string {
	return g.choose(format("date_trunc(%s, ts)", g.drawUnit), format("date_trunc(%s, ts, %s)", g.drawUnit, g.drawZone),
		format("date_bin(%s, ts, %s)", g.drawStride, g.oneOf("'1970-01-01'", "timestamptz '1980-01-01 00:01:30Z'", "date '2021-05-05'")))
}

func (g *generator) drawConstant(column string) string {
	switch isNumber := slices.Contains([]string{"response_bytes", "status", "latency", "port", "hops", "ratio"}, column); {
	case g.IntN(30) == 0:
		return "NULL"
	case column == "ts":
		return g.choose(g.drawTime, g.drawTimeText)
	case isNumber && g.IntN(2) == 0:
		return g.pick("0", "-1", "200", "199.5", "-0.5", "2e2", "10 * 20 + 104", "1025 / 2", "1e30", "-9223372036854775808", "3.5::float8", "2.5::bigint")
	}
	return quote(g.drawCell(column))
}

func (g *generator) drawCondition() string {
	column := g.pick(columnNames...)
	name, constant := g.oneOf(column), func() string { return g.drawConstant(column) }
	operator, maybeNot := g.oneOf("=", "<>", "!=", "<", "<=", ">", ">="), g.oneOf("", "NOT")
	pattern := g.oneOf("/a%", "/a", "%", "", "%.png", "/_", "/_/%", `/a\_b%`, `/a\%b`, `/a\\b%`, "%a%b%", "/é%", "/__", "a_me", "/a!%b%")
	return g.choose(
		format("%s %s %s", name, operator, constant),
		format("%s %s %s", name, operator, constant),
		format("%s %s %s", constant, operator, name),
		format("%s %s BETWEEN %s AND %s", name, maybeNot, constant, constant),
		format("%s %s IN (%s, %s)", g.oneOf("object_id", "customer"), maybeNot,
			func() string { return g.drawConstant("object_id") }, func() string { return g.drawConstant("customer") }),
		format("status %s (ARRAY[200, %s])", g.oneOf("= ANY", "<> ALL", "> ANY", ">= ALL"), g.oneOf("404", "NULL", "0.5")),
		format("%s IS %s NULL", name, maybeNot),
		format("%s %s LIKE '%s' %s", g.oneOf("object_id", "object_id", "customer"), maybeNot, pattern, g.oneOf("", "", "ESCAPE '!'")),
		format("%s %s %s", g.drawBucket, operator, g.drawTime),
		format("%s %s (%s)::%s", g.oneOf("ts::date", "date(ts)", "ts::timestamp", "ts AT TIME ZONE "+g.drawZone(),
			"date_trunc('hour', ts::timestamp)"),
			operator, g.drawTime, g.oneOf("date", "timestamp")),
		format("%s", g.oneOf("true", "false", "NULL", "1 < 2", "'a' = 'b'", "NULL IS NULL", "ts < now()", "ts >= current_date")),
		format("NOT %s", g.drawCondition),
		format("NOT (%s)", g.drawCondition),
		format("%s AND %s", g.drawCondition, g.drawCondition),
		format("%s OR %s", g.drawCondition, g.drawCondition),
		format("(%s OR %s)", g.drawCondition, g.drawCondition))
}

func (g *generator) drawSource() string {
	return g.choose(format("requests"), format("requests WHERE %s", g.drawCondition), format("public.requests r WHERE %s", g.drawCondition))
}

// drawAggregate uses fractions whose doubles are not above them, so that PostgreSQL's ranks are exact too.
func (g *generator) drawAggregate(column, numberColumn func() string) string {
	direction := g.oneOf("", "", "ASC", "DESC")
	return g.choose(format("count(*)"), format("%s(%s)", g.oneOf("count", "min", "max"), column), format("sum(%s)", numberColumn),
		format("coalesce(sum(%s), 0)", numberColumn), format("mode() WITHIN GROUP (ORDER BY %s %s)", column, direction),
		format("percentile_disc(%s) WITHIN GROUP (ORDER BY %s %s)", g.oneOf("0", "1", "0.5", ".25", "0.7", "0.95", "0.99"), column, direction))
}

func (g *generator) drawTableAggregate() string {
	return g.drawAggregate(g.oneOf("ts", "object_id", "response_bytes", "customer", "status", "latency", "client", "port", "ratio", "host"),
		g.oneOf("response_bytes", "status", "latency", "port", "hops", "ratio"))
}

func (g *generator) drawDirection() string {
	return g.pick("", "ASC", "DESC", "DESC") + g.pick("", "", " NULLS FIRST", " NULLS LAST")
}

func (g *generator) drawLimit() string {
	return g.pick("LIMIT 1", "LIMIT 3", "LIMIT 10", "LIMIT 5 OFFSET 2", "OFFSET 3 FETCH FIRST 4 ROWS ONLY", "LIMIT 0", "LIMIT 1000")
}

// drawSeries returns a gap-filled series of (bucket, bytes).
func (g *generator) drawSeries() string {
	start, stride := quote(g.drawInstant().Add(-30*time.Hour).Format(time.RFC3339)), g.drawStride()
	bucket := fmt.Sprintf("date_bin(%s, ts, %s)", stride, start)
	if g.IntN(3) == 0 {
		start, stride, bucket = "date_trunc('day', timestamptz "+start+")", "'1 day'", "date_trunc('day', ts)"
	}
	return fmt.Sprintf("generate_series(%s, %s::timestamptz + interval '3 days', interval %s) AS s(bucket) "+
		"LEFT JOIN (SELECT %s AS bucket, sum(response_bytes) AS bytes FROM %s GROUP BY 1) AS traffic %s",
		start, start, stride, bucket, g.drawSource(), g.pick("USING (bucket)", "ON traffic.bucket = s.bucket"))
}

// drawQuery returns a query whose rows PostgreSQL orders completely, or would with the text in braces.
func (g *generator) drawQuery() string {
	smallKey, mergeable := g.oneOf("customer", "status",
		"date_trunc('year', ts)"), g.oneOf("count(*)", "sum(response_bytes)", "max(object_id)", "sum(latency)", "min(ts)")
	anyKey := func() string { return g.choose(g.drawBucket, g.oneOf(columnNames...)) }
	trafficAggregate := func(column string) func() string {
		return func() string { return g.drawAggregate(g.oneOf(column), g.oneOf(column)) }
	}
	return g.choose(
		format("SELECT %s, %s", g.drawTime, g.drawTime),
		format("SELECT count(*), sum(response_bytes) FROM requests WHERE %s", g.drawCondition),
		format("SELECT %s, %s, %s FROM %s", g.drawTableAggregate, g.drawTableAggregate, g.drawTableAggregate, g.drawSource),
		format("SELECT %s AS key, %s AS total FROM %s GROUP BY %s %s ORDER BY total DESC %s %s %s", g.oneOf(columnNames...),
			g.oneOf("count(*)", "sum(response_bytes)", "sum(status)"), g.drawSource, g.oneOf("1", "key"), g.oneOf("", "", "HAVING count(*) > 3"),
			g.oneOf("", "", "NULLS LAST"), g.oneOf(", key", "{, key}"), g.drawLimit),
		format("SELECT %s, %s, count(*) FROM %s GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 4",
			g.oneOf(columnNames...), g.drawTableAggregate, g.drawSource),
		format("SELECT %s, %s FROM %s GROUP BY 1 ORDER BY 2 %s, 1 %s",
			smallKey, g.drawTableAggregate, g.drawSource, g.drawDirection, g.drawDirection),
		format("SELECT %s, %s, %s FROM %s GROUP BY 1, 2 %s ORDER BY %s %s, 1 %s, 2 %s", anyKey, anyKey, mergeable, g.drawSource,
			g.oneOf("", "", "HAVING count(*) BETWEEN 2 AND 9", "HAVING sum(status) > 400.5 OR min(customer) IS NULL"),
			mergeable, g.drawDirection, g.drawDirection, g.oneOf("", "", "LIMIT 7 OFFSET 1")),
		format("SELECT DISTINCT %s FROM %s ORDER BY 1 %s", anyKey, g.drawSource, g.drawDirection),
		format("SELECT %s FROM %s", trafficAggregate("coalesce(bytes, 0)"), g.drawSeries),
		format("SELECT s.bucket, coalesce(bytes, 0) FROM %s %s ORDER BY 1 DESC",
			g.drawSeries, g.oneOf("", "WHERE bytes IS NULL", "WHERE bytes > 100")),
		format("SELECT customer, %s FROM (SELECT customer, %s, sum(response_bytes) bytes FROM %s GROUP BY 1, 2) t GROUP BY customer ORDER BY customer",
			trafficAggregate("t.bytes"), g.drawBucket, g.drawSource))
}
