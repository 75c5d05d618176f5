package grouped

import (
	"iter"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// Sampler chooses a random one of each Stride values. A fixed offset would be biased on periodic data.
type Sampler struct {
	Stride, Seed uint64
}

// ScanIndexes yields the ascending indexes of the sample of valueCount values.
func (s Sampler) ScanIndexes(valueCount int) iter.Seq[int] {
	return func(yield func(int) bool) {
		seed := keyhash.Mix(int64(s.Seed))
		for start := uint64(0); start < uint64(valueCount); start += s.Stride {
			if offset, _ := bits.Mul64(keyhash.Mix(int64(seed+start)), s.Stride); start+offset < uint64(valueCount) && !yield(int(start+offset)) {
				return
			}
		}
	}
}

// AppendSample appends the sample of codes.
func (s Sampler) AppendSample(sample, codes []uint32) []uint32 {
	if s.Stride == 1 {
		return append(sample, codes...)
	}
	for index := range s.ScanIndexes(len(codes)) {
		sample = append(sample, codes[index])
	}
	return sample
}
