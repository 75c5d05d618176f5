package grouped

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/narrowing"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// PercentileQuery describes the percentiles of one column.
type PercentileQuery struct {
	Percentiles []plan.Aggregate
	Groups      []Group
	Seed        uint64
	Sizes
}

// EstimatePercentileBytes returns the driver's memory for each group of a search for percentileCount percentiles of column. keyBytes is Sizes.KeyBytes.
func EstimatePercentileBytes(column plan.Column, percentileCount int, keyBytes float64) int64 {
	// Each target has an answer, a rank in its subrequest and an outcome in its section, and a text is also the two bounds of a bracket.
	const otherBytes, textCopyCount = 64, 3
	targetBytes := memory.CountElementBytes[target[int64]](1) + otherBytes
	if column.Type == value.Text {
		targetBytes = memory.CountElementBytes[target[string]](1) + otherBytes + textCopyCount*int64(keyBytes)
	}
	return memory.CountElementBytes[subrequest](1) + int64(percentileCount)*targetBytes
}

// FindPercentiles returns the value of percentile p in group g at index g*len(query.Percentiles)+p. The caller reserves EstimatePercentileBytes for each group.
func FindPercentiles(ctx context.Context, cluster Cluster, query PercentileQuery) ([]value.Value, error) {
	if query.Percentiles[0].Column.Type == value.Text {
		return (&percentileSearch[string]{PercentileQuery: query, codec: new(textCodec)}).run(ctx, cluster, kindTextBracket)
	}
	return (&percentileSearch[int64]{PercentileQuery: query, codec: new(numberCodec)}).run(ctx, cluster, kindNumberBracket)
}

// target is the search for one percentile of one group.
type target[V cmp.Ordered] struct {
	narrowing.Target[V]
	group, answerIndex int
	// guess is the part of the bracket that the next round asks about, and guessCount estimates the number of values in it.
	guess      narrowing.Bracket[V]
	guessCount uint64
}

// applyCounts applies the exact counts around the guess, and makes the whole remaining bracket the next guess.
func (t *target[V]) applyCounts(counts bracketCounts) {
	if t.guess.HasLow {
		t.ApplyPivot(t.guess.Low, counts.below, counts.atLow)
	}
	// If both bounds are the same value, counts has that value only in atLow.
	if t.guess.HasHigh && (!t.guess.HasLow || t.guess.Low != t.guess.High) {
		t.ApplyPivot(t.guess.High, counts.below+counts.atLow+counts.inside, counts.atHigh)
	}
	t.guess, t.guessCount = t.GetBracket(), t.CountCandidates()
}

type percentileSearch[V cmp.Ordered] struct {
	PercentileQuery
	codec      codec[V]
	roundCount uint64
}

func (s *percentileSearch[V]) newRequest(kind Kind, targetCount int) Request {
	// With this margin, about one round in fifty has a target that its guess misses, which costs further rounds.
	const minMargin, targetFactor = 3, 10
	s.roundCount++
	return Request{Kind: kind, Seed: s.Seed + s.roundCount<<48, Margin: max(minMargin, math.Sqrt(2*math.Log(targetFactor*float64(targetCount))))}
}

func (s *percentileSearch[V]) run(ctx context.Context, cluster Cluster, kind Kind) ([]value.Value, error) {
	answers, open := make([]value.Value, len(s.Groups)*len(s.Percentiles)), s.listTargets()
	if err := s.maybeRunPilot(ctx, cluster, kind, open); err != nil {
		return nil, err
	}
	for len(open) > 0 {
		request, batches := s.newRequest(kind, len(open)), batchTargets(open)
		strides, method := s.chooseStrides(batches, request.Margin), "grouped fetch"
		if slices.Max(strides) > 1 {
			method = "grouped pivots"
		}
		request.CommonSubrequest = s.maybeEncodeCommonSubrequest(batches, strides)
		sections, err := runSubrequests(ctx, cluster, s.Sizes, method, request, s.listSubrequests(batches, strides, false))
		for index := 0; index < len(sections) && err == nil; index++ {
			err = s.applySection(batches[index], sections[index])
		}
		if err != nil {
			return nil, err
		}
		open = slices.DeleteFunc(open, func(t target[V]) bool {
			if t.HasAnswer() {
				answers[t.answerIndex] = value.New(s.codec.toKey(t.GetAnswer()))
			}
			return t.HasAnswer()
		})
	}
	return answers, nil
}

// listTargets returns the targets in the order of their groups and ranks.
func (s *percentileSearch[V]) listTargets() []target[V] {
	targets := make([]target[V], 0, len(s.Groups)*len(s.Percentiles))
	for groupIndex, group := range s.Groups {
		start := len(targets)
		for index := 0; index < len(s.Percentiles) && group.Count > 0; index++ {
			targets = append(targets, target[V]{
				Target: narrowing.NewTarget[V](s.Percentiles[index].GetRank(group.Count), group.Count),
				group:  groupIndex, answerIndex: groupIndex*len(s.Percentiles) + index, guessCount: group.Count,
			})
		}
		slices.SortFunc(targets[start:], func(a, b target[V]) int { return cmp.Compare(a.GetRank(), b.GetRank()) })
	}
	return targets
}

// batchTargets returns the runs of targets that share a subrequest, because they have the same group and guess.
func batchTargets[V cmp.Ordered](targets []target[V]) (batches [][]target[V]) {
	start := 0
	for end := 1; end <= len(targets); end++ {
		if end == len(targets) || targets[end].group != targets[start].group || targets[end].guess != targets[start].guess {
			batches, start = append(batches, targets[start:end]), end
		}
	}
	return batches
}

func (s *percentileSearch[V]) applySection(batch []target[V], section []byte) error {
	reader := wire.NewReader(section)
	var counts bracketCounts
	if section != nil || !batch[0].guess.HasHigh { // Otherwise all values are above the guess.
		counts.addEncoded(reader, new(Histogram))
	}
	for index := range batch {
		t := &batch[index]
		t.applyCounts(counts)
		// The verifier has written an outcome only for the ranks that lie inside the guess.
		if _, isInside := counts.findInsideRank(t.GetRank()); !isInside {
			continue
		}
		if outcome := readBracketOutcome(reader, s.codec); outcome.isAnswer {
			t.SetAnswer(outcome.guess.Low)
		} else {
			t.guess, t.guessCount = outcome.guess, outcome.guessCount
		}
	}
	return reader.Finish()
}
