package sql

import (
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// Until a lookup is computed, its n-th column is an input at position n of a range that no row has. Each level of
// subqueries has its own range, because the condition of a nested EXISTS also reads the lookups of the enclosing ones.
const firstLookupSlot, lookupSlotCount = 3 << 20, 1 << 20

// matcher divides the condition of a join between the probing rows and a relation that becomes a lookup.
type matcher struct {
	*binder
	source    *relation
	firstSlot int

	keys lookupKeys
	// probes are the counterparts of keys. guards are the conjuncts that read no column of source, and residuals the remaining ones.
	probes, guards, residuals []*expression.Node
	lookup                    *lookup
}

func (b *binder) newMatcher(source *relation) *matcher {
	return &matcher{binder: b, source: source, firstSlot: firstLookupSlot + len(b.outerResolvers)*lookupSlotCount}
}

// newColumnSlot returns the input that stands for the column of m.source at index.
func (m *matcher) newColumnSlot(index int) *expression.Node {
	return expression.NewInput(m.source.columns[index].node.Type, m.firstSlot+index)
}

func (m *matcher) readsSource(node *expression.Node) bool {
	return node.Contains(func(part *expression.Node) bool { return part.Input >= m.firstSlot })
}

func (m *matcher) readsOnlySource(node *expression.Node) bool {
	return m.readsSource(node) && !node.Contains(func(part *expression.Node) bool { return part.Input > 0 && part.Input < m.firstSlot })
}

// isSourceFilter reports whether conjunct can be applied to every row of m.source, also to those that no probe matches.
func (m *matcher) isSourceFilter(conjunct *expression.Node) bool {
	return m.readsOnlySource(conjunct) && !conjunct.CanFail()
}

// replaceSlots returns node with the result of getColumn for each column of m.source.
func (m *matcher) replaceSlots(node *expression.Node, getColumn func(index int) *expression.Node) *expression.Node {
	return node.ReplaceInputs(func(input *expression.Node) *expression.Node {
		if input.Input < m.firstSlot {
			return input
		}
		return m.chargeExpansion(getColumn(input.Input - m.firstSlot))
	})
}

// toRowExpression returns node as an expression on the computed rows of m.source.
func (m *matcher) toRowExpression(node *expression.Node) *expression.Node {
	return m.replaceSlots(node, func(index int) *expression.Node {
		return expression.NewInput(m.source.columns[index].node.Type, index+1)
	})
}

// divideCondition filters m.source by the conjuncts that read only that, and sorts the others into keys, guards and residuals.
func (m *matcher) divideCondition(condition *expression.Node) {
	for _, conjunct := range moveFailingLast(listConjuncts(condition), (*expression.Node).CanFail) {
		switch operator, probe, key := m.splitComparison(conjunct); {
		case !m.readsSource(conjunct):
			m.guards = append(m.guards, conjunct)
		case m.isSourceFilter(conjunct):
			m.addFilter(m.source, m.replaceSlots(conjunct, func(index int) *expression.Node { return m.source.columns[index].node }))
		case operator == "=":
			m.probes, m.keys.Equal = append(m.probes, probe), append(m.keys.Equal, m.toRowExpression(key))
		default:
			m.residuals = append(m.residuals, conjunct)
		}
	}
	m.findRange()
}

// splitComparison returns conjunct as "probe operator key", where only key reads m.source. The operator is empty for any other conjunct.
func (m *matcher) splitComparison(conjunct *expression.Node) (operator string, probe, key *expression.Node) {
	mirrored, isComparison := mirroredOperators[conjunct.Function]
	if !isComparison || conjunct.Type != value.Boolean {
		return "", nil, nil
	}
	operator, probe, key = conjunct.Function, conjunct.Operands[0], conjunct.Operands[1]
	if m.readsSource(probe) {
		operator, probe, key = mirrored, key, probe
	}
	if m.readsSource(probe) || !m.readsOnlySource(key) {
		return "", nil, nil
	}
	return operator, probe, key
}

// findBound returns conjunct as a bound on probe, for which operator is "<", ">" or "<<". It also recognizes "bound IS NULL OR ...", as a period without an end has it.
func (m *matcher) findBound(conjunct *expression.Node) (operator string, probe *expression.Node, bound *rangeBound) {
	var nullable *expression.Node
	if conjunct.IsCall(expression.Or) && len(conjunct.Operands) == 2 {
		if index := slices.IndexFunc(conjunct.Operands, func(operand *expression.Node) bool { return operand.IsCall(expression.IsNull) }); index >= 0 {
			nullable, conjunct = conjunct.Operands[index].Operands[0], conjunct.Operands[1-index]
		}
	}
	operator, probe, key := m.splitComparison(conjunct)
	isNullAlike := func() bool {
		return key.Equal(nullable) || key.IsCall(expression.Cast) && key.Operands[0].Equal(nullable)
	}
	if operator == "" || nullable != nil && (!isNullAlike() || strings.HasPrefix(operator, "<<")) {
		return "", nil, nil
	}
	operator, isInclusive := strings.CutSuffix(operator, "=")
	return operator, probe, &rangeBound{Node: m.toRowExpression(key), IsStrict: !isInclusive, IsOpenIfNull: nullable != nil}
}

// findRange moves a containment in a network, or a lower and an upper bound on one probe, from the residuals to the keys.
func (m *matcher) findRange() {
	for index, conjunct := range m.residuals {
		operator, probe, bound := m.findBound(conjunct)
		if operator == "<<" {
			m.keys.Network, m.probes, m.residuals = bound, append(m.probes, probe), slices.Delete(m.residuals, index, index+1)
			return
		}
		for otherIndex := 0; otherIndex < len(m.residuals) && operator == ">"; otherIndex++ {
			// A NULL probe satisfies two bounds that are both open, but is in no range.
			if otherOperator, otherProbe, upper := m.findBound(m.residuals[otherIndex]); otherOperator == "<" && probe.Equal(otherProbe) && (!bound.IsOpenIfNull || !upper.IsOpenIfNull) {
				m.keys.Lower, m.keys.Upper, m.probes = bound, upper, append(m.probes, probe)
				m.residuals = slices.DeleteFunc(slices.Clone(m.residuals), func(other *expression.Node) bool { return other == conjunct || other == m.residuals[otherIndex] })
				return
			}
		}
	}
}

// findSlot computes the lookup, and returns the slot that a probing row matches, or NULL.
func (m *matcher) findSlot() *expression.Node {
	m.lookup = m.computeLookup(m.source, &m.keys)
	if m.keys.hasRange() {
		return expression.NewLookup(expression.FindRange, value.Bigint, m.lookup.keys, m.probes...)
	}
	return expression.NewLookup(expression.FindKey, value.Bigint, m.lookup.keys, m.probes...)
}

// getColumn returns the column of m.source at index in a row of the lookup, which is a slot unless the lookup has rowLists.
func (m *matcher) getColumn(row *expression.Node, index int) *expression.Node {
	if m.lookup.origins != nil && m.lookup.origins[index] != unrelatedToTime {
		return newExpiredColumn(m.source.columns[index].node.Type)
	}
	return expression.NewLookup(expression.GetElement, m.source.columns[index].node.Type, m.lookup.columns[index], row)
}

// listRows returns the array of the rows of a slot.
func (m *matcher) listRows(slot *expression.Node) *expression.Node {
	return expression.NewLookup(expression.GetElement, value.Bigint.GetArrayType(), m.lookup.rowLists, slot)
}

func (b *binder) newNotNullTest(node *expression.Node) *expression.Node {
	return b.Call(expression.Not, b.Call(expression.IsNull, node))
}

// testRow returns the condition that row is not NULL and satisfies the residuals.
func (m *matcher) testRow(row *expression.Node) *expression.Node {
	conditions := []*expression.Node{m.newNotNullTest(row)}
	for _, residual := range m.residuals {
		conditions = append(conditions, m.replaceSlots(residual, func(index int) *expression.Node { return m.getColumn(row, index) }))
	}
	return m.Call(expression.And, conditions...)
}

// guardSlot returns slot where the guards are true, and otherwise NULL.
func (m *matcher) guardSlot(slot *expression.Node) *expression.Node {
	return m.Call(expression.Case, m.Call(expression.And, m.guards...), slot, expression.NewNull(value.Bigint))
}

// testAnyRow returns the condition, which is never NULL, that a row of slot satisfies the residuals.
func (m *matcher) testAnyRow(slot *expression.Node) *expression.Node {
	switch {
	case len(m.residuals) == 0:
		return m.newNotNullTest(slot)
	case m.lookup.rowLists == nil:
		return m.Call(expression.Coalesce, m.testRow(slot), expression.NewBoolean(false))
	}
	return expression.NewAnyElement(m.listRows(slot), m.testRow)
}
