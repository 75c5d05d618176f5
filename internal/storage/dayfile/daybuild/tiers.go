package daybuild

import (
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/segment"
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
	hashes := b.writeTable(b.hashKeys(weights, source))
	b.tables = append(b.tables, hashes)
	b.joinCollidingKeys(hashes)

	ranked := *source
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

// hashKeys returns the hash, the code and the sole cluster of each non-NULL key in weights.
func (b *builder) hashKeys(weights *table, source *dayfile.Source) stream {
	soleCluster := listColumns(dayfile.SoleClusterKind, b.listRole(dayfile.ClusterRole)...)
	cells := stream{Projection: newProjection("key hashes", listColumns(dayfile.HashKind, source), listColumns(dayfile.CodeKind, source), soleCluster)}
	cells.CellCount, cells.groupColumnCount, cells.SortColumnCount = weights.CellCount, cells.SortColumnCount, 0
	cells.produce = func(emit func(cellBatch)) {
		hasher, buffers := keyHasher{dictionary: b.openDictionary(source)}, newBuffers(2)
		b.scanTable(weights, nil).produce(func(batch cellBatch) {
			codes := batch.ReadColumn(0)
			if codes[len(codes)-1] == int64(source.DistinctCount) {
				codes = codes[:len(codes)-1]
			}
			output := columnBatch{buffers[0][:len(codes)], codes, buffers[1][:len(codes)]}
			for index, code := range codes {
				output[0][index] = int64(hasher.getHash(int(code)))
			}
			if len(soleCluster) > 0 {
				lowest, highest := batch.ReadColumn(len(weights.Columns)-2), batch.ReadColumn(len(weights.Columns)-1)
				for index := range codes {
					if output[2][index] = lowest[index]; lowest[index] != highest[index] {
						output[2][index] = dayfile.SeveralClusters
					}
				}
			}
			emit(output)
		})
	}
	return cells
}

// keyHasher hashes the values of ascending codes, a group at a time.
type keyHasher struct {
	dictionary *segment.Dictionary
	firstCode  int
	digests    []segment.Digest
}

func (h *keyHasher) getHash(code int) keyhash.Hash {
	if code >= h.firstCode+len(h.digests) {
		chunk := h.dictionary.FindChunk(code)
		reader, start := chunk.Column.NewDigestReader(), code-chunk.FirstCode
		h.firstCode, h.digests = code, reader.AppendDigests(h.digests[:0], start, min(start+segment.DigestChunkSize, chunk.Column.DistinctCount))
	}
	return h.digests[code-h.firstCode].GetHash()
}

// joinCollidingKeys moves keys with one hash to the heaviest of their tiers. A search that has read a
// tier then knows the whole total of each hash that it has seen, and needs no lookup for those.
func (b *builder) joinCollidingKeys(hashes *table) {
	var group []int64
	lastHash := int64(-1)
	finishGroup := func() {
		if len(group) > 1 {
			heaviest := b.tiers.getTier(slices.MinFunc(group, func(x, y int64) int { return int(b.tiers.getTier(x) - b.tiers.getTier(y)) }))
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
