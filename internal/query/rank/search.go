package rank

import (
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/narrowing"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// Cluster runs the rounds of a search.
type Cluster interface {
	// RunRound returns reports that together cover every task exactly once.
	RunRound(ctx context.Context, round Round) ([][]byte, error)
}

// Round is a request, with its description for the user.
type Round struct {
	Request Request
	Method  string
	// CandidateCount is the number of values that may still be an answer.
	CandidateCount uint64
}

// Query describes a search. Only Percentiles and IsText affect the answer.
type Query struct {
	Percentiles []plan.Aggregate
	IsText      bool
	// TaskCount is the number of tasks, at least 1.
	TaskCount int
	// RecordCount is the number of records before the filter.
	RecordCount uint64
	// RunCount estimates the number of runs in all sources.
	RunCount int
	Seed     uint64
	// KeyBytes estimates the size of a value.
	KeyBytes float64
	// Bisection selects the baseline with one pivot a round, which takes up to 65
	// rounds and does not apply to text; see journal/percentiles.md.
	Bisection bool
	// sampleCount overrides the default in tests.
	sampleCount int
}

const (
	// defaultSampleCount is the size of a round's sample over all tasks, if there are few tasks.
	defaultSampleCount = 1024
	minSamplesPerTask  = 32
	// The error of a sample grows with the square root of the number of runs.
	samplesPerRunRoot = 256
	// maxSampleBytes reduces the sample of very long texts, down to minSampleCount or one value per task.
	maxSampleBytes = 4 << 20
	minSampleCount = 64
	// The first sample is refined, up to maxTailRefinement times, until it has values beyond every percentile.
	// Otherwise the second round has no bound to divide. It normally reaches to a share of sampledTailShare from either end.
	maxTailRefinement = 8
	sampledTailShare  = 0.008
	minRefinedTasks   = 256
)

// Search returns the value of each percentile, or NULLs if there is no value.
func Search(ctx context.Context, cluster Cluster, query Query) ([]value.Value, error) {
	s := &search{Query: query, cluster: cluster}
	if s.sampleCount == 0 {
		s.sampleCount = max(defaultSampleCount, minSamplesPerTask*s.TaskCount, int(samplesPerRunRoot*math.Sqrt(float64(s.RunCount))))
		s.sampleCount = min(s.sampleCount, max(int(maxSampleBytes/max(s.KeyBytes, 1)), minSampleCount, s.TaskCount))
	}
	s.Bisection = s.Bisection && !s.IsText
	targets, err := s.start(ctx)
	for roundIndex := 1; err == nil; roundIndex++ {
		open := slices.DeleteFunc(slices.Clone(targets), func(t *target) bool { return t.HasAnswer() })
		if len(open) == 0 {
			break
		}
		err = s.narrowTargets(ctx, open, roundIndex)
	}
	answers := make([]value.Value, len(query.Percentiles))
	for index, target := range targets {
		if target.HasAnswer() {
			answers[index] = value.New(target.GetAnswer())
		}
	}
	return answers, err
}

type search struct {
	Query
	cluster Cluster
	// valueCount is set by the first round.
	valueCount uint64
}

func (s *search) runRound(ctx context.Context, round Round, roundIndex int) (report, error) {
	round.Request.Seed = s.Seed + uint64(roundIndex)
	// An aggregator's downsampling then adds at most half as much variance as its tasks' strides.
	round.Request.MergeLimit = max(s.sampleCount/128, 8*minSamplesPerTask, 4*s.sampleCount/s.TaskCount)
	if roundIndex == 0 {
		round.Request.MergeLimit *= s.chooseTailRefinement()
	}
	reports, err := s.cluster.RunRound(ctx, round)
	if err != nil {
		return report{}, err
	}
	return (&Operator{Request: round.Request, IsText: s.IsText}).merge(reports)
}

// chooseTailRefinement returns the factor by which the first sample grows. With few tasks, another round costs less.
func (s *search) chooseTailRefinement() int {
	factor := 1
	for _, percentile := range s.Percentiles {
		share := float64(percentile.Fraction.Numerator) / float64(percentile.Fraction.Denominator)
		factor = max(factor, int(min(math.Round(sampledTailShare/min(share, 1-share)), maxTailRefinement)))
	}
	if s.IsText || s.TaskCount < minRefinedTasks {
		return 1
	}
	return factor
}

// start counts and samples all values. It returns no target if there is no value.
func (s *search) start(ctx context.Context) ([]*target, error) {
	round := Round{Method: "sample", Request: Request{SampleSize: max(s.sampleCount/s.TaskCount, 1) * s.chooseTailRefinement()}}
	if s.Bisection {
		round.Request.SampleSize = 1
	}
	result, err := s.runRound(ctx, round, 0)
	if err != nil || result.sections[0].High.Below == 0 {
		return nil, err
	}
	whole := result.sections[0]
	s.valueCount = whole.High.Below
	targets := make([]*target, len(s.Percentiles))
	for index, percentile := range s.Percentiles {
		targets[index] = &target{Target: narrowing.NewTarget[value.Key](percentile.GetRank(s.valueCount), s.valueCount)}
		targets[index].isDouble = percentile.Column.Type == value.Double
		targets[index].readSection(BracketRequest{}, whole)
	}
	return targets, nil
}

// narrowTargets runs one round that all open targets share.
func (s *search) narrowTargets(ctx context.Context, targets []*target, roundIndex int) error {
	round := Round{Method: "fetch"}
	request := &round.Request
	for _, target := range targets {
		round.CandidateCount += target.CountCandidates()
		if s.Bisection {
			round.Method, request.Pivots = "bisection", append(request.Pivots, target.findMidpoint())
			continue
		}
		chosen := s.chooseBracketRequest(target, roundIndex, s.chooseBracketSampleCount(len(targets)))
		if request.Brackets = append(request.Brackets, chosen); chosen.BucketWidth > 0 {
			round.Method = "buckets"
		} else if chosen.Stride > 1 {
			round.Method = "pivots"
		}
	}
	slices.Sort(request.Pivots)
	request.Pivots = slices.Compact(request.Pivots)

	result, err := s.runRound(ctx, round, roundIndex)
	if err != nil {
		return err
	}
	for index, target := range targets {
		for pivotIndex, position := range result.pivots {
			target.ApplyPivot(request.Pivots[pivotIndex], position.Below, position.Equal)
		}
		if !s.Bisection {
			target.readSection(request.Brackets[index], result.sections[index])
		}
	}
	return nil
}
