package sql

import (
	"net/netip"
	"reflect"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// This file compiles conditions to negation normal form. Each function returns the predicate that
// matches where its condition is true or, if isNegated, false. Where it is NULL, neither of the two matches.

// planFilter sets the Filter and the Window of the query from the table's row condition and the conjuncts of its WHERE clause.
func (p *planner) planFilter(conditions []*expression.Node) {
	var stored, computed []plan.Predicate
	for _, condition := range moveFailingLast(p.prependRowCondition(conditions), p.canConditionFail) {
		if predicate, found := p.translateStored(condition); found {
			stored = append(stored, predicate)
		} else {
			computed = append(computed, p.translateCondition(condition, false))
		}
	}
	// The computed conditions come last and in order, because an earlier one may guard a later one against an error.
	filter := combine(plan.And, append(stored, computed...))
	if isContradictory(filter, nil) {
		filter = newTruth(false)
	}
	if !isTruth(filter) || filter.Operator == plan.Or {
		p.query.Filter, p.query.Window = &filter, findWindow(&filter, p.Table)
	}
}

// canConditionFail also considers the generated columns that a scan computes for older records.
func (p *planner) canConditionFail(condition *expression.Node) bool {
	return condition.CanFail() || slices.ContainsFunc(condition.ListInputs(), func(input *expression.Node) bool {
		column := p.getColumn(input.Input)
		return column.HasOlderRecords && p.getGeneration(column).CanFail()
	})
}

// translateCondition tests stored columns where it can, and a derived column elsewhere.
func (p *planner) translateCondition(condition *expression.Node, isNegated bool) plan.Predicate {
	if err := p.ctx.Err(); err != nil {
		p.Fail(err)
		return newTruth(false)
	}
	derivedCount := len(p.query.Derived)
	if predicate, found := p.translateLogic(p.useGeneratedInTests(condition), isNegated); found && (!condition.CanFail() || isLeaf(predicate)) {
		return predicate
	}
	// A generated column that the attempt has added would be computed before the condition that guards it.
	p.query.Derived = p.query.Derived[:derivedCount]
	if predicate, found := p.translateMissTest(condition, isNegated); found {
		return predicate
	}
	switch isDivisible := !condition.CanFail() && len(condition.ListInputs()) > 1; {
	case condition.IsCall(expression.Not):
		return p.translateCondition(condition.Operands[0], !isNegated)
	case condition.IsCall(expression.And, expression.Or) && isDivisible:
		return combine(getJunction(condition, isNegated), mapSlice(condition.Operands, func(operand *expression.Node) plan.Predicate {
			return p.translateCondition(operand, isNegated)
		}))
	}
	return newBooleanTest(p.planColumn(condition, nil), !isNegated)
}

// findBoundaries returns the keys at which an expression of one column can change, if it only tests that column against intervals.
func (p *planner) findBoundaries(node *expression.Node) (boundaries []value.Key) {
	remainder := node.Rewrite(func(part *expression.Node) *expression.Node {
		// Only a single test is false wherever its intervals do not hold; AND with NULL, for one, is not.
		if part.Type != value.Boolean || part.IsCall(expression.And, expression.Or, expression.Not) || readsLookupTable(part) {
			return nil
		}
		predicate, found := p.translateLogic(part, false)
		if !found || predicate.Operator != plan.InIntervals && predicate.Operator != plan.IsNull {
			return nil
		}
		for _, interval := range predicate.Intervals {
			boundaries = append(boundaries, interval.Start, interval.End)
		}
		return expression.NewNull(value.Boolean)
	})
	if len(remainder.ListInputs()) > 0 {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.DeleteFunc(boundaries, func(key value.Key) bool { return key == "" }))))
}

func isLeaf(predicate plan.Predicate) bool { return predicate.Children == nil }

func isSamePredicate(a, b *plan.Predicate) bool { return reflect.DeepEqual(a, b) }

func getJunction(condition *expression.Node, isNegated bool) plan.Operator {
	return newTruth(condition.IsCall(expression.And) != isNegated).Operator
}

func newBooleanTest(column plan.Column, truth bool) plan.Predicate {
	return newMembership(column, keySet{plan.NewPointInterval(value.Bigint, value.NewIntKey(value.EncodeBoolean(truth)))})
}

// translateStored returns condition as a predicate on columns that every record stores, if there is one.
func (p *planner) translateStored(condition *expression.Node) (plan.Predicate, bool) {
	if condition = p.useGeneratedInTests(condition); p.readsComputedColumn(condition) {
		return plan.Predicate{}, false
	}
	return p.translateLogic(condition, false)
}

// useGeneratedInTests is useGeneratedColumns for only those tests that are no predicate as written.
// A test of a time bucket has to remain one of the time column, from which the plan's window follows.
func (p *planner) useGeneratedInTests(condition *expression.Node) *expression.Node {
	return condition.Rewrite(func(test *expression.Node) *expression.Node {
		if generated := p.useGeneratedColumns(test); generated.Equal(test) || p.isPredicate(test) {
			return test
		} else if !generated.IsCall(expression.And, expression.Or, expression.Not) {
			return generated
		}
		return nil
	})
}

// isPredicate reports whether translateLogic succeeds on condition without translateTextTest,
// whose result is slower than a test of a generated column. It leaves the plan unchanged.
func (p *planner) isPredicate(condition *expression.Node) bool {
	derivedCount, regexpCount := len(p.query.Derived), p.regexpCount
	p.regexpCount = maxRegexpCount
	_, found := p.translateLogic(condition, false)
	p.query.Derived, p.regexpCount = p.query.Derived[:derivedCount], regexpCount
	return found
}

func (p *planner) translateLogic(condition *expression.Node, isNegated bool) (plan.Predicate, bool) {
	if predicate, found := p.translateLookupTest(condition, isNegated); found {
		return predicate, true
	}
	switch {
	case condition.IsCall(expression.Not):
		return p.translateLogic(condition.Operands[0], !isNegated)
	case condition.IsCall(expression.And, expression.Or):
		children := make([]plan.Predicate, len(condition.Operands))
		for index, operand := range condition.Operands {
			var found bool
			if children[index], found = p.translateLogic(operand, isNegated); !found {
				return plan.Predicate{}, false
			}
		}
		return combine(getJunction(condition, isNegated), children), true
	case condition.IsConstant():
		return newTruth(condition.Equal(expression.NewBoolean(!isNegated))), true
	case condition.Input > 0:
		return newBooleanTest(p.planStoredColumn(condition.Input), !isNegated), true
	case condition.IsCall(expression.IsNull):
		input, _ := splitMonotonic(condition.Operands[0])
		if input.Input == 0 {
			return plan.Predicate{}, false
		}
		return p.newNullTest(input, !isNegated), true
	case len(condition.Operands) != 2:
		return plan.Predicate{}, false
	}
	operator, subject, constant := condition.Function, condition.Operands[0], condition.Operands[1]
	if mirrored, found := mirroredOperators[operator]; found && subject.IsConstant() {
		operator, subject, constant = mirrored, constant, subject
	}
	if !constant.IsConstant() {
		return plan.Predicate{}, false
	}
	if predicate, found := p.translateTest(operator, subject, constant, isNegated); found {
		return predicate, true
	}
	return p.translateTextTest(operator, subject, constant, isNegated)
}

// mirroredOperators maps an operator to the one that gives the same result with the operands swapped.
var mirroredOperators = map[string]string{
	"=": "=", "<>": "<>", "<": ">", ">": "<", "<=": ">=", ">=": "<=", "<<": ">>", ">>": "<<", "<<=": ">>=", ">>=": "<<=",
	"is distinct from": "is distinct from",
}

func (p *planner) newNullTest(input *expression.Node, isNull bool) plan.Predicate {
	if isNull {
		return plan.Predicate{Operator: plan.IsNull, Column: p.planStoredColumn(input.Input)}
	}
	return newMembership(p.planStoredColumn(input.Input), newSetFrom(""))
}

// translateTest translates "subject operator constant", if subject is a column or an invertible function of one.
func (p *planner) translateTest(operator string, subject, constant *expression.Node, isNegated bool) (plan.Predicate, bool) {
	input, splitKeys := findSplitter(subject)
	switch {
	case input == nil:
		return plan.Predicate{}, false
	case operator == "is distinct from" && !constant.Constant.Valid:
		return p.newNullTest(input, isNegated), true
	case !constant.Constant.Valid: // Nothing is in a NULL array, but a function such as coalesce accepts NULL.
		return newTruth(false), operator == expression.In
	}
	column, key := p.planStoredColumn(input.Input), constant.Constant.Key
	var keys keySet
	switch operator {
	case "=", "<>", "<", "<=", ">", ">=":
		keys = splitKeys(key).selectKeys(operator)
	case "is distinct from":
		if keys = splitKeys(key).selectKeys("<>"); !isNegated {
			return combine(plan.Or, []plan.Predicate{newMembership(column, keys), p.newNullTest(input, true)}), true
		}
	case expression.In:
		return translateMembership(column, splitKeys, key.ListElements(), isNegated), true
	case expression.Like:
		return translateLike(column, string(key), isNegated)
	case "starts_with", "^@":
		keys = newPrefixSet(string(key))
	case "<<", "<<=":
		keys = newSubnetSet(key.Inet(), operator == "<<")
	default:
		return plan.Predicate{}, false
	}
	if isNegated {
		keys = keys.complement()
	}
	return newMembership(column, keys), true
}

func translateMembership(column plan.Column, splitKeys splitter, elements []value.Value, isNegated bool) plan.Predicate {
	if isNegated && slices.Contains(elements, value.Value{}) {
		return newTruth(false)
	}
	var intervals []plan.Interval
	for _, element := range elements {
		if element.Valid {
			intervals = append(intervals, splitKeys(element.Key).selectKeys("=")...)
		}
	}
	if isNegated {
		return newMembership(column, computeUnion(intervals).complement())
	}
	return newMembership(column, computeUnion(intervals))
}

// newPrefixSet returns the texts that start with prefix. Their end is the next text of at most the prefix's length.
func newPrefixSet(prefix string) keySet {
	end := []byte(prefix)
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) > 0 {
		end[len(end)-1]++
	}
	return keySet{{Start: value.Key(prefix), End: value.Key(end)}}
}

// newSubnetSet returns the inets within network. They are adjacent, because inets sort by network and then by mask length.
func newSubnetSet(network netip.Prefix, isProper bool) keySet {
	first, last := netip.PrefixFrom(network.Masked().Addr(), network.Bits()+int(value.EncodeBoolean(isProper))), expression.FindLastAddress(network)
	if !first.IsValid() {
		return nil
	}
	return keySet{{Start: value.NewInetKey(first), End: value.NewInetKey(netip.PrefixFrom(last, last.BitLen())) + "\x00"}}
}
