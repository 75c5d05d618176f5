package daytopk

import (
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/topkscan"
)

// excludedKind is the field of an exactTotal that a scan of the excluded rows computes.
type excludedKind uint8

const (
	excludedSums excludedKind = iota
	excludedRecordCounts
	excludedValueCounts
)

// openExcluded returns the scans of the excluded rows whose totals are of the given kind.
func (t *Totals) openExcluded(kind excludedKind) []*topkscan.Totals {
	for _, rows := range t.excluded[len(t.excludedScans[kind]):] {
		weight := t.weight
		if kind != excludedSums {
			weight = plan.Column{}
		}
		if kind == excludedValueCounts {
			hasValue := plan.Predicate{Operator: plan.InIntervals, Column: t.weight, Intervals: []plan.Interval{{}}}
			rows.Filter = &plan.Predicate{Operator: plan.And, Children: append(plan.ListConjuncts(rows.Filter), hasValue)}
		}
		t.excludedScans[kind] = append(t.excludedScans[kind], t.openScan(rows, weight))
	}
	return t.excludedScans[kind]
}

// subtract subtracts amount from the field of the given kind. In a ranking by count, the sum is all three.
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

func (t *Totals) listExcludedKinds() []excludedKind {
	if t.weight.ID == 0 {
		return []excludedKind{excludedSums}
	}
	return []excludedKind{excludedSums, excludedRecordCounts, excludedValueCounts}
}

// subtractExcluded subtracts the excluded rows from totals of cells, and removes the keys that have no other record.
func (t *Totals) subtractExcluded(keys *keyMap) {
	if len(t.excluded) == 0 {
		return
	}
	pending := maps.Clone(keys.totals)
	for _, kind := range t.listExcludedKinds() {
		if len(pending) == 0 {
			break
		}
		ranges := t.listHashRanges(slices.Collect(maps.Keys(pending)))
		for _, scan := range t.openExcluded(kind) {
			scan.WithContext(t.ctx).ScanKeys(ranges, func(key []byte, excluded aggregate.Total) {
				if total := pending[string(key)]; total != nil {
					total.subtract(kind, excluded.Sum, t.weight.ID != 0)
				}
			})
		}
		// A sum other than 0 proves that the key has a record with a value, so its counts do not matter.
		maps.DeleteFunc(pending, func(_ string, total *exactTotal) bool { return total.sum != value.Int128{} })
	}
	maps.DeleteFunc(keys.totals, func(_ string, total *exactTotal) bool { return total.recordCount == 0 })
}

// subtractExcludedNullKey subtracts the excluded rows from the total of the cells whose key is NULL.
func (t *Totals) subtractExcludedNullKey(total *exactTotal) {
	for _, kind := range t.listExcludedKinds() {
		for _, scan := range t.openExcluded(kind) {
			total.subtract(kind, scan.WithContext(t.ctx).GetSummary().NullKeyTotal.Sum, t.weight.ID != 0)
		}
	}
}
