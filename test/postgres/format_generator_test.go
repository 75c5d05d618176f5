package postgres

import (
	"fmt"
	"math"
	"strconv"
	"time"
)

// The methods in this file draw numbers that binary floating point cannot hold, and the formats of to_char and to_timestamp.

func (g *generator) drawDigits(maxCount int) func() string {
	return g.repeatDrawn(1, maxCount, "", g.oneOf("0", "0", "1", "2", "4", "5", "5", "7", "9", "9"))
}

func (g *generator) drawDecimal() string {
	return format("%s%s.%s", g.oneOf("", "", "-"), g.drawDigits(1+g.IntN(8)), g.drawDigits(1+g.IntN(8)))()
}

// drawFloatLiteral returns a literal that is in the range of a real.
func (g *generator) drawFloatLiteral() string {
	return quote(g.choose(g.drawDecimal, g.drawDecimal, g.drawDecimal, g.drawDigits(19),
		func() string { return fmt.Sprintf("%se%d", g.drawDecimal(), g.IntN(50)-25) },
		func() string { return fmt.Sprint(math.Ldexp(1, g.IntN(250)-125)) },
		g.oneOf("NaN", "Infinity", "-Infinity", "0", "0.125", "1.005", "2.5", "-0.001", "99.995", "999999.5", "1e23")))
}

// drawNumberValues adds 0 to each number, because only PostgreSQL has a negative zero.
func (g *generator) drawNumberValues(typeNames ...string) func() string {
	return func() string {
		return g.drawValues(format("%s::"+g.pick(typeNames...)+" + '0'", g.drawFloatLiteral))()
	}
}

func (g *generator) drawNumberPicture() string {
	digits := g.repeatDrawn(1, 4, "", g.oneOf("9", "9", "9", "0"))
	return g.pick("", "FM", "fm") + g.repeatDrawn(1, 5, g.pick("", ",", "G"), digits)() +
		g.choose(g.oneOf(""), format(".%s", digits), format("D%s", g.repeatDrawn(1, 5, "", digits))) + g.pick("", "", "%", " %")
}

func (g *generator) drawNumberFormatQuery() string {
	integers := g.drawValues(format("(%s%s)::"+g.pick("smallint", "integer", "bigint"), g.oneOf("", "-"), g.drawDigits(4)))
	others := g.drawNumberValues("real", "float8", "numeric")
	return format("SELECT v, %s FROM ", g.repeatDrawn(4, 4, ", ", format("to_char(v, '%s')", g.drawNumberPicture)))() + g.choose(others, others, others, integers)
}

func (g *generator) drawInexactQuery() string {
	return format("SELECT v, %s FROM %s", g.oneOf("v::numeric", "v::real", "v::float8::text", "v * v::float8", "v / 3", "v + 0.1::real", "v * 1000", "round(v), ceil(v)",
		"round(v::numeric, 2)", "sqrt(abs(v))", "v = 0.1, v > 1.005, v IN (1.005, 99.995)", "ARRAY[v]", "pg_size_pretty(v::numeric)",
		"CASE WHEN abs(v) < 1e18 THEN v::bigint END", "width_bucket(nullif(v, 'NaN'), 0.1, 99.9, 7)", "CASE WHEN abs(v) < 1e5 THEN v * interval '1 mon 1.5 s' END",
		"CASE WHEN abs(v) < 1e10 THEN to_timestamp(v) END"), g.drawNumberValues("real", "float8", "numeric"))()
}

func (g *generator) drawPowerQuery() string {
	return g.choose(format("SELECT (%s) ^ %s", g.drawDecimal, func() string { return strconv.Itoa(g.IntN(20) - 5) }),
		format("SELECT abs(%s) ^ (%s %% 10)", g.drawDecimal, g.drawDecimal),
		format("SELECT (%s%s) ^ (%s3000000%s)", g.oneOf("1.00000000000", "-1.00000000000", "0.99999999999"), g.drawDigits(9), g.oneOf("", "-"), g.drawDigits(5)))
}

func (g *generator) drawTimeLiteral() string {
	moment := time.UnixMicro(g.Int64N(60 * 365 * 24 * time.Hour.Microseconds())).UTC()
	return "timestamptz " + quote(moment.Format(g.pick(time.RFC3339Nano, time.RFC3339, time.DateOnly)))
}

func (g *generator) drawTimeFormatQuery() string {
	pattern := g.oneOf("YYYY", "yyyy", "YY", "IYYY", "IW", "ID", "Q", "MONTH", "Month", "month", "MON", "Mon", "MM", "MI", "MS", "US", "DAY", "Day", "Dy", "dy",
		"DDD", "DD", "dd", "D", "HH24", "HH12", "HH", "SS", "AM", "pm", "TZ", "tz")
	literal := g.oneOf(" ", "-", ":", "/", `"T"`, `"at "`, `\"`, `"a\"b\\"`, `\ `, `""`, "é", "SP ", "FM ")
	return format("SELECT v, to_char(v%s, '%s') FROM %s", g.oneOf("", "::timestamp", "::date"),
		g.repeatDrawn(1, 6, "", format("%s%s%s", g.oneOf("", "", "FM"), pattern, literal)), g.drawValues(g.drawTimeLiteral))()
}

// drawTimeParsingQuery reads a time with the fields of the format that printed it, but with other separators.
// None is a hyphen, which PostgreSQL would read as the sign of a field where shardstat refuses the text.
func (g *generator) drawTimeParsingQuery() string {
	fields := []string{g.pick("YYYY", "YY"), g.pick("MM", "Mon", "Month"), "DD", g.pick("HH24", "HH12 AM"), "MI", "SS", g.pick("MS", "US")}[:1+g.IntN(7)]
	g.Shuffle(len(fields), func(a, b int) { fields[a], fields[b] = fields[b], fields[a] })
	var outputFormat, inputFormat string
	drawSeparator := g.oneOf("", " ", " ", "  ", ".", "/", ":", ", ", `"T"`, `\"`, `""`)
	for _, field := range fields {
		separator := drawSeparator()
		outputFormat += g.pick("", "", "", "FM") + field + separator
		inputFormat += g.pick("", "", "", "", "FM") + field + g.pick(separator, separator, separator, drawSeparator())
	}
	return fmt.Sprintf("SELECT %s(to_char(%s, '%s'), '%s')", g.pick("to_date", "to_timestamp"), g.drawTimeLiteral(), outputFormat, inputFormat)
}
