package weightbound

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/saturating"
)

const keyCount = 30

// boundedWeights is the exact weight of each key in some records, and a list whose items are those keys.
type boundedWeights struct {
	weights [keyCount]uint64
	List[int]
}

func drawWeight(random *rand.Rand) uint64 {
	if random.IntN(300) == 0 {
		return math.MaxUint64 - random.Uint64N(3)
	}
	return random.Uint64N(1 << random.IntN(8))
}

func (b *boundedWeights) listUpperBounds() (bounds [keyCount]uint64) {
	for key := range bounds {
		bounds[key] = b.Residual
	}
	for _, entry := range b.Entries {
		bounds[entry.Item] = entry.GetUpperBound(b.Residual)
	}
	return bounds
}

// drawTree merges 1<<depth exact lists in pairs, and shortens and checks every list on the way.
func drawTree(t *testing.T, random *rand.Rand, depth int) (b boundedWeights) {
	var excesses [keyCount]uint64
	if depth == 0 {
		for key := range b.weights {
			b.weights[key] = drawWeight(random)
		}
		excesses = b.weights
	}
	for range min(depth, 1) * 2 {
		child := drawTree(t, random, depth-1)
		for key, weight := range child.weights {
			b.weights[key] = saturating.Add(b.weights[key], weight)
		}
		for _, entry := range child.Entries {
			excesses[entry.Item] = saturating.Add(excesses[entry.Item], entry.Excess)
		}
		b.Residual = saturating.Add(b.Residual, child.Residual)
	}
	for key, excess := range excesses {
		if excess > 0 {
			b.Entries = append(b.Entries, Entry[int]{key, excess})
		}
	}
	checkShortening(t, random, &b)
	for key, bound := range b.listUpperBounds() {
		require.GreaterOrEqual(t, bound, b.weights[key], "key %d", key)
	}
	return b
}

// checkShortening compares Deduct or Shorten with the removal of one smallest entry at a time.
func checkShortening(t *testing.T, random *rand.Rand, b *boundedWeights) {
	previous, amount := List[int]{b.Residual, slices.Clone(b.Entries)}, uint64(0)
	if maxExcess, maxCount := drawWeight(random), random.IntN(keyCount+2); random.IntN(3) == 0 {
		amount = maxExcess
		b.Deduct(amount)
	} else {
		var excesses []uint64
		for _, entry := range b.Entries {
			excesses = append(excesses, entry.Excess)
		}
		for slices.Sort(excesses); len(excesses) > maxCount || len(excesses) > 0 && excesses[0] <= maxExcess; excesses = excesses[1:] {
			amount = excesses[0]
		}
		b.Shorten(maxExcess, maxCount, new([]uint64))
		require.LessOrEqual(t, len(b.Entries), maxCount)
	}
	var expected []Entry[int]
	for _, entry := range previous.Entries {
		if entry.Excess > amount {
			expected = append(expected, Entry[int]{entry.Item, entry.Excess - amount})
		}
	}
	require.True(t, slices.Equal(expected, b.Entries), "expected entries %v, got %v", expected, b.Entries)
	require.Equal(t, saturating.Add(previous.Residual, amount), b.Residual)
}

func TestMergedAndShortenedListsBoundExactWeights(t *testing.T) {
	for seed := range uint64(500) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) { drawTree(t, rand.New(rand.NewPCG(seed, 0)), int(seed%5)) })
	}
}
