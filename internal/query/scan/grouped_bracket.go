package scan

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// keptBrackets is what one round has read of a partition that there is no memory to keep. The brackets of
// a percentile search are nearly always nested, so the later rounds need only these few codes. It is immutable once shared.
type keptBrackets struct {
	// keys is that of the partition, which numbers its groups alike each time that it is built. brackets is indexed by those numbers.
	keys      keyindex.Index
	brackets  [][]keptBracket
	codeCount int
}

// keptBracket is a result of ReadCodes.
type keptBracket struct {
	bounds     bitpack.Range
	belowCount int
	codes      []uint32
}

// maxKeptShare is the share of a partition's codes beyond which its brackets are not worth keeping.
const maxKeptShare = 0.125

func (k *keptBrackets) countBytes() int64 {
	const codeBytes, groupBytes = 4, 64
	return int64(k.keys.CountBytes() + groupBytes*len(k.brackets) + codeBytes*k.codeCount)
}

// maybeReadCodes is ReadCodes for the group with the given number, if a kept bracket contains bounds.
func (k *keptBrackets) maybeReadCodes(number int, bounds bitpack.Range, buffer *[]uint32) (_ []uint32, belowCount int, found bool) {
	for _, kept := range k.brackets[number] {
		if kept.bounds.Min <= bounds.Min && bounds.Max <= kept.bounds.Max {
			*buffer = growBuffer((*buffer)[:0], len(kept.codes))
			count, belowCount := extractUnpacked(kept.codes, bounds, (*buffer)[:cap(*buffer)])
			return (*buffer)[:count], kept.belowCount + belowCount, true
		}
	}
	return nil, 0, false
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

// bracketReader is a partitionReader for percentiles, which builds the partition only if the kept brackets do not suffice.
type bracketReader struct {
	*partitionReader
	kept *keptBrackets
	// load is nil once it has been called.
	load func() (_ *groupPartition, isKept bool, _ error)
	// next collects the brackets of this round. It is nil if they are not needed, or too large.
	next *keptBrackets
}

func (r *bracketReader) loadPartition() {
	if r.load == nil {
		return
	}
	loaded, isKept, err := r.load()
	segment.RaiseReadError(err)
	if r.groupPartition, r.load = loaded, nil; !isKept && r.kept == nil {
		r.next = &keptBrackets{keys: loaded.keys, brackets: make([][]keptBracket, len(loaded.groups))}
	}
}

func (r *bracketReader) SelectGroup(key aggregate.GroupKey) (found bool) {
	if r.kept == nil {
		r.loadPartition()
		return r.partitionReader.SelectGroup(key)
	}
	r.selected, found = r.kept.keys.Find(key)
	return found
}

func (r *bracketReader) ReadCodes(bounds bitpack.Range) (codes []uint32, belowCount int) {
	if r.kept != nil {
		if codes, belowCount, found := r.kept.maybeReadCodes(r.selected, bounds, &r.codeBuffer); found {
			return codes, belowCount
		}
		r.loadPartition()
	}
	if codes, belowCount = r.partitionReader.ReadCodes(bounds); r.next == nil {
		return codes, belowCount
	}
	if r.next.codeCount += len(codes); float64(r.next.codeCount) > maxKeptShare*float64(r.rows.rowCount) {
		r.next = nil
	} else {
		r.next.brackets[r.selected] = append(r.next.brackets[r.selected], keptBracket{bounds, belowCount, slices.Clone(codes)})
	}
	return codes, belowCount
}

// hasReadMostGroups is false for one column of an exchange, whose brackets would not spare the others the partition.
func (r *bracketReader) hasReadMostGroups() bool {
	readCount := 0
	for _, brackets := range r.next.brackets {
		readCount += min(len(brackets), 1)
	}
	return 2*readCount > len(r.next.brackets)
}
