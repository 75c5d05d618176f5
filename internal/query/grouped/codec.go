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
	// appendValues reads all remaining bytes of reader.
	appendValues(contents []V, reader *wire.Reader, base V) []V
	findValues(part Part, contents []V, positions []Position)
	// loadCodes precedes the calls of putLoaded, which writes the values of codes[start:end].
	loadCodes(part Part, codes []uint32)
	putLoaded(writer *wire.Writer, start, end int, base V)
	toKey(content V) value.Key
	// estimateSampleBytes returns the size in a report of a value with keyBytes.
	estimateSampleBytes(keyBytes float64) float64
}

type numberCodec struct{ numbers []int64 }

func (*numberCodec) putValue(writer *wire.Writer, number, base int64) { writer.PutInt(number - base) }
func (*numberCodec) readValue(reader *wire.Reader, base int64) int64  { return base + reader.ReadInt() }
func (*numberCodec) toKey(number int64) value.Key                     { return value.NewIntKey(number) }

func (*numberCodec) estimateSampleBytes(keyBytes float64) float64 { return keyBytes / 2 }

func (*numberCodec) findValues(part Part, numbers []int64, positions []Position) {
	part.FindNumbers(numbers, positions)
}

func (c *numberCodec) loadCodes(part Part, codes []uint32) {
	c.numbers = resize(c.numbers, len(codes))
	part.ReadNumbers(codes, c.numbers)
}

func (c *numberCodec) putLoaded(writer *wire.Writer, start, end int, base int64) {
	writer.PutInts(c.numbers[start:end], base)
}

func (*numberCodec) appendValues(numbers []int64, reader *wire.Reader, base int64) []int64 {
	return reader.AppendInts(numbers, base)
}

type textCodec struct {
	part  Part
	codes []uint32
}

func (*textCodec) putValue(writer *wire.Writer, text, _ string)   { writer.PutString(text) }
func (*textCodec) readValue(reader *wire.Reader, _ string) string { return reader.ReadString() }
func (*textCodec) toKey(text string) value.Key                    { return value.Key(text) }
func (c *textCodec) loadCodes(part Part, codes []uint32)          { c.part, c.codes = part, codes }

func (*textCodec) estimateSampleBytes(keyBytes float64) float64 { return keyBytes }

func (*textCodec) appendValues(texts []string, reader *wire.Reader, _ string) []string {
	for reader.HasMore() {
		texts = append(texts, reader.ReadString())
	}
	return texts
}

func (*textCodec) findValues(part Part, texts []string, positions []Position) {
	for index, text := range texts {
		positions[index] = part.FindText(text)
	}
}

func (c *textCodec) putLoaded(writer *wire.Writer, start, end int, _ string) {
	for _, code := range c.codes[start:end] {
		writer.PutBytes(c.part.ReadText(code))
	}
}

// resize returns length elements with arbitrary contents, in the memory of buffer if that is large enough.
func resize[T any](buffer []T, length int) []T { return slices.Grow(buffer[:0], length)[:length] }

// bracket is the values with low < value < high. A bound that is not set is zero, and excludes nothing.
type bracket[V cmp.Ordered] struct {
	low, high       V
	hasLow, hasHigh bool
}

const (
	flagHasLow = 1 << iota
	flagHasHigh
	flagExtra
)

// write also stores a flag of the caller, for which its first byte has room.
func (b bracket[V]) write(writer *wire.Writer, values codec[V], extraFlag bool) {
	var zero V
	flags := getFlag(b.hasLow, flagHasLow) | getFlag(b.hasHigh, flagHasHigh) | getFlag(extraFlag, flagExtra)
	if writer.PutUint(flags); b.hasLow {
		values.putValue(writer, b.low, zero)
	}
	if b.hasHigh {
		values.putValue(writer, b.high, b.low)
	}
}

func readBracket[V cmp.Ordered](reader *wire.Reader, values codec[V]) (b bracket[V], extraFlag bool) {
	flags := reader.ReadUint()
	if b.hasLow = flags&flagHasLow != 0; b.hasLow {
		b.low = values.readValue(reader, b.low)
	}
	if b.hasHigh = flags&flagHasHigh != 0; b.hasHigh {
		b.high = values.readValue(reader, b.low)
	}
	return b, flags&flagExtra != 0
}

// extend makes b contain other too.
func (b *bracket[V]) extend(other bracket[V]) {
	var zero V
	b.low, b.high = min(b.low, other.low), max(b.high, other.high)
	if b.hasLow = b.hasLow && other.hasLow; !b.hasLow {
		b.low = zero
	}
	if b.hasHigh = b.hasHigh && other.hasHigh; !b.hasHigh {
		b.high = zero
	}
}
