package rank

import (
	"math"

	"github.com/shardstat/shardstat/internal/model/value"
)

// target is the search for one rank. While answer is NULL, the value lies inside
// bracket, and countAtLow < rank <= countBelowHigh. Only exact counts move the bracket.
type target struct {
	// rank counts from 1.
	rank    uint64
	answer  value.Value
	bracket Bracket
	// countAtLow counts the values up to bracket.Low, and countBelowHigh those below bracket.High.
	countAtLow, countBelowHigh uint64
	// guess is the bracket to probe next, and guessCount the values expected in it.
	guess      Bracket
	guessCount uint64
}

// narrow applies the exact position of pivot.
func (t *target) narrow(pivot value.Value, position Position) {
	switch countAtPivot := position.Below + position.Equal; {
	case !pivot.Valid:
	case t.rank <= position.Below:
		if value.Compare(pivot, t.bracket.High) < 0 {
			t.bracket.High, t.countBelowHigh = pivot, position.Below
		}
	case t.rank <= countAtPivot:
		t.answer = pivot
	case !t.bracket.Low.Valid || pivot.Key > t.bracket.Low.Key:
		t.bracket.Low, t.countAtLow = pivot, countAtPivot
	}
}

// guessMargin is the half-width of a guess, in standard deviations. A miss costs a round.
const guessMargin = 3.5

// readSection applies a report on the bracket probed, and sets the answer or the next guess.
func (t *target) readSection(probe Probe, section Section) {
	t.narrow(probe.Bracket.Low, section.Low)
	t.narrow(probe.Bracket.High, section.High)
	start := section.Low.Below + section.Low.Equal
	isInside := !t.answer.Valid && t.rank > start && t.rank <= section.High.Below
	if isInside && probe.BucketWidth > 0 {
		t.narrowToBucket(probe, section.Buckets, start)
	}
	if t.guess, t.guessCount = t.bracket, t.countBelowHigh-t.countAtLow; !isInside || t.answer.Valid {
		return
	}
	totalWeight := uint64(0)
	for _, sample := range section.Samples {
		totalWeight += sample.Weight
	}
	if section.Variance == 0 && totalWeight == section.High.Below-start {
		t.answer = findAtRank(section.Samples, t.rank-start)
		return
	}
	if totalWeight > 0 {
		scale := float64(section.High.Below-start) / float64(totalWeight)
		nearest := t.chooseGuess(section.Samples, float64(totalWeight), float64(t.rank-start)/scale, guessMargin*math.Sqrt(section.Variance))
		// Without buckets, only a bound that moves lets every round exclude a value.
		if t.guess == t.bracket && nearest.Valid && probe.BucketWidth == 0 {
			t.guess.Low = nearest
		}
	}
}

// narrowToBucket moves the bracket to the bucket that has the rank. countBelow values precede the first bucket.
func (t *target) narrowToBucket(probe Probe, counts []uint64, countBelow uint64) {
	first, last := probe.Bracket.GetNumberBounds()
	for index, count := range counts {
		if t.rank > countBelow+count {
			first, countBelow = first+int64(probe.BucketWidth), countBelow+count
			continue
		}
		if index > 0 {
			t.bracket.Low, t.countAtLow = value.NewInt(first-1), countBelow
		}
		if index < len(counts)-1 {
			last = first + int64(probe.BucketWidth-1)
			t.bracket.High, t.countBelowHigh = value.NewInt(last+1), countBelow+count
		}
		if first == last {
			t.answer = value.NewInt(first)
		}
		return
	}
}

func findAtRank(values []Sample, rank uint64) value.Value {
	for _, sample := range values {
		if rank <= sample.Weight {
			return value.New(sample.Key)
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
		if t.bracket.Low.Valid && sample.Key <= t.bracket.Low.Key || value.Compare(pivot, t.bracket.High) >= 0 {
			continue
		}
		if start < center || !nearest.Valid {
			nearest = pivot
		}
		if start <= max(center-margin, 0) && position >= min(center+margin, totalWeight) {
			// One value has all the likely ranks, so its position alone is asked for.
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
	first, last := t.bracket.GetNumberBounds()
	return value.NewIntKey(first + int64(uint64(last-first)/2))
}
