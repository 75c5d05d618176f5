package textpack

import (
	"encoding/binary"
	"slices"
)

const (
	// A sample is one byte in sampleDivisor of a chunk's suffixes, within these bounds.
	// The largest makes URLs 2% smaller than the smallest does, at four times the cost of training.
	sampleDivisor, minSampleBytes, maxSampleBytes = 32, 12 << 10, 48 << 10
	// maxSampleTextBytes keeps a few long texts from being the whole sample.
	maxSampleTextBytes = 512
	// roundCount rounds let a literal double from 1 byte to 8, and then settle.
	roundCount = 5
	// byteGainFactor keeps rare single bytes in the table, because a missing one costs two.
	byteGainFactor = 8
)

// minDigitCounts are the values of encoder.minDigitCount that training tries. Short runs suit
// IPv6 addresses and UUIDs, but break up words such as "2026". Each is from 4 to 8.
var minDigitCounts = [...]int{8, 4}

// train makes the table for sample, and returns measureRatio.
func (e *encoder) train(input []byte, sample []span) (bestRatio float64) {
	var bestSymbols []symbol
	bestDigitCount, previousRunCount := 0, -1
	for _, minDigitCount := range minDigitCounts {
		e.minDigitCount = minDigitCount
		runCount := e.countRuns(sample)
		if runCount == previousRunCount {
			continue
		}
		if previousRunCount = runCount; runCount == 0 {
			minDigitCount = 0
		}
		var symbols []symbol
		for round := range roundCount {
			e.reset(symbols, minDigitCount)
			symbols = e.proposeSymbols(input, sample, round)
		}
		e.reset(symbols, minDigitCount)
		if ratio := e.measureRatio(input, sample); bestRatio == 0 || ratio < bestRatio {
			bestSymbols, bestRatio, bestDigitCount = symbols, ratio, minDigitCount
		}
	}
	e.reset(bestSymbols, bestDigitCount)
	return bestRatio
}

// measureRatio returns the size of the encoding of sample, relative to its own. It is positive.
func (e *encoder) measureRatio(input []byte, sample []span) float64 {
	var encoded []byte
	size, encodedSize := 1, 1
	for _, current := range sample {
		encoded, _ = e.appendEncoded(encoded[:0], input, current.start, current.end)
		size, encodedSize = size+current.end-current.start, encodedSize+len(encoded)
	}
	return float64(encodedSize) / float64(size)
}

// span is input[start:end].
type span struct {
	start, end int
}

// drawSample returns suffixes in a scattered order, so that each prefix of the result is a sample too.
func drawSample(input []byte, entries []entry, sampleBytes int) (sample []span) {
	const goldenRatio = 0x9e3779b9
	for size, step := 0, uint32(1); size < min(sampleBytes, len(input)); step++ {
		source := entries[uint64(step*goldenRatio)*uint64(len(entries))>>32]
		drawn := span{int(source.start), int(min(source.end, source.start+maxSampleTextBytes))}
		sample, size = append(sample, drawn), size+drawn.end-drawn.start+1
	}
	return sample
}

func (e *encoder) countRuns(sample []span) (runCount int) {
	for _, current := range sample {
		for start := current.start; start < current.end; {
			runStart, runEnd := e.findDigits(start, current.end)
			runCount, start = runCount+min(runEnd-runStart, 1), runEnd
		}
	}
	return runCount
}

// proposeSymbols parses a part of sample that grows with round. It returns the symbols
// that it used and the concatenations of adjacent ones, by descending number of bytes covered.
func (e *encoder) proposeSymbols(input []byte, sample []span, round int) []symbol {
	isLastRound := round == roundCount-1
	for _, current := range sample[:len(sample)*(round+1)/roundCount] {
		for start := current.start; start < current.end; {
			runStart, runEnd := e.findDigits(start, current.end)
			last := e.countLiterals(input, start, runStart, !isLastRound)
			if last.digitCount = uint8(runEnd - runStart); isLastRound && last.digitCount > 0 && last.literalLength > 0 {
				e.counter.addSymbol(last)
			}
			start = runEnd
		}
	}
	return e.counter.takeRanking()
}

// countLiterals returns the last literal of input[start:end].
func (e *encoder) countLiterals(input []byte, start, end int, countsPairs bool) (last symbol) {
	for start < end {
		word := binary.LittleEndian.Uint64(input[start:])
		length := e.findMatch(word, end-start).length
		current := symbol{literal: word & (1<<(8*length) - 1), literalLength: length}
		e.counter.addSymbol(current)
		if countsPairs && 0 < last.literalLength && last.literalLength < maxLiteralLength {
			e.counter.addSymbol(symbol{
				literal: last.literal | current.literal<<(8*last.literalLength), literalLength: min(last.literalLength+length, maxLiteralLength),
			})
		}
		last, start = current, start+int(length)
	}
	return last
}

// symbolCounter is an open-addressing table. A map took most of the time of training.
type symbolCounter struct {
	slots [1 << counterSlotBits]struct {
		symbol
		count int32
	}
	usedSlots []uint16
}

const counterSlotBits = 14

// addSymbol ignores a new symbol once the table is half full. The frequent ones have occurred by then.
func (c *symbolCounter) addSymbol(added symbol) {
	index := (added.literal + uint64(added.digitCount)<<56 + uint64(added.literalLength)<<61) * 0x9e3779b97f4a7c15 >> (64 - counterSlotBits)
	for c.slots[index].count > 0 && c.slots[index].symbol != added {
		index = (index + 1) % uint64(len(c.slots))
	}
	if slot := &c.slots[index]; slot.count > 0 {
		slot.count++
	} else if len(c.usedSlots) < len(c.slots)/2 {
		slot.symbol, slot.count, c.usedSlots = added, 1, append(c.usedSlots, uint16(index))
	}
}

// takeRanking returns the symbols by descending gain, and empties the table.
func (c *symbolCounter) takeRanking() []symbol {
	// A long symbol that a sample has only a few times is probably rare.
	const minCount = 3
	type candidate struct {
		symbol
		gain int
	}
	var candidates []candidate
	for _, index := range c.usedSlots {
		proposed, count := c.slots[index].symbol, int(c.slots[index].count)
		c.slots[index].count = 0
		if proposed.literalLength == 1 && proposed.digitCount == 0 {
			candidates = append(candidates, candidate{proposed, count * byteGainFactor})
		} else if count >= minCount {
			candidates = append(candidates, candidate{proposed, count * int(proposed.literalLength+min(proposed.digitCount, 1))})
		}
	}
	c.usedSlots = c.usedSlots[:0]
	slices.SortFunc(candidates, func(a, b candidate) int { return b.gain - a.gain })
	symbols := make([]symbol, len(candidates))
	for index := range candidates {
		symbols[index] = candidates[index].symbol
	}
	return symbols
}
