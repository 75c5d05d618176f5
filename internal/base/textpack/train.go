package textpack

import (
	"cmp"
	"encoding/binary"
	"slices"
)

const (
	sampleBytes = 24 << 10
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
func drawSample(input []byte, entries []entry) (sample []span) {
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
	counts := make(map[symbol]int, 4096)
	isLastRound := round == roundCount-1
	for _, current := range sample[:len(sample)*(round+1)/roundCount] {
		for start := current.start; start < current.end; {
			runStart, runEnd := e.findDigits(start, current.end)
			last := e.countLiterals(counts, input, start, runStart, !isLastRound)
			if last.digitCount = uint8(runEnd - runStart); isLastRound && last.digitCount > 0 && last.literalLength > 0 {
				counts[last]++
			}
			start = runEnd
		}
	}
	return rankSymbols(counts)
}

// countLiterals returns the last literal of input[start:end].
func (e *encoder) countLiterals(counts map[symbol]int, input []byte, start, end int, countsPairs bool) (last symbol) {
	for start < end {
		word := binary.LittleEndian.Uint64(input[start:])
		length := e.findMatch(word, end-start).length
		current := symbol{literal: word & (1<<(8*length) - 1), literalLength: length}
		counts[current]++
		if countsPairs && 0 < last.literalLength && last.literalLength < maxLiteralLength {
			counts[symbol{
				literal: last.literal | current.literal<<(8*last.literalLength), literalLength: min(last.literalLength+length, maxLiteralLength),
			}]++
		}
		last, start = current, start+int(length)
	}
	return last
}

func rankSymbols(counts map[symbol]int) []symbol {
	// A long symbol that a sample has only a few times is probably rare.
	const minCount = 3
	type candidate struct {
		symbol
		gain int
	}
	var candidates []candidate
	for proposed, count := range counts {
		if proposed.literalLength == 1 && proposed.digitCount == 0 {
			candidates = append(candidates, candidate{proposed, count * byteGainFactor})
		} else if count >= minCount {
			candidates = append(candidates, candidate{proposed, count * int(proposed.literalLength+min(proposed.digitCount, 1))})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		if a.gain != b.gain {
			return b.gain - a.gain
		}
		return cmp.Or(cmp.Compare(a.literal, b.literal), cmp.Compare(a.literalLength, b.literalLength), cmp.Compare(a.digitCount, b.digitCount))
	})
	symbols := make([]symbol, len(candidates))
	for index := range candidates {
		symbols[index] = candidates[index].symbol
	}
	return symbols
}
