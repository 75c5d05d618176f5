package topkscan

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// newKeyLookup returns nil if the key cache is of no use for ranges, which selected also describes.
func (t *Totals) newKeyLookup(ranges []keyhash.Range, selected *keyhash.RangeSet) *segment.KeyLookup {
	index := slices.IndexFunc(t.parts, func(part *totalsPart) bool { return part.key.HasLookupCache() })
	if index < 0 {
		return nil
	}
	return t.parts[index].key.NewKeyLookup(ranges, selected)
}

// cachedKeySums adds up the keys that equal the texts of a lookup. Goroutines may add keys with different hashes at once.
type cachedKeySums struct {
	// lookup may be nil.
	lookup *segment.KeyLookup
	// sums is in the order of the lookup's hashes.
	sums []cachedKeySum
}

type cachedKeySum struct {
	total   aggregate.Total
	isFound bool
}

func newCachedKeySums(lookup *segment.KeyLookup) *cachedKeySums {
	if lookup == nil {
		return &cachedKeySums{}
	}
	return &cachedKeySums{lookup, make([]cachedKeySum, lookup.CountHashes())}
}

func (s *cachedKeySums) scanTotals(visit func(key []byte, total aggregate.Total)) {
	var key []byte
	for index, sum := range s.sums {
		if sum.isFound {
			key = append(key[:0], s.lookup.GetText(index)...)
			visit(key, sum.total)
		}
	}
}

// addCachedKeys adds to sums the keys that equal the text of their hash, and reads only those that no query has compared with it.
// It returns the other keys in the memory of keys. None of those equals a key that it has added.
func (t *Totals) addCachedKeys(sums *cachedKeySums, keys []partKey) (others []partKey) {
	if sums.lookup == nil {
		return keys
	}
	others = keys[:0]
	for _, partKeys := range t.scanPrefetchedKeys(keys, sums.lookup) {
		others = append(others, t.addCachedPartKeys(sums, partKeys)...)
	}
	return others
}

// addCachedPartKeys is addCachedKeys for the keys of one part.
func (t *Totals) addCachedPartKeys(sums *cachedKeySums, keys []partKey) (others []partKey) {
	digests, isAdded := make([]segment.Digest, len(keys)), make([]bool, len(keys))
	for position := range keys {
		digests[position] = keys[position].digest
	}
	sums.lookup.OpenColumn(t.parts[keys[0].partIndex].key).MatchKeys(digests, func(position, hashIndex int) {
		sum := &sums.sums[hashIndex]
		sum.total, sum.isFound = sum.total.Add(keys[position].getTotal()), true
		isAdded[position] = true
	})
	others = keys[:0]
	for position := range keys {
		if !isAdded[position] {
			others = append(others, keys[position])
		}
	}
	return others
}

// keyPrefetcher passes the keys that lead in a long window on to the segments that the task has not searched.
type keyPrefetcher struct {
	// request is nil if there is nothing to prefetch.
	request func(segment.KeyPrefetch)
	period  segment.KeyPeriod
	// taskRowCount includes the segments that the filter excludes.
	taskRowCount int
}

func newKeyPrefetcher(request func(segment.KeyPrefetch), taskSlices []segment.Slice, key plan.Column) (prefetcher keyPrefetcher) {
	if request == nil {
		return prefetcher
	}
	prefetcher.period = segment.KeyPeriod{KeyColumn: key.ID, MinTime: math.MaxInt64, MaxTime: math.MinInt64}
	for _, slice := range taskSlices {
		prefetcher.taskRowCount += slice.Segment.CountRows()
		if period := slice.Segment.GetKeyPeriod(); period.KeyColumn == key.ID {
			prefetcher.request = request
			prefetcher.period.MinTime = min(prefetcher.period.MinTime, period.MinTime)
			prefetcher.period.MaxTime = max(prefetcher.period.MaxTime, period.MaxTime)
		}
	}
	return prefetcher
}

// maybePrefetchKeys follows lookup, which may be nil, and which has found keyCount keys of all parts for hashes. It leaves out the
// leaders of a short window or of a sparse selection, and keys that few parts have, because few other queries ask for those.
func (t *Totals) maybePrefetchKeys(lookup *segment.KeyLookup, hashes []keyhash.Range, keyCount int) {
	if lookup == nil || t.prefetcher.request == nil || !lookup.HasSearched() || keyCount < len(hashes) {
		return
	}
	rowCount := 0
	for _, part := range t.parts {
		if !part.hasSparseRows() {
			rowCount += part.rows.segment.CountRows()
		}
	}
	const minWindowDivisor = 8
	if rowCount >= t.prefetcher.taskRowCount/minWindowDivisor {
		t.prefetcher.request(segment.KeyPrefetch{KeyPeriod: t.prefetcher.period, Hashes: slices.Clone(hashes)})
	}
}
