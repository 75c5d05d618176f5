package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/wire"
)

// columnCoder stores lists of numbers that are nearly proportional to known weights, such as the
// raw bytes of some batches, given their record counts. It stores one slope and each number's
// Rice-coded residual, so a column costs only as many bits as its numbers deviate:
//
//	column = divisor  slope  hasResiduals  residuals
//
// The divisor is the greatest common divisor, which removes the zeros of timestamps in whole
// seconds. All arithmetic wraps in both directions, so any numbers are stored exactly.
type columnCoder struct {
	rice      bitpack.RiceCoder
	residuals []uint64
}

// getWeight returns weights[index]. If weights is nil, every weight is 1.
func getWeight(weights []uint64, index int) uint64 {
	if weights == nil {
		return 1
	}
	return weights[index]
}

func (c *columnCoder) putColumn(writer *wire.Writer, numbers, weights []uint64) {
	divisor := computeCommonDivisor(numbers)
	var numberSum, weightSum uint64
	for index, number := range numbers {
		numberSum, weightSum = numberSum+number, weightSum+getWeight(weights, index)
	}
	slope := (numberSum/divisor + weightSum/2) / max(weightSum, 1)
	c.residuals = c.residuals[:0]
	hasResiduals := false
	for index, number := range numbers {
		if divisor > 1 {
			number /= divisor
		}
		residual := int64(number - slope*getWeight(weights, index))
		c.residuals = append(c.residuals, uint64(residual<<1^residual>>63)) // Zigzag encoding.
		hasResiduals = hasResiduals || residual != 0
	}
	writer.PutUint(divisor)
	writer.PutUint(slope)
	if writer.PutBool(hasResiduals); hasResiduals {
		for block := range slices.Chunk(c.residuals, bitpack.MaxRiceCount) {
			writer.PutBytes(c.rice.Encode(block, bitpack.Sequence{}))
		}
	}
}

// readColumn returns the count numbers that putColumn stored with the same weights.
func (c *columnCoder) readColumn(reader *wire.Reader, count int, weights []uint64) []uint64 {
	numbers := make([]uint64, count)
	divisor, slope := reader.ReadUint(), reader.ReadUint()
	if reader.ReadBool() {
		for block := range slices.Chunk(numbers, bitpack.MaxRiceCount) {
			if !c.rice.Decode(block, bitpack.Sequence{}, reader.ReadBytes()) {
				reader.Fail()
			}
		}
	}
	for index, zigzag := range numbers {
		numbers[index] = (slope*getWeight(weights, index) + (zigzag>>1 ^ -(zigzag & 1))) * divisor
	}
	return numbers
}

// computeCommonDivisor returns the greatest common divisor of numbers, or 1 if all are 0.
func computeCommonDivisor(numbers []uint64) uint64 {
	var divisor uint64
	for _, number := range numbers {
		for number != 0 {
			divisor, number = number, divisor%number
		}
		if divisor == 1 {
			break
		}
	}
	return max(divisor, 1)
}
