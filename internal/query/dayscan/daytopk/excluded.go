package daytopk

import (
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// excludedKind is the field of an exactTotal that a scan of the excluded rows computes.
type excludedKind uint8

const (
	excludedSums excludedKind = iota
	excludedRecordCounts
	excludedValueCounts
)

// listExcludedKinds returns the kinds that a ranking by weight needs. In a ranking by count, the sum stands for all three.
func listExcludedKinds(weight plan.Column) []excludedKind {
	if weight.ID == 0 {
		return []excludedKind{excludedSums}
	}
	return []excludedKind{excludedSums, excludedRecordCounts, excludedValueCounts}
}

// excludedScans opens the scans of the excluded rows when they are first needed.
type excludedScans[S any] struct {
	rows   []dayscan.Rows
	weight plan.Column
	byKind [excludedValueCounts + 1][]S
}

// listScans returns the scans whose totals are of the given kind. open takes the column to sum, or the zero Column to count.
func (e *excludedScans[S]) listScans(kind excludedKind, open func(dayscan.Rows, plan.Column) S) []S {
	for _, rows := range e.rows[len(e.byKind[kind]):] {
		weight := e.weight
		if kind != excludedSums {
			weight = plan.Column{}
		}
		if kind == excludedValueCounts {
			hasValue := plan.Predicate{Operator: plan.InIntervals, Column: e.weight, Intervals: []plan.Interval{{}}}
			rows.Filter = &plan.Predicate{Operator: plan.And, Children: append(plan.ListConjuncts(rows.Filter), hasValue)}
		}
		e.byKind[kind] = append(e.byKind[kind], open(rows, weight))
	}
	return e.byKind[kind]
}

// subtract subtracts amount from the field of the given kind.
func (t *exactTotal) subtract(kind excludedKind, amount value.Int128, isWeighted bool) {
	if kind == excludedSums {
		t.sum = t.sum.Subtract(amount)
	}
	if kind == excludedRecordCounts || !isWeighted {
		t.recordCount -= int64(amount.Low)
	}
	if kind == excludedValueCounts || !isWeighted {
		t.valueCount -= int64(amount.Low)
	}
}

// subtractExcluded subtracts the excluded rows from totals of cells, and removes the keys that have no other record.
// scanExcluded visits the totals of one kind that the excluded rows have for at least the keys of pending.
func (m *keyMap) subtractExcluded(weight plan.Column, scanExcluded func(kind excludedKind, pending []string, visit func([]byte, aggregate.Total))) {
	for index, kind := range listExcludedKinds(weight) {
		var pending []string
		isPending := make([]bool, len(m.totals))
		for number := range m.totals {
			// A sum other than 0 proves that the key has a record with a value, so its counts do not matter.
			if isPending[number] = index == 0 || m.totals[number].sum == (value.Int128{}); isPending[number] {
				pending = append(pending, string(m.keys.GetKey(number)))
			}
		}
		if len(pending) == 0 {
			break
		}
		scanExcluded(kind, pending, func(key []byte, excluded aggregate.Total) {
			if number, isFound := m.keys.Find(key); isFound && isPending[number] {
				m.totals[number].subtract(kind, excluded.Sum, weight.ID != 0)
			}
		})
	}
	m.removeEmpty()
}
