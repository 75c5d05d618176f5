package topkscan

import (
	"bytes"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// keyCursor is the remaining first keys of one part, with the text of the next.
type keyCursor struct {
	part   *totalsPart
	totals []keyTotal
	key    []byte
}

// ScanFirstKeys implements topk.Source. Codes are in key order, so each part lists its
// first keys without reading the others, and a key among the task's first is in the list of every part that has it.
func (t *Totals) ScanFirstKeys(page topk.Page, visit func(key []byte, total aggregate.Total)) {
	t.lock()
	defer t.unlock()
	scratch := t.reserveLeaders(page.Size * len(t.parts) / 4)
	defer scratch.Release()
	byPart := make([][]keyTotal, len(t.parts))
	t.forEachPart(func(index int) { byPart[index] = t.parts[index].listFirstKeys(t.ctx, page) })

	t.prefetchFirstKeys(byPart)

	// queue has the cursor with the next key last.
	var queue []*keyCursor
	enqueue := func(cursor *keyCursor) {
		if len(cursor.totals) == 0 {
			return
		}
		cursor.key = cursor.part.key.AppendKey(cursor.key[:0], cursor.totals[0].getCode())
		index, _ := slices.BinarySearchFunc(queue, cursor, func(a, b *keyCursor) int {
			if page.IsDescending {
				a, b = b, a
			}
			return bytes.Compare(b.key, a.key)
		})
		queue = slices.Insert(queue, index, cursor)
	}
	for index, part := range t.parts {
		enqueue(&keyCursor{part: part, totals: byPart[index]})
	}
	var key []byte
	for count := 0; count < page.Size && len(queue) > 0; count++ {
		key = append(key[:0], queue[len(queue)-1].key...)
		var total aggregate.Total
		for len(queue) > 0 && bytes.Equal(queue[len(queue)-1].key, key) {
			cursor := queue[len(queue)-1]
			total, cursor.totals, queue = total.Add(cursor.totals[0].getTotal()), cursor.totals[1:], queue[:len(queue)-1]
			enqueue(cursor)
		}
		visit(key, total)
	}
}

// listFirstKeys returns the part's page, in the page's order. It counts growing ranges of codes until the page is full.
func (p *totalsPart) listFirstKeys(ctx context.Context, page topk.Page) (first []keyTotal) {
	if page.OnlyNullSums && !p.mayHaveNullSums() {
		return nil
	}
	// A range has about this many selected keys at most, which limits the memory of the list.
	const maxRangeKeys = 1 << 16
	start, end := p.findPageCodes(page)
	codesPerKey, tester := p.key.DistinctCount/max(p.rows.maxCount, 1)+1, p.newKeyTester(ctx)
	// Each range takes a scan of all selected rows, unless runs lead to its own.
	keyCount := 4*page.Size + chunkCodes
	if p.isInKeyOrder() {
		keyCount = 2 * page.Size
	}
	for ; start < end && len(first) < page.Size; keyCount = max(keyCount, min(8*keyCount, maxRangeKeys)) {
		size := min(keyCount*codesPerKey, end-start)
		codes := bitpack.Range{Min: uint32(start), Max: uint32(start + size - 1)}
		if page.IsDescending {
			codes, end = bitpack.Range{Min: uint32(end - size), Max: uint32(end - 1)}, end-size
		} else {
			start += size
		}
		totals := p.listKeysInRange(ctx, codes)
		if page.IsDescending {
			slices.Reverse(totals)
		}
		for _, total := range totals {
			if len(first) < page.Size && (!page.OnlyNullSums || total.sum == nullSum) && tester.matchKey(total.getCode()) {
				first = append(first, total)
			}
		}
	}
	return first
}

// findPageCodes returns the bounds of the codes that follow page.After in the page's order.
func (p *totalsPart) findPageCodes(page topk.Page) (start, end int) {
	if !page.After.Valid {
		return 0, p.key.DistinctCount
	}
	code, isFound := p.key.FindCode(page.After.Key)
	if page.IsDescending {
		return 0, code
	}
	if isFound {
		code++
	}
	return code, p.key.DistinctCount
}

// listKeysInRange returns the selected keys in codes. They may include some that fail a pattern.
func (p *totalsPart) listKeysInRange(ctx context.Context, codes bitpack.Range) (totals []keyTotal) {
	if p.head.isComplete {
		return slices.Clone(clipTotals(p.head.totals, codes))
	}
	// A scan would read the keys of all selected rows, because shared keys widen the bounds of every page.
	if count := int(codes.Max-codes.Min) + 1; p.isInKeyOrder() && count*neighborKeyCost < p.estimateScanCost() {
		totals = make([]keyTotal, count)
		for index := range totals {
			totals[index].digest = segment.Digest(codes.Min + uint32(index))
		}
		return p.computeTotals(ctx, totals)
	}
	p.scanTotals(ctx, codes, new(uint64), func(chunk []keyTotal) { totals = append(totals, chunk...) })
	return totals
}
