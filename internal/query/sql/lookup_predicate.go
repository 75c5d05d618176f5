package sql

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/base/attachment"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
)

// A condition on a lookup becomes a set of keys of the probed column, which indexes and day files serve. That set is part
// of every request, and the planner evaluates the condition for each slot, so beyond these sizes a scan probes the lookup instead.
const (
	maxKeySetIntervals = 10_000
	maxKeySetSlots     = 1 << 16
)

// findInnermostProbe returns the first search in node whose operands read no other lookup, or nil.
func findInnermostProbe(node *expression.Node) (search *expression.Node) {
	node.Contains(func(part *expression.Node) bool {
		if part.IsCall(expression.FindKey, expression.FindRange) && !slices.ContainsFunc(part.Operands, readsLookupTable) {
			search = part
		}
		return search != nil
	})
	return search
}

func readsLookupTable(node *expression.Node) bool { return node.Contains((*expression.Node).IsLookup) }

// findKeySetProbe returns the search through which alone condition depends on a record, and condition as a function of its result, which is Input 1.
// It returns nil unless the search probes a small lookup with one column.
func findKeySetProbe(condition *expression.Node) (search, test *expression.Node) {
	search = findInnermostProbe(condition)
	if search == nil || len(search.Operands) != 1 || search.Operands[0].Type.HasDisplaySuffix() || countSlots(search) > maxKeySetSlots {
		return nil, nil
	}
	readsRecord := false
	test = condition.Rewrite(func(part *expression.Node) *expression.Node {
		if part.Equal(search) {
			return expression.NewInput(value.Bigint, 1)
		}
		readsRecord = readsRecord || part.Input > 0
		return nil
	})
	if readsRecord {
		return nil, nil
	}
	return search, test
}

func countSlots(search *expression.Node) int {
	return expression.NewList(search.GetList()).CountElements()
}

// translateLookupTest is translateLogic for a condition that findKeySetProbe accepts.
func (p *planner) translateLookupTest(condition *expression.Node, isNegated bool) (plan.Predicate, bool) {
	search, test := findKeySetProbe(condition)
	if search == nil || p.isDryRun || !choice.Allow(choice.KeySetFilter) { // The lookups of a dry run are empty.
		return plan.Predicate{}, false
	}
	input, listKeys := newSlotKeyReader(search)
	program, err := expression.CompileContext(p.ctx, test)
	defer program.Release()
	if input == nil || err != nil {
		return plan.Predicate{}, false
	}
	isSelected := func(slot expression.Datum) bool {
		truth, slotErr := program.Evaluate([]expression.Datum{slot})
		err = cmp.Or(err, slotErr)
		return truth.Valid && (truth.Number == 0) == isNegated
	}
	selectsMisses, slots := isSelected(expression.Datum{}), expression.NewList(search.GetList())
	var exceptions []plan.Interval
	for slot := 0; slot < slots.CountElements() && len(exceptions) <= maxKeySetIntervals; slot++ {
		if slots.GetElement(slot).Valid && isSelected(expression.Datum{Number: int64(slot), Valid: true}) != selectsMisses {
			exceptions = append(exceptions, listKeys(slot)...)
		}
	}
	if err != nil || len(exceptions) > maxKeySetIntervals { // The error may belong to a slot that no record has.
		return plan.Predicate{}, false
	}
	column, keys := p.planStoredColumn(input.Input), computeUnion(exceptions)
	if !selectsMisses {
		return newMembership(column, keys), true
	}
	return combine(plan.Or, []plan.Predicate{newMembership(column, keys.complement()), p.newNullTest(input, true)}), true
}

// translateMissTest translates "the search finds no slot" to a test of a group key that is NULL exactly then, so that a scan searches only once.
func (p *planner) translateMissTest(condition *expression.Node, isNegated bool) (plan.Predicate, bool) {
	if !condition.IsCall(expression.IsNull) || !condition.Operands[0].IsCall(expression.FindKey, expression.FindRange) || p.isDryRun {
		return plan.Predicate{}, false
	}
	search := condition.Operands[0]
	index := slices.IndexFunc(p.groupKeys, func(key *expression.Node) bool {
		return key.IsCall(expression.GetElement) && key.Operands[0].Equal(search) &&
			expression.NewList(key.GetList()).HasSameNulls(expression.NewList(search.GetList()))
	})
	switch {
	case index < 0 || !choice.Allow(choice.MissTest):
		return plan.Predicate{}, false
	case isNegated:
		return newMembership(p.planColumn(p.groupKeys[index], nil), newSetFrom("")), true
	}
	return plan.Predicate{Operator: plan.IsNull, Column: p.planColumn(p.groupKeys[index], nil)}, true
}

// newSlotKeyReader returns the input that search probes with, or nil, and the function that gives its keys which find a slot.
func newSlotKeyReader(search *expression.Node) (*expression.Node, func(slot int) keySet) {
	slots := expression.NewList(search.GetList())
	getKey := func(slot int) value.Key { return slots.GetElement(slot).Key[1:] } // It follows expression.LastKeyMarker.
	input, splitKeys := findSplitter(search.Operands[0])
	if search.IsCall(expression.FindKey) {
		if input != nil && input == search.Operands[0].TrimRelabeling() {
			return input, func(slot int) keySet { return keySet{plan.NewPointInterval(input.Type.GetStorageType(), getKey(slot))} }
		}
		return input, func(slot int) keySet { return splitKeys(getKey(slot)).selectKeys("=") }
	}
	const numberBytes = 8
	selectFrom := func(slot int) keySet {
		switch key := getKey(slot); {
		case slots.GetElement(slot).Key[0] != expression.LastKeyMarker:
			return nil
		case key == "":
			return newSetFrom("")
		case expression.IsNumber(search.Operands[0].Type) && len(key) > numberBytes:
			return splitKeys(key[:numberBytes]).above
		default:
			return splitKeys(key).atLeast
		}
	}
	if !expression.IsNumber(search.Operands[0].Type) && input != search.Operands[0].TrimRelabeling() { // The end of a range need not be a value of its type.
		return nil, nil
	}
	// The last slot of a range lookup is a gap, so every other one has a successor.
	return input, func(slot int) keySet {
		return computeUnion(append(selectFrom(slot).complement(), selectFrom(slot+1)...)).complement()
	}
}

// listAttachments returns the lookups that the expressions of query read, each once.
func listAttachments(query *plan.Query) (attachments []*attachment.Attachment) {
	nodes := slices.Concat(mapSlice(query.Steps, plan.Step.ListExpressions)...)
	for _, derived := range query.Derived {
		nodes = append(nodes, derived.Expression)
	}
	for _, node := range nodes {
		node.Contains(func(part *expression.Node) bool {
			if list := part.GetList(); list != nil && !slices.ContainsFunc(attachments, func(other *attachment.Attachment) bool { return other.Digest == list.Digest }) {
				attachments = append(attachments, list)
			}
			return false
		})
	}
	return attachments
}
