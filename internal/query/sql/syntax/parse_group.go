package syntax

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// KeySets is a list of grouping sets, each as indexes in Select.GroupBy.
type KeySets = [][]int

// parseGroupBy sets the keys of query, and its GroupingSets if GROUP BY has ROLLUP, CUBE or GROUPING SETS.
func (p *parser) parseGroupBy(query *Select) {
	hasSets, sets := false, KeySets{nil}
	for _, itemSets := range parseList(p, MaxListLength, func() KeySets {
		hasSets = hasSets || p.isAtGroupingSets()
		return p.parseGroupItem(query)
	}) {
		sets = p.multiplySets(sets, itemSets)
	}
	if hasSets {
		query.GroupingSets = sets
	}
}

func (p *parser) isAtGroupingSets() bool {
	return p.isAtSequence("rollup", "(") || p.isAtSequence("cube", "(") || p.isAtSequence("grouping", "sets") || p.isAtSequence("(", ")")
}

// multiplySets returns the union of each of left with each of right.
func (p *parser) multiplySets(left, right KeySets) (product KeySets) {
	if len(left)*len(right) > maxGroupingSets {
		p.fail(errcode.New(errcode.TooLarge, "GROUP BY has more than %d grouping sets", maxGroupingSets))
		return left
	}
	for _, first := range left {
		for _, second := range right {
			product = append(product, slices.Concat(first, second))
		}
	}
	return product
}

func (p *parser) parseGroupItem(query *Select) KeySets {
	defer p.enterLevel()()
	parseKeys := func() []int { return p.parseGroupKeys(query) }
	sets := KeySets{nil}
	switch {
	case !p.isAtGroupingSets():
		return KeySets{parseKeys()}
	case p.accept("rollup", "("):
		for _, keys := range parseList(p, maxGroupingSets, parseKeys) {
			sets = slices.Insert(sets, 0, slices.Concat(sets[0], keys))
		}
	case p.accept("cube", "("):
		for _, keys := range parseList(p, maxGroupingSets, parseKeys) {
			sets = p.multiplySets(sets, KeySets{keys, nil})
		}
	case p.accept("grouping", "sets"):
		p.expect("(")
		sets = slices.Concat(parseList(p, maxGroupingSets, func() KeySets { return p.parseGroupItem(query) })...)
	default:
		p.expect("(")
	}
	p.expect(")")
	return sets
}

// parseGroupKeys parses a key, or several in parentheses, and returns their indexes in query.GroupBy.
func (p *parser) parseGroupKeys(query *Select) (indexes []int) {
	keys := []*Node{p.parseExpression()}
	if keys[0].IsCall(RowConstructor) {
		keys = keys[0].Operands
	}
	for _, key := range keys {
		indexes, query.GroupBy = append(indexes, len(query.GroupBy)), append(query.GroupBy, key)
	}
	return indexes
}
