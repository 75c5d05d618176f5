package scan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// keyPattern is a condition that selects or rejects all rows of a key, so it is tested only on keys that matter.
type keyPattern struct {
	pattern likePattern
	// isMatchExpected is false for NOT LIKE.
	isMatchExpected bool
}

// separateKeyPatterns splits filter, which may be nil, into the patterns that it requires of key, and the rest.
func separateKeyPatterns(filter *plan.Predicate, key plan.Column) (*plan.Predicate, []keyPattern) {
	switch {
	case filter == nil:
		return nil, nil
	case (filter.Operator == plan.Like || filter.Operator == plan.NotLike) && filter.Column == key:
		return nil, []keyPattern{{compileLikePattern(filter.Pattern), filter.Operator == plan.Like}}
	case filter.Operator != plan.And:
		return filter, nil
	}
	rest := &plan.Predicate{Operator: plan.And}
	var patterns []keyPattern
	for index := range filter.Children {
		child, childPatterns := separateKeyPatterns(&filter.Children[index], key)
		if patterns = append(patterns, childPatterns...); child != nil {
			rest.Children = append(rest.Children, *child)
		}
	}
	return rest, patterns
}

// keyTester tests the keys of one part against the query's patterns. It must not outlive a round.
type keyTester struct {
	patterns []keyPattern
	texts    segment.TextReader
}

func (p *totalsPart) newKeyTester() keyTester {
	return keyTester{p.query.keyPatterns, p.key.NewTextReader()}
}

// matchKey is fastest for ascending codes.
func (t *keyTester) matchKey(code uint32) bool {
	for index := range t.patterns {
		if test := &t.patterns[index]; test.pattern.matchText(t.texts.ReadText(code)) != test.isMatchExpected {
			return false
		}
	}
	return true
}

// keepMatches removes the keys that fail a pattern.
func (t *keyTester) keepMatches(totals []keyTotal) []keyTotal {
	if len(t.patterns) == 0 {
		return totals
	}
	return slices.DeleteFunc(totals, func(total keyTotal) bool { return !t.matchKey(total.getCode()) })
}

// lazyRows is the rows of one slice that satisfy a filter. It tests only the blocks that a caller needs, and each once.
type lazyRows struct {
	segment   *segment.Segment
	condition condition
	// minCount and maxCount bound the number of rows.
	minCount, maxCount int
	// all is set once every block has been tested.
	all *selection
	// bitmap has a bit per row of the segment, which is valid if its block is in testedBlocks.
	bitmap, testedBlocks bitpack.Set
	// cacheBytes is what the fields above hold.
	cacheBytes int
}

func newLazyRows(ctx context.Context, slice segment.Slice, filter *plan.Predicate) lazyRows {
	recordCount := int(slice.CountRecords())
	conditions := []condition{{matcher: batchMatcher{slice}, minRows: recordCount, maxRows: recordCount}}
	if filter != nil {
		conditions = append(conditions, compilePredicate(ctx, slice.Segment, filter))
	}
	segment.RaiseReadError(ctx.Err())
	compiled := newConjunction(conditions, slice.Segment.CountRows())
	return lazyRows{segment: slice.Segment, condition: compiled, minCount: compiled.minRows, maxCount: compiled.maxRows}
}

// isComplete reports whether every row of the segment is known to match.
func (r *lazyRows) isComplete() bool { return r.minCount == r.segment.CountRows() }

// refine returns the matching subset of candidates, which it releases.
func (r *lazyRows) refine(ctx context.Context, candidates *selection) *selection {
	matches := r.condition.refine(ctx, candidates)
	candidates.release()
	segment.RaiseReadError(ctx.Err())
	return matches
}

// selectAll returns all matching rows. They stay with r.
func (r *lazyRows) selectAll(ctx context.Context) *selection {
	if r.all == nil {
		r.all = r.refine(ctx, selectAllRows(r.segment))
		r.all.shrinkBuffer()
		r.minCount, r.maxCount = r.all.rowCount, r.all.rowCount
		r.cacheBytes += countBytes(r.all.spans)
	}
	return r.all
}

// selectRanges returns a bitmap of the matching rows that is valid within ranges, which may be in any order.
func (r *lazyRows) selectRanges(ctx context.Context, ranges []segment.RowRange) bitpack.Set {
	blockCount := bitpack.CountBlocks(r.segment.CountRows())
	if r.bitmap == nil {
		wordCount := bitpack.CountSetWords(r.segment.CountRows())
		r.bitmap, r.testedBlocks = getBuffer[uint64](wordCount)[:wordCount], make(bitpack.Set, blockCount/64+1)
		r.cacheBytes += countBytes(r.bitmap)
	}
	blocks := make(bitpack.Set, len(r.testedBlocks))
	for _, rows := range ranges {
		if first, last := rows.Start/bitpack.BlockSize, (rows.End-1)/bitpack.BlockSize; first == last {
			blocks.Add(first)
		} else {
			blocks.AddRange(bitpack.Range{Min: first, Max: last})
		}
	}
	for word := range blocks {
		blocks[word] &^= r.testedBlocks[word]
	}
	r.testBlocks(ctx, blocks)
	return r.bitmap
}

func (r *lazyRows) testBlocks(ctx context.Context, blocks bitpack.Set) {
	candidates := &selection{segment: r.segment}
	for block := range blocks.ScanValues() {
		*getBlockMask(r.bitmap, block) = bitpack.Mask{}
		if r.all == nil {
			mask := bitpack.NewMask(r.segment.CountRows() - block*bitpack.BlockSize)
			candidates.addBlocks(block, block+1, &mask)
		}
	}
	matches := r.all
	if matches == nil {
		matches = r.refine(ctx, candidates)
		defer matches.release()
	}
	for block, mask := range matches.scanBlocks() {
		*getBlockMask(r.bitmap, block) = *mask
	}
	for word := range blocks {
		r.testedBlocks[word] |= blocks[word]
	}
}

func getBlockMask(rows bitpack.Set, block int) *bitpack.Mask {
	return (*bitpack.Mask)(rows[block*len(bitpack.Mask{}):])
}

// release recycles what r has found out, which a later call then computes again.
func (r *lazyRows) release() {
	r.all.release()
	putBuffer(r.bitmap)
	r.all, r.bitmap, r.testedBlocks, r.cacheBytes = nil, nil, nil, 0
}
