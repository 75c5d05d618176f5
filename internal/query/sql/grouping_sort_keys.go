package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/query/expression"
)

// PostgreSQL's planner takes sort keys with one value for the same key, even if grouping sets make only some of them NULL.
// It sorts by the first such select item or sort key, and skips the sort if the groups already have the order of any of them.

// checkEqualSortKeys refuses a key of ORDER BY or DISTINCT in whose stead PostgreSQL may sort by another of keys.
func (s *selection) checkEqualSortKeys(query *Select, keys []*expression.Node) {
	g, sortKeys := s.grouping, s.listSortItems()
	outputs := mapSlice(s.outputs, func(output namedColumn) *expression.Node { return output.node })
	if query.IsDistinct {
		sortKeys = outputs
	}
	if len(sortKeys) == 0 || s.Err != nil {
		return
	}
	normalize := func(node *expression.Node) *expression.Node { return g.normalizeSortKey(node, keys) }
	targets := slices.Concat(outputs, sortKeys)
	keyForms, targetForms := mapSlice(keys, normalize), mapSlice(targets, normalize)
	occursWithout := func(a, b int) bool { return a != b && hasSetWithout(keys, query.GroupingSets, a, b) }
	for index, sortKey := range sortKeys {
		if !readsRow(sortKey) {
			continue
		}
		form := targetForms[len(outputs)+index]
		first := targets[slices.IndexFunc(targetForms, form.Equal)]
		// After first, an equal last key only orders rows that PostgreSQL returns in any order.
		if index == len(sortKeys)-1 && !query.IsDistinct && s.distinctOn == nil && !query.KeepsTies && slices.ContainsFunc(sortKeys[:index], first.Equal) {
			continue
		}
		ownIndexes, _ := listReadKeys(sortKey, keys)
		firstIndexes, _ := listReadKeys(first, keys)
		isAmbiguous := !slices.EqualFunc(ownIndexes, firstIndexes, func(a, b int) bool { return !occursWithout(a, b) && !occursWithout(b, a) })
		if ownIndex := slices.IndexFunc(keys, sortKey.Equal); ownIndex >= 0 {
			for keyIndex, keyForm := range keyForms { // A key that precedes sortKey in a ROLLUP orders the groups.
				isAmbiguous = isAmbiguous || keyForm.Equal(form) && occursWithout(keyIndex, ownIndex) && !occursWithout(ownIndex, keyIndex)
			}
		}
		if isAmbiguous {
			s.failEqualSortKey(keyForms, form, slices.Concat(ownIndexes, firstIndexes)[0])
		}
	}
}

// firstConstantColumnSlot starts the inputs that identify the constant columns of a subquery in a result of normalizeSortKey.
const firstConstantColumnSlot = 3 << 20

// normalizeSortKey returns node without the differences that PostgreSQL's planner may ignore between sort keys. It is fit only for comparisons.
func (g *grouping) normalizeSortKey(node *expression.Node, keys []*expression.Node) *expression.Node {
	if index := slices.IndexFunc(keys, node.Equal); index >= 0 {
		node = g.writtenKeys[index].value
	}
	simplified := g.removeTextCasts(g.simplifyLogicAndCasts(node)).ReplaceInputs(func(input *expression.Node) *expression.Node {
		if isSlot(input) {
			return input
		}
		if definition := g.definitions[input.Input-1]; input.Input <= len(g.source.columns) && !readsRow(definition) {
			// PostgreSQL keeps constant columns of a subquery apart, unless they repeat one column of a deeper subquery.
			return expression.NewInput(input.Type, firstConstantColumnSlot+slices.Index(g.definitions, definition))
		}
		return g.resolveStandIns(input)
	})
	return g.removeTextCasts(simplified).TrimRelabeling()
}

// hasSetWithout reports whether one of sets has the key at presentIndex, and lacks that at absentIndex.
func hasSetWithout(keys []*expression.Node, sets [][]int, presentIndex, absentIndex int) bool {
	return slices.ContainsFunc(sets, func(set []int) bool {
		hasKey := func(keyIndex int) bool {
			return slices.ContainsFunc(set, func(index int) bool { return keys[index].Equal(keys[keyIndex]) })
		}
		return hasKey(presentIndex) && !hasKey(absentIndex)
	})
}

// failEqualSortKey names a key with COLLATE whose normalized form is form, or else the key at keyIndex.
func (s *selection) failEqualSortKey(keyForms []*expression.Node, form *expression.Node, keyIndex int) {
	g := s.grouping
	for index, key := range g.writtenKeys {
		if keyForms[index].Equal(form) && containsCollation(key.item) && g.hasSeveralSpellings(key.value) {
			s.failCollation(key.item)
		}
	}
	s.Fail(newUnsupportedError("ORDER BY or DISTINCT on a repetition of %s, a key of grouping sets, is not supported: move it to an outer query", g.writtenKeys[keyIndex].item))
}
