package sql

import (
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// matchCalls collects the calls of regexp_matches in one SELECT. Without the flag g, such a call returns one row or none.
// So it is regexp_match, together with a filter that drops a row for which all calls are NULL.
type matchCalls struct{ calls []*expression.Node }

func (s *scope) bindRegexpMatches(node *syntax.Node) *expression.Node {
	if s.matches == nil {
		return s.Fail(newUnsupportedError("regexp_matches is not supported in %s: use regexp_match", s.clause))
	}
	inner := *s
	inner.matches, inner.clause = nil, "an argument of regexp_matches"
	arguments := mapSlice(node.Operands, inner.bindExpression)
	if len(arguments) == 3 {
		const role = "the flags of regexp_matches"
		if flags := s.evaluateConstant(s.Coerce(arguments[2], value.Text, role), role); strings.Contains(string(flags.Key), "g") {
			return s.Fail(newUnsupportedError("the flag g of regexp_matches is not supported"))
		}
	}
	call := s.Call("regexp_match", arguments...)
	s.matches.calls = append(s.matches.calls, call)
	return call
}

// addMatchFilter adds the filter of the calls for which isEvaluated is true, and removes those from the list.
// items are the expressions that are evaluated together with them.
func (s *selection) addMatchFilter(items []*expression.Node, isEvaluated func(call *expression.Node) bool) {
	if s.matches == nil {
		return
	}
	var conditions []*expression.Node
	for _, call := range s.matches.calls {
		if isEvaluated(call) {
			// Beside another set-returning call, the match would be only in the first of the rows.
			isAfterMatch := func(item *expression.Node) bool { return isExpansion(item) && item.Contains(call.Equal) }
			isBesideMatch := func(item *expression.Node) bool {
				return !isAfterMatch(item) && s.hasSetReturningCall([]*expression.Node{item})
			}
			if slices.ContainsFunc(items, isExpansion) && slices.ContainsFunc(items, isBesideMatch) {
				s.Fail(newUnsupportedError("regexp_matches beside another set-returning function is not supported: use regexp_match"))
			}
			conditions = append(conditions, s.Call(expression.Not, s.Call(expression.IsNull, call)))
		}
	}
	if s.matches.calls = slices.DeleteFunc(s.matches.calls, isEvaluated); conditions != nil {
		s.addFilter(s.source, s.Call(expression.Or, conditions...))
	}
}
