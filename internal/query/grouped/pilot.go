package grouped

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/quickselect"
	"github.com/shardstat/shardstat/internal/base/wire"
)

// A pilot round takes the first samples of a percentile search from a random sample of the tasks, which spares all
// other tasks a round. Its counts are not exact, so it only sets guesses: a biased pilot costs rounds, never the answer.
const (
	// pilotRankScale is the number of values among which the ranks of a pilot round count.
	pilotRankScale = 1 << 21
	// A pilot round pays only where a round's cost per group outweighs its cost per record.
	minPilotGroups, maxPilotTaskValues = 64, 4096
)

// maybeRunPilot sets the guesses of the targets whose groups are too large to be fetched whole.
func (s *percentileSearch[V]) maybeRunPilot(ctx context.Context, cluster Cluster, kind Kind, targets []target[V]) error {
	if s.PilotShare == 0 {
		return nil
	}
	batches := slices.DeleteFunc(batchTargets(targets), func(batch []target[V]) bool { return float64(batch[0].guessCount) < s.computeMinFetchLimit() })
	if len(batches) < minPilotGroups || sumCounts(s.Groups) > float64(len(batches)*s.TaskCount)*maxPilotTaskValues {
		return nil
	}
	request, strides := s.newRequest(kind, len(targets)), make([]uint64, len(batches))
	for index, batch := range batches {
		// A group whose guess will not be fetched needs another sample anyway, so more would gain little.
		valueCount := float64(batch[0].guessCount)
		sampleCount := min(computeBalancedSampleCount(valueCount, request.Margin*computeMaxDeviation(batch)), s.computeMinFetchLimit()/2)
		strides[index] = roundStride(valueCount * s.PilotShare / sampleCount)
	}
	request.IsPilot, request.CommonSubrequest = true, s.maybeEncodeCommonSubrequest(batches, strides)
	sections, err := runSubrequests(ctx, cluster, s.Sizes, "grouped pilot", request, s.listSubrequests(batches, strides, true))
	for index := 0; index < len(sections) && err == nil; index++ {
		if sections[index] != nil {
			err = s.applyPilotSection(batches[index], sections[index])
		}
	}
	return err
}

// computeMaxDeviation returns the largest standard deviation of whether a random value lies below a target of a whole group.
func computeMaxDeviation[V cmp.Ordered](batch []target[V]) (deviation float64) {
	for index := range batch {
		fraction := batch[index].getFraction()
		deviation = max(deviation, math.Sqrt(fraction*(1-fraction)))
	}
	return deviation
}

// getFraction returns the share of the values below t, whose bracket is still its whole group.
func (t *target[V]) getFraction() float64 {
	return float64(t.GetRank()) / float64(t.CountCandidates()+1)
}

func (s *percentileSearch[V]) applyPilotSection(batch []target[V], section []byte) error {
	reader := wire.NewReader(section)
	valueCount := float64(reader.ReadUint())
	for index := range batch {
		t, outcome := &batch[index], readBracketOutcome(reader, s.codec)
		t.guess, t.guessCount = outcome.guess, uint64(float64(outcome.guessCount)/max(valueCount, 1)*float64(t.CountCandidates()))
	}
	return reader.Finish()
}

// pilotSample is the samples of one group by section. Section i ends before values[ends[i]].
type pilotSample[V cmp.Ordered] struct {
	values []V
	ends   []int
}

// finalizePilot writes the number of the pilot tasks' values, and a bracketOutcome for each rank that is never an answer.
func (h *bracketHandler[V]) finalizePilot(output *wire.Writer, counts bracketCounts, sections []wire.Reader) {
	pilot := &h.pilot
	pilot.values, pilot.ends = pilot.values[:0], pilot.ends[:0]
	for index := range sections {
		pilot.values = h.codec.appendValues(pilot.values, &sections[index], h.subrequest.Low)
		pilot.ends = append(pilot.ends, len(pilot.values))
	}
	h.samples = append(h.samples[:0], pilot.values...)
	output.PutUint(counts.inside)
	for _, rank := range h.subrequest.ranks {
		fraction, variance := float64(min(rank, pilotRankScale-1))/pilotRankScale, 0.0
		if len(h.samples) > 0 {
			variance = pilot.estimateVariance(quickselect.Select(h.samples, int(fraction*float64(len(h.samples)))))
		}
		outcome := h.computeGuess(fraction, counts.inside, variance)
		outcome.write(output, h.codec)
	}
}

// estimateVariance returns the variance of the number of samples below pivot, given that whole sections were sampled.
// It exceeds that of independent samples where the tasks differ, as they do if a key is popular in one region.
func (p *pilotSample[V]) estimateVariance(pivot V) float64 {
	// These are the sums over the sections of b, b*b, b*n and n*n, for n samples of which b are below pivot. A tie counts as half.
	var belowSum, belowSquares, products, sizeSquares float64
	start := 0
	for _, end := range p.ends {
		signSum := 0
		for _, sample := range p.values[start:end] {
			signSum += cmp.Compare(pivot, sample)
		}
		size := float64(end - start)
		below := (size + float64(signSum)) / 2
		belowSum, belowSquares, products, sizeSquares = belowSum+below, belowSquares+below*below, products+below*size, sizeSquares+size*size
		start = end
	}
	share := belowSum / float64(len(p.values))
	return belowSquares - 2*share*products + share*share*sizeSquares
}
