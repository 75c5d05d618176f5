package postgres

// The methods in this file draw expressions of one type each. g.depth bounds their nesting.

// drawNested calls leaf, or at some probability one of composites.
func (g *generator) drawNested(leaf func() string, composites ...func() string) string {
	if g.depth == 0 || g.IntN(4) == 0 {
		return leaf()
	}
	g.depth--
	defer func() { g.depth++ }()
	return g.choose(composites...)
}

// drawConditional returns the forms that apply to operands of any type.
func (g *generator) drawConditional(draw func() string) func() string {
	return func() string {
		return g.choose(format("CASE WHEN %s THEN %s ELSE %s END", g.drawBoolean, draw, draw),
			format("CASE status WHEN 200 THEN %s WHEN 404 THEN %s END", draw, draw),
			format("%s(%s, %s)", g.oneOf("coalesce", "nullif", "greatest", "least"), draw, draw))
	}
}

func (g *generator) drawSmallInteger() string {
	return g.pick("1", "1", "2", "3", "0", "-1", "-2", "7", "hops", "(id % 5)::int")
}

func (g *generator) drawInteger() string {
	return g.drawNested(g.oneOf("status", "response_bytes", "port", "hops", "id", "1", "2", "100", "(-7)", "1024", "2147483647", "5000000000"),
		format("(%s %s %s)", g.drawInteger, g.oneOf("+", "-", "*", "/", "/", "%", "&", "|"), g.drawInteger),
		format("(%s / %s)", g.drawInteger, g.oneOf("3", "100")),
		format("(%s %s 3)", g.drawInteger, g.oneOf("<<", ">>")),
		format("%s(%s)", g.oneOf("abs", "-"), g.drawInteger),
		format("(%s)::%s", g.drawNumber, g.oneOf("bigint", "bigint", "int", "smallint")),
		format("%s(%s)", g.oneOf("length", "octet_length", "ascii"), g.drawText),
		format("position(%s IN %s)", g.drawText, g.drawText),
		format("regexp_count(%s, %s)", g.drawText, g.drawRegexp),
		format("%s(%s)", g.oneOf("masklen", "family"), g.drawInet),
		format("(%s)::int", g.drawBoolean),
		format("(%s::date - date '2021-01-01')", g.drawTimestamp),
		format("width_bucket(%s, %s, 10, 4)", g.drawNumber, g.oneOf("0", "25", "-2.5")),
		g.drawConditional(g.drawInteger))
}

func (g *generator) drawNumeric() string {
	return g.drawNested(g.oneOf("1.5", "0.001", "100.0", "1e6", "(-2.50)", "12345.678", "response_bytes::numeric", "latency::numeric", "ratio::numeric"),
		format("(%s %s %s)", g.drawNumeric, g.oneOf("+", "-", "*", "/", "/", "%"), g.drawNumeric),
		format("(%s %s %s)", g.drawInteger, g.oneOf("+", "*", "/", "/"), g.drawNumeric),
		format("%s(%s)", g.oneOf("round", "floor", "ceil", "trunc", "abs", "sign", "-", "trim_scale"), g.drawNumeric),
		format("%s(%s, %s)", g.oneOf("round", "trunc"), g.drawNumeric, g.drawSmallInteger),
		format("%s(abs(%s) + 0.5)", g.oneOf("sqrt", "ln", "log"), g.drawNumeric),
		format("%s(%s, %s)", g.oneOf("log", "power"), g.oneOf("2.0", "10.0", "0.25", "1.05"), g.oneOf("hops + 1", "port % 9 + 0.5", "3")),
		format("exp(hops / %s)", g.oneOf("1.0", "-3.5")),
		format("(%s)::%s", g.drawNumber, g.oneOf("numeric", "numeric(30, 2)", "numeric(6)")),
		format("extract(%s FROM %s)", g.drawField, g.drawTimestamp),
		format("extract(%s FROM %s)", g.oneOf("epoch", "hour", "day", "second"), g.drawDuration),
		g.drawConditional(g.drawNumeric))
}

func (g *generator) drawFloat() string {
	return g.drawNested(g.oneOf("latency", "latency", "ratio", "0.1::float8", "0.1::real", "1e300::float8"),
		format("(%s %s %s)", g.drawFloat, g.oneOf("+", "-", "*", "/"), g.drawNumber),
		format("(%s * 1000)", g.drawFloat),
		format("%s(%s)", g.oneOf("round", "floor", "ceil", "trunc", "abs", "sign", "-"), g.drawFloat),
		format("%s(abs(%s) + 1)", g.oneOf("sqrt", "ln", "log"), g.drawFloat),
		format("%s(%s)", g.oneOf("round", "floor", "log"), g.drawInteger),
		format("%s", g.oneOf("exp(latency)", "(10 ^ hops)", "power(abs(latency), 0.5)", "(2 ^ floor(log(port + 1)))")),
		format("(%s)::%s", g.drawNumber, g.oneOf("float8", "real")),
		format("date_part('%s', %s)", g.drawField, g.drawTimestamp),
		g.drawConditional(g.drawFloat))
}

func (g *generator) drawNumber() string { return g.choose(g.drawInteger, g.drawNumeric, g.drawFloat) }

func (g *generator) drawField() string {
	return g.pick("epoch", "year", "quarter", "month", "week", "day", "dow", "isodow", "doy", "hour", "hour", "minute", "second", "milliseconds")
}

func (g *generator) drawRegexp() string {
	return quote(g.pick(`a`, `^/a`, `\.png$`, `[0-9]+`, `^/([a-z]*)(/|$)`, `(a|ab|a_)(b?)`, `\d*`, `[^/]+$`, `.`, `é|x`, `\yx`, `[[:upper:]]`, `^`, `\?.*$`, `a.*?b`))
}

func (g *generator) drawText() string {
	return g.drawNested(g.oneOf("object_id", "object_id", "customer", "host", "path", "extension", "'a'::text", "'/'::text", "''::text"),
		format("%s(%s)", g.oneOf("lower", "upper", "initcap", "reverse", "md5", "trim", "ltrim"), g.drawText),
		format("split_part(%s, %s, %s)", g.drawText, g.oneOf("'/'", "'?'", "'.'", "''"), g.drawSmallInteger),
		format("%s(%s, %s)", g.oneOf("left", "right", "substr", "repeat"), g.drawText, g.drawSmallInteger),
		format("substring(%s FROM %s FOR %s)", g.drawText, g.drawSmallInteger, g.drawSmallInteger),
		format("%s(%s, %s + 4, %s)", g.oneOf("lpad", "rpad"), g.drawText, g.drawSmallInteger, g.drawText),
		format("%s(%s, %s, %s)", g.oneOf("replace", "translate", "concat", "concat_ws"), g.drawText, g.drawText, g.drawText),
		format("trim(%s '/a' FROM %s)", g.oneOf("LEADING", "TRAILING", "BOTH"), g.drawText),
		format("(%s || %s)", g.drawText, g.drawPrintable),
		format("concat(%s, ' ', %s)", g.drawPrintable, g.drawPrintable),
		format("(%s)::%s", g.drawPrintable, g.oneOf("text", "varchar(4)")),
		format("substring(%s FROM %s)", g.drawText, g.drawRegexp),
		format("regexp_replace(%s, %s, %s)", g.drawText, g.drawRegexp, g.oneOf(`''`, `'<\1>'`, `'\&\&', 'g'`, `'-', 'gi'`)),
		format("(regexp_match(%s, %s))[%s]", g.drawText, g.drawRegexp, g.drawSmallInteger),
		format("(string_to_array(%s, '/'))[%s]", g.drawText, g.drawSmallInteger),
		format("to_char(%s, %s)", g.drawTimestamp, g.oneOf(`'YYYY-MM-DD HH24:MI:SS.US'`, `'Dy, FMDD Mon YY'`, `'IYYY-"W"IW-ID'`, `'HH12 am, Day FMMonth Q D DDD'`)),
		format("host(%s)", g.drawInet),
		format("pg_size_pretty(%s::bigint)", g.oneOf("response_bytes", "(port * 7)", "(id * 1234567890123)")),
		g.drawConditional(g.drawText))
}

// drawPrintable excludes computed doubles, because only PostgreSQL prints a negative zero.
func (g *generator) drawPrintable() string {
	return g.choose(g.drawText, g.drawInteger, g.drawNumeric, g.drawBoolean, g.drawInet, g.drawTimestamp, g.drawDuration, g.oneOf("latency", "ratio"))
}

func (g *generator) drawNetwork() string {
	return "inet " + quote(g.pick("10.0.0.0/8", "10.1.2.0/24", "10.1.2.3", "10.1.2.3/16", "0.0.0.0/0", "2001:db8::/32", "192.168.0.0/23"))
}

func (g *generator) drawInet() string {
	return g.drawNested(func() string { return g.choose(g.oneOf("client"), g.oneOf("client"), g.drawNetwork) },
		format("set_masklen(%s, %s)", g.drawInet, g.oneOf("24", "16", "0", "-1", "48")),
		format("%s(%s)", g.oneOf("network", "broadcast", "netmask"), g.drawInet),
		format("(%s)::%s", g.drawInet, g.oneOf("cidr", "text::inet")),
		g.drawConditional(g.drawInet))
}

func (g *generator) drawTimestamp() string {
	return g.drawNested(g.oneOf("ts"),
		g.drawBucket,
		format("(%s %s %s)", g.drawTimestamp, g.oneOf("+", "-"), g.drawInterval),
		format("(%s AT TIME ZONE %s)", g.drawTimestamp, g.drawZone),
		format("%s::%s", g.drawTimestamp, g.oneOf("timestamp", "timestamptz", "date::timestamp")),
		format("date_trunc(%s, %s)", g.drawUnit, g.drawTimestamp),
		format("to_timestamp(floor(extract(epoch FROM ts) / %[1]s) * %[1]s)", g.oneOf("300", "3600", "7")),
		format("to_timestamp(%s)", g.oneOf("port", "id * 86400.5")))
}

func (g *generator) drawDuration() string {
	return g.drawNested(format("(%s)", g.drawInterval),
		format("(%s - %s)", g.drawTimestamp, g.drawTimestamp),
		format("(%s %s %s)", g.drawDuration, g.oneOf("+", "-"), g.drawDuration),
		format("(%s %s %s)", g.drawDuration, g.oneOf("*", "/"), g.oneOf("hops", "1.5", "7", "-0.3")))
}

func (g *generator) drawBoolean() string {
	operator := g.oneOf("=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM")
	compare := func(left, right func() string) func() string { return format("(%s %s %s)", left, operator, right) }
	maybeNot := g.oneOf("", "NOT")
	return g.drawNested(g.oneOf("is_cached", "is_cached", "(status = 200)", "(port > 443)", "(ratio <= 0.1)", "true"),
		compare(g.drawNumber, g.drawNumber),
		compare(g.drawInteger, g.oneOf("2", "200", "2.5", "-1", "4e9", "1.5::float8", "9007199254740992::float8", "NULL")),
		compare(g.drawText, g.drawText),
		compare(g.drawInet, g.drawInet),
		compare(g.drawTimestamp, g.drawTime),
		compare(g.drawDuration, g.drawDuration),
		compare(format("extract(%s FROM %s)", g.oneOf("year", "epoch"), g.drawTimestamp), g.oneOf("2021", "1615705200", "1615705200.0000005")),
		format("(%s %s IN (%s, 0.25, %s))", g.drawNumber, maybeNot, g.oneOf("200", "0", "NULL"), g.oneOf("1", "3", "hops")),
		format("(%s %s BETWEEN %s %s AND %s)", g.drawNumber, maybeNot, g.oneOf("", "SYMMETRIC"), g.drawNumber, g.drawNumber),
		format("(%s %s %s %s)", g.drawText, maybeNot, g.oneOf("LIKE", "ILIKE"), g.oneOf("'%A%'", "'/a%'", "'_C%E'", "'/É%'", "ANY (ARRAY['%x', '/a_'])")),
		format("(%s %s %s)", g.drawText, g.oneOf("~", "~*", "!~", "!~*"), g.drawRegexp),
		format("starts_with(%s, %s)", g.drawText, g.oneOf("'/a'", "''", "customer")),
		format("(%s %s %s)", g.drawInet, g.oneOf("<<", "<<=", ">>", ">>=", "&&"), g.drawNetwork),
		format("(%s %s client)", g.drawNetwork, g.oneOf(">>", ">>=")),
		format("(%s IS %s NULL)", g.drawScalar, maybeNot),
		format("(%s IS %s %s)", g.drawBoolean, maybeNot, g.oneOf("TRUE", "FALSE", "UNKNOWN")),
		format("(%s %s %s)", g.drawBoolean, g.oneOf("AND", "OR", "="), g.drawBoolean),
		format("(NOT %s)", g.drawBoolean))
}

// drawScalar returns an expression of any type.
func (g *generator) drawScalar() string {
	return g.choose(g.drawNumber, g.drawNumber, g.drawText, g.drawText, g.drawBoolean, g.drawInet, g.drawTimestamp, g.drawDuration)
}
