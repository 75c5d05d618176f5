package summary

import (
	"maps"

	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/keyhash"
)

const (
	// A sketch of size n grows to sketchGrowth*n buckets, and is then cut to sketchRetention*n.
	sketchGrowth, sketchRetention = 8, 2
	// sketchEntryBytes is the size of an element of a map at its lowest load.
	sketchEntryBytes = 40
)

// sketch finds the heaviest buckets of a stream in bounded memory, as Misra and Gries do. The weight of a bucket is
// at most its excess plus the residual, and an absent bucket's excess is 0. Cutting many at once keeps the residual low.
type sketch struct {
	resultLength, size int
	excesses           map[keyhash.Hash]uint64
	residual           uint64
	// isTruncated means that some bucket of the stream is absent.
	isTruncated bool
}

func newSketch(resultLength, size int) *sketch {
	return &sketch{resultLength: resultLength, size: size, excesses: map[keyhash.Hash]uint64{}}
}

func (s *sketch) addWeight(bucket keyhash.Hash, weight uint64) {
	if s.excesses[bucket] += weight; len(s.excesses) >= sketchGrowth*s.size {
		s.keepHeaviest(sketchRetention * s.size)
	}
}

// keepHeaviest leaves at most bucketCount buckets.
func (s *sketch) keepHeaviest(bucketCount int) {
	if len(s.excesses) <= bucketCount {
		return
	}
	largest := cutoff.New(bucketCount)
	for _, excess := range s.excesses {
		largest.AddWeight(excess)
	}
	removed, kept := largest.GetResidual(), make(map[keyhash.Hash]uint64, bucketCount)
	for bucket, excess := range s.excesses {
		if excess > removed {
			kept[bucket] = excess - removed
		}
	}
	clear(s.excesses) // The map keeps its capacity.
	maps.Copy(s.excesses, kept)
	s.residual, s.isTruncated = s.residual+removed, true
}
