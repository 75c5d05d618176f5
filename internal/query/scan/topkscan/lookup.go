package topkscan

import (
	"bytes"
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
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// partKey is a hashed keyTotal with the index of its part.
type partKey struct {
	keyTotal
	partIndex int
}

// locate returns an item for scanKeyTexts.
func (k *partKey) locate(index int) radix.Item {
	return radix.Item{Key: uint64(k.partIndex)<<codeBits | uint64(k.getCode()), Index: uint32(index)}
}

// partKeyBytes is the memory of a partKey while a list of them is collected and sorted.
const partKeyBytes = 128

// ScanKeys implements topk.Source.
func (t *Totals) ScanKeys(ranges []keyhash.Range, visit func(key []byte, total aggregate.Total)) {
	t.lock()
	defer t.unlock()
	emit := func(keys []partKey) {
		distinct := t.addEqualKeys(keys)
		order := make([]radix.Item, len(distinct))
		for index := range distinct {
			order[index] = distinct[index].locate(index)
		}
		t.scanKeyTexts(order, func(index uint32, key []byte) { visit(key, distinct[index].getTotal()) })
	}
	if ranges = widenRanges(ranges, t.hasher); t.prefersWindows(ranges) {
		t.scanWindowKeys(ranges, emit)
	} else {
		t.lookUpKeys(ranges, emit)
	}
}

// lookUpKeys passes the keys of all parts in the narrow ranges to visit, in ascending chunks that split no hash.
func (t *Totals) lookUpKeys(ranges []keyhash.Range, visit func([]partKey)) {
	maxRangeCount := max(int(min(t.layout.maxBytes/4, 1<<30))/partKeyBytes/max(len(t.parts), 1), 1)
	scratch := t.reserveLeaders(min(len(ranges), maxRangeCount) * len(t.parts))
	defer scratch.Release()
	for chunk := range slices.Chunk(ranges, maxRangeCount) {
		selected, byPart := keyhash.NewRangeSet(chunk), make([][]keyTotal, len(t.parts))
		t.forEachPart(func(index int) { byPart[index] = t.parts[index].lookUpKeys(t.ctx, chunk, &selected) })
		keyCount := 0
		for _, totals := range byPart {
			keyCount += len(totals)
		}
		keys := make([]partKey, 0, keyCount)
		for partIndex, totals := range byPart {
			for _, total := range totals {
				keys = append(keys, partKey{total, partIndex})
			}
		}
		visit(sortByHash(keys))
	}
}

// sortByHash returns a sorted copy of keys.
func sortByHash(keys []partKey) []partKey {
	order := bufferpool.Get[radix.Item](2 * len(keys))
	defer bufferpool.Put(order)
	for index := range keys {
		order = append(order, radix.Item{Key: uint64(keys[index].digest.GetHash()), Index: uint32(index)})
	}
	radix.Sort(order, order[len(keys):2*len(keys)])
	sorted := make([]partKey, len(keys))
	for index, item := range order {
		sorted[index] = keys[item.Index]
	}
	return sorted
}

// lookUpKeys returns the matching keys whose hashes lie in ranges, which selected also describes.
func (p *totalsPart) lookUpKeys(ctx context.Context, ranges []keyhash.Range, selected *keyhash.RangeSet) (totals []keyTotal) {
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
			if selected.Contains(total.digest.GetHash()) {
				totals = append(totals, total)
			}
		}
		return totals
	}
	digests := p.key.AppendNeededDigests(nil, ranges, func(codes bitpack.Range) bool { return p.mayHaveRows(ctx, codes) })
	keys := make([]keyTotal, len(digests))
	for index, digest := range digests {
		keys[index].digest = digest
	}
	totals, keys = separateKnownKeys(sortByCode(keys), p.head.totals, nil)
	if p.head.isComplete {
		return totals
	}
	totals, keys = separateKnownKeys(keys, p.lookedUp, totals)
	if len(keys) > 0 {
		tester := p.newKeyTester()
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

// boundKeys returns the hashes of the ascending keys whose weights add up to more than residual.
// It adds weights, not sums, because the negative sum of one key must not lower the bound of another.
func boundKeys(keys []partKey, residual uint64) (entries []topk.Entry) {
	for index := 0; index < len(keys); {
		entry := topk.Entry{Hash: keys[index].digest.GetHash()}
		for ; index < len(keys) && keys[index].digest.GetHash() == entry.Hash; index++ {
			entry.Weight = saturating.Add(entry.Weight, keys[index].getWeight())
		}
		if entry.Weight > residual {
			entries = append(entries, entry)
		}
	}
	return entries
}

// addEqualKeys replaces keys, whose hashes ascend, by one element per distinct key, with its total over all parts.
// Equal hashes prove nothing, so it compares the keys.
func (t *Totals) addEqualKeys(keys []partKey) []partKey {
	pieceSize := max(len(keys)/t.parallelism+1, chunkCodes)
	var pieces [][]partKey
	for len(keys) > 0 {
		end := min(pieceSize, len(keys))
		for end < len(keys) && keys[end].digest.GetHash() == keys[end-1].digest.GetHash() {
			end++
		}
		pieces, keys = append(pieces, keys[:end]), keys[end:]
	}
	t.forEach(len(pieces), func(index int) { pieces[index] = t.addEqualKeysInPiece(pieces[index]) })
	return slices.Concat(pieces...)
}

// hashGroup is the keys that have one hash.
type hashGroup struct {
	// total sums the keys that equal text. text is nil until the first of those keys is read.
	total partKey
	text  []byte
}

func (t *Totals) addEqualKeysInPiece(keys []partKey) (distinct []partKey) {
	var groups []hashGroup
	// order has the part and the code of each key that shares its hash. groupIndexes is in the order of keys.
	var order []radix.Item
	groupIndexes := make([]int32, len(keys))
	for index, key := range keys {
		isFirst := index == 0 || keys[index-1].digest.GetHash() != key.digest.GetHash()
		if isFirst {
			groups = append(groups, hashGroup{total: key})
		}
		if groupIndexes[index] = int32(len(groups) - 1); !isFirst || index+1 < len(keys) && keys[index+1].digest.GetHash() == key.digest.GetHash() {
			order = append(order, key.locate(index))
		}
	}
	scratch, textBytes := memory.NewAllowance(t.ctx), 0
	defer scratch.Release()
	var colliding []partKey
	t.scanKeyTexts(order, func(index uint32, text []byte) {
		switch group := &groups[groupIndexes[index]]; {
		case group.text == nil:
			textBytes += len(text)
			segment.RaiseReadError(scratch.Cover(int64(textBytes)))
			*group = hashGroup{keys[index], append([]byte{}, text...)}
		case bytes.Equal(group.text, text):
			group.total.addTotal(&keys[index].keyTotal)
		default:
			colliding = append(colliding, keys[index])
		}
	})
	for index := range groups {
		distinct = append(distinct, groups[index].total)
	}
	if len(colliding) == 0 {
		return distinct
	}
	return sortByHash(append(distinct, t.addEqualKeysInPiece(sortByHash(colliding))...))
}

// scanKeyTexts calls visit with the Index and the value.Key of each item, whose Key is a part's index above
// a code. It reads them in that order, so that their pages and cache lines load together.
func (t *Totals) scanKeyTexts(items []radix.Item, visit func(index uint32, text []byte)) {
	radix.Sort(items, make([]radix.Item, len(items)))
	for codes := []uint32(nil); len(items) > 0; items, codes = items[len(codes):], codes[:0] {
		yield(t.ctx)
		partIndex := items[0].Key >> codeBits
		for len(codes) < len(items) && items[len(codes)].Key>>codeBits == partIndex {
			codes = append(codes, uint32(items[len(codes)].Key%(1<<codeBits)))
		}
		for index, key := range t.parts[partIndex].key.ScanKeys(codes) {
			visit(items[index].Index, key)
		}
	}
}

func (k *keyTotal) addTotal(other *keyTotal) {
	if total := k.getTotal().Add(other.getTotal()); total.Valid {
		k.sum = total.Sum
	}
}
