package rank

import (
	"math"

	"github.com/shardstat/shardstat/internal/base/logbucket"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/narrowing"
)

// target is the search for one percentile.
type target struct {
	narrowing.Target[value.Key]
	// guess is the part of the bracket that the next round asks about, and guessCount estimates the number of values in it.
	guess      Bracket
	guessCount uint64
	isDouble   bool
}

// getRemaining returns the values that can still be the answer, in the form that a request has.
func (t *target) getRemaining() Bracket {
	bracket := t.GetBracket()
	return Bracket{Low: value.Value{Key: bracket.Low, Valid: bracket.HasLow}, High: value.Value{Key: bracket.High, Valid: bracket.HasHigh}}
}

// applyPosition applies the exact position of pivot, unless pivot is NULL and so stands for a missing bound.
func (t *target) applyPosition(pivot value.Value, position Position) {
	if pivot.Valid {
		t.ApplyPivot(pivot.Key, position.Below, position.Equal)
	}
}

// guessMargin is the half-width of a guess, in standard deviations. A miss costs a round.
const guessMargin = 3.5

// readSection applies the section that answers request, and sets the answer or the next guess.
func (t *target) readSection(request BracketRequest, section Section) {
	t.applyPosition(request.Bracket.Low, section.Low)
	t.applyPosition(request.Bracket.High, section.High)
	start := section.Low.Below + section.Low.Equal
	isInside := !t.HasAnswer() && t.GetRank() > start && t.GetRank() <= section.High.Below
	if isInside && request.BucketWidth > 0 {
		t.narrowToBucket(request, section.Buckets, start)
	}
	if t.guess, t.guessCount = t.getRemaining(), t.CountCandidates(); !isInside || t.HasAnswer() {
		return
	}
	totalWeight := uint64(0)
	for _, sample := range section.Samples {
		totalWeight += sample.Weight
	}
	if section.Variance == 0 && !section.HasHistogram && totalWeight == section.High.Below-start {
		t.SetAnswer(findAtRank(section.Samples, t.GetRank()-start))
		return
	}
	if totalWeight > 0 {
		scale := float64(section.High.Below-start) / float64(totalWeight)
		nearest := t.chooseGuess(section.Samples, float64(totalWeight), float64(t.GetRank()-start)/scale, guessMargin*math.Sqrt(section.Variance))
		if section.HasHistogram {
			t.widenGuess(logbucket.Grid{IsDouble: t.isDouble, Shift: section.BucketShift}, section.Samples, scale)
		}
		// A round without buckets excludes values only if a bound of the guess differs from the bracket, so one bound is moved to a sample.
		// This guarantees that the search ends.
		if t.guess == t.getRemaining() && nearest.Valid && request.BucketWidth == 0 {
			t.guess.Low = nearest
		}
	}
}

// widenGuess moves the bounds of the guess to the ends of their buckets, since a histogram does not tell where in a bucket the values lie.
// The bounds stay within those buckets, so that no task has to read the values of a neighbor. scale converts weights into counts.
func (t *target) widenGuess(grid logbucket.Grid, samples []Sample, scale float64) {
	remaining := t.getRemaining()
	widened, covered := remaining, logbucket.Bounds{Min: math.MinInt64, Max: math.MaxInt64}
	if t.guess.Low != remaining.Low {
		if covered.Min = grid.GetBounds(grid.GetBucket(t.guess.Low.Key.Int())).Min; t.GetBracket().Contains(value.NewIntKey(covered.Min)) {
			widened.Low = value.NewInt(covered.Min)
		}
	}
	if t.guess.High != remaining.High {
		if covered.Max = grid.GetBounds(grid.GetBucket(t.guess.High.Key.Int())).Max; t.GetBracket().Contains(value.NewIntKey(covered.Max)) {
			widened.High = value.NewInt(covered.Max)
		}
	}
	weight := uint64(0)
	for _, sample := range samples {
		if number := sample.Key.Int(); number >= covered.Min && number <= covered.Max {
			weight += sample.Weight
		}
	}
	t.guess, t.guessCount = widened, min(uint64(scale*float64(weight)), t.CountCandidates())
}

// narrowToBucket moves the bracket to the bucket that has the rank. countBelow values precede the first bucket.
func (t *target) narrowToBucket(request BracketRequest, counts []uint64, countBelow uint64) {
	first, last := request.Bracket.GetNumberBounds()
	for index, count := range counts {
		if t.GetRank() > countBelow+count {
			first, countBelow = first+int64(request.BucketWidth), countBelow+count
			continue
		}
		if index > 0 {
			t.ApplyCountAtMost(value.NewIntKey(first-1), countBelow)
		}
		if index < len(counts)-1 {
			last = first + int64(request.BucketWidth-1)
			t.ApplyCountBelow(value.NewIntKey(last+1), countBelow+count)
		}
		if first == last {
			t.SetAnswer(value.NewIntKey(first))
		}
		return
	}
}

func findAtRank(values []Sample, rank uint64) value.Key {
	for _, sample := range values {
		if rank <= sample.Weight {
			return sample.Key
		}
		rank -= sample.Weight
	}
	panic("rank exceeds the weight of the values")
}

// chooseGuess brackets the samples within margin of center. It returns the sample inside the bracket that is nearest to center, or NULL.
func (t *target) chooseGuess(samples []Sample, totalWeight, center, margin float64) (nearest value.Value) {
	var position, lowEnd, highStart float64
	highStart = math.Inf(1)
	for _, sample := range samples {
		start, pivot := position, value.New(sample.Key)
		position += float64(sample.Weight)
		if !t.GetBracket().Contains(sample.Key) {
			continue
		}
		if start < center || !nearest.Valid {
			nearest = pivot
		}
		if start <= max(center-margin, 0) && position >= min(center+margin, totalWeight) {
			// One value covers all the likely ranks, so the next round asks only for the position of that value.
			t.guess, t.guessCount = Bracket{Low: pivot, High: pivot}, 0
			return pivot
		}
		if start <= center-margin {
			t.guess.Low, lowEnd = pivot, position
		} else if position >= center+margin {
			t.guess.High, highStart = pivot, start
			break
		}
	}
	t.guessCount = min(t.guessCount, uint64(max(min(highStart, position)-lowEnd, 0)+margin))
	return nearest
}

// findMidpoint returns the integer key that halves the bracket.
func (t *target) findMidpoint() value.Key {
	first, last := t.getRemaining().GetNumberBounds()
	return value.NewIntKey(first + int64(uint64(last-first)/2))
}
