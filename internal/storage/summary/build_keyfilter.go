package summary

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// filterBuilder sizes the key filter from a sample of the first pass, and fills it in the second.
type filterBuilder struct {
	*builder
	// maxBytes is 0 if the summary gets no filter.
	maxBytes int64
	// sampledHashes has the distinct hashes below sampleEnd.
	sampledHashes map[keyhash.Hash]struct{}
	sampleEnd     keyhash.Hash

	shape filterShape
	// blocks is nil unless the filter fits maxBytes.
	blocks []byte
}

// boundFilterBytes returns the size of the filter if every record has a key of its own.
func (o Options) boundFilterBytes(recordCount int64) int64 {
	if !o.HasKeyFilter {
		return 0
	}
	return getFilterBytes(recordCount)
}

func getFilterBytes(keyCount int64) int64 {
	return (keyCount*filterBitsPerKey/8/filterBlockBytes + 1) * filterBlockBytes
}

// newFilterBuilder takes the filter's memory from b.tableBytes.
func (b *builder) newFilterBuilder() *filterBuilder {
	maxBytes := min(b.options.boundFilterBytes(int64(b.RecordCount)), b.tableBytes/2)
	b.tableBytes -= maxBytes
	// The sample has this many hashes if every record has a key of its own.
	const maxSampleSize = 1 << 13
	sampleEnd := min(keyhash.All.End/keyhash.Hash(b.RecordCount)*maxSampleSize, keyhash.All.End)
	return &filterBuilder{builder: b, maxBytes: maxBytes, sampledHashes: map[keyhash.Hash]struct{}{}, sampleEnd: sampleEnd}
}

// sampleSegment adds the loaded keys to the sample.
func (f *filterBuilder) sampleSegment() {
	if f.maxBytes == 0 {
		return
	}
	for start, end := range f.scanChunks(0, len(f.rows.digests)) {
		for _, digest := range f.rows.digests[start:end] {
			if hash := digest.GetHash(); hash < f.sampleEnd {
				f.sampledHashes[hash] = struct{}{}
			}
		}
	}
}

// allocateBlocks ends the first pass. A filter that had to be smaller would pass too many keys to be worth its size.
func (f *filterBuilder) allocateBlocks() {
	keyCount := float64(len(f.sampledHashes)) * float64(keyhash.All.End) / float64(f.sampleEnd)
	if byteCount := getFilterBytes(min(int64(keyCount), int64(f.RecordCount))); byteCount <= f.maxBytes {
		f.shape, f.blocks = newFilterShape(f.RecordCount, int(byteCount)), make([]byte, byteCount)
	}
}

// addSegment adds the loaded keys to the filter.
func (f *filterBuilder) addSegment() {
	if f.blocks == nil {
		return
	}
	for start, end := range f.scanChunks(0, len(f.rows.digests)) {
		for _, digest := range f.rows.digests[start:end] {
			prefix := digest.GetHash() >> f.shape.prefixShift
			block := f.blocks[f.shape.getBlockOffset(prefix):][:filterBlockBytes]
			for _, bit := range listFilterBits(prefix) {
				block[bit/8] |= 1 << (bit % 8)
			}
		}
	}
}

func (f *filterBuilder) writeSection() {
	if f.blocks == nil {
		return
	}
	section := f.output.AddSection(newTag(keyFilterSection, 0, 0))
	for page := range slices.Chunk(f.blocks, filterPageBytes) {
		f.yield()
		section.AddPage(page)
	}
	section.Flush()
}
