package grouped

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/narrowing"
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

const (
	flagHasLow = 1 << iota
	flagHasHigh
	flagExtra
)

// writeBracket also stores extraFlag, a flag of the caller, because the first byte has a spare bit.
func writeBracket[V cmp.Ordered](writer *wire.Writer, b narrowing.Bracket[V], values codec[V], extraFlag bool) {
	var zero V
	flags := getFlag(b.HasLow, flagHasLow) | getFlag(b.HasHigh, flagHasHigh) | getFlag(extraFlag, flagExtra)
	if writer.PutUint(flags); b.HasLow {
		values.putValue(writer, b.Low, zero)
	}
	if b.HasHigh {
		values.putValue(writer, b.High, b.Low)
	}
}

func readBracket[V cmp.Ordered](reader *wire.Reader, values codec[V]) (b narrowing.Bracket[V], extraFlag bool) {
	flags := reader.ReadUint()
	if b.HasLow = flags&flagHasLow != 0; b.HasLow {
		b.Low = values.readValue(reader, b.Low)
	}
	if b.HasHigh = flags&flagHasHigh != 0; b.HasHigh {
		b.High = values.readValue(reader, b.Low)
	}
	return b, flags&flagExtra != 0
}

// extendBracket makes b contain other too.
func extendBracket[V cmp.Ordered](b *narrowing.Bracket[V], other narrowing.Bracket[V]) {
	var zero V
	b.Low, b.High = min(b.Low, other.Low), max(b.High, other.High)
	if b.HasLow = b.HasLow && other.HasLow; !b.HasLow {
		b.Low = zero
	}
	if b.HasHigh = b.HasHigh && other.HasHigh; !b.HasHigh {
		b.High = zero
	}
}
