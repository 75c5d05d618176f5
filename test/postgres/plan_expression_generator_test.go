package postgres

import (
	"fmt"
	"slices"
)

// wrap returns the expression that layout makes of c, which has the given kind and no domain.
func (c planColumn) wrap(layout string, kind columnKind) planColumn {
	c.text, c.domain = fmt.Sprintf(layout, c.text), ""
	c.kind, c.hasMixedTexts = kind, c.hasMixedTexts && (kind == numericKind || kind == intervalKind)
	return c
}

func (c planColumn) withDomain(domain string) planColumn {
	c.domain = domain
	return c
}

func (c planColumn) withMixedTexts() planColumn {
	c.hasMixedTexts = c.kind == numericKind || c.kind == intervalKind
	return c
}

// normalizeText returns c with one text for each value.
func (c planColumn) normalizeText() planColumn {
	if c.hasMixedTexts {
		layout := map[columnKind]string{numericKind: "trim_scale(%s)", intervalKind: "make_interval(secs => extract(epoch FROM %s)::float8)"}[c.kind]
		c.text, c.hasMixedTexts = fmt.Sprintf(layout, c.text), false
	}
	return c
}

// roundInexact returns a double that PostgreSQL computes with rounding errors as a numeric without them.
func (c planColumn) roundInexact() planColumn {
	c.hasMixedTexts = false
	return c.wrap("round((%s)::real::numeric, 3)", numericKind)
}

func pickElement[T any](g *planGenerator, elements ...T) T { return elements[g.IntN(len(elements))] }

func (g *planGenerator) drawChance(probability float64) bool { return g.Float64() < probability }

func filterColumns(columns []planColumn, matches func(planColumn) bool) []planColumn {
	return slices.DeleteFunc(slices.Clone(columns), func(column planColumn) bool { return !matches(column) })
}

// pickColumn prefers the columns that match each of preferences in turn.
func (g *planGenerator) pickColumn(columns []planColumn, preferences ...func(planColumn) bool) planColumn {
	for _, matches := range preferences {
		if preferred := filterColumns(columns, matches); len(preferred) > 0 && g.drawChance(g.preferenceProbability) {
			columns = preferred
		}
	}
	return pickElement(g, columns...)
}

func isComputed(column planColumn) bool         { return column.isComputed }
func isJoined(column planColumn) bool           { return column.isJoined }
func hasDomain(column planColumn) bool          { return column.domain != "" }
func isDimension(column planColumn) bool        { return hasDomain(column) || column.kind == timeKind }
func isOtherThanJoinKey(column planColumn) bool { return !column.isJoinKey }
func isMeasure(column planColumn) bool          { return column.domain == "" && column.kind.isNumber() }

// intervalLayout makes intervals of integers, among them both 1 day and 24 hours.
const intervalLayout = "make_interval(days => (%[1]s %% 2)::int, hours => 24 * (%[1]s %% 3)::int)"

// drawFunction returns a function of one column of the given kind that does not fail.
func (g *planGenerator) drawFunction(kind columnKind) func(planColumn) planColumn {
	type function struct {
		layout string
		kind   columnKind
		domain string
	}
	chosen := pickElement(g, map[columnKind][]function{
		integerKind: {
			{"(%s / 3)", integerKind, ""}, {"(%s %% 4)", integerKind, ""}, {"coalesce(%s, 0)", integerKind, ""}, {"(%s * 0.5)", numericKind, ""},
			{"(%s)::numeric", numericKind, ""}, {"(%s %% 1000 / 8.0)::float8", doubleKind, ""}, {"(%s)::text", textKind, ""}, {"(%s > 3)", booleanKind, "flag"},
			{intervalLayout, intervalKind, ""}, {"(%s %% 100)::smallint", integerKind, ""}, {"((%s %% 4)::bigint * 2305843009213693951)", integerKind, ""},
			{"(%s %% 64 / 8.0)::real", doubleKind, ""}, {"(%s / 1e3)", numericKind, ""},
		},
		numericKind: {
			{"(%s * 2)", numericKind, ""}, {"(%s / 4)", numericKind, ""}, {"round(%s, 1)", numericKind, ""}, {"coalesce(%s, 0)", numericKind, ""},
			{"(- %s)", numericKind, ""}, {"(%s)::text", textKind, ""}, {"length((%s)::text)", integerKind, ""}, {"(%s >= 2)", booleanKind, "flag"},
		},
		doubleKind:  {{"floor(%s)", doubleKind, ""}, {"(%s * 2)", doubleKind, ""}, {"(%s)::numeric", numericKind, ""}},
		textKind:    {{"upper(%s)", textKind, ""}, {"length(%s)", integerKind, ""}, {"coalesce(%s, 'none')", textKind, ""}, {"right(%s, 1)", textKind, ""}},
		booleanKind: {{"(NOT %s)", booleanKind, "flag"}, {"(%s)::int", integerKind, ""}, {"coalesce(%s, false)", booleanKind, "flag"}},
		timeKind: {
			{"date_trunc('hour', %s)", timeKind, "hour"}, {"date_bin('1 hour', %s, '2021-01-01Z')", timeKind, "hour"}, {"(%s - timestamptz '2021-03-13Z')", intervalKind, ""},
			{"date_trunc('day', %s, 'America/New_York')", timeKind, "hour"}, {"(%s)::date::timestamptz", timeKind, "hour"}, {"extract(epoch FROM %s)", numericKind, ""},
		},
		intervalKind: {{"(%s)::text", textKind, ""}, {"(%s * 2)", intervalKind, ""}, {"extract(day FROM %s)", numericKind, ""}},
		inetKind:     {{"host(%s)", textKind, ""}, {"family(%s)", integerKind, ""}},
	}[kind]...)
	return func(argument planColumn) planColumn {
		return argument.wrap(chosen.layout, chosen.kind).withDomain(chosen.domain).withMixedTexts()
	}
}

// drawExpression returns a column, a function of one, a product of two, or a test.
func (g *planGenerator) drawExpression(columns []planColumn, preferences ...func(planColumn) bool) planColumn {
	column := g.pickColumn(columns, preferences...)
	factors := filterColumns(columns, func(other planColumn) bool {
		return other.kind == numericKind || other.kind == integerKind && other.isJoined
	})
	switch {
	case g.drawFeature("function", 0.35) || column.kind == timeKind && column.domain == "" && g.drawChance(0.7):
		return g.drawFunction(column.kind)(column)
	case column.kind <= numericKind && len(factors) > 0 && g.drawFeature("product", 0.6):
		column.text += " * (" + g.pickColumn(factors, isJoined).text + ")::numeric"
		return column.wrap("(%s)", numericKind).withMixedTexts()
	}
	return column
}

// drawTest returns a condition on columns.
func (g *planGenerator) drawTest(columns []planColumn) string {
	column := g.drawExpression(columns)
	switch draw := g.Float64(); {
	case g.subqueryCount < maxSubqueryCount && draw < 0.12:
		return g.drawSubqueryTest(columns)
	case draw < 0.25:
		return fmt.Sprintf("(%s OR %s)", g.drawTest(columns), g.drawTest(columns))
	case draw < 0.4:
		return g.drawComparison(columns, columns)
	case draw < 0.52:
		return column.text + g.pick(" IS NOT NULL", " IS NOT NULL", " IS NOT NULL", " IS NULL")
	case column.kind.isNumber():
		return column.text + g.pick(" > 0", " > 1", " >= 2", " <> 2", " > 5", " < 300", " <= 200", " NOT IN (0, 3)")
	}
	return column.text + g.pick(map[columnKind][]string{
		textKind: {" <> 'c1'", " > 'a1'", " <= 'c2'", " LIKE '%1'", " NOT IN ('c0', 'a2', '/o0')"}, booleanKind: {"", " = false"},
		timeKind: {" >= '2021-03-14 02:00Z'", " < '2021-03-14 04:30Z'"}, intervalKind: {" >= '1 day'", " <> '48 hours'"}, inetKind: {" <<= '10.0.0.0/8'", " <> '10.0.0.1'"},
	}[column.kind]...)
}

// drawComparison compares one of first with one of second, directly or through one function.
func (g *planGenerator) drawComparison(first, second []planColumn) string {
	isComparable := func(a, b planColumn) bool { return a.kind == b.kind || a.kind <= numericKind && b.kind <= numericKind }
	candidates := filterColumns(first, func(a planColumn) bool {
		return slices.ContainsFunc(second, func(b planColumn) bool { return isComparable(a, b) })
	})
	if len(candidates) == 0 {
		return fmt.Sprintf("(%s IS NULL) = (%s IS NULL)", g.pickColumn(first).text, g.pickColumn(second).text)
	}
	left := g.pickColumn(candidates, isComputed, func(column planColumn) bool { return column.hasMixedTexts && g.drawFeature("mixed texts", 1) })
	right := g.pickColumn(filterColumns(second, func(b planColumn) bool { return isComparable(left, b) }), func(b planColumn) bool { return b.domain == left.domain })
	if left.hasMixedTexts && g.drawChance(0.5) { // Only the texts distinguish its equal values.
		left, right = left.wrap("(%s)::text", textKind), right.wrap("(%s)::text", textKind)
	} else if left.kind == right.kind && g.drawChance(0.3) {
		apply := g.drawFunction(left.kind)
		left, right = apply(left), apply(right)
	}
	return left.text + g.pick(" < ", " >= ", " <> ", " <= ", " = ") + right.text
}

// drawSubqueryTest returns EXISTS or IN.
func (g *planGenerator) drawSubqueryTest(columns []planColumn) string {
	g.subqueryCount++
	key, found := g.pickJoinKey(columns)
	if !found {
		return g.drawTest(columns)
	}
	inner := g.drawSide(key.domain, g.IntN(4)/3)
	innerKey, negation := inner.findDomain(key.domain), g.pick("", "", "NOT ")
	if g.drawFeature("scalar subquery", 0.3) {
		total := g.drawAggregateCall(inner.columns)
		total.text, total.isComputed = fmt.Sprintf("(SELECT %s FROM %s)", total.text, inner.from), false
		return g.drawComparison(columns, []planColumn{total})
	}
	if g.drawChance(0.2) {
		return fmt.Sprintf("%s %sIN (SELECT %s FROM %s WHERE %s)", key.text, negation, innerKey.text, inner.from, g.drawTest(inner.columns))
	}
	condition := innerKey.text + " = " + key.text
	if g.drawChance(0.8) {
		condition += " AND " + g.drawComparison(columns, filterColumns(inner.columns, func(column planColumn) bool { return column != innerKey || len(inner.columns) == 1 }))
	}
	return fmt.Sprintf("%sEXISTS (SELECT 1 FROM %s WHERE %s)", negation, inner.from, condition)
}

// aggregateForm is a call of an aggregate function on one argument.
type aggregateForm struct {
	layout string
	kind   columnKind
	// selectsText states that the result may depend on which of several equal values the function takes.
	selectsText bool
	// isArray states that only the length of the result is used.
	isArray bool
	// isInexact marks a double that PostgreSQL rounds, and canBeWindow a function that may have OVER.
	isInexact, canBeWindow bool
}

// listAggregateForms returns the aggregates of a kind, the common ones several times.
func listAggregateForms(kind columnKind) []aggregateForm {
	forms := []aggregateForm{
		{layout: "count(%s)", canBeWindow: true}, {layout: "count(DISTINCT %s)"},
		{layout: "mode() WITHIN GROUP (ORDER BY %s)", kind: kind, selectsText: true},
		{layout: "percentile_disc(0.5) WITHIN GROUP (ORDER BY %s)", kind: kind, selectsText: true},
		{layout: "percentile_disc(0.25) WITHIN GROUP (ORDER BY %s DESC)", kind: kind, selectsText: true},
	}
	extremes := []string{"min(%s)", "max(%s)", "min(%s)", "max(%s)"}
	if kind == booleanKind {
		extremes = []string{"bool_and(%s)", "bool_or(%s)"}
	}
	for _, layout := range extremes {
		forms = append(forms, aggregateForm{layout: layout, kind: kind, selectsText: true, canBeWindow: true})
	}
	sumKind := max(kind, numericKind)
	if kind.isNumber() || kind == intervalKind {
		forms = append(forms, slices.Repeat([]aggregateForm{{layout: "sum(%s)", kind: sumKind, canBeWindow: true}}, 6)...)
		forms = append(forms, aggregateForm{layout: "avg(%s)", kind: sumKind, isInexact: kind == doubleKind, canBeWindow: true})
	}
	if kind.isNumber() {
		forms = append(forms, aggregateForm{layout: "sum(DISTINCT %s)", kind: sumKind, selectsText: true})
	}
	return forms
}

// listRareAggregateForms returns the other aggregates of a kind.
func listRareAggregateForms(kind columnKind) []aggregateForm {
	forms := []aggregateForm{{layout: "array_agg(DISTINCT %s)", isArray: true}, {layout: "array_agg(%s)", isArray: true}}
	switch {
	case kind == textKind:
		return append(forms, aggregateForm{layout: "string_agg(DISTINCT %[1]s, ',' ORDER BY %[1]s)", kind: textKind})
	case kind.isNumber():
		return append(forms, aggregateForm{layout: "var_pop(%s)", kind: max(kind, numericKind), isInexact: kind == doubleKind},
			aggregateForm{layout: "stddev_samp(%s)", isInexact: true}, aggregateForm{layout: "regr_avgx(1, %s)", isInexact: true},
			aggregateForm{layout: "percentile_cont(0.75) WITHIN GROUP (ORDER BY %s)", isInexact: true})
	}
	return forms
}

// applyAggregate returns the call of form on argument, followed by suffix, which is FILTER or OVER.
func applyAggregate(form aggregateForm, argument planColumn, suffix string) planColumn {
	result := argument.wrap(form.layout, form.kind)
	result.text += suffix
	result.isComputed, result.isJoined = true, false
	switch {
	case form.isArray:
		return result.wrap("cardinality(%s)", integerKind)
	case form.isInexact:
		return result.roundInexact()
	case form.selectsText:
		return result.normalizeText()
	case form.layout != "sum(%s)":
		return result.withMixedTexts()
	}
	return result
}

func (g *planGenerator) drawAggregateCall(columns []planColumn) planColumn {
	suffix := ""
	if g.drawFeature("FILTER", 0.3) {
		suffix = " FILTER (WHERE " + g.drawTest(columns) + ")"
	}
	if g.drawChance(0.1) {
		return planColumn{text: "count(*)" + suffix, isComputed: true}
	}
	preferences := []func(planColumn) bool{isComputed, isMeasure, func(column planColumn) bool { return column.kind == integerKind }}
	if g.drawFeature("other types", 0.8) {
		preferences = preferences[:g.IntN(2)]
	}
	argument := g.drawExpression(columns, preferences...)
	forms := listAggregateForms(argument.kind)
	switch {
	case g.drawFeature("rare aggregates", 0.3):
		forms = listRareAggregateForms(argument.kind)
	case g.drawFeature("holistic aggregates", 0.7):
		forms = slices.DeleteFunc(forms, func(form aggregateForm) bool { return form.canBeWindow })
	case g.drawChance(0.7):
		forms = slices.DeleteFunc(forms, func(form aggregateForm) bool { return !form.canBeWindow })
	}
	return applyAggregate(pickElement(g, forms...), argument, suffix)
}
