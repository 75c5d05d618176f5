package aggregate

import (
	"github.com/cockroachdb/apd/v3"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
)

// AddNumeric adds count times the numeric that key encodes to a Sum.
func (s *State) AddNumeric(key value.Key, count uint64) {
	var number apd.Decimal
	key.ReadNumeric(&number)
	s.AddMultiple(&number, count)
}

// AddMultiple adds count times number to a Sum.
func (s *State) AddMultiple(number *apd.Decimal, count uint64) {
	product := apd.Decimal{Form: number.Form, Negative: number.Negative, Exponent: number.Exponent}
	product.Coeff.Mul(&number.Coeff, new(apd.BigInt).SetUint64(count))
	s.addDecimal(&product)
}

// addDecimal is exact, and keeps the larger scale. Without traps, opposite infinities add up to NaN instead of failing.
func (s *State) addDecimal(number *apd.Decimal) {
	if s.numeric == nil {
		s.numeric, s.isValid = new(apd.Decimal), true
	}
	context := apd.Context{MaxExponent: apd.MaxExponent, MinExponent: apd.MinExponent}
	_, _ = context.Add(s.numeric, s.numeric, number)
}

func (s *State) mergeEncodedNumeric(reader *wire.Reader) {
	number, _, err := apd.NewFromString(string(reader.ReadBytes()))
	if err != nil {
		reader.Fail()
		return
	}
	s.addDecimal(number)
}
