package aggregate

import (
	"github.com/cockroachdb/apd/v3"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// State is the partial result of one aggregate for one group. The zero State has seen no value.
type State struct {
	count   uint64 // Of Count.
	isValid bool   // Of the other functions: whether there was a non-NULL value.
	sum     value.Int128
	doubles *doubleSum
	numeric *apd.Decimal
	extreme value.Key
}

// AddCount adds count to a Count.
func (s *State) AddCount(count uint64) { s.count += count }

// AddSum adds the sum of at least one integer to a Sum.
func (s *State) AddSum(sum value.Int128) { s.sum, s.isValid = s.sum.Add(sum), true }

// AddDouble adds number to a Sum of doubles.
func (s *State) AddDouble(number float64) { s.getDoubles().add(number) }

// AddExtreme offers key to a Min or a Max.
func (s *State) AddExtreme(function plan.Function, key value.Key) {
	if !s.isValid || (key < s.extreme) == (function == plan.Min) {
		s.extreme, s.isValid = key, true
	}
}

// Add adds one non-NULL value.
func (s *State) Add(aggregate plan.Aggregate, key value.Key) {
	switch {
	case aggregate.Function == plan.Count:
		s.count++
	case aggregate.Function != plan.Sum:
		s.AddExtreme(aggregate.Function, key)
	case aggregate.Column.Type == value.Double:
		s.AddDouble(value.DecodeDouble(key.Int()))
	case aggregate.Column.Type == value.Text:
		s.AddNumeric(key, 1)
	case aggregate.Column.Type == value.WideInteger:
		s.AddSum(key.Int128())
	default:
		s.AddSum(value.NewInt128(key.Int()))
	}
}

// AddRepeated is count calls of Add, in a time that is logarithmic in count.
func (s *State) AddRepeated(aggregate plan.Aggregate, key value.Key, count uint64) {
	if count%2 == 1 {
		s.Add(aggregate, key)
	}
	if count > 1 {
		var half State
		half.AddRepeated(aggregate, key, count/2)
		s.Merge(aggregate.Function, &half)
		s.Merge(aggregate.Function, &half)
	}
}

// Merge adds the values that other has seen.
func (s *State) Merge(function plan.Function, other *State) {
	switch {
	case !other.isValid:
		s.count += other.count
	case function != plan.Sum:
		s.AddExtreme(function, other.extreme)
	case other.doubles != nil:
		s.getDoubles().merge(other.doubles)
	case other.numeric != nil:
		s.addDecimal(other.numeric)
	default:
		s.AddSum(other.sum)
	}
}

// GetResult returns the aggregate's value. It fails only if a sum exceeds the largest double.
func (s *State) GetResult(function plan.Function) (value.Value, error) {
	switch {
	case function == plan.Count:
		return value.NewInt(int64(s.count)), nil
	case !s.isValid:
		return value.Value{}, nil
	case function != plan.Sum:
		return value.New(s.extreme), nil
	case s.doubles != nil:
		sum, err := s.doubles.round()
		return value.NewInt(value.EncodeDouble(sum)), err
	case s.numeric != nil:
		return value.New(value.NewNumericKey(s.numeric)), nil
	}
	return value.New(s.sum.Key()), nil
}

// GetTotal returns a Count or a Sum of integers as a number. A Sum of no values is not valid.
func (s *State) GetTotal(function plan.Function) (total value.Int128, isValid bool) {
	if function == plan.Count {
		return value.Int128{Low: s.count}, true
	}
	return s.sum, s.isValid
}

func (s *State) getDoubles() *doubleSum {
	if s.doubles == nil {
		s.doubles, s.isValid = new(doubleSum), true
	}
	return s.doubles
}

// Encode appends the state of aggregate.
func (s *State) Encode(writer *wire.Writer, aggregate *plan.Aggregate) {
	if aggregate.Function == plan.Count {
		writer.PutUint(s.count)
		return
	}
	writer.PutBool(s.isValid)
	switch {
	case !s.isValid:
	case aggregate.Function == plan.Sum && aggregate.Column.Type == value.Double:
		s.doubles.encode(writer)
	case aggregate.Function == plan.Sum && aggregate.Column.Type == value.Text:
		writer.PutString(s.numeric.String())
	case aggregate.Function == plan.Sum:
		putInt128(writer, s.sum)
	case aggregate.Column.Type == value.Text || aggregate.Column.Type == value.WideInteger:
		writer.PutString(string(s.extreme))
	default:
		writer.PutInt(s.extreme.Int())
	}
}

// MergeEncoded adds the values that an encoded state has seen, or fails reader.
func (s *State) MergeEncoded(reader *wire.Reader, aggregate *plan.Aggregate) {
	switch {
	case aggregate.Function == plan.Count:
		s.count += reader.ReadUint()
	case !reader.ReadBool():
	case aggregate.Function == plan.Sum && aggregate.Column.Type == value.Double:
		s.getDoubles().mergeEncoded(reader)
	case aggregate.Function == plan.Sum && aggregate.Column.Type == value.Text:
		s.mergeEncodedNumeric(reader)
	case aggregate.Function == plan.Sum:
		s.AddSum(readInt128(reader))
	case aggregate.Column.Type == value.Text || aggregate.Column.Type == value.WideInteger:
		s.AddExtreme(aggregate.Function, value.Key(reader.ReadBytes()))
	default:
		s.AddExtreme(aggregate.Function, value.NewIntKey(reader.ReadInt()))
	}
}

// putInt128 writes the low half as a signed number, and the high half as its
// difference from that number's sign extension, which is 0 for any int64.
func putInt128(writer *wire.Writer, number value.Int128) {
	low := int64(number.Low)
	writer.PutInt(low)
	writer.PutInt(number.High - low>>63)
}

func readInt128(reader *wire.Reader) value.Int128 {
	low := reader.ReadInt()
	return value.Int128{High: reader.ReadInt() + low>>63, Low: uint64(low)}
}
