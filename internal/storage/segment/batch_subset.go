package segment

import "github.com/shardstat/shardstat/internal/base/bitpack"

// batchSubset is some batches of a segment. It is immutable.
type batchSubset struct {
	batches bitpack.Set
	// rowStarts[i] is the number of rows in the members of batches before batch i.
	rowStarts []uint32
}

// JoinSlices returns the union of one or more ascending, disjoint slices of one segment, so that a scan
// passes over the segment once. A slice with gaps is not an input of Merge.
func JoinSlices(parts []Slice) Slice {
	if len(parts) == 1 {
		return parts[0]
	}
	source := parts[0].Segment
	batchCount := source.CountBatches()
	subset := &batchSubset{batches: make(bitpack.Set, bitpack.CountSetWords(batchCount)), rowStarts: make([]uint32, batchCount+1)}
	for _, part := range parts {
		for index := part.StartBatch; index < part.EndBatch; index++ {
			if part.HasBatch(index) {
				subset.batches.Add(uint32(index))
				subset.rowStarts[index+1] = source.batchStarts[index+1] - source.batchStarts[index]
			}
		}
	}
	for index := range batchCount {
		subset.rowStarts[index+1] += subset.rowStarts[index]
	}
	return Slice{Segment: source, StartBatch: parts[0].StartBatch, EndBatch: parts[len(parts)-1].EndBatch, subset: subset}
}

// HasBatch reports whether the batch of the segment with the given index is in the slice.
func (s Slice) HasBatch(index int) bool {
	return s.StartBatch <= index && index < s.EndBatch && (s.subset == nil || s.subset.batches.GetBit(uint32(index)) != 0)
}
