package daytopk

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/topk"
)

// ScanFirstKeys implements topk.Source.
func (t *Totals) ScanFirstKeys(page topk.Page, visit func(key []byte, total aggregate.Total)) {
	t.lock()
	defer t.mu.Unlock()
	// A candidate may have only excluded records, and then another page has to replace it.
	for remainingCount := page.Size; remainingCount > 0; {
		candidates := t.listFirstCandidates(page)
		keys := t.sumKeys(t.listHashRanges(candidates))
		for _, key := range candidates {
			if number, isFound := keys.keys.Find([]byte(key)); isFound && remainingCount > 0 {
				visit([]byte(key), keys.totals[number].getTotal())
				remainingCount--
			}
		}
		if keys.memory.Release(); len(candidates) < page.Size {
			return
		}
		page.After = value.New(value.Key(candidates[len(candidates)-1]))
	}
}

// listFirstCandidates returns the keys of page, as if no batch were excluded.
func (t *Totals) listFirstCandidates(page topk.Page) []string {
	keys, byDay := newKeyMap(t.ctx), make([][]keyTotal, len(t.days))
	defer keys.memory.Release()
	t.forEachDay(func(index int, day *tierReader) { byDay[index] = day.listFirstKeys(t.ctx, page) })
	t.addFirstDayKeys(keys, byDay, page)
	for _, rows := range t.added {
		rows.WithContext(t.ctx).ScanFirstKeys(page, func(key []byte, _ aggregate.Total) { keys.findTotal(key) })
	}
	return listPageKeys(keys, page)
}

// addFirstDayKeys is addDayKeys for at least the first page.Size keys of all days together. If the days have different keys, as with flat ones,
// the first few of each day suffice to fill the page, and leave few others. Each text may take a read of its own.
func (t *Totals) addFirstDayKeys(keys *keyMap, byDay [][]keyTotal, page topk.Page) {
	const margin = 2
	firstCount, first, later := margin*page.Size/max(len(byDay), 1)+1, make([][]keyTotal, len(byDay)), make([][]keyTotal, len(byDay))
	for index, totals := range byDay {
		if page.IsDescending {
			slices.Reverse(totals)
		}
		first[index], later[index] = totals[:min(firstCount, len(totals))], totals[min(firstCount, len(totals)):]
	}
	if t.addDayKeys(keys, first); len(keys.totals) >= page.Size {
		following := topk.Page{After: value.New(value.Key(listPageKeys(keys, page)[page.Size-1])), IsDescending: page.IsDescending}
		t.forEachDay(func(index int, day *tierReader) {
			if len(later[index]) > 0 {
				codes := day.findCodesAfter(following)
				later[index] = slices.DeleteFunc(later[index], func(total keyTotal) bool { return codes.Min <= int64(total.code) && int64(total.code) <= codes.Max })
			}
		})
	}
	t.addDayKeys(keys, later)
}

// listPageKeys returns the first page.Size of keys, in the order of page.
func listPageKeys(keys *keyMap, page topk.Page) (first []string) {
	numbers := keys.sortNumbers()
	if page.IsDescending {
		slices.Reverse(numbers)
	}
	for _, number := range numbers[:min(len(numbers), page.Size)] {
		first = append(first, string(keys.keys.GetKey(number)))
	}
	return first
}

// listFirstKeys returns the day's keys of page, in ascending order of code.
func (r *tierReader) listFirstKeys(ctx context.Context, page topk.Page) (keys []keyTotal) {
	if page.OnlyNullSums && (r.weight == nil || !r.weight.HasNulls) {
		return nil
	}
	// The ranges of codes grow, because the filter may reject most keys. Their limit bounds the memory.
	const growthFactor, maxCodeCount = 8, 1 << 20
	remaining, codeCount := r.findCodesAfter(page), int64(growthFactor*page.Size)
	for remaining.Min <= remaining.Max && len(keys) < page.Size {
		codes := remaining
		if page.IsDescending {
			codes.Min = max(codes.Min, codes.Max-codeCount+1)
			remaining.Max = codes.Min - 1
		} else {
			codes.Max = min(codes.Max, codes.Min+codeCount-1)
			remaining.Min = codes.Max + 1
		}
		found := slices.DeleteFunc(r.listKeys(ctx, codes), func(total keyTotal) bool { return page.OnlyNullSums && !r.mayHaveNullSum(total) })
		if page.IsDescending {
			slices.Reverse(found)
		}
		if keys, codeCount = append(keys, found[:min(len(found), page.Size-len(keys))]...), growthFactor*codeCount; !r.isComplete() {
			codeCount = min(codeCount, maxCodeCount)
		}
	}
	slices.SortFunc(keys, compareCodes)
	return keys
}

// mayHaveNullSum allows for excluded rows, which may have all values of the key.
func (d *day) mayHaveNullSum(total keyTotal) bool {
	return total.valueCount == 0 || d.HasExcludedBatches() && total.valueCount < total.recordCount
}

// findCodesAfter returns bounds on the matching codes that follow page.After in the order of page.
func (d *day) findCodesAfter(page topk.Page) dayscan.Range {
	matching := d.Filter.BoundValues(d.key)
	if len(matching) == 0 {
		return dayscan.Range{Max: -1}
	}
	codes := dayscan.Range{Min: matching[0].Min, Max: matching[len(matching)-1].Max}
	if !page.After.Valid {
		return codes
	}
	switch code, isFound := d.OpenDictionary(d.key.ID).FindCode(page.After.Key); {
	case page.IsDescending:
		codes.Max = min(codes.Max, int64(code)-1)
	case isFound:
		codes.Min = max(codes.Min, int64(code)+1)
	default:
		codes.Min = max(codes.Min, int64(code))
	}
	return codes
}

// listKeys returns the matching keys with one of codes, in ascending order.
func (r *tierReader) listKeys(ctx context.Context, codes dayscan.Range) (keys []keyTotal) {
	if !r.isComplete() {
		return r.sumAllTiers(ctx, r.keyCells.Restrict(dayscan.NewRangeFilter(r.key, dayscan.RangeSet{codes}, false)))
	}
	for tier := range r.tiers {
		list := &r.tiers[tier].keys
		for index, code := range list.codes {
			if uint64(int64(code)-codes.Min) <= uint64(codes.Max-codes.Min) {
				keys = append(keys, list.getTotal(index))
			}
		}
	}
	slices.SortFunc(keys, compareCodes)
	return keys
}
