package grouped

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// PercentileQuery describes the percentiles of one column.
type PercentileQuery struct {
	Percentiles []plan.Aggregate
	Groups      []Group
	Seed        uint64
	Sizes
}

// FindPercentiles returns the value of percentile p in group g at index g*len(query.Percentiles)+p.
func FindPercentiles(ctx context.Context, cluster Cluster, query PercentileQuery) ([]value.Value, error) {
	if query.Percentiles[0].Column.Type == value.Text {
		return (&percentileSearch[string]{PercentileQuery: query, codec: new(textCodec)}).run(ctx, cluster, kindTextBracket)
	}
	return (&percentileSearch[int64]{PercentileQuery: query, codec: new(numberCodec)}).run(ctx, cluster, kindNumberBracket)
}

// target is the search for one rank. Until it has an answer, the value lies inside
// bracket, and countAtLow < rank <= countBelowHigh. Only exact counts move the bracket.
type target[V cmp.Ordered] struct {
	group, answerIndex         int
	rank                       uint64
	bracket                    bracket[V]
	countAtLow, countBelowHigh uint64
	// bracketOutcome has the answer, or the bracket to probe next.
	bracketOutcome[V]
}

// applyCounts narrows the bracket by the exact counts around the guess, and reports whether the rank lies inside the guess.
func (t *target[V]) applyCounts(counts bracketCounts) (isInside bool) {
	countAtLow := counts.below + counts.atLow
	countBelowHigh := countAtLow + counts.inside
	switch {
	case t.rank <= counts.below:
		t.bracket.high, t.bracket.hasHigh, t.countBelowHigh = t.guess.low, true, counts.below
	case t.rank <= countAtLow:
		t.isAnswer = true
		return false
	case t.rank <= countBelowHigh:
		t.bracket, t.countAtLow, t.countBelowHigh = t.guess, countAtLow, countBelowHigh
		return true
	case t.rank <= countBelowHigh+counts.atHigh:
		t.isAnswer, t.guess.low = true, t.guess.high
		return false
	default:
		t.bracket.low, t.bracket.hasLow, t.countAtLow = t.guess.high, true, countBelowHigh+counts.atHigh
	}
	t.guess, t.guessCount = t.bracket, t.countBelowHigh-t.countAtLow
	return false
}

type percentileSearch[V cmp.Ordered] struct {
	PercentileQuery
	codec codec[V]
}

func (s *percentileSearch[V]) run(ctx context.Context, cluster Cluster, kind Kind) ([]value.Value, error) {
	answers, open := make([]value.Value, len(s.Groups)*len(s.Percentiles)), s.listTargets()
	for roundIndex := uint64(0); len(open) > 0; roundIndex++ {
		// With this margin, about one round in fifty has a target that its guess misses, which costs further rounds.
		const minMargin, targetFactor = 3, 10
		request := Request{Kind: kind, Seed: s.Seed + roundIndex<<48, Margin: max(minMargin, math.Sqrt(2*math.Log(targetFactor*float64(len(open)))))}
		batches := batchTargets(open)
		probes, method := s.listProbes(batches)
		sections, err := runProbes(ctx, cluster, s.Sizes, method, request, probes)
		for index := 0; index < len(sections) && err == nil; index++ {
			err = s.applySection(batches[index], sections[index])
		}
		if err != nil {
			return nil, err
		}
		open = slices.DeleteFunc(open, func(t target[V]) bool {
			if t.isAnswer {
				answers[t.answerIndex] = value.New(s.codec.toKey(t.guess.low))
			}
			return t.isAnswer
		})
	}
	return answers, nil
}

// listTargets returns the targets in the order of their groups and ranks.
func (s *percentileSearch[V]) listTargets() (targets []target[V]) {
	for groupIndex, group := range s.Groups {
		start := len(targets)
		for index := 0; index < len(s.Percentiles) && group.Count > 0; index++ {
			targets = append(targets, target[V]{
				group: groupIndex, answerIndex: groupIndex*len(s.Percentiles) + index, rank: s.Percentiles[index].GetRank(group.Count),
				countBelowHigh: group.Count, bracketOutcome: bracketOutcome[V]{guessCount: group.Count},
			})
		}
		slices.SortFunc(targets[start:], func(a, b target[V]) int { return cmp.Compare(a.rank, b.rank) })
	}
	return targets
}

// batchTargets returns the runs of targets that share a probe, because they have the same group and guess.
func batchTargets[V cmp.Ordered](targets []target[V]) (batches [][]target[V]) {
	start := 0
	for end := 1; end <= len(targets); end++ {
		if end == len(targets) || targets[end].group != targets[start].group || targets[end].guess != targets[start].guess {
			batches, start = append(batches, targets[start:end]), end
		}
	}
	return batches
}

const (
	// A round samples one in valuesPerSample values, which keeps a search below 1% of the raw bytes.
	// The limit is maxTaskSamples per task, but at least minSampleLimit, below which a round costs more than its samples.
	valuesPerSample                = 128
	maxTaskSamples, minSampleLimit = 48 << 10, 192 << 10
	// A smaller sample than minProbeSamples barely narrows a bracket, and a larger one than maxProbeSamples delays its verifier.
	minProbeSamples, maxProbeSamples = 256, 32 << 10
	// fetchFactor is the multiple of the sample size up to which a bracket is fetched whole.
	fetchFactor = 5
	// A stride of at least minThinnedStride is rounded to a multiple of ThinningStride.
	minThinnedStride = 2 * ThinningStride
	// sectionBytes is the size of a section without its samples.
	sectionBytes = 6
)

// computeSampleBudget returns the samples of a round, and the sum of the square roots of the sizes of the brackets that share them.
func (s *percentileSearch[V]) computeSampleBudget(batches [][]target[V]) (sampleCount, rootSum float64) {
	valueCount, fetchedCount := 0.0, 0.0
	for _, group := range s.Groups {
		valueCount += float64(group.Count)
	}
	for _, batch := range batches {
		if guessCount := float64(batch[0].guessCount + 1); guessCount > fetchFactor*minProbeSamples {
			rootSum += math.Sqrt(guessCount)
		} else {
			fetchedCount += guessCount
		}
	}
	sampleCount = min(valueCount/valuesPerSample, max(float64(s.TaskCount)*maxTaskSamples, minSampleLimit))
	if s.TaskCount == 1 {
		// The samples of an only task cross no link. Beside the brackets that are fetched anyway, more cost little and spare the others a round.
		const fetchedPerSample = 3
		sampleCount = max(sampleCount, fetchedCount/fetchedPerSample)
	}
	return sampleCount, max(rootSum, 1)
}

// listProbes divides the round's samples in proportion to the square roots of the brackets' sizes.
func (s *percentileSearch[V]) listProbes(batches [][]target[V]) (probes []probe, method string) {
	taskCount := float64(s.TaskCount)
	roundSamples, rootSum := s.computeSampleBudget(batches)
	sampleLimit := max(1, min(maxProbeSamples, s.MaxGroupBytes/fetchFactor/s.KeyBytes))
	var bodies wire.Writer
	question, method := bracketProbe[V]{}, "grouped fetch"
	for _, batch := range batches {
		guessCount, group := float64(batch[0].guessCount+1), s.Groups[batch[0].group]
		sampleCount := min(max(roundSamples*math.Sqrt(guessCount)/rootSum, minProbeSamples), sampleLimit)
		question.bracket, question.stride, question.ranks = batch[0].guess, 1, question.ranks[:0]
		if guessCount > fetchFactor*sampleCount {
			question.stride, method = uint64(guessCount/sampleCount), "grouped pivots"
		}
		if question.stride >= minThinnedStride {
			question.stride -= question.stride % ThinningStride
		}
		for index := range batch {
			question.ranks = append(question.ranks, batch[index].rank)
		}
		start, sampleBytes := len(bodies.Buffer), guessCount/float64(question.stride)*s.KeyBytes
		question.write(&bodies, s.codec)
		probes = append(probes, probe{
			group: group.Key, body: bodies.Buffer[start:],
			taskBytes: sampleBytes + sectionBytes*min(taskCount, float64(group.Count)), mergedBytes: sampleBytes + sectionBytes,
		})
	}
	return probes, method
}

func (s *percentileSearch[V]) applySection(batch []target[V], section []byte) error {
	reader := wire.NewReader(section)
	var counts bracketCounts
	counts.addEncoded(reader)
	for index := range batch {
		if batch[index].applyCounts(counts) {
			batch[index].bracketOutcome = readBracketOutcome(reader, s.codec)
		}
	}
	return reader.Finish()
}
