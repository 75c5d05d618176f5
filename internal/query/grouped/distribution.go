package grouped

import (
	"context"
	"math"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/narrowing"
)

// This file serves a source of numbers that stores histograms and the counts of values, and so has no rows to offer as a Part.

// IsForNumberPercentiles reports whether the request belongs to a search for the percentiles of physical int64s.
func (r *Request) IsForNumberPercentiles() bool { return r.Kind == kindNumberBracket }

// BracketQuestion asks for the Distribution of a group around a bracket.
type BracketQuestion struct {
	Group aggregate.GroupKey
	narrowing.Bracket[int64]
	// Stride is 1 if the search expects all values inside the bracket. A histogram then costs it a round.
	Stride uint64
}

// Distribution describes the values of one group around a bracket.
type Distribution struct {
	// The counts are exact. If both bounds are the same value, only AtLow counts it.
	Below, AtLow, Inside, AtHigh uint64
	// Either Runs has the values inside the bracket, each run in ascending order, or Histogram estimates them. A histogram requires
	// that a whole bucket of its grid lies between those of the bounds, so that a guess of one bucket is narrower than the bracket.
	Runs      [][]NumberCount
	Histogram Histogram
}

// ListBracketQuestions decodes the subrequests of a request that IsForNumberPercentiles.
func (o *Operator) ListBracketQuestions() ([]BracketQuestion, error) {
	subrequests, err := new(subrequestList).decodeSubrequests(o.Subrequests)
	questions := make([]BracketQuestion, len(subrequests))
	var decoded bracketSubrequest[int64]
	for index := 0; index < len(subrequests) && err == nil; index++ {
		body := wire.NewReader(subrequests[index].body)
		decoded.read(body, new(numberCodec))
		questions[index], err = BracketQuestion{subrequests[index].group, decoded.Bracket, decoded.stride}, body.Finish()
	}
	return questions, err
}

// ReportDistributions returns the report of a part for JoinParts. describe returns the answer to the question at an index.
func (o *Operator) ReportDistributions(ctx context.Context, questions []BracketQuestion, seed uint64, describe func(index int) *Distribution) ([]byte, error) {
	report := &new(workspace).resetWriters(1, false)[0]
	var section wire.Writer
	var samples []int64
	for index, question := range questions {
		described := describe(index)
		counts, histogram := bracketCounts{described.Below, described.AtLow, described.Inside, described.AtHigh}, &described.Histogram
		if counts == (bracketCounts{}) {
			continue
		}
		sampler := Sampler{question.Stride, o.Seed ^ seed + uint64(o.FirstIndex+index)}
		section.Buffer, samples = section.Buffer[:0], sampler.appendNumbers(samples[:0], described.Runs...)
		if o.IsPilot { // Its verifier compares the samples of the tasks, and never takes one for an answer.
			samples, histogram = sampler.appendNumbers(samples, histogram.Buckets), nil
			for position := 0; position < len(samples) && len(described.Runs) == 0; position++ {
				bounds := described.Histogram.Grid.GetBounds(samples[position])
				samples[position] = bounds.Min + (bounds.Max-bounds.Min)/2
			}
		}
		counts.write(&section, histogram)
		section.PutInts(samples, question.Low)
		report.putSection(o.FirstIndex+index, section.Buffer)
		if err := maybeYield(ctx, index, len(section.Buffer)); err != nil {
			return nil, err
		}
	}
	return report.Buffer, nil
}

// appendNumbers appends the sample of the concatenation of runs.
func (s Sampler) appendNumbers(sample []int64, runs ...[]NumberCount) []int64 {
	valueCount := uint64(0)
	for _, run := range runs {
		valueCount += sumNumberCounts(run)
	}
	var remaining []NumberCount
	skippedCount := uint64(0)
	for index := range s.ScanIndexes(int(valueCount)) {
		for len(remaining) == 0 || skippedCount+remaining[0].Count <= uint64(index) {
			if len(remaining) == 0 {
				remaining, runs = runs[0], runs[1:]
			} else {
				skippedCount, remaining = skippedCount+remaining[0].Count, remaining[1:]
			}
		}
		sample = append(sample, remaining[0].Number)
	}
	return sample
}

const (
	// Fewer than minHistogramSamples describe their values worse than the histogram of the other values does.
	minHistogramSamples = 16
	// A rank within this share of the end of its bucket may be in the next one, because a histogram is an estimate.
	bucketMarginShare = 0.05
)

// histogramGuesser narrows a bracket to whole buckets, which are the unit in which day files read values.
type histogramGuesser struct {
	*Histogram
	bracket narrowing.Bracket[int64]
	// scale converts a rank among the values inside bracket into one in the histogram.
	scale float64
	// deviation is the standard deviation of a rank, divided by that of whether a random value lies below it.
	deviation float64
}

// newHistogramGuesser adds samples to histogram. Together they describe the valueCount values inside bracket.
func newHistogramGuesser(histogram *Histogram, samples []int64, bracket narrowing.Bracket[int64], valueCount uint64) histogramGuesser {
	g, sampledCount := histogramGuesser{Histogram: histogram, bracket: bracket}, valueCount-min(histogram.countValues(), valueCount)
	if len(samples) >= minHistogramSamples {
		histogram.addSamples(samples, sampledCount)
		g.deviation = float64(sampledCount) / math.Sqrt(float64(len(samples)))
	}
	g.scale = float64(histogram.countValues()) / float64(max(valueCount, 1))
	return g
}

// computeOutcome always moves a bound of the bracket. margin is Request.Margin.
func (g *histogramGuesser) computeOutcome(rank uint64, margin float64) bracketOutcome[int64] {
	center := float64(rank) * g.scale
	fraction, nearest := min(center/float64(g.countValues()), 1), g.findBucket(center)
	distance := margin*g.deviation*math.Sqrt(fraction*(1-fraction)) + bucketMarginShare*float64(g.Buckets[nearest].Count)
	if outcome := g.coverBuckets(g.findBucket(center-distance), g.findBucket(center+distance)); outcome.guess != g.bracket {
		return outcome
	}
	return g.coverBuckets(nearest, nearest)
}

func (g *histogramGuesser) coverBuckets(first, last int) bracketOutcome[int64] {
	guess := g.bracket
	if low := g.Grid.GetBounds(g.Buckets[first].Number).Min; g.bracket.Contains(low) {
		guess.Low, guess.HasLow = low, true
	}
	if high := g.Grid.GetBounds(g.Buckets[last].Number).Max; g.bracket.Contains(high) {
		guess.High, guess.HasHigh = high, true
	}
	return bracketOutcome[int64]{guess: guess, guessCount: uint64(float64(sumNumberCounts(g.Buckets[first:last+1])) / g.scale)}
}
