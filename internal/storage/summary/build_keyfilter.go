package summary

import (
	"iter"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// writeKeyFilter makes passes of its own, after all other parts, so that it takes no memory from the lists.
// It writes nothing if memory is short, because a smaller filter would pass too many keys to be worth its size.
func (b *builder) writeKeyFilter() {
	byteCount := (b.estimateKeyCount()*filterBitsPerKey/8/filterBlockBytes + 1) * filterBlockBytes
	if int64(byteCount) > b.tableBytes {
		return
	}
	shape, blocks := newFilterShape(b.RecordCount, byteCount), make([]byte, byteCount)
	for hash := range b.scanHashes() {
		prefix := hash >> shape.prefixShift
		block := blocks[shape.getBlockOffset(prefix):][:filterBlockBytes]
		for _, bit := range listFilterBits(prefix) {
			block[bit/8] |= 1 << (bit % 8)
		}
	}
	section := b.output.AddSection(newTag(keyFilterSection, 0, 0))
	for page := range slices.Chunk(blocks, filterPageBytes) {
		b.yield()
		section.AddPage(page)
	}
	section.Flush()
}

// estimateKeyCount extrapolates the number of distinct keys from a slice of the hash space.
func (b *builder) estimateKeyCount() int {
	// The sample has this many hashes if every record has a key of its own.
	const maxSampleSize = 1 << 13
	sampleEnd, sample := min(keyhash.All.End/keyhash.Hash(b.RecordCount)*maxSampleSize, keyhash.All.End), map[keyhash.Hash]struct{}{}
	for hash := range b.scanHashes() {
		if hash < sampleEnd {
			sample[hash] = struct{}{}
		}
	}
	return int(float64(len(sample)) * float64(keyhash.All.End) / float64(sampleEnd))
}

// scanHashes yields the hash of each key, once per segment that has it.
func (b *builder) scanHashes() iter.Seq[keyhash.Hash] {
	return func(visit func(keyhash.Hash) bool) {
		var digests []segment.Digest
		for _, source := range b.segments {
			keys := source.GetColumn(b.KeyColumn)
			reader := keys.NewDigestReader()
			for start, end := range b.scanChunks(0, keys.DistinctCount) {
				digests = reader.AppendDigests(digests[:0], start, end)
				for _, digest := range digests {
					if !visit(digest.GetHash()) {
						return
					}
				}
			}
		}
	}
}
