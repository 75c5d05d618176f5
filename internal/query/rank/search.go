package rank

import (
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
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
	// fetchFactor is the multiple of the sample size below which a bracket is fetched whole.
	fetchFactor = 4
	// sampleNarrowing is the factor by which a sample almost always narrows its bracket. If a fetch can follow, buckets save no round.
	sampleNarrowing = 24
	// A probe of numbers has bucketCount buckets, or up to maxUnitBuckets if that gives each integer its own and so ends the search.
	bucketCount    = 512
	maxUnitBuckets = 1024
	// With fewer than minBucketTasks tasks, a round costs less than counting buckets that do not end the search.
	minBucketTasks = 4
	// After sampledRounds rounds, probes of numbers ignore the samples. Buckets alone
	// remove 9 bits of an integer's range a round, so every such search ends within 5 + 7 = 12 rounds.
	sampledRounds = 5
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
		open := slices.DeleteFunc(slices.Clone(targets), func(t *target) bool { return t.answer.Valid })
		if len(open) == 0 {
			break
		}
		err = s.probe(ctx, open, roundIndex)
	}
	answers := make([]value.Value, len(query.Percentiles))
	for index, target := range targets {
		answers[index] = target.answer
	}
	return answers, err
}

type search struct {
	Query
	cluster Cluster
}

func (s *search) runRound(ctx context.Context, round Round, roundIndex int) (report, error) {
	round.Request.Seed = s.Seed + uint64(roundIndex)
	// An aggregator's downsampling then adds at most half as much variance as its tasks' strides.
	round.Request.MergeLimit = max(s.sampleCount/128, 8*minSamplesPerTask, 4*s.sampleCount/s.TaskCount)
	reports, err := s.cluster.RunRound(ctx, round)
	if err != nil {
		return report{}, err
	}
	return (&Operator{Request: round.Request, IsText: s.IsText}).merge(reports)
}

// start counts and samples all values. It returns no target if there is no value.
func (s *search) start(ctx context.Context) ([]*target, error) {
	round := Round{Method: "sample", Request: Request{SampleSize: max(s.sampleCount/s.TaskCount, 1)}}
	if s.Bisection {
		round.Request.SampleSize = 1
	}
	result, err := s.runRound(ctx, round, 0)
	if err != nil || result.sections[0].High.Below == 0 {
		return nil, err
	}
	whole := result.sections[0]
	targets := make([]*target, len(s.Percentiles))
	for index, percentile := range s.Percentiles {
		targets[index] = &target{rank: percentile.GetRank(whole.High.Below), countBelowHigh: whole.High.Below}
		targets[index].readSection(Probe{}, whole)
	}
	return targets, nil
}

// probe runs one round that all open targets share.
func (s *search) probe(ctx context.Context, targets []*target, roundIndex int) error {
	round := Round{Method: "fetch"}
	request := &round.Request
	for _, target := range targets {
		round.CandidateCount += target.countBelowHigh - target.countAtLow
		if s.Bisection {
			round.Method, request.Pivots = "bisection", append(request.Pivots, target.findMidpoint())
			continue
		}
		probe := s.chooseProbe(target, roundIndex)
		if request.Probes = append(request.Probes, probe); probe.BucketWidth > 0 {
			round.Method = "buckets"
		} else if probe.Stride > 1 {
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
			target.narrow(value.New(request.Pivots[pivotIndex]), position)
		}
		if !s.Bisection {
			target.readSection(request.Probes[index], result.sections[index])
		}
	}
	return nil
}

// chooseProbe prefers what ends the search: a bucket for each integer, or all values. Otherwise it
// asks for buckets, which narrow a smooth distribution most, and for a sample, which narrows any distribution.
func (s *search) chooseProbe(t *target, roundIndex int) Probe {
	probe, count := Probe{Bracket: t.guess, Stride: 1}, t.guessCount
	isLate := roundIndex >= sampledRounds && !s.IsText
	if isLate {
		probe.Bracket, count = t.bracket, t.countBelowHigh-t.countAtLow
	}
	if count > fetchFactor*uint64(s.sampleCount) {
		probe.Stride = count / uint64(s.sampleCount)
	}
	if s.IsText || !isLate && (!probe.Bracket.Low.Valid || !probe.Bracket.High.Valid) {
		return probe
	}
	// A guess with no integer between its bounds asks only for their positions.
	switch first, last := probe.Bracket.GetNumberBounds(); {
	case first > last || probe.Bracket.Low.Valid && probe.Bracket.Low == probe.Bracket.High:
	case uint64(last-first) < maxUnitBuckets:
		probe.Stride, probe.BucketWidth = 0, 1
	case s.TaskCount < minBucketTasks && !isLate:
	case probe.Stride > 1 && uint64(last-first) < maxUnitBuckets*maxUnitBuckets:
		// The next round can give each integer of a bucket its own, and both rounds have the fewest buckets at the square root.
		probe.Stride, probe.BucketWidth = 0, uint64(math.Sqrt(float64(last-first)))+1
	case probe.Stride > sampleNarrowing*fetchFactor || isLate && probe.Stride > 1:
		// The sample is now only a safeguard, so it has the least useful size.
		probe.BucketWidth, probe.Stride = uint64(last-first)/bucketCount+1, count/uint64(min(s.sampleCount, max(minSamplesPerTask*s.TaskCount, bucketCount/4)))
	}
	return probe
}
