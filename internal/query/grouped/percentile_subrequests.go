package grouped

import (
	"math"

	"github.com/shardstat/shardstat/internal/base/wire"
)

const (
	// A round samples one in valuesPerSample values, which keeps a search below 1% of the raw bytes.
	// The limit is maxTaskSamples per task.
	valuesPerSample, maxTaskSamples = 128, 192 << 10
	// A smaller sample than minSubrequestSamples barely narrows a bracket, and a larger one than maxSubrequestSamples delays its verifier.
	minSubrequestSamples, maxSubrequestSamples = 256, 32 << 10
	// fetchFactor is the multiple of the sample size up to which a bracket is fetched whole.
	fetchFactor = 5
	// A subrequest and its section cost a task about as much as sending valuesPerSubrequest values.
	valuesPerSubrequest = 8
	// A stride of at least minThinnedStride is rounded to a multiple of ThinningStride.
	minThinnedStride = 2 * ThinningStride
	// sectionBytes is the size of a section without its samples.
	sectionBytes = 6
)

// computeSampleLimit returns the most samples of one subrequest.
func (s *percentileSearch[V]) computeSampleLimit() float64 {
	return max(1, min(maxSubrequestSamples, s.MaxGroupBytes/fetchFactor/s.KeyBytes))
}

// computeMinFetchLimit returns the size up to which a bracket is always fetched whole, because another round for it would cost more.
func (s *percentileSearch[V]) computeMinFetchLimit() float64 {
	return min(float64(fetchFactor*minSubrequestSamples+valuesPerSubrequest*(s.TaskCount-1)), fetchFactor*s.computeSampleLimit())
}

// computeBalancedSampleCount returns the number of samples that minimizes its sum with the size of the
// resulting guess. n samples leave 2*spread/sqrt(n) of the valueCount values in the guess.
func computeBalancedSampleCount(valueCount, spread float64) float64 {
	root := math.Cbrt(spread * valueCount)
	return max(root*root, minSubrequestSamples)
}

func roundStride(stride float64) uint64 {
	if stride >= minThinnedStride {
		return uint64(stride/ThinningStride) * ThinningStride
	}
	return uint64(max(stride, 1))
}

// computeSampleBudget returns the samples of a round, and the sum of the square roots of the sizes of the brackets that share them.
func (s *percentileSearch[V]) computeSampleBudget(batches [][]target[V]) (sampleCount, rootSum float64) {
	fetchedCount, fetchLimit := 0.0, s.computeMinFetchLimit()
	for _, batch := range batches {
		if guessCount := float64(batch[0].guessCount + 1); guessCount > fetchLimit {
			rootSum += math.Sqrt(guessCount)
		} else {
			fetchedCount += guessCount
		}
	}
	sampleCount = min(sumCounts(s.Groups)/valuesPerSample, float64(s.TaskCount)*maxTaskSamples)
	if s.TaskCount == 1 {
		// If there is only one task, its samples are not sent over the network. Compared with the brackets that the round fetches whole
		// anyway, further samples then cost little, and they can save the other brackets a round.
		const fetchedPerSample = 3
		sampleCount = max(sampleCount, fetchedCount/fetchedPerSample)
	}
	return sampleCount, max(rootSum, 1)
}

// chooseStrides divides the round's samples in proportion to the square roots of the brackets' sizes.
func (s *percentileSearch[V]) chooseStrides(batches [][]target[V], margin float64) []uint64 {
	roundSamples, rootSum := s.computeSampleBudget(batches)
	strides, sampleLimit, fetchLimit := make([]uint64, len(batches)), s.computeSampleLimit(), s.computeMinFetchLimit()
	allowedCounts, isLastRound := make([]float64, len(batches)), true
	for index, batch := range batches {
		guessCount := float64(batch[0].guessCount + 1)
		allowedCounts[index] = min(max(roundSamples*math.Sqrt(guessCount)/rootSum, minSubrequestSamples), sampleLimit)
		isLastRound = isLastRound && guessCount <= max(fetchFactor*allowedCounts[index], fetchLimit)
	}
	for index, batch := range batches {
		// If another round is certain, a large bracket costs less in two steps than whole.
		if guessCount := float64(batch[0].guessCount + 1); isLastRound || guessCount <= fetchLimit {
			strides[index] = 1
		} else {
			strides[index] = roundStride(guessCount / min(allowedCounts[index], computeBalancedSampleCount(guessCount, margin/2)))
		}
	}
	return strides
}

func (s *percentileSearch[V]) listSubrequests(batches [][]target[V], strides []uint64, isPilot bool) []subrequest {
	subrequests, share := make([]subrequest, len(batches)), 1.0
	if isPilot {
		share = s.PilotShare
	}
	var bodies wire.Writer
	var question bracketSubrequest[V]
	for index, batch := range batches {
		question.Bracket, question.stride, question.ranks = batch[0].guess, strides[index], question.ranks[:0]
		for position := range batch {
			rank := batch[position].GetRank()
			if isPilot {
				rank = uint64(batch[position].getFraction() * pilotRankScale)
			}
			question.ranks = append(question.ranks, rank)
		}
		start, group := len(bodies.Buffer), s.Groups[batch[0].group]
		question.write(&bodies, s.codec)
		sampleBytes := share * float64(batch[0].guessCount+1) / float64(question.stride) * s.codec.estimateSampleBytes(s.KeyBytes)
		subrequests[index] = subrequest{
			group: group.Key, body: bodies.Buffer[start:],
			taskBytes: sampleBytes + share*sectionBytes*min(float64(s.TaskCount), float64(group.Count)), mergedBytes: sampleBytes + sectionBytes,
		}
	}
	return subrequests
}

// maybeEncodeCommonSubrequest returns a subrequest that covers those of the large groups, unless it would read all their values.
func (s *percentileSearch[V]) maybeEncodeCommonSubrequest(batches [][]target[V], strides []uint64) []byte {
	// The groups below this share of the mean size have at most that share of the values.
	const minSizeShare = 1.0 / 32
	common, isEmpty := bracketSubrequest[V]{stride: ThinningStride}, true
	minCount := minSizeShare * sumCounts(s.Groups) / float64(len(s.Groups))
	for index, batch := range batches {
		guess := batch[0].guess
		if s.Groups[batch[0].group].Count < uint64(max(minCount, s.computeMinFetchLimit())) {
			continue
		}
		if isEmpty {
			common.Bracket, isEmpty = guess, false
		}
		if extendBracket(&common.Bracket, guess); guess.HasLow || guess.HasHigh || strides[index]%ThinningStride != 0 {
			common.stride = 1
		}
	}
	if isEmpty || common.stride == 1 && !common.HasLow && !common.HasHigh {
		return nil
	}
	var writer wire.Writer
	common.write(&writer, s.codec)
	return writer.Buffer
}
