package grouped

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
)

// codec encodes the values of a percentile's column. A number is stored as its difference from a nearby base.
type codec[V cmp.Ordered] interface {
	putValue(writer *wire.Writer, content, base V)
	readValue(reader *wire.Reader, base V) V
	putCodes(writer *wire.Writer, part Part, codes []uint32, base V)
	findCode(part Part, content V) (code int, found bool)
	toKey(content V) value.Key
}

type numberCodec struct{ numbers []int64 }

func (*numberCodec) putValue(writer *wire.Writer, number, base int64) { writer.PutInt(number - base) }
func (*numberCodec) readValue(reader *wire.Reader, base int64) int64  { return base + reader.ReadInt() }
func (*numberCodec) findCode(part Part, number int64) (int, bool)     { return part.FindNumber(number) }
func (*numberCodec) toKey(number int64) value.Key                     { return value.NewIntKey(number) }

// putCodes reads all numbers first, so that their cache misses overlap.
func (c *numberCodec) putCodes(writer *wire.Writer, part Part, codes []uint32, base int64) {
	c.numbers = slices.Grow(c.numbers[:0], len(codes))[:len(codes)]
	part.ReadNumbers(codes, c.numbers)
	for _, number := range c.numbers {
		writer.PutInt(number - base)
	}
}

type textCodec struct{}

func (textCodec) putValue(writer *wire.Writer, text, _ string)   { writer.PutString(text) }
func (textCodec) readValue(reader *wire.Reader, _ string) string { return reader.ReadString() }
func (textCodec) findCode(part Part, text string) (int, bool)    { return part.FindText(text) }
func (textCodec) toKey(text string) value.Key                    { return value.Key(text) }

func (textCodec) putCodes(writer *wire.Writer, part Part, codes []uint32, _ string) {
	for _, code := range codes {
		writer.PutBytes(part.ReadText(code))
	}
}

// bracket is the values with low < value < high. A bound that is not set is zero, and excludes nothing.
type bracket[V cmp.Ordered] struct {
	low, high       V
	hasLow, hasHigh bool
}

const (
	flagHasLow = 1 << iota
	flagHasHigh
)

func (b bracket[V]) write(writer *wire.Writer, values codec[V]) {
	var zero V
	flags := uint64(0)
	if b.hasLow {
		flags |= flagHasLow
	}
	if b.hasHigh {
		flags |= flagHasHigh
	}
	if writer.PutUint(flags); b.hasLow {
		values.putValue(writer, b.low, zero)
	}
	if b.hasHigh {
		values.putValue(writer, b.high, b.low)
	}
}

func readBracket[V cmp.Ordered](reader *wire.Reader, values codec[V]) (b bracket[V]) {
	flags := reader.ReadUint()
	if b.hasLow = flags&flagHasLow != 0; b.hasLow {
		b.low = values.readValue(reader, b.low)
	}
	if b.hasHigh = flags&flagHasHigh != 0; b.hasHigh {
		b.high = values.readValue(reader, b.low)
	}
	return b
}
