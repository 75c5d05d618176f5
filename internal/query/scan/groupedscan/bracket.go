package groupedscan

import (
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// keptBrackets is what one pass of a groupStream has collected. The brackets of a percentile
// search are nearly always nested, so the later rounds need only these few codes. It is immutable once shared.
type keptBrackets struct {
	// brackets[i] belongs to the group with the number firstNumber+i in the stream's keys.
	firstNumber int
	brackets    []keptBracket
	codes       []uint32
	hasThinned  bool
}

// keptBracket is a result of ReadCodes if isCollected, and one in grouped.ThinningStride of its group's codes if isThinned.
type keptBracket struct {
	isCollected, isThinned bool
	bounds                 bitpack.Range
	belowCount, start, end uint32
}

func (k *keptBrackets) countBytes() int64 {
	const bracketBytes = 24
	return int64(bracketBytes*len(k.brackets) + bufferpool.CountBytes(k.codes))
}

// keptList is the results of several passes, of which the latest comes first.
type keptList []*keptBrackets

// findBracket returns a bracket that can serve read, and its codes, or else nil.
func (l keptList) findBracket(read grouped.Read) (_ *keptBracket, codes []uint32) {
	for _, kept := range l {
		if offset := read.Group - kept.firstNumber; uint(offset) < uint(len(kept.brackets)) {
			found := &kept.brackets[offset]
			if found.isThinned && read.MayThin || found.isCollected && found.bounds.Min <= read.Bounds.Min && read.Bounds.Max <= found.bounds.Max {
				return found, kept.codes[found.start:found.end]
			}
		}
	}
	return nil, nil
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

// bracketReader is a partitionReader for percentiles. It builds the partition only for reads that its stream does not serve.
// A partition and a stream of the same rows number their groups alike.
type bracketReader struct {
	*partitionReader
	// load is nil once it has been called.
	load func() (*groupPartition, error)
	// stream may be nil. Otherwise collect returns its brackets for some reads, which become kept.
	stream  *groupStream
	collect func(grouped.ReadPlan) (keptList, error)
	kept    keptList
}

func (r *bracketReader) loadPartition() {
	if r.load != nil {
		loaded, err := r.load()
		segment.RaiseReadError(err)
		r.groupPartition, r.load = loaded, nil
	}
}

func (r *bracketReader) FindGroup(key aggregate.GroupKey) (group int, found bool) {
	if r.stream != nil {
		return r.findGroupIn(&r.stream.counted.keys, key)
	}
	r.loadPartition()
	return r.partitionReader.FindGroup(key)
}

func (r *bracketReader) AnnounceReads(reads grouped.ReadPlan) {
	if r.stream != nil {
		var err error
		r.kept, err = r.collect(reads)
		segment.RaiseReadError(err)
	}
}

func (r *bracketReader) MaybeSample(sample []uint32, group int, sampler grouped.Sampler) (_ []uint32, valueCount int, isSampled bool) {
	kept, codes := r.kept.findBracket(grouped.Read{Group: group, Bounds: bitpack.AllValues, MayThin: sampler.Stride%grouped.ThinningStride == 0})
	if kept != nil && kept.isThinned {
		sampler.Stride /= grouped.ThinningStride
		return sampler.AppendSample(sample, codes), r.stream.countGroupRows(group), true
	}
	if r.load != nil { // The kept brackets may have the group.
		return sample, 0, false
	}
	return r.partitionReader.MaybeSample(sample, group, sampler)
}

func (r *bracketReader) ReadCodes(group int, bounds bitpack.Range) (_ []uint32, belowCount int) {
	kept, codes := r.kept.findBracket(grouped.Read{Group: group, Bounds: bounds})
	if kept == nil {
		r.loadPartition()
		return r.partitionReader.ReadCodes(group, bounds)
	}
	output, _ := r.codeRanges.extract(segment.RowRange{}, bounds, len(codes))
	count, belowCount := extractUnpacked(codes, bounds, output[:cap(output)])
	return output[:count], int(kept.belowCount) + belowCount
}
