package summary

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

func TestSketchBoundsTheWeightOfEveryBucket(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		length, bucketCount, maxWeight := 1+random.IntN(8), float64(2+random.IntN(2000)), uint64(2)<<random.IntN(30)
		s, buffer, weights := newSketch(length), &sketchBuffer{}, map[keyhash.Hash]uint64{}
		for range random.IntN(5000) {
			bucket, weight := keyhash.Hash(math.Pow(bucketCount, random.Float64())), random.Uint64N(maxWeight)
			buffer.addWeight(bucket, weight)
			if weights[bucket] += weight; random.IntN(200) == 0 {
				s.drainBuffer(buffer)
			}
		}
		s.drainBuffer(buffer)
		s.keepHeaviest(length)
		excesses := map[keyhash.Hash]uint64{}
		for _, entry := range s.entries {
			excesses[entry.bucket] = entry.excess
		}
		require.LessOrEqual(t, len(excesses), length, "seed %d", seed)
		require.Equal(t, len(excesses) < len(weights), s.isTruncated, "seed %d", seed)
		for bucket, weight := range weights {
			require.True(t, excesses[bucket] <= weight && weight <= excesses[bucket]+s.residual, "seed %d, bucket %d", seed, bucket)
		}
	}
}
