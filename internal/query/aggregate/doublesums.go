package aggregate

import (
	"github.com/shardstat/shardstat/internal/model/value"
)

// DoubleSums is the exact Sum of doubles for each group of one segment. The doubles of a column usually lie within a
// window of exponents, in which a sum is a single fixed-point integer. That is several times faster than State.AddDouble.
type DoubleSums struct {
	// firstExponent is the biased exponent at which the window starts, or 0 before the first term.
	firstExponent int64
	windows       []value.Int128
	// outliers is nil until a term is outside the window.
	outliers []State
}

// windowExponents leaves a signed 128-bit sum room for 2^26 terms, which is more than a segment has.
const windowExponents = 48

// NewDoubleSums returns groupCount sums of no terms.
func NewDoubleSums(groupCount int) *DoubleSums {
	return &DoubleSums{windows: make([]value.Int128, groupCount)}
}

// AddNumbers adds the double that numbers[i] encodes to groups[i].
func (s *DoubleSums) AddNumbers(groups []uint32, numbers []int64) {
	for ; s.firstExponent == 0 && len(groups) > 0; groups, numbers = groups[1:], numbers[1:] {
		if numbers[0] != 0 {
			s.chooseWindow(max(numbers[0], -numbers[0]) >> mantissaBits)
			break
		}
	}
	windows, firstExponent := s.windows, s.firstExponent
	for index, number := range numbers[:len(groups)] {
		sign := number >> 63
		magnitude := number ^ sign - sign
		shift := uint64(magnitude>>mantissaBits - firstExponent)
		if shift >= windowExponents {
			s.addOutlier(groups[index], number)
			continue
		}
		mantissa := (magnitude&(1<<mantissaBits-1) | 1<<mantissaBits) ^ sign - sign
		sum := &windows[groups[index]]
		*sum = sum.Add(value.Int128{High: mantissa >> 1 >> ((63 - shift) & 63), Low: uint64(mantissa) << (shift & 63)})
	}
}

// chooseWindow centers the window near exponent. Its halves start at limbs, and it excludes subnormal and non-finite doubles.
func (s *DoubleSums) chooseWindow(exponent int64) {
	const maxFirstLimb = limbCount - 1 - 64/limbBits
	s.firstExponent = 1 + limbBits*min(max((exponent-1)/limbBits-1, 0), maxFirstLimb)
}

func (s *DoubleSums) addOutlier(group uint32, number int64) {
	if number == 0 {
		return
	}
	if s.outliers == nil {
		s.outliers = make([]State, len(s.windows))
	}
	s.outliers[group].AddDouble(value.DecodeDouble(number))
}

// AddToState adds the sum of a group that has at least one term.
func (s *DoubleSums) AddToState(group int, state *State) {
	sum, window, firstLimb := state.getDoubles(), s.windows[group], int(s.firstExponent-1)/limbBits
	if window != (value.Int128{}) {
		// Most sums of small groups fit one limb, whose terms may have 53+limbBits bits.
		if window.High>>4 == window.High>>63 {
			sum.addToLimb(firstLimb, window)
		} else {
			sum.addToLimb(firstLimb, value.Int128{Low: window.Low})
			sum.addToLimb(firstLimb+64/limbBits, value.NewInt128(window.High))
		}
	}
	if s.outliers != nil && s.outliers[group].doubles != nil {
		sum.merge(s.outliers[group].doubles)
	}
}
