package sql

import "slices"

// keySets is a list of grouping sets, each as indexes in Select.groupBy.
type keySets = [][]int

// parseGroupBy sets the keys of query, and its groupingSets if GROUP BY has ROLLUP, CUBE or GROUPING SETS.
func (p *parser) parseGroupBy(query *Select) {
	hasSets, sets := false, keySets{nil}
	for _, itemSets := range parseList(p, MaxListLength, func() keySets {
		hasSets = hasSets || p.isAtGroupingSets()
		return p.parseGroupItem(query)
	}) {
		sets = p.multiplySets(sets, itemSets)
	}
	if hasSets {
		query.groupingSets = sets
	}
}

func (p *parser) isAtGroupingSets() bool {
	return p.isAtSequence("rollup", "(") || p.isAtSequence("cube", "(") || p.isAtSequence("grouping", "sets") || p.isAtSequence("(", ")")
}

// multiplySets returns the union of each of left with each of right.
func (p *parser) multiplySets(left, right keySets) (product keySets) {
	if len(left)*len(right) > MaxSubqueries {
		p.fail(newTooLargeError("GROUP BY has more than %d grouping sets", MaxSubqueries))
		return left
	}
	for _, first := range left {
		for _, second := range right {
			product = append(product, slices.Concat(first, second))
		}
	}
	return product
}

func (p *parser) parseGroupItem(query *Select) keySets {
	defer p.enterLevel()()
	parseKeys := func() []int { return p.parseGroupKeys(query) }
	sets := keySets{nil}
	switch {
	case !p.isAtGroupingSets():
		return keySets{parseKeys()}
	case p.accept("rollup", "("):
		for _, keys := range parseList(p, MaxSubqueries, parseKeys) {
			sets = slices.Insert(sets, 0, slices.Concat(sets[0], keys))
		}
	case p.accept("cube", "("):
		for _, keys := range parseList(p, MaxSubqueries, parseKeys) {
			sets = p.multiplySets(sets, keySets{keys, nil})
		}
	case p.accept("grouping", "sets"):
		p.expect("(")
		sets = slices.Concat(parseList(p, MaxSubqueries, func() keySets { return p.parseGroupItem(query) })...)
	default:
		p.expect("(")
	}
	p.expect(")")
	return sets
}

// parseGroupKeys parses a key, or several in parentheses, and returns their indexes in query.groupBy.
func (p *parser) parseGroupKeys(query *Select) (indexes []int) {
	keys := []*syntaxNode{p.parseExpression()}
	if keys[0].isCall(rowConstructor) {
		keys = keys[0].operands
	}
	for _, key := range keys {
		indexes, query.groupBy = append(indexes, len(query.groupBy)), append(query.groupBy, key)
	}
	return indexes
}
