package scan

import (
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// keptBrackets is what a groupStream has collected for one round. The brackets of
// a percentile search are nearly always nested, so the later rounds need only these few codes. It is immutable once shared.
type keptBrackets struct {
	// keys is that of a partition of the same rows, which numbers its groups alike each time that it is built. brackets is indexed by those numbers.
	keys      keyindex.Index
	brackets  []keptBracket
	codeCount int
	// hasThinned states that some brackets are samples, which are of no use to a later round.
	hasThinned bool
}

// keptBracket is a result of ReadCodes if isCollected, and one in grouped.ThinningStride of its group's codes if isThinned.
type keptBracket struct {
	isCollected, isThinned bool
	bounds                 bitpack.Range
	belowCount             int
	codes                  []uint32
}

// maxKeptShare is the share of a partition's codes beyond which its brackets are not worth keeping.
const maxKeptShare = 0.25

func (k *keptBrackets) countBytes() int64 {
	const codeBytes, groupBytes = 4, 64
	return int64(k.keys.CountBytes() + groupBytes*len(k.brackets) + codeBytes*k.codeCount)
}

// contains reports whether the bracket of the group with the given number contains bounds.
func (k *keptBrackets) contains(number int, bounds bitpack.Range) bool {
	kept := &k.brackets[number]
	return kept.isCollected && kept.bounds.Min <= bounds.Min && bounds.Max <= kept.bounds.Max
}

// extractUnpacked is bitpack.Array.Extract for unpacked codes. It is fastest if bounds contain few of them.
func extractUnpacked(codes []uint32, bounds bitpack.Range, output []uint32) (count, belowCount int) {
	const wordBits, chunkWords = 64, 16
	for len(codes) >= wordBits {
		var notBelow, above [chunkWords]uint64
		wordCount := min(len(codes)/wordBits, chunkWords)
		bitpack.MatchAtLeast(codes, bounds.Min, notBelow[:wordCount])
		bitpack.MatchAtLeast(codes, bounds.Max+1, above[:wordCount])
		for word := range wordCount {
			belowCount += wordBits - bits.OnesCount64(notBelow[word])
			for inside := notBelow[word] &^ above[word]; inside != 0; inside &= inside - 1 {
				output[count] = codes[word*wordBits+bits.TrailingZeros64(inside)]
				count++
			}
		}
		codes = codes[wordCount*wordBits:]
	}
	// This loop has no branch, because whether a code is below bounds is unpredictable.
	for _, code := range codes {
		output[count] = code
		count += int((uint64(code-bounds.Min) - uint64(bounds.Max-bounds.Min) - 1) >> 63)
		belowCount += int((code - bounds.Min) >> 31)
	}
	return count, belowCount
}

// bracketReader is a partitionReader for percentiles. It builds the partition only if neither kept brackets nor a stream can serve its reads.
type bracketReader struct {
	*partitionReader
	// load and openStream are nil once they have been called.
	load       func() (*groupPartition, error)
	openStream func() (*groupStream, error)
	stream     *groupStream
	// kept may be nil. isCollected states that it is from this round, and worth keeping for the next.
	kept        *keptBrackets
	isCollected bool
}

func (r *bracketReader) loadPartition() {
	if r.load != nil {
		loaded, err := r.load()
		segment.RaiseReadError(err)
		r.groupPartition, r.load, r.openStream = loaded, nil, nil
	}
}

// maybeOpenStream returns nil if the partition serves the reads better.
func (r *bracketReader) maybeOpenStream() *groupStream {
	if r.openStream != nil {
		stream, err := r.openStream()
		segment.RaiseReadError(err)
		r.stream, r.openStream = stream, nil
	}
	return r.stream
}

func (r *bracketReader) FindGroup(key aggregate.GroupKey) (group int, found bool) {
	switch {
	case r.kept != nil:
		return r.findGroupIn(&r.kept.keys, key)
	case r.maybeOpenStream() != nil:
		return r.findGroupIn(&r.stream.counted.keys, key)
	}
	r.loadPartition()
	return r.partitionReader.FindGroup(key)
}

func (r *bracketReader) AnnounceReads(reads []grouped.Read) {
	isMissing := func(read grouped.Read) bool { return r.kept == nil || !r.kept.contains(read.Group, read.Bounds) }
	if !slices.ContainsFunc(reads, isMissing) || r.maybeOpenStream() == nil {
		return
	}
	var err error
	r.kept, err = r.stream.collectBrackets(reads)
	r.isCollected = r.kept != nil && !r.kept.hasThinned
	segment.RaiseReadError(err)
}

func (r *bracketReader) MaybeSample(sample []uint32, group int, sampler grouped.Sampler) (_ []uint32, valueCount int, isSampled bool) {
	if r.kept != nil && r.kept.brackets[group].isThinned {
		sampler.Stride /= grouped.ThinningStride
		return sampler.AppendSample(sample, r.kept.brackets[group].codes), r.stream.countGroupRows(group), true
	}
	if r.load != nil { // The kept brackets may have the group.
		return sample, 0, false
	}
	return r.partitionReader.MaybeSample(sample, group, sampler)
}

func (r *bracketReader) ReadCodes(group int, bounds bitpack.Range) (_ []uint32, belowCount int) {
	if r.kept == nil || !r.kept.contains(group, bounds) {
		r.loadPartition()
		return r.partitionReader.ReadCodes(group, bounds)
	}
	kept := &r.kept.brackets[group]
	output, _ := r.codeRanges.extract(segment.RowRange{}, bounds, len(kept.codes))
	count, belowCount := extractUnpacked(kept.codes, bounds, output[:cap(output)])
	return output[:count], kept.belowCount + belowCount
}
