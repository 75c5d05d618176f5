package scan

import (
	"bytes"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/base/saturating"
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
func (t *Totals) ScanKeys(ranges []keyhash.Range, visit func(key []byte, total topk.Total)) {
	t.lock()
	defer t.unlock()
	var buffer []byte
	emit := func(keys []partKey) {
		for _, key := range t.addEqualKeys(keys) {
			buffer = t.appendKey(buffer[:0], &key)
			visit(buffer, key.getTotal())
		}
	}
	if ranges = widenRanges(ranges, t.hasher); t.prefersWindows(ranges) {
		t.scanWindowKeys(ranges, emit)
	} else {
		t.lookUpKeys(ranges, emit)
	}
}

func (t *Totals) appendKey(buffer []byte, key *partKey) []byte {
	return t.parts[key.partIndex].key.AppendKey(buffer, key.getCode())
}

// lookUpKeys passes the keys of all parts in the narrow ranges to visit, in ascending chunks that split no hash.
func (t *Totals) lookUpKeys(ranges []keyhash.Range, visit func([]partKey)) {
	maxRangeCount := max(int(min(t.layout.maxBytes/2, 1<<30))/partKeyBytes/max(len(t.parts), 1), 1)
	scratch := t.reserveLeaders(min(len(ranges), maxRangeCount) * len(t.parts))
	defer scratch.Release()
	for chunk := range slices.Chunk(ranges, maxRangeCount) {
		selected, byPart := keyhash.NewRangeSet(chunk), make([][]keyTotal, len(t.parts))
		t.forEach(len(t.parts), func(index int) { byPart[index] = t.parts[index].lookUpKeys(t.ctx, chunk, &selected) })
		var keys []partKey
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
	order := getBuffer[radix.Item](2 * len(keys))
	defer putBuffer(order)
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
	if p.head.isComplete {
		p.hashHead(0)
		for _, total := range p.head.totals {
			if selected.Contains(total.digest.GetHash()) {
				totals = append(totals, total)
			}
		}
		return totals
	}
	digests := p.key.AppendDigestsInRanges(nil, ranges)
	keys := make([]keyTotal, len(digests))
	for index, digest := range digests {
		keys[index].digest = digest
	}
	keys = sortByCode(keys)
	unknown := keys[:0]
	for _, key := range keys {
		if known := p.head.findTotal(key.getCode()); known != nil {
			totals = append(totals, keyTotal{known.sum, key.digest})
		} else {
			unknown = append(unknown, key)
		}
	}
	tester := p.newKeyTester()
	return append(totals, p.computeTotals(ctx, tester.keepMatches(unknown))...)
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
	const pieceKeys = 1024
	var pieces [][]partKey
	for len(keys) > 0 {
		end := min(pieceKeys, len(keys))
		for end < len(keys) && keys[end].digest.GetHash() == keys[end-1].digest.GetHash() {
			end++
		}
		pieces, keys = append(pieces, keys[:end]), keys[end:]
	}
	t.forEach(len(pieces), func(index int) { pieces[index] = t.addEqualKeysInPiece(pieces[index]) })
	return slices.Concat(pieces...)
}

func (t *Totals) addEqualKeysInPiece(keys []partKey) []partKey {
	scratch := memory.NewAllowance(t.ctx)
	defer scratch.Release()
	texts, distinct := t.readRepeatedKeys(keys, scratch), keys[:0]
	for len(keys) > 0 {
		first, end := keys[0], 1
		for index := 1; index < len(keys) && keys[index].digest.GetHash() == first.digest.GetHash(); index++ {
			if bytes.Equal(texts[0], texts[index]) {
				first.addTotal(&keys[index].keyTotal)
				// The keys that differ move behind the consumed ones.
				keys[index], texts[index], end = keys[end], texts[end], end+1
			}
		}
		distinct, keys, texts = append(distinct, first), keys[end:], texts[end:]
	}
	return distinct
}

// readRepeatedKeys returns the value.Key of each of keys that has the hash of a neighbor. It
// reads them in the order of parts and codes, so that their pages and cache lines load together.
func (t *Totals) readRepeatedKeys(keys []partKey, scratch *memory.Allowance) [][]byte {
	var order []radix.Item
	for index, key := range keys {
		if hash := key.digest.GetHash(); index > 0 && keys[index-1].digest.GetHash() == hash || index+1 < len(keys) && keys[index+1].digest.GetHash() == hash {
			order = append(order, radix.Item{Key: uint64(key.partIndex)<<codeBits | uint64(key.getCode()), Index: uint32(index)})
		}
	}
	radix.Sort(order, make([]radix.Item, len(order)))
	const typicalKeyBytes = 96
	texts, buffer := make([][]byte, len(keys)), make([]byte, 0, typicalKeyBytes*len(order))
	for codes := []uint32(nil); len(order) > 0; order, codes = order[len(codes):], codes[:0] {
		partIndex := order[0].Key >> codeBits
		for len(codes) < len(order) && order[len(codes)].Key>>codeBits == partIndex {
			codes = append(codes, uint32(order[len(codes)].Key%(1<<codeBits)))
		}
		column := t.parts[partIndex].key
		for index, code := range column.ScanPrefetched(codes) {
			start := len(buffer)
			buffer = column.AppendKey(buffer, code)
			texts[order[index].Index] = buffer[start:]
		}
		// The earlier texts keep each outgrown buffer alive.
		const copyCount = 4
		segment.RaiseReadError(scratch.Cover(copyCount * int64(len(buffer))))
	}
	return texts
}

func (k *keyTotal) addTotal(other *keyTotal) {
	if total := k.getTotal().Add(other.getTotal()); total.Valid {
		k.sum = total.Sum
	}
}
