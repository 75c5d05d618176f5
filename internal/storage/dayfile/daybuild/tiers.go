package daybuild

import (
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/storage/dayfile"
)

// tierArray holds the tier of each code of one identifier, including that of NULL, in half a byte.
type tierArray struct{ packed []byte }

func (a *tierArray) getTier(code int64) int64 { return int64(a.packed[code>>1] >> (code & 1 * 4) & 15) }

func (a *tierArray) setTier(code, tier int64) {
	a.packed[code>>1] ^= byte(tier^a.getTier(code)) << (code & 1 * 4)
}

func (a *tierArray) getTiers(tiers, codes []int64) {
	for index, code := range codes {
		tiers[index] = a.getTier(code)
	}
}

// assignTiers sets b.tiers, and adds a table with the hash of each key. It returns a copy of source with its tiers.
func (b *builder) assignTiers(source *dayfile.Source) *dayfile.Source {
	key, clusters := listColumns(dayfile.CodeKind, source), b.listRole(dayfile.ClusterRole)
	var positiveSum columns
	if b.WeightUnit > 0 {
		positiveSum = columns{{Kind: dayfile.PositiveSumKind, Source: b.MainMeasure}}
	}
	target := newProjection("key weights", key, columns{countColumn}, positiveSum, listColumns(dayfile.MinKind, clusters...), listColumns(dayfile.MaxKind, clusters...))
	b.tiers = tierArray{make([]byte, source.DistinctCount/2+1)}
	weights := b.writeTable(b.deriveStream(b.scanBestSource(target), target))
	b.scanTable(weights, nil).produce(func(batch cellBatch) {
		counts, sums, unit := batch.ReadColumn(1), batch.ReadColumn(1+len(positiveSum)), max(b.WeightUnit, 1)
		for index, code := range batch.ReadColumn(0) {
			weight := max(counts[index], sums[index]/unit)
			b.tiers.setTier(code, int64(max(dayfile.TierCount-1-(bits.Len64(uint64(weight))-1)/b.TierBits, 0)))
		}
	})
	b.promoteClusterLeaders(weights)
	hashes := b.writeTable(b.hashKeys(weights, source))
	b.tables = append(b.tables, hashes)
	b.joinCollidingKeys(hashes)

	ranked := *source
	ranked.SharedHashes, ranked.ListsSharedHashes = b.listSharedHashes(hashes)
	ranked.Tiers, ranked.NullTier = make([]dayfile.Tier, dayfile.TierCount), int(b.tiers.getTier(int64(source.DistinctCount)))
	b.scanTable(weights, nil).produce(func(batch cellBatch) {
		counts := batch.ReadColumn(1)
		for index, code := range batch.ReadColumn(0) {
			tier := &ranked.Tiers[b.tiers.getTier(code)]
			tier.KeyCount, tier.RecordCount = tier.KeyCount+1, tier.RecordCount+uint64(counts[index])
		}
	})
	b.removeScratchFile(weights.file)
	b.totals.tiers = ranked.Tiers
	return &ranked
}

// joinCollidingKeys moves keys with one hash to the heaviest of their tiers. A search that has read a
// tier then knows the whole total of each hash that it has seen, and needs no lookup for those.
func (b *builder) joinCollidingKeys(hashes *table) {
	var group []int64
	lastHash := int64(-1)
	finishGroup := func() {
		if len(group) > 1 {
			heaviest := b.tiers.getTier(slices.MinFunc(group, func(x, y int64) int { return int(b.tiers.getTier(x) - b.tiers.getTier(y)) }))
			b.leaders.collidingCodes = append(b.leaders.collidingCodes, group...)
			for _, code := range group {
				b.tiers.setTier(code, heaviest)
			}
		}
		group = group[:0]
	}
	b.scanTable(hashes, nil).produce(func(batch cellBatch) {
		codes := batch.ReadColumn(1)
		for index, hash := range batch.ReadColumn(0) {
			if hash >>= b.options.Hasher.DroppedBits; hash != lastHash {
				finishGroup()
				lastHash = hash
			}
			group = append(group, codes[index])
		}
	})
	finishGroup()
}

// listSharedHashes returns the hashes of more than one key, unless they are too many for a manifest. 10^8 keys have about 4,500.
func (b *builder) listSharedHashes(hashes *table) (shared []int64, areFew bool) {
	const maxCount = 1 << 14
	lastHash := int64(-1)
	b.scanTable(hashes, nil).produce(func(batch cellBatch) {
		for _, hash := range batch.ReadColumn(0) {
			if hash == lastHash && len(shared) <= maxCount && (len(shared) == 0 || shared[len(shared)-1] != hash) {
				shared = append(shared, hash)
			}
			lastHash = hash
		}
	})
	if len(shared) > maxCount {
		return nil, false
	}
	return shared, true
}
