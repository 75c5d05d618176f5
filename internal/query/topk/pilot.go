package topk

import (
	"context"
	"math"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/saturating"
)

// pilot is a small slice of the hash space, counted at full hash resolution.
// Hashes are uniform, so it is a random sample of the keys, and it only chooses the plan.
type pilot struct {
	// sliceBits is the length of the prefix, all zeros, that selects the slice.
	sliceBits uint8
	keys      []bucket
	// pairCount is the number of (task, key) pairs in the slice.
	pairCount float64
	taskCount float64
}

func (s *search) runPilot(ctx context.Context) (*pilot, error) {
	// The whole pilot passes through the driver's link, so a smaller sweep gets a smaller pilot.
	const sweepToPilotRatio, maxReduction = 1024, 8
	limit := s.limits.pilotRecordCount
	sliceRecordCount := min(max(s.summary.RecordCount/sweepToPilotRatio, limit/maxReduction), limit)
	p := &pilot{sliceBits: uint8(bits.Len64(s.summary.RecordCount / sliceRecordCount)), taskCount: float64(s.TaskCount)}
	size := float64(s.summary.RecordCount>>p.sliceBits) * bucketBytes
	head, keys, err := s.requestBuckets(ctx, "pilot", p.newRequest(keyhash.Bits, 0), Volume{TaskBytes: size, MergedBytes: size})
	p.keys, p.pairCount = keys, float64(head.taskEntryCount)
	return p, err
}

func (p *pilot) newRequest(bitCount uint8, minUpperBound uint64) Request {
	// MergeLimit is never reached. It keeps the request in one piece, so that taskEntryCount adds up.
	return Request{
		Range:         keyhash.Range{End: getPrefixStart(1, p.sliceBits)},
		BucketBits:    bitCount,
		MinUpperBound: minUpperBound,
		MergeLimit:    math.MaxInt32,
	}
}

// getScale returns the size of the hash space over that of the slice.
func (p *pilot) getScale() float64 { return float64(uint64(1) << p.sliceBits) }

// estimateBound returns a weight that at least k keys reach, with high probability.
func (p *pilot) estimateBound(k int) uint64 {
	weights := make([]uint64, len(p.keys))
	for index, key := range p.keys {
		weights[index] = key.Excess
	}
	const safetyMargin = 3
	return findKthLargest(weights, int(math.Ceil(2*float64(k)/p.getScale()))+safetyMargin)
}

// countTies returns the number of the slice's keys with the given weight.
func (p *pilot) countTies(weight uint64) int {
	count := 0
	for _, key := range p.keys {
		if key.Excess == weight {
			count++
		}
	}
	return count
}

// sweepPlan is the predicted outcome of a sweep with bitCount bits per bucket,
// over the whole hash space.
type sweepPlan struct {
	bitCount      uint8
	survivorCount float64
	// bucketVolume is the round over all buckets, and refineVolume the round over the survivors.
	bucketVolume, refineVolume Volume
	// meanBucketVolume is the cost of refining a bucket chosen at random.
	meanBucketVolume Volume
	totalBytes       float64
}

// refinedEntryBytes is the size of one key's entry at full hash resolution.
const refinedEntryBytes = 3.6

// newSweepPlan predicts a sweep in which the slice's buckets in survivors survive.
func (p *pilot) newSweepPlan(bitCount uint8, survivors []bucket) sweepPlan {
	survivingKeyCount := 0
	for _, survivor := range survivors {
		hashes := keyhash.Range{Start: getPrefixStart(survivor.Item.prefix, bitCount), End: getPrefixStart(survivor.Item.prefix+1, bitCount)}
		survivingKeyCount += len(clipSelection(p.keys, keyhash.Bits, hashes))
	}
	scale, bucketCount, keyCount := p.getScale(), math.Exp2(float64(bitCount)), float64(max(len(p.keys), 1))
	plan := sweepPlan{bitCount: bitCount, survivorCount: float64(len(survivors)) * scale}
	plan.bucketVolume = Volume{
		TaskBytes:   p.taskCount * estimateListBytes(p.pairCount*scale/p.taskCount, bucketCount, 0.5),
		MergedBytes: estimateListBytes(keyCount*scale, bucketCount, 6),
	}
	// A slice with few buckets easily has no survivor by chance, so assume that it missed some.
	const missedSurvivorCount = 1.5
	keysPerBucket := keyCount * scale / bucketCount
	refinedBytes := (float64(survivingKeyCount) + missedSurvivorCount*keysPerBucket) * scale * refinedEntryBytes
	plan.refineVolume = Volume{TaskBytes: refinedBytes * p.pairCount / keyCount, MergedBytes: refinedBytes}
	plan.meanBucketVolume = Volume{
		TaskBytes:   keysPerBucket * refinedEntryBytes * p.pairCount / keyCount,
		MergedBytes: keysPerBucket * refinedEntryBytes,
	}
	// Relays send on about 0.4 of what they receive, and every task receives the survivors.
	const relayFactor = 1.4
	selectionBytes := p.taskCount * estimateListBytes(plan.survivorCount, bucketCount, 0)
	plan.totalBytes = relayFactor*(plan.bucketVolume.TaskBytes+plan.refineVolume.TaskBytes) + selectionBytes
	return plan
}

// estimateListBytes returns the size of a list of keyCount random keys in
// bucketCount buckets, with weightBits bits for each excess.
func estimateListBytes(keyCount, bucketCount, weightBits float64) float64 {
	if keyCount == 0 {
		return 0
	}
	occupancy := -math.Expm1(-keyCount / bucketCount)
	gapBits := min(1.5-math.Log2(occupancy), 1/occupancy)
	return bucketCount * occupancy * (gapBits + weightBits) / 8
}

// sumBuckets returns the buckets whose keys' weights add up to minUpperBound or
// more. Tasks report maxima, not sums, so these include all real survivors.
func (p *pilot) sumBuckets(bitCount uint8, minUpperBound uint64) []bucket {
	var survivors []bucket
	for index := 0; index < len(p.keys); {
		sum := newBucket(getPrefix(keyhash.Hash(p.keys[index].Item.prefix), bitCount), 0)
		for ; index < len(p.keys) && getPrefix(keyhash.Hash(p.keys[index].Item.prefix), bitCount) == sum.Item.prefix; index++ {
			sum.Excess = saturating.Add(sum.Excess, p.keys[index].Excess)
		}
		if sum.Excess >= minUpperBound {
			survivors = append(survivors, sum)
		}
	}
	return survivors
}

// planSweep chooses the bucket width. It starts from the best width for sums,
// which needs no round. Maxima are smaller by an amount that depends on how keys
// spread over tasks, so it then measures coarser widths on the slice while they pay.
func (s *search) planSweep(ctx context.Context, p *pilot, minUpperBound uint64) (sweepPlan, error) {
	const minSliceBucketBits = 5
	minBits := min(p.sliceBits+minSliceBucketBits, keyhash.Bits)
	best := p.newSweepPlan(keyhash.Bits, p.sumBuckets(keyhash.Bits, minUpperBound))
	for bitCount := uint8(keyhash.Bits - 1); bitCount >= minBits; bitCount-- {
		if plan := p.newSweepPlan(bitCount, p.sumBuckets(bitCount, minUpperBound)); plan.totalBytes < best.totalBytes {
			best = plan
		}
	}
	for best.bitCount > minBits {
		bitCount := best.bitCount - 1
		volume := Volume{TaskBytes: best.bucketVolume.TaskBytes / p.getScale(), MergedBytes: best.bucketVolume.MergedBytes / p.getScale()}
		_, survivors, err := s.requestBuckets(ctx, "pilot", p.newRequest(bitCount, minUpperBound), volume)
		plan := p.newSweepPlan(bitCount, survivors)
		if err != nil || plan.totalBytes >= best.totalBytes {
			return best, err
		}
		best = plan
	}
	return best, nil
}
