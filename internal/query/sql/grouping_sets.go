package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// groupingFunction tells which of its arguments a row's grouping set lacks. It is replaced before any evaluation.
const groupingFunction = "grouping"

// addGroupingSets replaces the source by the groups of each of sets, which has indexes in keys. Each set is a subquery.
func (s *selection) addGroupingSets(keys []*expression.Node, sets [][]int) {
	terms := s.listGroupTerms(keys)
	var whole *relation
	for _, set := range sets {
		groups, setKeys := *s.source, mapSlice(set, func(index int) *expression.Node { return keys[index] })
		groups.steps = slices.Clip(groups.steps)
		replace := s.addGrouping(&groups, setKeys, s.grouping.calls, ungroupedProblem)
		groups.columns = mapSlice(terms, func(term *expression.Node) namedColumn {
			switch {
			case term.IsCall(groupingFunction):
				return namedColumn{node: s.computeGroupingMask(term.Operands, keys, setKeys)}
			case isSlot(term) || slices.ContainsFunc(setKeys, term.Equal):
				return namedColumn{node: replace(term)}
			}
			return namedColumn{node: expression.NewNull(term.Type)}
		})
		if next := s.computeRelation(&groups); whole == nil {
			whole = next
		} else {
			whole = s.concatenate(whole, next)
		}
	}
	oldColumns := s.source.columns
	*s.source = *whole
	s.rewrite(func(node *expression.Node) *expression.Node {
		return node.Rewrite(func(part *expression.Node) *expression.Node {
			if index := slices.IndexFunc(terms, part.Equal); index >= 0 && len(part.ListInputs()) > 0 {
				return expression.NewInput(part.Type, index+1)
			}
			if part.Input > 0 && !isSlot(part) {
				s.Fail(newInvalidError("column %q %s", findColumnName(oldColumns, part), ungroupedProblem))
			}
			return nil
		})
	})
}

// listGroupTerms returns keys, and the aggregates and the calls of groupingFunction that the selection uses.
func (s *selection) listGroupTerms(keys []*expression.Node) []*expression.Node {
	terms := append(slices.Clip(keys), expression.NewBoolean(true)) // A row needs a cell.
	s.rewrite(func(node *expression.Node) *expression.Node {
		node.Contains(func(part *expression.Node) bool {
			if (part.IsCall(groupingFunction) || isSlot(part) && part.Input < firstWindowSlot) && !slices.ContainsFunc(terms, part.Equal) {
				terms = append(terms, part)
			}
			return false
		})
		return node
	})
	return terms
}

func (b *binder) computeGroupingMask(arguments, keys, setKeys []*expression.Node) *expression.Node {
	const maxArgumentCount = 31
	mask := int64(0)
	for _, argument := range arguments {
		if !slices.ContainsFunc(keys, argument.Equal) || len(argument.ListInputs()) == 0 || len(arguments) > maxArgumentCount {
			b.Fail(newInvalidError("GROUPING needs at most %d arguments, each of them a key of GROUP BY", maxArgumentCount))
		}
		mask = mask<<1 | value.EncodeBoolean(!slices.ContainsFunc(setKeys, argument.Equal))
	}
	return expression.NewInteger(value.Integer, mask)
}
