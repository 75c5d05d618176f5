package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// groupingFunction tells which of its arguments a row's grouping set lacks. It is replaced before any evaluation.
const groupingFunction = "grouping"

// addGroupingSets replaces the source by the groups of each of sets, which has indexes in itemKeys. Each set is a subquery.
func (s *selection) addGroupingSets(itemKeys []*setKey, sets [][]int) {
	keys := mapSlice(itemKeys, func(key *setKey) *expression.Node { return key.standIn })
	terms := s.listGroupTerms(keys)
	source := s.grouping.source
	resolved := s.expandKeys(source, &plan.Grouping{Keys: mapSlice(itemKeys, s.resolveSetKey), Calls: s.grouping.calls})
	source.addTieBreakers(resolved.Keys)
	var whole *relation
	for _, set := range sets {
		groups, setKeys := *source, mapSlice(set, func(index int) *expression.Node { return keys[index] })
		groups.steps = slices.Clip(groups.steps)
		replace := s.addGrouping(&groups, mapSlice(set, func(index int) *expression.Node { return resolved.Keys[index] }), resolved.Calls, ungroupedProblem)
		groups.columns = mapSlice(terms, func(term *expression.Node) namedColumn {
			switch {
			case term.IsCall(groupingFunction):
				return namedColumn{node: s.computeGroupingMask(term.Operands, keys, setKeys)}
			case isSlot(term):
				return namedColumn{node: replace(resolved.getResult(term))}
			case slices.ContainsFunc(setKeys, term.Equal):
				return namedColumn{node: replace(resolved.Keys[slices.IndexFunc(keys, term.Equal)])}
			}
			return namedColumn{node: expression.NewNull(term.Type)}
		})
		if next := s.computeIntermediate(intermediateID{query: s.currentQuery, role: "grouping set"}, &groups); whole == nil {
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
			} else if key := s.findKeyByValue(node, part); key != nil {
				return expression.NewInput(part.Type, slices.Index(itemKeys, key)+1)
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

// replaceGroupingCalls evaluates the calls of groupingFunction in a selection without grouping sets, whose one set is keys.
func (s *selection) replaceGroupingCalls(keys []*expression.Node) {
	isGroupingCall := func(node *expression.Node) bool { return node.IsCall(groupingFunction) }
	if slices.ContainsFunc(keys, func(key *expression.Node) bool { return key.Contains(isGroupingCall) }) {
		s.Fail(newInvalidError("GROUPING is not allowed in GROUP BY"))
	}
	s.rewrite(func(node *expression.Node) *expression.Node {
		if !node.Contains(isGroupingCall) {
			return node
		}
		return node.Rewrite(func(part *expression.Node) *expression.Node {
			if !isGroupingCall(part) {
				return nil
			}
			// With a plain constant, checkPlannable would report an error of the enclosing call even if no row evaluates it.
			mask := s.computeGroupingMask(part.Operands, keys, keys)
			return &expression.Node{Type: mask.Type, Function: expression.Coalesce, Operands: []*expression.Node{mask}}
		})
	})
}

func (s *selection) computeGroupingMask(arguments, keys, setKeys []*expression.Node) *expression.Node {
	const maxArgumentCount = 31
	mask := int64(0)
	for _, argument := range arguments {
		if !slices.ContainsFunc(keys, argument.Equal) || len(arguments) > maxArgumentCount {
			s.Fail(newInvalidError("GROUPING needs at most %d arguments, each of them a key of GROUP BY", maxArgumentCount))
		}
		mask = mask<<1 | value.EncodeBoolean(!slices.ContainsFunc(setKeys, argument.Equal))
	}
	return expression.NewInteger(value.Integer, mask)
}
