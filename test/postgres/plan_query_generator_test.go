package postgres

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// planQuery is a statement and the views that it reads.
type planQuery struct {
	// views has the query of each view, which formatViewName names by its index.
	views []string
	text  string
	// sortColumns are the indexes of the columns that ORDER BY determines.
	sortColumns []int
	// cutsTies states that a limit or a window may choose among tied rows. The answer then need not be that of PostgreSQL, but must not depend on the memory.
	cutsTies bool
}

func formatViewName(index int) string { return fmt.Sprint("view", index) }

func (q planQuery) String() string {
	var script strings.Builder
	for index, definition := range q.views {
		fmt.Fprintf(&script, "CREATE VIEW %s AS %s;\n", formatViewName(index), definition)
	}
	return script.String() + q.text
}

// planScope is a FROM clause with its columns.
type planScope struct {
	from    string
	columns []planColumn
	// rowCount is an estimate.
	rowCount int
	// keptDomain, unless it is empty, is the domain of a column that every stage passes on, so that the result can be joined by it.
	keptDomain string
}

// findDomain returns the first column with the domain, or the zero planColumn.
func (s planScope) findDomain(domain string) planColumn {
	if index := slices.IndexFunc(s.columns, func(column planColumn) bool { return column.domain == domain }); index >= 0 && domain != "" {
		return s.columns[index]
	}
	return planColumn{}
}

// planGenerator composes a query of stages, each of which reads the result of the one before as a view or a subquery.
// It knows the kinds of columns, but no plan and no bug.
type planGenerator struct {
	*generator
	views                     []string
	aliasCount, subqueryCount int
	cutsTies                  bool
	// lastSideTable is the table of the last result of drawSide, which the next one is less likely to read.
	lastSideTable string
	// Without any optional feature, a query is a chain of joins on unique keys and of simple groupings, as a bill is. Each query enables a
	// feature with featureProbability, and then uses it often. Most rewrites need a few features several times and all others not at all.
	featureProbability float64
	isFeatureEnabled   map[string]bool
	// preferenceProbability is how often pickColumn follows a preference. Near 1, each stage builds on the results of the one before.
	preferenceProbability float64
}

const (
	// maxSubqueryCount bounds the subqueries in expressions, and maxJoinedRowCount the estimated rows of a join.
	maxSubqueryCount  = 3
	maxJoinedRowCount = 800
)

func newPlanGenerator(random *rand.Rand) *planGenerator {
	g := &planGenerator{generator: &generator{Rand: random}, isFeatureEnabled: map[string]bool{}, cutsTies: random.IntN(10) == 0}
	g.featureProbability = pickElement(g, 0.1, 0.25, 0.5, 0.7)
	g.preferenceProbability = pickElement(g, 0.6, 0.8, 0.97, 0.97)
	return g
}

// drawFeature reports whether to use an optional feature, which has the given probability in a query that enables it.
func (g *planGenerator) drawFeature(name string, probability float64) bool {
	if _, found := g.isFeatureEnabled[name]; !found {
		g.isFeatureEnabled[name] = g.drawChance(g.featureProbability)
	}
	return g.isFeatureEnabled[name] && g.drawChance(probability)
}

func joinTexts(columns []planColumn) string {
	texts := make([]string, len(columns))
	for index, column := range columns {
		texts[index] = column.text
	}
	return strings.Join(texts, ", ")
}

// addAlias returns scope, whose columns are plain names, under a new alias.
func (g *planGenerator) addAlias(scope planScope) planScope {
	g.aliasCount++
	alias := fmt.Sprint("q", g.aliasCount)
	scope.from, scope.columns = scope.from+" "+alias, slices.Clone(scope.columns)
	for index := range scope.columns {
		scope.columns[index].text = alias + "." + scope.columns[index].text
	}
	return scope
}

// finishStage returns the scope of "SELECT prefix outputs FROM source clauses", as a view or a subquery.
func (g *planGenerator) finishStage(source planScope, prefix string, outputs []planColumn, clauses string) planScope {
	result := planScope{columns: slices.Clone(outputs), rowCount: source.rowCount, keptDomain: source.keptDomain}
	var items []string
	for index, output := range outputs {
		result.columns[index].text = fmt.Sprint("c", index)
		items = append(items, output.text+" AS "+result.columns[index].text)
	}
	text := fmt.Sprintf("SELECT %s%s FROM %s%s", prefix, strings.Join(items, ", "), source.from, clauses)
	if result.from = "(" + text + ")"; g.drawChance(0.4) {
		result.from, g.views = formatViewName(len(g.views)), append(g.views, text)
	}
	return g.addAlias(result)
}

// materialize hides a result of finishStage from the planner of PostgreSQL 15, which takes
// two keys of grouping sets that a join has equated for equal in the sets that lack one of them.
func (g *planGenerator) materialize(stage planScope) planScope {
	alias, _, _ := strings.Cut(stage.columns[0].text, ".")
	stage.from = fmt.Sprintf("(WITH stage AS MATERIALIZED (SELECT * FROM %s) SELECT * FROM stage) %s", stage.from, alias)
	return stage
}

// appendColumn omits a column that columns has.
func appendColumn(columns []planColumn, column planColumn) []planColumn {
	if column.text == "" || slices.ContainsFunc(columns, func(other planColumn) bool { return other.text == column.text }) {
		return columns
	}
	return append(columns, column)
}

// drawOutputs returns a few columns of source.
func (g *planGenerator) drawOutputs(source planScope) []planColumn {
	outputs := appendColumn(nil, source.findDomain(source.keptDomain))
	outputs = appendColumn(outputs, g.pickColumn(source.columns, hasDomain))
	outputs = appendColumn(outputs, g.pickColumn(source.columns, isComputed, isMeasure))
	for range g.IntN(4) {
		outputs = appendColumn(outputs, g.drawExpression(source.columns))
	}
	return outputs
}

func (g *planGenerator) drawWhere(source planScope, probability float64) string {
	switch {
	case g.subqueryCount < maxSubqueryCount && g.drawFeature("subquery", 0.25):
		return " WHERE " + g.drawSubqueryTest(source.columns)
	case probability < 1 && !g.drawFeature("filter", 2*probability):
		return ""
	}
	return " WHERE " + g.drawTest(source.columns)
}

// drawTotalOrder returns sort keys that start with leading, and in which only rows with identical outputs tie unless g.cutsTies is set.
func (g *planGenerator) drawTotalOrder(leading string, outputs []planColumn) string {
	if g.cutsTies {
		return leading
	}
	order := leading + ", " + joinTexts(outputs)
	for _, output := range outputs {
		if output.hasMixedTexts {
			order += ", (" + output.text + ")::text"
		}
	}
	return order
}

func (g *planGenerator) drawRanking(outputs []planColumn) string {
	return g.pickColumn(outputs, isComputed, isMeasure).text + g.pick(" DESC", " DESC", " DESC NULLS LAST", "", " NULLS FIRST")
}

func normalizeTexts(columns []planColumn) (normalized []planColumn) {
	for _, column := range columns {
		normalized = append(normalized, column.normalizeText())
	}
	return normalized
}

func (g *planGenerator) drawProjection(source planScope) planScope {
	outputs := g.drawOutputs(source)
	if g.subqueryCount < maxSubqueryCount && g.drawFeature("subquery", 0.9) {
		outputs = append(outputs, planColumn{text: "(" + g.drawSubqueryTest(source.columns) + ")", kind: booleanKind, domain: "flag", isComputed: true})
	}
	return g.finishStage(source, "", outputs, g.drawWhere(source, 0.3))
}

func (g *planGenerator) drawGrouping(source planScope) planScope {
	keyCount := 0
	if source.keptDomain == "" && g.drawChance(0.8) || g.drawChance(0.3) {
		keyCount++
	}
	if g.drawFeature("more keys", 0.8) {
		keyCount++
	}
	return g.drawGroupingByKeys(source, keyCount)
}

// drawGroupingByKeys groups by the kept domain of source, and by at most keyCount other keys.
func (g *planGenerator) drawGroupingByKeys(source planScope, keyCount int) planScope {
	keys := appendColumn(nil, source.findDomain(source.keptDomain))
	for range keyCount {
		keys = appendColumn(keys, g.drawExpression(source.columns, isDimension, isDimension, isJoined, isOtherThanJoinKey))
	}
	outputs, groupCount := normalizeTexts(keys), 1
	for index, key := range keys {
		outputs[index].isJoined = false
		if groupCount *= domainSizes[key.domain]; key.domain == "" {
			groupCount = source.rowCount
		}
	}
	for len(outputs) == len(keys) || len(outputs) < len(keys)+3 && g.drawFeature("several aggregates", 0.7) {
		outputs = append(outputs, g.drawAggregateCall(source.columns))
	}
	clauses := g.drawWhere(source, 0.2)
	if keys != nil && g.drawFeature("grouping sets", 0.15) {
		return g.materialize(g.finishStage(source, "", outputs, clauses+" GROUP BY ROLLUP ("+joinTexts(keys)+")"))
	} else if keys != nil {
		clauses += " GROUP BY " + joinTexts(keys)
	}
	switch total := g.pickColumn(outputs[len(keys):]); {
	case g.drawFeature("HAVING", 0.25):
		clauses += " HAVING " + g.pick("count(*) > 1", "count(*) >= 4", total.text+" IS NOT NULL")
	case g.drawFeature("grand total", 0.2) && total.kind <= numericKind:
		outputs = append(outputs, applyAggregate(aggregateForm{layout: "sum(%s)", kind: numericKind}, total, " OVER ()"))
	}
	source.rowCount = min(source.rowCount, groupCount)
	return g.finishStage(source, "", outputs, clauses)
}

// drawWindow puts the partition key and the sort key of its window first among the outputs.
func (g *planGenerator) drawWindow(source planScope) planScope {
	key, measure := g.pickColumn(source.columns, hasDomain), g.pickColumn(source.columns, isComputed, isMeasure)
	outputs := appendColumn([]planColumn{key}, measure)
	for _, output := range g.drawOutputs(source) {
		outputs = appendColumn(outputs, output)
	}
	partition, order := g.pick("PARTITION BY "+key.text, "PARTITION BY "+key.text, "PARTITION BY "+key.text, ""), measure.text+g.pick("", " DESC", " DESC")
	totalOrder := fmt.Sprintf(" OVER (%s ORDER BY %s", partition, g.drawTotalOrder(order, outputs))
	switch draw := g.Float64(); {
	case draw < 0.4:
		rank := g.pick("row_number()"+totalOrder+")", fmt.Sprintf("%s() OVER (%s ORDER BY %s)", g.pick("rank", "dense_rank"), partition, order))
		ranked := g.finishStage(source, "", append(outputs, planColumn{text: rank, isComputed: true}), "")
		if g.drawChance(0.3) {
			return ranked
		}
		return g.finishStage(ranked, "", ranked.columns, " WHERE "+ranked.columns[len(outputs)].text+g.pick(" = 1", " <= 2", " <= 20"))
	case draw < 0.5:
		neighbor := pickElement(g, outputs...)
		neighbor = neighbor.wrap(g.pick("lag(%s)", "lead(%s, 2)"), neighbor.kind)
		neighbor.text, neighbor.isComputed = neighbor.text+totalOrder+")", true
		return g.finishStage(source, "", append(outputs, neighbor), "")
	}
	argument := g.pickColumn(outputs, isComputed, isMeasure)
	forms := slices.DeleteFunc(listAggregateForms(argument.kind), func(form aggregateForm) bool { return !form.canBeWindow })
	over := g.pick(" OVER ("+partition+")", " OVER ("+partition+")", " OVER ("+partition+" ORDER BY "+order+")", totalOrder+" ROWS UNBOUNDED PRECEDING)",
		totalOrder+" ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING)")
	return g.finishStage(source, "", append(outputs, applyAggregate(pickElement(g, forms...), argument, over)), g.drawWhere(source, 0.2))
}

// drawSelection returns a stage that keeps the leading or the distinct rows.
func (g *planGenerator) drawSelection(source planScope) planScope {
	outputs := g.drawOutputs(source)
	switch g.IntN(5) {
	case 0:
		return g.finishStage(source, "DISTINCT ", normalizeTexts(outputs), "")
	case 1:
		key := outputs[0].text
		return g.finishStage(source, "DISTINCT ON ("+key+") ", outputs, " ORDER BY "+g.drawTotalOrder(key+", "+g.drawRanking(outputs), outputs))
	case 2:
		return g.finishStage(source, "", outputs, " ORDER BY "+g.drawRanking(outputs)+" FETCH FIRST "+g.pick("2", "50")+" ROWS WITH TIES")
	}
	limit := g.pick(" LIMIT 3", " LIMIT 3", " LIMIT 10 OFFSET 1", " LIMIT 60", " LIMIT 90 OFFSET 2")
	return g.finishStage(source, "", outputs, " ORDER BY "+g.drawTotalOrder(g.drawRanking(outputs), outputs)+limit)
}

func (g *planGenerator) drawSetOperation(source planScope) planScope {
	outputs := normalizeTexts(g.drawOutputs(source))
	operator := g.pick("UNION", "UNION ALL", "INTERSECT", "EXCEPT", "EXCEPT ALL")
	return g.finishStage(source, "", outputs, fmt.Sprintf(" %s SELECT %s FROM %s%s", operator, joinTexts(outputs), source.from, g.drawWhere(source, 1)))
}

// drawExpandedGrouping groups by the elements of an array.
func (g *planGenerator) drawExpandedGrouping(source planScope) planScope {
	element := g.pickColumn(source.columns).normalizeText()
	keys := appendColumn([]planColumn{element.wrap("unnest(ARRAY[%s, NULL])", element.kind)}, source.findDomain(source.keptDomain).normalizeText())
	return g.finishStage(source, "", append(slices.Clip(keys), g.drawAggregateCall(source.columns)), " GROUP BY "+joinTexts(keys))
}

// pickJoinKey returns a column with a domain that some table has.
func (g *planGenerator) pickJoinKey(columns []planColumn) (_ planColumn, found bool) {
	keys := filterColumns(columns, func(column planColumn) bool {
		return hasDomain(column) && column.domain != "hour" && column.domain != "flag"
	})
	if len(keys) == 0 {
		return planColumn{}, false
	}
	return g.pickColumn(keys, func(column planColumn) bool { return column.domain == "customer" }), true
}

// drawSide returns stageCount stages on a table that has a column with the domain.
func (g *planGenerator) drawSide(domain string, stageCount int) planScope {
	tables := slices.DeleteFunc(slices.Clone(planTables), func(table planScope) bool { return table.findDomain(domain).text == "" })
	if len(tables) > 1 && !g.drawFeature("self-join", 0.5) {
		tables = tables[1:]
	}
	table := pickElement(g, tables...)
	if table.from == g.lastSideTable {
		table = pickElement(g, tables...)
	}
	g.lastSideTable = table.from
	side := g.addAlias(table)
	side.keptDomain = domain
	for range stageCount {
		side = pickElement(g, g.drawGrouping, g.drawGrouping, g.drawGrouping, g.drawGrouping, g.drawGrouping, g.drawProjection, g.drawSelection, g.drawWindow)(side)
	}
	return side
}

// drawJoinSide returns a relation with a column of the domain. By default, that column is unique.
func (g *planGenerator) drawJoinSide(domain string) planScope {
	if g.drawFeature("repeated keys", 0.7) {
		return g.drawSide(domain, pickElement(g, 0, 0, 0, 1, 1, 2))
	}
	side := g.drawSide(domain, 0)
	if side.rowCount > domainSizes[domain] {
		return g.drawGroupingByKeys(side, 0)
	}
	return side
}

// drawJoin extends the FROM clause of source by an equal key, or else by a range.
func (g *planGenerator) drawJoin(source planScope) planScope {
	var side planScope
	var condition string
	if key, found := g.pickJoinKey(source.columns); found && !g.drawFeature("range join", 0.3) {
		countMatches := func() int { return max(1, side.rowCount/domainSizes[key.domain]) }
		for side.from == "" || countMatches() > 1 && source.rowCount*countMatches() > maxJoinedRowCount {
			side = g.drawJoinSide(key.domain)
		}
		condition, source.rowCount = side.findDomain(key.domain).text+" = "+key.text, source.rowCount*countMatches()
	} else if numbers := filterColumns(source.columns, func(column planColumn) bool { return column.kind <= numericKind }); len(numbers) > 0 {
		side = g.addAlias(planTables[len(planTables)-1])
		condition = fmt.Sprintf("%[1]s >= %[2]s AND %[1]s < %[3]s", g.pickColumn(numbers, isComputed, isMeasure).text, side.columns[2].text, side.columns[3].text)
	} else {
		return source
	}
	kind := g.pick("JOIN", "JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN")
	switch {
	case g.subqueryCount < maxSubqueryCount && g.drawFeature("subquery", 0.35):
		condition += " AND " + g.drawSubqueryTest(source.columns)
	case g.drawFeature("comparison in ON", 0.3):
		condition += " AND " + g.drawComparison(source.columns, side.columns)
	case g.drawFeature("test in ON", 0.3):
		condition += " AND " + g.drawTest(slices.Concat(source.columns, side.columns))
	case g.drawFeature("FULL JOIN", 0.15) && !strings.Contains(condition, " AND "): // PostgreSQL needs a plain equality here.
		kind = "FULL JOIN"
	}
	leftCount := len(source.columns)
	source.from, source.columns = fmt.Sprintf("%s %s %s ON %s", source.from, kind, side.from, condition), slices.Concat(source.columns, side.columns)
	for index := range source.columns {
		source.columns[index].isJoined = index >= leftCount
		source.columns[index].isJoinKey = strings.HasPrefix(condition, source.columns[index].text+" ")
	}
	return source
}

// drawGrid returns each hour, or each pair of an hour and a customer, with its totals, which are NULL if it has no record.
func (g *planGenerator) drawGrid() planScope {
	const hours = "generate_series(timestamptz '2021-03-13 23:00Z', timestamptz '2021-03-14 04:00Z', interval '1 hour') hours (hour)"
	records := g.addAlias(planTables[0])
	total := g.drawAggregateCall(records.columns)
	keys, grid := []planColumn{records.columns[0].wrap("date_bin('1 hour', %s, '2021-01-01Z')", timeKind)}, planScope{from: hours, rowCount: domainSizes["hour"]}
	hasSubjects := g.drawChance(0.7)
	if hasSubjects {
		keys = append(keys, records.findDomain("customer"))
	}
	totals := g.finishStage(records, "", append([]planColumn{total}, keys...), " GROUP BY "+joinTexts(keys))
	condition, total := totals.columns[1].text+" = hours.hour", totals.columns[0]
	if total.kind.isNumber() && g.drawChance(0.7) {
		total = total.wrap("coalesce(%s, 0)", total.kind).withMixedTexts()
	}
	grid.columns = []planColumn{total, {text: "hours.hour", kind: timeKind, domain: "hour"}}
	if !hasSubjects {
		grid.from += " LEFT JOIN " + totals.from + " ON " + condition
		return grid
	}
	grid.from = fmt.Sprintf("accounts CROSS JOIN %s LEFT JOIN %s ON %s AND %s = accounts.customer", hours, totals.from, condition, totals.columns[2].text)
	customer := planColumn{text: "accounts.customer", kind: textKind, domain: "customer"}
	return g.finishStage(grid, "", []planColumn{customer, g.drawAggregateCall(grid.columns[:1])}, " GROUP BY accounts.customer")
}

func (g *planGenerator) drawStage(source planScope) planScope {
	if g.drawChance(0.85) && !g.drawFeature("fewer joins", 0.7) {
		source = g.drawJoin(source)
		// A lookup usually maps its key to a coarser one, such as a customer to an account, by which the query goes on.
		if coarser := g.pickColumn(source.columns, isJoined, hasDomain, isOtherThanJoinKey); coarser.isJoined && hasDomain(coarser) && g.drawChance(0.7) {
			source.keptDomain = coarser.domain
		}
	}
	switch {
	case g.drawFeature("projection", 0.2) || g.drawFeature("subquery", 0.4):
		return g.drawProjection(source)
	case g.drawFeature("window", 0.45):
		return g.drawWindow(source)
	case g.drawFeature("selection", 0.4):
		return g.drawSelection(source)
	case g.drawFeature("unnest", 0.2):
		return g.drawExpandedGrouping(source)
	case g.drawFeature("set operation", 0.15):
		return g.drawSetOperation(source)
	}
	return g.drawGrouping(source)
}

func (g *planGenerator) drawQuery() planQuery {
	source := g.addAlias(planTables[pickElement(g, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2)])
	if g.drawChance(0.06) {
		source = g.drawGrid()
	} else if g.drawChance(0.1) { // No table has a column of intervals.
		duration := g.pickColumn(filterColumns(source.columns, func(column planColumn) bool { return column.kind == integerKind })).wrap(intervalLayout, intervalKind).withMixedTexts()
		duration.isComputed = true
		source = g.finishStage(source, "", append(g.drawOutputs(source), duration), "")
	}
	stageCount := pickElement(g, 0, 1, 1, 1, 2, 2, 2, 2, 2, 3, 3, 4)
	for index := range stageCount {
		if source.keptDomain = ""; index < stageCount-1 && g.drawChance(0.8) || g.drawChance(0.4) {
			source.keptDomain = "customer"
		}
		source = g.drawStage(source)
	}
	outputs := source.columns
	if g.drawChance(0.25) {
		source = g.drawJoin(source)
		outputs = append(slices.Clip(outputs), g.pickColumn(source.columns, isJoined))
	}
	if stageCount == 0 {
		outputs = g.drawOutputs(source)
	}
	if element := pickElement(g, outputs...); g.drawChance(0.03) || stageCount == 0 && g.drawChance(0.4) {
		outputs = append(slices.Clip(outputs), element.wrap("unnest(ARRAY[%s, NULL])", element.kind))
	}
	return g.drawEnding(source, outputs)
}

// drawEnding returns the outermost query, whose order may have ties.
func (g *planGenerator) drawEnding(source planScope, outputs []planColumn) planQuery {
	query := planQuery{text: "SELECT " + joinTexts(outputs) + " FROM " + source.from + g.drawWhere(source, 0.15)}
	var sortKeys []string
	for position := range min(g.IntN(4), len(outputs)) {
		if g.drawChance(0.4) {
			position = g.IntN(len(outputs))
		}
		if !outputs[position].hasMixedTexts {
			query.sortColumns = append(query.sortColumns, position)
			sortKeys = append(sortKeys, fmt.Sprint(position+1, g.pick("", "", "", " DESC", " NULLS FIRST")))
		}
	}
	if sortKeys != nil {
		query.text += " ORDER BY " + strings.Join(sortKeys, ", ")
	}
	query.views, query.cutsTies = g.views, g.cutsTies
	return query
}
