package aggregate

import (
	"math"
	"math/big"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	mantissaBits = 52
	// minExponent is the binary exponent of the smallest positive double.
	minExponent = -1074
	// limbBits is the distance between limbs. A term has at most 53+limbBits bits,
	// so a limb absorbs 2^58 terms without a carry.
	limbBits  = 16
	limbCount = 2048 / limbBits
)

// The non-finite terms that a doubleSum has seen.
const (
	hasPositiveInfinity = 1 << iota
	hasNegativeInfinity
	hasNaN = hasPositiveInfinity | hasNegativeInfinity
)

// doubleSum is the exact sum of doubles as a fixed-point number, so it does not
// depend on the order of its terms. It is rounded once, when it is read.
type doubleSum struct {
	// limbs[index] has the weight 2^(minExponent + limbBits*(firstLimb+index)).
	// Only the range of limbs that terms have touched is allocated.
	limbs     []value.Int128
	firstLimb int
	nonFinite uint64
}

func (s *doubleSum) add(number float64) {
	switch {
	case number == 0:
	case math.IsNaN(number):
		s.nonFinite |= hasNaN
	case math.IsInf(number, 1):
		s.nonFinite |= hasPositiveInfinity
	case math.IsInf(number, -1):
		s.nonFinite |= hasNegativeInfinity
	default:
		bits := math.Float64bits(math.Abs(number))
		mantissa, position := int64(bits&(1<<mantissaBits-1)), int(bits>>mantissaBits)
		if position > 0 { // A normal number has an implicit leading bit.
			mantissa, position = mantissa|1<<mantissaBits, position-1
		}
		if number < 0 {
			mantissa = -mantissa
		}
		shift := position % limbBits
		s.addToLimb(position/limbBits, value.Int128{High: mantissa >> (64 - shift), Low: uint64(mantissa) << shift})
	}
}

func (s *doubleSum) addToLimb(limb int, term value.Int128) {
	if len(s.limbs) == 0 {
		s.firstLimb = limb
	}
	if limb < s.firstLimb {
		s.limbs, s.firstLimb = append(make([]value.Int128, s.firstLimb-limb), s.limbs...), limb
	}
	index := limb - s.firstLimb
	for index >= len(s.limbs) {
		s.limbs = append(s.limbs, value.Int128{})
	}
	s.limbs[index] = s.limbs[index].Add(term)
}

func (s *doubleSum) merge(other *doubleSum) {
	s.nonFinite |= other.nonFinite
	for index, limb := range other.limbs {
		s.addToLimb(other.firstLimb+index, limb)
	}
}

// round returns the double nearest to the sum.
func (s *doubleSum) round() (float64, error) {
	switch s.nonFinite {
	case hasNaN:
		return math.NaN(), nil
	case hasPositiveInfinity:
		return math.Inf(1), nil
	case hasNegativeInfinity:
		return math.Inf(-1), nil
	}
	total := new(big.Int)
	for index, limb := range s.limbs {
		term := limb.ToBigInt()
		total.Add(total, term.Lsh(term, uint(index*limbBits)))
	}
	exact := new(big.Float).SetInt(total)
	rounded, _ := exact.SetMantExp(exact, minExponent+s.firstLimb*limbBits).Float64()
	if math.IsInf(rounded, 0) {
		return 0, errcode.New(errcode.InvalidInput, "sum %.6g is out of range for double precision", exact)
	}
	return rounded, nil
}

func (s *doubleSum) encode(writer *wire.Writer) {
	writer.PutUint(s.nonFinite)
	writer.PutCount(s.firstLimb)
	writer.PutCount(len(s.limbs))
	for _, limb := range s.limbs {
		putInt128(writer, limb)
	}
}

func (s *doubleSum) mergeEncoded(reader *wire.Reader) {
	s.nonFinite |= reader.ReadUint() & hasNaN
	firstLimb, count := reader.ReadUint(), reader.ReadCount()
	if firstLimb >= limbCount || int(firstLimb)+count > limbCount {
		reader.Fail()
		return
	}
	for index := range count {
		s.addToLimb(int(firstLimb)+index, readInt128(reader))
	}
}
