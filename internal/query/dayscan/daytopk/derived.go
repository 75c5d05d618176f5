package daytopk

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/dayscan/dayaggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/topk"
)

// Ranking is the totals per key of one task, which the rounds of a search share.
type Ranking interface {
	// GetSource returns a view whose calls depend on ctx. They raise failures with segment.RaiseReadError.
	GetSource(ctx context.Context) topk.Source
	// Close recycles the memory. No other call may be in progress or follow.
	Close()
}

// NewRanking returns the totals per key of the task's matching records: the sums of weight, or the counts if that is the zero Column.
// It also returns the number of the task's records.
func NewRanking(ctx context.Context, task *dayscan.Task, key, weight plan.Column) (_ Ranking, recordCount uint64, _ error) {
	if slices.ContainsFunc(task.Derived, func(derived plan.DerivedColumn) bool { return derived.Column == key }) {
		return newDerivedTotals(ctx, task, key, weight)
	}
	return newTotals(ctx, task, key, weight)
}

// derivedTotals is the exact total of every value of a derived column, such as the account that a lookup gives each customer. Day files
// answer that only if its input has few values, so no bound is needed. It is immutable.
type derivedTotals struct {
	summary topk.Summary
	// byKey is in ascending order of key, and byHash has the same elements in that of hash.
	byKey, byHash []*derivedTotal
}

type derivedTotal struct {
	key   value.Key
	hash  keyhash.Hash
	total aggregate.Total
}

func newDerivedTotals(ctx context.Context, task *dayscan.Task, key, weight plan.Column) (Ranking, uint64, error) {
	calls := []plan.Aggregate{{Function: plan.Count}}
	if weight.ID != 0 {
		calls = append(calls, plan.Aggregate{Function: plan.Sum, Column: weight})
	}
	table, recordCount, err := dayaggregate.Aggregate(ctx, task, []plan.GroupKey{{Column: key}}, calls)
	if err != nil {
		return nil, 0, err
	}
	defer table.Release()
	if err := task.CacheMemory.Grow(ctx, int64(table.GetMemoryBytes())); err != nil {
		return nil, 0, err
	}
	t, last := new(derivedTotals), len(calls)-1
	for group := range table.CountGroups() {
		var total aggregate.Total
		states := table.GetStates(group)
		count, _ := states[0].GetTotal(plan.Count)
		total.Sum, total.Valid = states[last].GetTotal(calls[last].Function)
		content, isValid := table.GetKey(group).GetContent()
		if !isValid {
			t.summary.NullKeyRecordCount, t.summary.NullKeyTotal = count.Low, total
			continue
		}
		t.byKey = append(t.byKey, &derivedTotal{value.Key(content), hashKey(task.Hasher, key.Type, content), total})
		t.summary.Add(topk.Summary{RecordCount: count.Low, Weight: total.Sum.Clamp(), MayHaveNullSums: !total.Valid})
	}
	slices.SortFunc(t.byKey, func(a, b *derivedTotal) int { return cmp.Compare(a.key, b.key) })
	t.byHash = slices.SortedFunc(slices.Values(t.byKey), func(a, b *derivedTotal) int { return cmp.Compare(a.hash, b.hash) })
	return t, recordCount, nil
}

func (t *derivedTotals) GetSource(context.Context) topk.Source { return t }

func (t *derivedTotals) Close() {}

func (t *derivedTotals) GetSummary() topk.Summary { return t.summary }

// listEntries adds up the weights of the keys that share a hash.
func (t *derivedTotals) listEntries() (entries []topk.Entry) {
	for _, each := range t.byHash {
		if last := len(entries) - 1; last >= 0 && entries[last].Hash == each.hash {
			entries[last].Weight = saturating.Add(entries[last].Weight, each.total.Sum.Clamp())
		} else {
			entries = append(entries, topk.Entry{Hash: each.hash, Weight: each.total.Sum.Clamp()})
		}
	}
	return entries
}

func (t *derivedTotals) FindResidual(limit, _ int) uint64 {
	largest := cutoff.New(limit)
	for _, entry := range t.listEntries() {
		largest.AddWeight(entry.Weight)
	}
	return largest.GetResidual()
}

func (t *derivedTotals) ScanBounds(ranges []keyhash.Range, residual uint64, visit func([]topk.Entry)) {
	entries := slices.DeleteFunc(t.listEntries(), func(entry topk.Entry) bool {
		return entry.Weight <= residual || !keyhash.IsInRanges(ranges, entry.Hash)
	})
	if len(entries) > 0 {
		visit(entries)
	}
}

func (t *derivedTotals) ScanKeys(ranges []keyhash.Range, visit func(key []byte, total aggregate.Total)) {
	for _, each := range t.byKey {
		if keyhash.IsInRanges(ranges, each.hash) {
			visit([]byte(each.key), each.total)
		}
	}
}

func (t *derivedTotals) ScanFirstKeys(page topk.Page, visit func(key []byte, total aggregate.Total)) {
	ordered, remainingCount := slices.All(t.byKey), page.Size
	if page.IsDescending {
		ordered = slices.Backward(t.byKey)
	}
	for _, each := range ordered {
		isAfter := !page.After.Valid || each.key != page.After.Key && (each.key < page.After.Key) == page.IsDescending
		if isAfter && remainingCount > 0 {
			visit([]byte(each.key), each.total)
			remainingCount--
		}
	}
}
