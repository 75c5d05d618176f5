package aggregatescan

import (
	"math"
	"math/big"

	"github.com/cockroachdb/apd/v3"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

// binarySumBits holds any sum of a segment's products of two doubles without rounding. They lie between 2^-2148 and 2^2048.
const binarySumBits = 2148 + 2048 + 64

// binarySums adds exact products of doubles and integers in binary, because their decimal expansions take microseconds per row.
type binarySums struct {
	// sums has nil for a group without terms.
	sums []*binarySum
	// These are scratch space.
	factors [2]big.Float
	term    big.Float
	spare   *big.Float
}

type binarySum struct {
	total *big.Float
	// scale is the largest number of decimal places of a term.
	scale int
}

func newBinarySums(groupLimit int) *binarySums {
	s := &binarySums{sums: make([]*binarySum, groupLimit), spare: new(big.Float).SetPrec(binarySumBits)}
	s.term.SetPrec(binarySumBits)
	return s
}

// maybeSetFactor sets one factor of the next product to a physical int64. It returns false for NaN and infinities.
func (s *binarySums) maybeSetFactor(index int, number int64, isDouble bool) bool {
	switch double := value.DecodeDouble(number); {
	case !isDouble:
		s.factors[index].SetInt64(number)
	case math.IsNaN(double) || math.IsInf(double, 0):
		return false
	default:
		s.factors[index].SetFloat64(double)
	}
	return true
}

func (s *binarySums) addProduct(group uint32) {
	if s.sums[group] == nil {
		s.sums[group] = &binarySum{total: new(big.Float).SetPrec(binarySumBits)}
	}
	sum, left, right := s.sums[group], &s.factors[0], &s.factors[1]
	countPlaces := func(factor *big.Float) int { return max(0, int(factor.MinPrec())-factor.MantExp(nil)) }
	sum.scale = max(sum.scale, countPlaces(left)+countPlaces(right))
	s.spare.Add(sum.total, s.term.Mul(left, right)) // Adding in place would allocate.
	sum.total, s.spare = s.spare, sum.total
}

func (s *binarySums) addToState(group int, state *aggregate.State) {
	if sum := s.sums[group]; sum != nil {
		total, _, _ := apd.NewFromString(sum.total.Text('f', sum.scale)) // The text is a finite number.
		state.AddMultiple(total, 1)
	}
}
