package rank

import (
	"math"
	"math/bits"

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
func (t *target) readSection(probed Bracket, section section) {
	t.narrow(probed.Low, section.low)
	t.narrow(probed.High, section.high)
	t.guess, t.guessCount = t.bracket, t.countBelowHigh-t.countAtLow
	start := section.low.Below + section.low.Equal
	if t.answer.Valid || t.rank <= start || t.rank > section.high.Below {
		return
	}
	totalWeight := uint64(0)
	for _, sample := range section.samples {
		totalWeight += sample.Weight
	}
	if section.variance == 0 && totalWeight == section.high.Below-start {
		t.answer = findAtRank(section.samples, t.rank-start)
		return
	}
	if totalWeight > 0 {
		scale := float64(section.high.Below-start) / float64(totalWeight)
		t.chooseGuess(section.samples, float64(t.rank-start)/scale, guessMargin*math.Sqrt(section.variance))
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

// chooseGuess brackets the samples within margin of center. It moves at least one
// bound if a sample lies inside the bracket, so that every round excludes a value.
func (t *target) chooseGuess(samples []Sample, center, margin float64) {
	var position, lowEnd, highStart float64
	var nearest value.Value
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
		if start <= center-margin {
			t.guess.Low, lowEnd = pivot, position
		} else if position >= center+margin {
			t.guess.High, highStart = pivot, start
			break
		}
	}
	if t.guess == t.bracket && nearest.Valid {
		t.guess.Low = nearest
	}
	t.guessCount = min(t.guessCount, uint64(max(min(highStart, position)-lowEnd, 0)+margin))
}

// listEvenPivots returns up to count integer keys that divide the bracket evenly,
// or all its keys if there are no more.
func (t *target) listEvenPivots(count uint64) []value.Key {
	first, last := int64(math.MinInt64), int64(math.MaxInt64)
	if t.bracket.Low.Valid {
		first = t.bracket.Low.Key.Int() + 1
	}
	if t.bracket.High.Valid {
		last = t.bracket.High.Key.Int() - 1
	}
	span := uint64(last - first)
	var pivots []value.Key
	for index := range min(count-1, span) + 1 {
		offset := index
		if span >= count {
			high, low := bits.Mul64(span, index+1)
			offset, _ = bits.Div64(high, low, count+1)
		}
		pivots = append(pivots, value.NewIntKey(first+int64(offset)))
	}
	return pivots
}
