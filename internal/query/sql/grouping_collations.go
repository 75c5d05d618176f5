package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// COLLATE changes no value, so binding drops it. In PostgreSQL it is part of the expression,
// and so decides which key of grouping sets an expression reads if several keys determine its value.

// writtenKey is a key of grouping sets as the statement spells it, and its value before any key got a stand-in.
type writtenKey struct {
	item  *syntax.Node
	value *expression.Node
}

// listCollations returns the collation of node, and then that of each of its descendants.
func listCollations(node *syntax.Node) []string {
	return append([]string{node.Collation}, slices.Concat(mapSlice(node.Operands, listCollations)...)...)
}

func containsCollation(node *syntax.Node) bool {
	return node.Collation != "" || slices.ContainsFunc(node.Operands, containsCollation)
}

func isSameCollatedSyntax(a, b *syntax.Node) bool {
	return isSameNotation(a, b) && slices.Equal(listCollations(a), listCollations(b))
}

// listKeyItems returns the spelling of each key whose value is node.
func (g *grouping) listKeyItems(node *expression.Node) (items []*syntax.Node) {
	for _, key := range g.writtenKeys {
		if key.value.Equal(node) {
			items = append(items, key.item)
		}
	}
	return items
}

// hasSeveralSpellings reports whether the keys whose value is node are not all written alike.
func (g *grouping) hasSeveralSpellings(node *expression.Node) bool {
	items := g.listKeyItems(node)
	return slices.ContainsFunc(items, func(item *syntax.Node) bool { return !isSameCollatedSyntax(item, items[0]) })
}

// separateCollatedKeys gives a stand-in to each key with COLLATE that equals another key, and to the select items that spell it.
func (s *selection) separateCollatedKeys(items []*syntax.Node, keys []*expression.Node) {
	g := s.grouping
	for keyIndex, item := range items {
		if index := s.findGroupOutput(item); index >= 0 {
			item = s.outputItems[index]
		}
		g.writtenKeys = append(g.writtenKeys, writtenKey{item, keys[keyIndex]})
	}
	for keyIndex, key := range g.writtenKeys {
		if keys[keyIndex] != key.value || !containsCollation(key.item) || !g.hasSeveralSpellings(key.value) {
			continue
		}
		standIn := g.addStandIn(g.resolveStandIns(key.value))
		for index, other := range g.writtenKeys {
			if isSameCollatedSyntax(other.item, key.item) && other.value.Equal(key.value) {
				keys[index] = standIn
			}
		}
		for index, output := range s.outputItems {
			if isSameCollatedSyntax(output, key.item) && key.value.Equal(s.resolveUnknown(s.outputs[index].node)) {
				s.outputs[index].node = standIn
			}
		}
	}
}

// checkKeyUses refuses each expression outside the aggregates for which COLLATE or a cast may select another key than its value does.
func (s *selection) checkKeyUses() {
	g := s.grouping
	values := mapSlice(g.writtenKeys, func(key writtenKey) *expression.Node { return key.value })
	for index, node := range g.boundNodes {
		result := g.boundResults[index]
		items, hasSeveralSpellings := g.listKeyItems(result), g.hasSeveralSpellings(result)
		if items == nil || len(result.ListInputs()) == 0 || !hasSeveralSpellings && !areOperandsGrouped(result, values) {
			continue
		}
		isSelectItem := slices.Contains(s.outputItems, node)
		// PostgreSQL ignores a COLLATE that repeats the collation of a subquery's column, and any COLLATE when it finds the sort key of a window.
		canMergeKeys := hasSeveralSpellings && slices.ContainsFunc(items, containsCollation) &&
			(g.canSourceBeCollated || slices.ContainsFunc(s.listWindowKeys(), result.Equal))
		if canMergeKeys || !hasUnambiguousCollation(node, items, !hasSeveralSpellings || isSelectItem) {
			s.failCollation(node)
		}
		isSpelledAlike := func(item *syntax.Node) bool {
			if hasSeveralSpellings {
				return isSameSpelling(node, item)
			}
			return s.isSpelledLikeKey(node, item)
		}
		for _, item := range items {
			// PostgreSQL keeps some casts that change no value, such as that of varchar(5) to varchar.
			hasCast := normalizeCast(item).Kind == syntax.Cast || normalizeCast(node).Kind == syntax.Cast
			if !isSpelledAlike(item) && (hasCast && !isSelectItem || !slices.ContainsFunc(items, isSpelledAlike)) {
				s.failSpelling(item, node)
			}
		}
	}
}

func (s *selection) failCollation(node *syntax.Node) {
	s.Fail(node.Location.WrapError(newUnsupportedError(
		"%s is not supported where COLLATE decides which key of grouping sets it reads: remove COLLATE, which changes no order", node)))
}

// isSpelledLikeKey is isSameSpelling apart from casts that PostgreSQL drops. It ignores the notation of an implied node, which isUseOfKey checks.
func (b *binder) isSpelledLikeKey(node, item *syntax.Node) bool {
	plain := b.removeNoOpCasts(node)
	return plain.Kind == syntax.ColumnReference && item.Kind == syntax.Star || isSameSyntax(plain, b.removeNoOpCasts(item)) &&
		(slices.Equal(listNotations(node), listNotations(item)) || !isSameSyntax(reparseNode(node), node))
}

// hasUnambiguousCollation reports whether node reads the same one of the keys with its value, which items spell, as in PostgreSQL.
// canReadCollatedKey states that node reads a key that it spells exactly, because that has no stand-in or node has the same one.
func hasUnambiguousCollation(node *syntax.Node, items []*syntax.Node, canReadCollatedKey bool) bool {
	collatedItems := slices.DeleteFunc(slices.Clone(items), func(item *syntax.Node) bool { return !containsCollation(item) })
	readsPlainKey := !slices.ContainsFunc(node.Operands, containsCollation) &&
		(len(collatedItems) == 0 || node.Collation == "" && len(collatedItems) < len(items))
	readsOwnKey := canReadCollatedKey && slices.ContainsFunc(items, func(item *syntax.Node) bool { return isSameCollatedSyntax(item, node) })
	// PostgreSQL's planner removes a COLLATE that changes nothing, after which the keys are no longer distinct.
	hasDefault := slices.ContainsFunc(items, func(item *syntax.Node) bool { return slices.Contains(listCollations(item), "default") })
	return !hasDefault && (readsPlainKey || readsOwnKey)
}
