package topkscan

import (
	"bytes"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Equal hashes prove nothing, so the keys that several parts have are added up by their texts. The functions of
// this file take keys that are sorted by part and code, the order in which their pages and cache lines load together.

// visitDistinctKeys calls visit once for each distinct key, with its total over all parts. lookup may be nil.
func (t *Totals) visitDistinctKeys(keys []partKey, lookup *segment.KeyLookup, visit func(key []byte, total aggregate.Total)) {
	pieces := [][]partKey{keys}
	if pieceCount := min(t.parallelism, len(keys)/chunkCodes); pieceCount > 1 {
		pieces = make([][]partKey, pieceCount)
		for _, key := range keys {
			piece := &pieces[key.digest.GetHash()%keyhash.Hash(pieceCount)]
			*piece = append(*piece, key)
		}
	}
	results := make([]*keySums, len(pieces))
	cached := newCachedKeySums(lookup)
	t.forEach(len(pieces), func(index int) { results[index] = t.addEqualKeys(t.addCachedKeys(cached, pieces[index])) })
	cached.scanTotals(visit)
	for _, sums := range results {
		for index := range sums.totals {
			visit(sums.getText(index), sums.totals[index].getTotal())
		}
		sums.scratch.Release()
		t.scanKeyTexts(sums.singles, func(index int, text []byte) { visit(text, sums.singles[index].getTotal()) })
	}
}

// keySums is the distinct keys of a list.
type keySums struct {
	// singles share their hash with no other key, so their texts have not been read.
	singles []partKey
	// totals has the other keys. The text of totals[i] is texts[offsets[i]:offsets[i+1]].
	totals  []partKey
	texts   []byte
	offsets []int
	// scratch covers texts.
	scratch *memory.Allowance
}

func (s *keySums) getText(index int) []byte { return s.texts[s.offsets[index]:s.offsets[index+1]] }

// addEqualKeys overwrites keys. The caller releases the scratch of the result.
func (t *Totals) addEqualKeys(keys []partKey) *keySums {
	sums, hashes := &keySums{offsets: []int{0}, scratch: memory.NewAllowance(t.ctx)}, numberHashes(keys)
	defer hashes.release()
	keyCounts := make([]uint32, hashes.count)
	for _, number := range hashes.numbers {
		keyCounts[number]++
	}
	shared, numbers := keys[:0], hashes.numbers[:0]
	for index, number := range hashes.numbers {
		if keyCounts[number] == 1 {
			sums.singles = append(sums.singles, keys[index])
		} else {
			shared, numbers = append(shared, keys[index]), append(numbers, number)
		}
	}
	// The totals with one hash form a linked list. A link is an index in sums.totals plus 1, and 0 ends the list.
	firstLinks, nextLinks := make([]uint32, hashes.count), []uint32(nil)
	t.scanKeyTexts(shared, func(index int, text []byte) {
		first := &firstLinks[numbers[index]]
		for link := *first; link > 0; link = nextLinks[link-1] {
			if bytes.Equal(sums.getText(int(link-1)), text) {
				sums.totals[link-1].addTotal(&shared[index].keyTotal)
				return
			}
		}
		segment.RaiseReadError(sums.scratch.Cover(int64(len(sums.texts) + len(text))))
		sums.totals, sums.texts = append(sums.totals, shared[index]), append(sums.texts, text...)
		sums.offsets, nextLinks = append(sums.offsets, len(sums.texts)), append(nextLinks, *first)
		*first = uint32(len(sums.totals))
	})
	return sums
}

// scanKeyTexts calls visit with the index and the value.Key of each of keys.
func (t *Totals) scanKeyTexts(keys []partKey, visit func(index int, text []byte)) {
	var codes []uint32
	for start, partKeys := range t.scanPrefetchedKeys(keys, nil) {
		codes = codes[:0]
		for index := range partKeys {
			codes = append(codes, partKeys[index].getCode())
		}
		for index, text := range t.parts[partKeys[0].partIndex].key.ScanKeys(codes) {
			visit(start+index, text)
		}
	}
}

// hashNumbers numbers the distinct hashes of a list of keys from 0 to count-1.
type hashNumbers struct {
	// numbers is a pooled buffer in the order of the keys.
	numbers []uint32
	count   int
}

func numberHashes(keys []partKey) hashNumbers {
	// A link is a number plus 1, or 0 in an empty slot. The hashes may share high or low bits, so the index mixes all of them.
	const goldenRatio = 0x9e3779b97f4a7c15
	type slot struct {
		hash keyhash.Hash
		link uint32
	}
	slotBits := bits.Len(uint(len(keys) + len(keys)/2))
	slots, result := bufferpool.GetZeroed[slot](1<<slotBits), hashNumbers{numbers: bufferpool.Get[uint32](len(keys))[:len(keys)]}
	defer bufferpool.Put(slots)
	for index := range keys {
		hash := keys[index].digest.GetHash()
		position := int(uint64(hash) * goldenRatio >> (64 - slotBits))
		for slots[position].link != 0 && slots[position].hash != hash {
			position = (position + 1) & (len(slots) - 1)
		}
		if slots[position].link == 0 {
			result.count++
			slots[position] = slot{hash, uint32(result.count)}
		}
		result.numbers[index] = slots[position].link - 1
	}
	return result
}

func (h hashNumbers) release() { bufferpool.Put(h.numbers) }
