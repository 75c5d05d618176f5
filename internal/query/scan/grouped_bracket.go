package scan

import (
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
}

// keptBracket is a result of ReadCodes.
type keptBracket struct {
	isCollected bool
	bounds      bitpack.Range
	belowCount  int
	codes       []uint32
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

// extractUnpacked is bitpack.Array.Extract for unpacked codes. It has no branch, because whether a code is below bounds is unpredictable.
func extractUnpacked(codes []uint32, bounds bitpack.Range, output []uint32) (count, belowCount int) {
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
	// kept and thinned may be nil. isCollected states that kept is from this round.
	kept, thinned *keptBrackets
	isCollected   bool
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
	// Thinning needs a pass of its own, and the sizes of the groups are their numbers of values only without NULLs.
	if r.column.NullCount == 0 && !slices.ContainsFunc(reads, func(read grouped.Read) bool { return !read.MayThin }) {
		r.thinned, err = r.stream.collectBrackets(reads, true)
	} else {
		r.kept, err = r.stream.collectBrackets(reads, false)
		r.isCollected = r.kept != nil
	}
	segment.RaiseReadError(err)
}

func (r *bracketReader) MaybeSample(sample []uint32, group int, sampler grouped.Sampler) (_ []uint32, valueCount int, isSampled bool) {
	if r.thinned != nil {
		sampler.Stride /= grouped.ThinningStride
		return sampler.AppendSample(sample, r.thinned.brackets[group].codes), r.stream.countGroupRows(group), true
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
