package huffpack

import "github.com/shardstat/shardstat/internal/base/bitpack"

const (
	// laneCount values are one step of the vectorized kernel.
	laneCount = 16
	maxValue  = bitpack.MaxValue
)

// expansion turns symbols into as many values.
type expansion struct {
	values     []uint32
	symbols    []byte
	dictionary *[256]uint32
	// exceptions has an element for each escapeSymbol, and one more.
	exceptions []uint32
	// If isDelta is set, the symbols stand for differences, and previous precedes the first value.
	isDelta  bool
	previous uint32
}

func (e *expansion) finish() {
	values, dictionary, exceptions, next := e.values[:len(e.symbols)], e.dictionary, e.exceptions, uint32(0)
	for index, symbol := range e.symbols {
		// The dictionary has 0 for escapeSymbol, so no branch is needed, and none is mispredicted.
		isException := (uint32(symbol) + 1) >> 8
		values[index] = dictionary[symbol] | exceptions[next]&-isException
		next += isException
	}
	if previous := e.previous; e.isDelta {
		for index, difference := range values {
			previous += difference
			values[index] = previous & maxValue
		}
	}
}
