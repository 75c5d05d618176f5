package topkscan

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// partKey is a hashed keyTotal with the index of its part.
type partKey struct {
	keyTotal
	partIndex int
}

// partKeyBytes is the memory of a partKey while a list of them is collected and sorted.
const partKeyBytes = 128

// ScanKeys implements topk.Source.
func (t *Totals) ScanKeys(ranges []keyhash.Range, visit func(key []byte, total aggregate.Total)) {
	t.lock()
	defer t.unlock()
	if ranges = widenRanges(ranges, t.hasher); t.prefersWindows(ranges) {
		t.scanWindowKeys(ranges, func(keys []partKey) { t.visitDistinctKeys(sortByPartAndCode(keys), nil, visit) })
	} else {
		t.lookUpKeys(ranges, func(keys []partKey, lookup *segment.KeyLookup) { t.visitDistinctKeys(keys, lookup, visit) })
	}
}

// lookUpKeys passes the keys of all parts in the narrow ranges to visit, in chunks of ascending ranges.
// Each chunk is sorted by part and code, and comes with its lookup in the key cache, which may be nil.
func (t *Totals) lookUpKeys(ranges []keyhash.Range, visit func([]partKey, *segment.KeyLookup)) {
	maxRangeCount := max(int(min(t.layout.maxBytes/4, 1<<30))/partKeyBytes/max(len(t.parts), 1), 1)
	scratch := t.reserveLeaders(min(len(ranges), maxRangeCount) * len(t.parts))
	defer scratch.Release()
	for chunk := range slices.Chunk(ranges, maxRangeCount) {
		selected, byPart := keyhash.NewRangeSet(chunk), make([][]keyTotal, len(t.parts))
		lookup := t.newKeyLookup(chunk, &selected)
		t.forEachPart(func(index int) {
			byPart[index] = sortByCode(t.parts[index].lookUpKeys(t.ctx, chunk, &selected, lookup))
		})
		keyCount := 0
		for _, totals := range byPart {
			keyCount += len(totals)
		}
		keys := bufferpool.Get[partKey](keyCount)
		for partIndex, totals := range byPart {
			for _, total := range totals {
				keys = append(keys, partKey{total, partIndex})
			}
		}
		visit(keys, lookup)
		t.maybePrefetchKeys(lookup, chunk, keyCount)
		bufferpool.Put(keys)
	}
}

// sortByPartAndCode returns a sorted copy of keys.
func sortByPartAndCode(keys []partKey) []partKey {
	order := bufferpool.Get[radix.Item](2 * len(keys))
	defer bufferpool.Put(order)
	for index := range keys {
		order = append(order, radix.Item{Key: uint64(keys[index].partIndex)<<codeBits | uint64(keys[index].getCode()), Index: uint32(index)})
	}
	radix.Sort(order, order[len(keys):2*len(keys)])
	sorted := make([]partKey, len(keys))
	for index, item := range order {
		sorted[index] = keys[item.Index]
	}
	return sorted
}

// lookUpKeys returns the matching keys whose hashes lie in ranges, which selected also describes. lookup may be nil.
func (p *totalsPart) lookUpKeys(ctx context.Context, ranges []keyhash.Range, selected *keyhash.RangeSet, lookup *segment.KeyLookup) (totals []keyTotal) {
	var digests []segment.Digest
	var cached *segment.ColumnLookup
	if lookup != nil && p.key.HasLookupCache() {
		// The choices below then weigh only the hashes that would need a search.
		cached = lookup.OpenColumn(p.key)
		digests, ranges = cached.ListCachedDigests()
	}
	// A range costs less than a key, because most are found among the frequent values.
	maxUnhashedCount := len(ranges) / 2
	if p.key.HasCheapHashes() {
		// Any other takes a search of the hash index, which is as slow as reading this many hashes.
		const hashesPerLookup = 16
		maxUnhashedCount = hashesPerLookup * len(ranges)
	}
	if p.head.isComplete && p.head.countUnhashed(0) <= maxUnhashedCount {
		p.hashHead(0)
		for _, total := range p.head.totals {
			if hash := total.digest.GetHash(); selected.MayContain(hash) && selected.Contains(hash) {
				totals = append(totals, total)
			}
		}
		return totals
	}
	if totals, isCounted := p.maybeLookUpInRows(ctx, len(ranges), selected); isCounted {
		return totals
	}
	digests = p.completeDigests(ctx, digests, ranges, selected, cached)
	keys := make([]keyTotal, len(digests))
	for index, digest := range digests {
		keys[index].digest = digest
	}
	totals, keys = separateKnownKeys(sortByCode(keys), p.head.totals, make([]keyTotal, 0, len(keys)))
	if p.head.isComplete {
		return totals
	}
	totals, keys = separateKnownKeys(keys, p.lookedUp, totals)
	if len(keys) > 0 {
		tester := p.newKeyTester(ctx)
		found := p.computeTotals(ctx, tester.keepMatches(slices.Clone(keys)))
		for index := range keys {
			if keys[index].sum = absentSum; len(found) > 0 && found[0].getCode() == keys[index].getCode() {
				keys[index].sum, found = found[0].sum, found[1:]
			}
		}
		totals, p.lookedUp = append(totals, keys...), keys
	}
	return slices.DeleteFunc(totals, func(total keyTotal) bool { return total.sum == absentSum })
}

// maybeLookUpInRows is lookUpKeys for a part whose matching rows are so few, or have such adjacent
// keys, that their stored hashes cost less to read than rangeCount searches of the hash index.
func (p *totalsPart) maybeLookUpInRows(ctx context.Context, rangeCount int, selected *keyhash.RangeSet) ([]keyTotal, bool) {
	// A search takes as long as decoding rowsPerLookup rows, or as cacheLinesPerLookup cache misses.
	const rowsPerLookup, cacheLinesPerLookup, codesPerCacheLine = 128, 12, 12
	if !p.key.IsText() || !p.key.HasCheapHashes() || p.rows.maxCount > rowsPerLookup*rangeCount || !p.areRowsCheapToList() || !p.areAllPatternsDecided() {
		return nil, false
	}
	scratch := memory.NewAllowance(ctx)
	defer scratch.Release()
	segment.RaiseReadError(scratch.Cover(int64(p.rows.maxCount) * (4 + 8)))
	rows, codes := p.listMatchingRows(ctx), bufferpool.Get[uint32](p.rows.maxCount+bitpack.BlockSize)
	defer bufferpool.Put(codes)
	reader := new(blockReader)
	var cacheLineCount, previous uint32
	for block, mask := range reader.scanBlocks(ctx, rows.withoutWeights()) {
		if p.isExcluded(reader.keyPage.Blocks[block]) {
			continue
		}
		count, _ := reader.keyPage.Extract(block, p.getAllCodes(), mask, reader.keys[:])
		matches := p.keepMatchingCodes(reader.keys[:count])
		for _, code := range matches {
			cacheLineCount, previous = cacheLineCount+convertToBit(code-previous >= codesPerCacheLine), code
		}
		if codes = append(codes, matches...); int(cacheLineCount) > cacheLinesPerLookup*rangeCount {
			return nil, false
		}
	}
	keys := p.countSelectedCodes(codes, selected)
	if p.weight != nil && len(keys) > 0 {
		keys = p.sumSubset(ctx, rows, keys)
	}
	return keys, true
}

// areRowsCheapToList reports whether the matching rows are known, late or adjacent, as those of one customer are.
// A task that takes over a verification from another copy has not selected them in an earlier round.
func (p *totalsPart) areRowsCheapToList() bool {
	if p.rows.matching != nil || rowfilter.FindLateWindow(p.rows.filter.ListOperands()) != nil {
		return true
	}
	const boundaryPageCount = 2
	remainingCount := p.rows.maxCount/segment.PageValues + boundaryPageCount
	for pageIndex := 0; pageIndex < p.rows.segment.CountPages() && remainingCount >= 0; pageIndex++ {
		if p.rows.filter.ClassifyPage(pageIndex) != rowfilter.MatchesNone {
			remainingCount--
		}
	}
	return remainingCount >= 0
}

// countSelectedCodes returns the ascending keys whose stored hashes are in selected, each with the number of its occurrences in codes.
func (p *totalsPart) countSelectedCodes(codes []uint32, selected *keyhash.RangeSet) (keys []keyTotal) {
	hashes := bufferpool.Get[uint64](len(codes))[:len(codes)]
	defer bufferpool.Put(hashes)
	p.key.ReadStoredHashes(codes, hashes)
	for index, stored := range hashes {
		switch hash := keyhash.Hash(stored); {
		case !selected.MayContain(hash):
		case len(keys) > 0 && keys[len(keys)-1].getCode() == codes[index]:
			keys[len(keys)-1].sum.Low++
		case selected.Contains(hash):
			keys = append(keys, keyTotal{value.Int128{Low: 1}, segment.NewDigest(hash, codes[index])})
		}
	}
	// A key has several runs if clusters share it.
	distinct := keys[:0]
	for _, key := range sortByCode(keys) {
		if len(distinct) > 0 && distinct[len(distinct)-1].digest == key.digest {
			distinct[len(distinct)-1].sum.Low += key.sum.Low
		} else {
			distinct = append(distinct, key)
		}
	}
	return distinct
}

// completeDigests returns the digests of the keys in selected, or at least of those that match. digests has
// those whose hashes lie outside ranges. cached may be nil.
func (p *totalsPart) completeDigests(
	ctx context.Context, digests []segment.Digest, ranges []keyhash.Range, selected *keyhash.RangeSet, cached *segment.ColumnLookup,
) []segment.Digest {
	if len(ranges) == 0 {
		return digests
	}
	// A search of the hash index takes as long as reading this many stored hashes in sequence.
	const hashesPerLookup = 96
	if codes := p.subset.getKeyRange(); codes != nil && p.key.HasCheapHashes() && int(codes.Max-codes.Min) <= hashesPerLookup*len(ranges) {
		reader := p.key.NewDigestReader()
		return reader.AppendDigestsInSet(digests[:0], int(codes.Min), int(codes.Max)+1, selected)
	}
	// Listing the keys of the matching rows may read every page of the column, and each range reads at most about one of texts.
	isUnfiltered := p.usedGroups == nil && !p.head.isComplete && p.runs == nil && len(ranges) < p.rows.segment.CountPages()
	switch {
	case cached != nil && (isUnfiltered || p.key.HasCheapHashes() || !p.head.isComplete && !p.hasSparseRows()):
		// Only a search that skips no value has results for other filters.
		return cached.AppendSearchedDigests(digests, ranges)
	case isUnfiltered:
		return p.key.AppendDigestsInRanges(digests, ranges)
	}
	return p.key.AppendNeededDigests(digests, ranges, func(codes bitpack.Range) bool { return p.mayHaveRows(ctx, codes) })
}

// absentSum marks a key without a matching row in totalsPart.lookedUp. Like nullSum, it is no possible sum.
var absentSum = value.Int128{High: math.MinInt64, Low: 1}

// separateKnownKeys appends the keys that known has to totals, and returns the others in the memory of keys. Codes ascend in both.
func separateKnownKeys(keys, known, totals []keyTotal) (_, unknown []keyTotal) {
	unknown = keys[:0]
	for _, key := range keys {
		for len(known) > 0 && known[0].getCode() < key.getCode() {
			known = known[1:]
		}
		if len(known) > 0 && known[0].getCode() == key.getCode() {
			totals = append(totals, keyTotal{known[0].sum, key.digest})
		} else {
			unknown = append(unknown, key)
		}
	}
	return totals, unknown
}

// boundKeys returns, in ascending order, the hashes whose keys' weights add up to more than residual.
// It adds weights, not sums, because the negative sum of one key must not lower the bound of another.
func boundKeys(keys []partKey, residual uint64) (entries []topk.Entry) {
	hashes := numberHashes(keys)
	defer hashes.release()
	entries = make([]topk.Entry, hashes.count)
	for index, number := range hashes.numbers {
		entries[number] = topk.Entry{Hash: keys[index].digest.GetHash(), Weight: saturating.Add(entries[number].Weight, keys[index].getWeight())}
	}
	entries = slices.DeleteFunc(entries, func(entry topk.Entry) bool { return entry.Weight <= residual })
	slices.SortFunc(entries, func(a, b topk.Entry) int { return cmp.Compare(a.Hash, b.Hash) })
	return entries
}

func (k *keyTotal) addTotal(other *keyTotal) {
	if total := k.getTotal().Add(other.getTotal()); total.Valid {
		k.sum = total.Sum
	}
}
