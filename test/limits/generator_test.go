package limits

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

// The limits of docs/reference/limits.md.
const (
	maxSQLBytes         = 1 << 20
	maxListLength       = 100_000
	maxSelectItemCount  = 256
	maxAggregateCount   = 1024
	maxRecordCount      = 100_000
	maxLookupRowCount   = 1_000_000
	maxComputedBytes    = 4 << 20
	maxRegexpBytes      = 16 << 10
	maxSubqueryCount    = 32
	maxNumericDigits    = 1000
	maxParameterCount   = 65_535
	maxSavepointCount   = 1000
	maxMessageBytes     = 2 << 20
	maxDoublingCount    = 16
	largeSizeLikelihood = 0.75
)

// generator composes statements from clauses. Each clause has sizes, which are small or up to their documented limit.
type generator struct {
	random *rand.Rand
	// choices names the clauses and the sizes, since the statement's text can have 1 MiB.
	choices []string
}

// chooseSize returns a size from 1 to limit.
func (g *generator) chooseSize(name string, limit int) int {
	size := 1 + g.random.IntN(min(3, limit))
	if g.random.Float64() < largeSizeLikelihood {
		// Most refusals are of the limit itself, so sizes down to a hundredth of it are as likely.
		size = max(1, int(float64(limit)*math.Pow(0.01, max(0, 1.25*g.random.Float64()-0.25))))
	}
	g.choices = append(g.choices, fmt.Sprintf("%s=%d", name, size))
	return size
}

func (g *generator) chooseText(texts ...string) string { return texts[g.random.IntN(len(texts))] }

// clause is one form of a part of a statement.
type clause struct {
	name     string
	generate func() string
}

func (g *generator) chooseClause(clauses []clause) string {
	chosen := clauses[g.random.IntN(len(clauses))]
	g.choices = append(g.choices, chosen.name)
	return chosen.generate()
}

// formatList joins count copies of template, in which # stands for a number from 1.
func formatList(count int, template, separator string) string {
	elements := make([]string, count)
	for index := range elements {
		elements[index] = strings.ReplaceAll(template, "#", fmt.Sprint(index+1))
	}
	return strings.Join(elements, separator)
}

// generateList is formatList with up to limit elements, as far as they fit into half of a statement.
func (g *generator) generateList(name string, limit int, template, separator string) string {
	elementBytes := len(template) + 4*strings.Count(template, "#") + len(separator)
	return formatList(g.chooseSize(name, min(limit, maxSQLBytes/2/elementBytes)), template, separator)
}

// generateQuery returns a SELECT.
func (g *generator) generateQuery() string {
	source := g.generateSource()
	if g.random.IntN(4) == 0 {
		source = fmt.Sprintf("(SELECT * FROM %s s WHERE %s)", source, g.generateCondition())
	}
	query := g.generateShape(source + " r")
	if g.random.IntN(2) == 0 {
		return query
	}
	return g.chooseClause([]clause{
		{"count of rows", func() string { return "SELECT count(*), max(result::text) FROM (" + query + ") q" }},
		{"first rows", func() string {
			return query + fmt.Sprintf(" ORDER BY 1 DESC LIMIT %d", g.chooseSize("limit", maxRecordCount))
		}},
		{"union", func() string {
			count := g.chooseSize("operands", min(maxSubqueryCount, maxSQLBytes/(len(query)+20)+1))
			return strings.Join(strings.Split(strings.Repeat("\x00"+query, count)[1:], "\x00"), g.chooseText(" UNION ALL ", " UNION "))
		}},
	})
}

func (g *generator) chooseTable() string {
	name := tables[g.random.IntN(len(tables))].name
	g.choices = append(g.choices, name)
	return name
}

// generateSource returns a relation with the columns of a table.
func (g *generator) generateSource() string {
	if g.random.IntN(5) < 2 {
		return g.chooseTable()
	}
	return g.chooseClause([]clause{
		{"series", g.generateSeries},
		{"series", g.generateSeries},
		{"computed key", func() string {
			return fmt.Sprintf("(SELECT ts, customer, rpad(url, %d, customer) AS url, size FROM %s)", g.chooseSize("key bytes", maxComputedBytes), g.chooseTable())
		}},
		{"expanded column", g.generateExpansion},
		{"join", g.generateJoin},
		{"join", g.generateJoin},
	})
}

func (g *generator) generateSeries() string {
	return fmt.Sprintf("(SELECT to_timestamp(n) AS ts, 'c' || n %% %d AS customer, '/' || n AS url, n::bigint AS size FROM generate_series(1, %d) n)",
		g.chooseSize("customers", maxRecordCount), g.chooseSize("rows", maxRecordCount))
}

// generateExpansion returns a relation whose column size expands to a large expression.
func (g *generator) generateExpansion() string {
	relation := g.chooseTable()
	for range g.chooseSize("doublings", maxDoublingCount) {
		relation = fmt.Sprintf("(SELECT ts, customer, url, greatest(size, size) AS size FROM %s e)", relation)
	}
	return relation
}

func (g *generator) generateJoin() string {
	generateSide := func() string {
		return g.chooseClause([]clause{{"table", g.chooseTable}, {"table", g.chooseTable}, {"series", g.generateSeries}, {"expanded column", g.generateExpansion},
			{"wide rows", func() string {
				return fmt.Sprintf("(SELECT *, %s FROM %s w LIMIT %d)", g.generateList("columns", maxSelectItemCount-4, "size + # AS c#", ", "),
					g.generateSeries(), g.chooseSize("limit", maxLookupRowCount))
			}}})
	}
	left, right := generateSide(), generateSide()
	kind := g.chooseText("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")
	g.choices = append(g.choices, kind)
	condition := g.chooseClause([]clause{
		{"equal keys", func() string { return g.chooseText("a.customer = b.customer", "a.url = b.url", "a.size = b.size") }},
		{"range", func() string {
			return fmt.Sprintf("a.size >= b.size AND a.size < b.size + %d", g.chooseSize("width", maxLookupRowCount))
		}},
		{"residual", func() string {
			return "a.customer = b.customer AND b.size = ANY (ARRAY[" + g.generateList("references", maxListLength/10, "a.size", ", ") + "])"
		}},
	})
	return fmt.Sprintf("(SELECT a.ts, b.customer, a.url, a.size + b.size AS size FROM %s a %s %s b ON %s)", left, kind, right, condition)
}

func (g *generator) generateCondition() string {
	return g.chooseClause([]clause{
		{"pattern list", func() string {
			return "url " + g.chooseText("LIKE ANY", "NOT LIKE ALL", "ILIKE ANY") + " (ARRAY[" + g.generateList("patterns", maxListLength, g.chooseText("'%y#%'", "'%#_y'"), ",") + "])"
		}},
		{"disjunction", func() string {
			return g.generateList("terms", maxListLength, g.chooseText("url LIKE '%y#%'", "url ~ 'y#+'", "size % # = 1000", "(customer = 'c#' AND size > #)", "strpos(url, 'y#') > 0"), " OR ")
		}},
		{"conjunction", func() string {
			return g.generateList("terms", maxListLength, g.chooseText("url NOT LIKE '%y#%'", "url <> '/#'", "md5(url) <> '#'", "size + # <> 0"), " AND ")
		}},
		{"value list", func() string {
			return g.chooseText("customer IN (", "url NOT IN (") + g.generateList("values", maxListLength, "'c#'", ",") + ")"
		}},
		{"regular expression", func() string { return "url !~ '" + g.generateList("branches", maxRegexpBytes/12, "x.*#y", "|") + "'" }},
		{"subquery", func() string {
			return fmt.Sprintf(g.chooseText("url IN (SELECT url FROM %s)", "(customer, size) IN (SELECT customer, size FROM %s)", "NOT EXISTS (SELECT 1 FROM %s x WHERE x.url = s.url AND x.size < s.size)"), g.chooseTable())
		}},
	})
}

// generateShape returns a SELECT from source that has a column named result.
func (g *generator) generateShape(source string) string {
	keys := g.chooseText("customer", "url", "customer, url", "size", "customer, date_trunc('minute', ts)")
	g.choices = append(g.choices, "keys "+keys)
	selectGroups := func(aggregates, rest string) string {
		return fmt.Sprintf("SELECT %s AS result, %s FROM %s GROUP BY %s%s", aggregates, keys, source, keys, rest)
	}
	return g.chooseClause([]clause{
		{"total", func() string { return "SELECT " + g.generateAggregates() + " AS result FROM " + source }},
		{"count", func() string { return "SELECT count(*) AS result FROM " + source }},
		{"groups", func() string { return selectGroups(g.generateAggregates(), "") }},
		{"groups", func() string { return selectGroups(g.generateAggregates(), "") }},
		{"groups", func() string { return selectGroups(g.generateAggregates(), "") }},
		{"having", func() string {
			return selectGroups("count(*)", " HAVING "+g.chooseText("count(*) > 1", "sum(size) > 1000"))
		}},
		{"ranking", func() string {
			return fmt.Sprintf("SELECT * FROM (%s ORDER BY 1 DESC LIMIT %d) k", selectGroups(g.chooseText("count(*)", "sum(size)"), ""), g.chooseSize("k", maxRecordCount))
		}},
		{"ranking per group", func() string {
			return fmt.Sprintf("SELECT * FROM (SELECT url AS result, row_number() OVER (PARTITION BY customer ORDER BY count(*) DESC) AS n FROM %s GROUP BY customer, url) k WHERE n <= %d",
				source, g.chooseSize("k", maxRecordCount))
		}},
		{"grouping sets", func() string {
			return fmt.Sprintf("SELECT %s AS result FROM %s GROUP BY CUBE (%s)", g.generateAggregates(), source, keys)
		}},
		{"records", func() string {
			return fmt.Sprintf("SELECT %s%s AS result, url FROM %s", g.chooseText("", "DISTINCT "), g.generateValues(), source)
		}},
		{"first records", func() string {
			return fmt.Sprintf("SELECT %s AS result FROM (SELECT * FROM %s ORDER BY %s LIMIT %d) f", g.generateValues(), source, keys, g.chooseSize("limit", maxRecordCount))
		}},
		{"windows", func() string {
			function := g.chooseText("lag(url, #)", "sum(size + #)", "max(url || #)", "ntile(#)")
			window := " OVER (" + g.chooseText("", "PARTITION BY customer ") + "ORDER BY size" + g.chooseText(")", " ROWS BETWEEN 10000 PRECEDING AND # FOLLOWING)")
			return fmt.Sprintf("SELECT ARRAY[%s] AS result FROM (SELECT * FROM %s LIMIT %d) f", g.generateList("windows", maxAggregateCount, function+window, ", "),
				source, g.chooseSize("limit", maxRecordCount))
		}},
	})
}

func (g *generator) generateAggregates() string {
	return g.chooseClause([]clause{
		{"percentiles", func() string {
			count := g.chooseSize("fractions", maxAggregateCount)
			return fmt.Sprintf("%s(ARRAY[%s]) WITHIN GROUP (ORDER BY size)", g.chooseText("percentile_disc", "percentile_cont"), formatList(count, fmt.Sprintf("#./%d", count), ","))
		}},
		{"many aggregates", func() string {
			call := g.chooseText("sum(size + #)", "count(*) FILTER (WHERE size > #)", "max(url || #)", "stddev(size * #.5)", "count(DISTINCT size % #)", "mode(size / #)", "median(size + #)")
			g.choices = append(g.choices, call)
			return "ARRAY[" + g.generateList("aggregates", maxAggregateCount, call, ", ") + "]"
		}},
		{"aggregate of keys", func() string {
			call := g.chooseText("mode(url)", "median(url)", "count(DISTINCT url)", "max(url)", "array_agg(url)", "string_agg(DISTINCT url, ',')")
			g.choices = append(g.choices, call)
			return call
		}},
	})
}

// generateValues returns select items without aggregates.
func (g *generator) generateValues() string {
	return g.chooseClause([]clause{
		{"many items", func() string { return g.generateList("items", maxSelectItemCount-2, "size + #", ", ") + ", size" }},
		{"long text", func() string {
			return fmt.Sprintf("repeat(%s, %d) || size", g.chooseText("'x'", "chr(1)", `'"'`), g.chooseSize("text bytes", maxComputedBytes-20))
		}},
		{"array", func() string {
			element := g.chooseText("size", "url", "ts", fmt.Sprintf("1e%d", maxNumericDigits-1), fmt.Sprintf("size * 1e-%d", maxNumericDigits-1), "size * interval '1 mon 1 day 1 s'")
			g.choices = append(g.choices, element)
			return "ARRAY[" + g.generateList("elements", maxListLength/100, element, ",") + "]"
		}},
		{"unnest", func() string { return "unnest(ARRAY[" + g.generateList("elements", maxListLength, "#", ",") + "])" }},
	})
}
