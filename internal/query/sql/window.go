package sql

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// windowing collects the window function calls of one SELECT.
type windowing struct {
	definitions map[string]*syntax.WindowClause
	steps       []plan.Step
	// deferredClauses has the window of each call during the inference of parameter types, which analyzes windows last.
	deferredClauses []*syntax.WindowClause
}

type windowFunction struct {
	minArgumentCount, maxArgumentCount int
	// resultType is Unknown for the type of the first argument.
	resultType value.Type
}

var windowFunctions = map[string]windowFunction{
	"row_number": {0, 0, value.Bigint}, "rank": {0, 0, value.Bigint}, "dense_rank": {0, 0, value.Bigint},
	"percent_rank": {0, 0, value.Double}, "cume_dist": {0, 0, value.Double}, "ntile": {1, 1, value.Integer},
	"lag": {1, 3, 0}, "lead": {1, 3, 0}, "first_value": {1, 1, 0}, "last_value": {1, 1, 0}, "nth_value": {2, 2, 0},
}

// newWindowScope returns the scope of a window's definition and of a window function's arguments.
func (s *scope) newWindowScope() *scope {
	return &scope{binder: s.binder, source: s.source, clause: "another window function", grouping: s.grouping, matcher: s.matcher}
}

func (s *scope) bindWindowCall(node *syntax.Node) *expression.Node {
	if s.windowing == nil {
		return s.Fail(newInvalidError("a window function is not allowed in %s", s.clause))
	}
	inner, window := s.newWindowScope(), plan.WindowCall{}
	if s.inference != nil {
		s.windowing.deferredClauses = append(s.windowing.deferredClauses, node.Modifiers.Window)
	} else {
		window = inner.bindWindow(s.windowing.resolveClause(s.binder, node.Modifiers.Window, 0))
	}
	addWindow := func(call plan.WindowCall) int {
		if len(s.windowing.steps) == maxCallCount {
			s.Fail(newTooLargeError("the query has more than %d window function calls", maxCallCount))
		}
		s.windowing.steps = append(s.windowing.steps, plan.Step{Window: &call})
		return firstWindowSlot + len(s.windowing.steps) - 1
	}
	if node.IsCall("count", "sum", "avg", "min", "max", "bool_and", "bool_or", "every") && !node.Modifiers.IsDistinct {
		return inner.bindAggregate(node, func(call plan.Call) int {
			window.Call = call
			return addWindow(window)
		})
	}
	function, found := windowFunctions[node.Name]
	if !found || node.Modifiers.Filter != nil || len(node.Operands) < function.minArgumentCount || len(node.Operands) > function.maxArgumentCount {
		return s.Fail(newUnsupportedError("%s with %d arguments is not supported as a window function", syntax.Abbreviate(node.Name), len(node.Operands)))
	}
	window.Function, window.Arguments = node.Name, s.convertWindowArguments(node.Name, mapSlice(node.Operands, inner.bindExpression))
	if function.resultType == expression.Unknown {
		function.resultType = window.Arguments[0].Type
	}
	return expression.NewInput(function.resultType, addWindow(window))
}

// convertWindowArguments converts the arguments of a window function, and adds the optional ones.
func (b *binder) convertWindowArguments(name string, arguments []*expression.Node) []*expression.Node {
	countIndex := 1
	switch name {
	case "ntile":
		countIndex = 0
	case "lag", "lead":
		defaults := []*expression.Node{nil, expression.NewInteger(value.Integer, 1), expression.NewNull(expression.Unknown)}
		arguments = append(arguments, defaults[len(arguments):]...)
		unified := b.Unify(name, arguments[0], arguments[2])
		arguments[0], arguments[2] = unified[0], unified[1]
	}
	if countIndex < len(arguments) {
		arguments[countIndex] = b.Coerce(arguments[countIndex], value.Integer, "the count of "+name)
	}
	return mapSlice(arguments, b.resolveUnknown)
}

// resolveClause returns clause with the clauses that it inherits.
func (w *windowing) resolveClause(b *binder, clause *syntax.WindowClause, depth int) syntax.WindowClause {
	if clause.BaseName == "" {
		return *clause
	}
	if w.definitions[clause.BaseName] == nil || depth > len(w.definitions) || depth > syntax.MaxNesting {
		b.Fail(newInvalidError("window %q does not exist", clause.BaseName))
		return syntax.WindowClause{}
	}
	resolved := w.resolveClause(b, w.definitions[clause.BaseName], depth+1)
	if clause.Partition != nil || clause.Order != nil && resolved.Order != nil {
		b.Fail(newInvalidError("cannot override PARTITION BY or ORDER BY of window %q", clause.BaseName))
	}
	resolved.Order, resolved.Frame = slices.Concat(resolved.Order, clause.Order), cmp.Or(clause.Frame, resolved.Frame)
	return resolved
}

func (s *scope) bindWindow(clause syntax.WindowClause) plan.WindowCall {
	window := plan.WindowCall{Partition: mapSlice(clause.Partition, s.bindValue), Order: bindOrder(clause.Order, s.bindValue)}
	frame := cmp.Or(clause.Frame, &syntax.FrameClause{Unit: "range", Start: syntax.FrameBound{Direction: -1}})
	if frame.Unit == "range" && (frame.Start.Distance != nil || frame.End.Distance != nil) {
		window.Range = s.bindValueRange(window.Order, frame)
	}
	bindBound := func(bound syntax.FrameBound) int {
		if bound.Distance != nil && frame.Unit == "range" {
			return 0
		}
		const role = "the frame offset"
		if bound.Distance != nil && s.Cast(s.bindConstant(bound.Distance, role), value.Bigint).Equal(expression.NewNull(value.Bigint)) {
			s.Fail(newInvalidError("the frame offset %s must not be NULL", bound.Distance))
		}
		return bound.Direction * s.evaluateRowCount(bound.Distance, role, plan.Unlimited)
	}
	window.Frame = plan.Frame{Start: bindBound(frame.Start), End: bindBound(frame.End), CountsPeers: frame.Unit != "rows"}
	if frame.Start.Direction > frame.End.Direction || frame.Start == (syntax.FrameBound{Direction: 1}) || frame.End == (syntax.FrameBound{Direction: -1}) {
		s.Fail(newInvalidError("a window frame cannot end before it starts"))
	}
	return window
}

// addWindow adds a step that appends a cell, and returns that cell.
func (r *relation) addWindow(step plan.Step, resultType value.Type) *expression.Node {
	r.steps, r.width = append(r.steps, step), r.width+1
	return expression.NewInput(resultType, r.width)
}

// addWindows adds the window steps to r, and returns the function that replaces their slots in an expression.
func (b *binder) addWindows(r *relation, steps []plan.Step) plan.Mapper {
	groups := *r
	results := mapSlice(steps, func(step plan.Step) *expression.Node {
		if total := b.computeGrandTotal(groups, step.Window); total != nil {
			return total
		}
		return r.addWindow(step, expression.Unknown)
	})
	return func(node *expression.Node) *expression.Node {
		return node.ReplaceInputs(func(input *expression.Node) *expression.Node {
			switch {
			case input.Input < firstWindowSlot:
				return input
			case results[input.Input-firstWindowSlot].Input == 0:
				return results[input.Input-firstWindowSlot]
			}
			return expression.NewInput(input.Type, results[input.Input-firstWindowSlot].Input)
		})
	}
}

// computeGrandTotal evaluates sum(count(...)) OVER () and sum(sum(bigint)) OVER () on the groups of a table
// as a subquery without GROUP BY. "The top 10 and their shares of the total" then remains a top-k query.
// It returns nil for any other call.
func (b *binder) computeGrandTotal(groups relation, window *plan.WindowCall) *expression.Node {
	filterCount := countLeadingFilters(groups.steps)
	isWholeFrame := window.Frame == plan.Frame{Start: -plan.Unlimited, CountsPeers: true} && window.Partition == nil && window.Order == nil
	if b.Err != nil || groups.table == nil || filterCount != len(groups.steps)-1 || groups.steps[filterCount].Group == nil || !isWholeFrame ||
		window.Function != "" || window.Call.Aggregate.Function != plan.Sum || window.Call.Filter != nil {
		return nil
	}
	step := groups.steps[filterCount].Group
	if window.Call.Argument.Input <= len(step.Keys) {
		return nil
	}
	call := step.Calls[window.Call.Argument.Input-len(step.Keys)-1]
	if call.IsDistinct || call.Aggregate.Function != plan.Count && (call.Aggregate.Function != plan.Sum || call.Aggregate.Column.Type != value.Bigint) ||
		!choice.Allow(choice.GrandTotal) {
		return nil
	}
	groups.steps = append(groups.steps[:filterCount:filterCount], plan.Step{Group: &plan.Grouping{Calls: []plan.Call{call}}})
	groups.columns = []namedColumn{{node: expression.NewInput(call.Aggregate.GetResultType(), 1)}}
	rows, _ := b.materialize(&groups, 0)
	if errcode.Get(b.Err) == errcode.InvalidInput { // An ordinary window function fails only if its result is read.
		b.Err = nil
		return nil
	} else if len(rows) == 0 {
		return expression.NewPlaceholder("total", new(value.WideInteger))
	}
	total := rows[0][0]
	if call.Aggregate.Function == plan.Count {
		total.Key = value.NewInt128(total.Key.Int()).Key()
	}
	return expression.NewConstant(value.WideInteger, total)
}
