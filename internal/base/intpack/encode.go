package intpack

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

const (
	// maxUnalignedWidth is the width up to which a value lies within one unaligned word. Wider values take 64 bits.
	maxUnalignedWidth = 56
	// maxSplitDepth lets a long tail have three widths.
	maxSplitDepth      = 2
	maxDecimalExponent = 9
	// headerBits estimates the encoding byte and the operands of one level.
	headerBits = 48
)

// Encoder chooses the encoding of each sequence. The zero value is ready for use.
type Encoder struct {
	// FavorsSpeed omits the levels that save little. For the cells of a request log, that costs a tenth of the size, and saves a fifth of the decoding.
	FavorsSpeed bool
}

// getLevelPenalty returns the number of bits that one more level of the cascade must save to repay its decoding time.
func (e *Encoder) getLevelPenalty(count int) int {
	if e.FavorsSpeed {
		return headerBits + 3*count/2
	}
	return headerBits + count/4
}

// Append appends the encoding of values[:count] to data.
func (e *Encoder) Append(data []byte, values *Buffer, count int) []byte {
	var ends Bitmap
	runCount := markRunEnds(values, count, &ends)
	if runCount <= 1 {
		return appendPacked(data, values, count)
	}
	direct := e.planSequence(values, count)
	runOverhead := countBitmapBits(runCount, count) + e.getLevelPenalty(count)
	if 8*runCount > 7*count || runOverhead >= direct.bitCount {
		return e.appendSequence(data, values, count, direct)
	}
	runs := TakeBuffer()
	defer ReleaseBuffers(runs)
	Compress(&ends, values, count, runs)
	if byRun := e.planSequence(runs, runCount); runOverhead+byRun.bitCount < direct.bitCount {
		return e.appendSequence(appendBitmap(append(data, byte(runsEncoding)), &ends, runCount, count), runs, runCount, byRun)
	}
	return e.appendSequence(data, values, count, direct)
}

// AppendDoubles is Append for doubles in their order-preserving encoding. Most were written with a few decimal places.
func (e *Encoder) AppendDoubles(data []byte, values *Buffer, count int) []byte {
	exponent := chooseExponent(values[:count])
	scaled, divisor := TakeBuffer(), math.Pow10(exponent)
	defer ReleaseBuffers(scaled)
	var exceptions Bitmap
	scaledCount := 0
	for index, number := range values[:count] {
		var isExact bool
		if scaled[scaledCount], isExact = scaleDouble(number, divisor); isExact {
			scaledCount++
		} else {
			exceptions[index/64] |= 1 << (index % 64)
		}
	}
	if 2*scaledCount <= count {
		return e.Append(data, values, count)
	}
	if scaledCount == count {
		return e.Append(append(data, byte(decimalEncoding), byte(exponent)), scaled, count)
	}
	data = appendBitmap(append(data, byte(splitEncoding)), &exceptions, count-scaledCount, count)
	data = e.Append(append(data, byte(decimalEncoding), byte(exponent)), scaled, scaledCount)
	return e.Append(data, scaled, Compress(&exceptions, values, count, scaled))
}

func scaleDouble(number int64, divisor float64) (scaled int64, isExact bool) {
	sign := number >> 63
	product := math.Float64frombits(uint64(number^sign-sign)) * divisor
	if !(product < 1<<53) || product < 0 { // The conversion of NaN and of infinities is undefined.
		return 0, false
	}
	scaled = int64(product+0.5) ^ sign - sign
	return scaled, convertDecimal(scaled, divisor) == number
}

// chooseExponent returns the most decimal places that a sample of values needs.
func chooseExponent(values []int64) (exponent int) {
	const sampleSize = 32
	for index := 0; index < len(values); index += 1 + len(values)/sampleSize {
		for candidate := exponent; candidate <= maxDecimalExponent; candidate++ {
			if _, isExact := scaleDouble(values[index], math.Pow10(candidate)); isExact {
				exponent = candidate
				break
			}
		}
	}
	return exponent
}

// sequencePlan is a way to encode a sequence without runs, with its estimated size.
type sequencePlan struct {
	bitCount int
	isDelta  bool
	// If isSplit, the values or the differences in [base, base + 1<<width) are packed apart from the others.
	isSplit bool
	base    int64
	width   int
}

func (e *Encoder) planSequence(values *Buffer, count int) sequencePlan {
	direct := e.planSplit(values, count)
	if !isMostlyAscending(values[:count]) {
		return direct
	}
	differences := TakeBuffer()
	defer ReleaseBuffers(differences)
	delta := e.planSplit(differences, computeDifferences(values, count, differences))
	// A prefix sum is slower than the other levels.
	if delta.bitCount, delta.isDelta = delta.bitCount+2*e.getLevelPenalty(count), true; delta.bitCount < direct.bitCount {
		return delta
	}
	return direct
}

func isMostlyAscending(values []int64) bool {
	const sampleSize = 64
	pairCount, descentCount := 0, 0
	for index := 1; index < len(values); index += 1 + len(values)/sampleSize {
		if pairCount++; values[index] < values[index-1] {
			descentCount++
		}
	}
	return pairCount > 0 && 3*descentCount < pairCount
}

func computeDifferences(values *Buffer, count int, differences *Buffer) (differenceCount int) {
	for index, next := range values[1:count] {
		differences[index] = next - values[index]
	}
	return count - 1
}

// planSplit chooses between one width for all values, and a narrow width for the typical ones.
func (e *Encoder) planSplit(values *Buffer, count int) sequencePlan {
	low, high := FindBounds(values, count)
	fullWidth := getWidth(low, high)
	best := sequencePlan{bitCount: count * fullWidth}
	if best.bitCount <= e.getLevelPenalty(count) {
		return best
	}
	// The typical values start at the minimum, unless outliers lie below them. They may also be all equal.
	var sample [15]int64
	for index := range sample {
		sample[index] = values[index*count/len(sample)]
	}
	slices.Sort(sample[:])
	bases := []int64{low, low, low}
	if low < 0 && sample[len(sample)/4] >= 0 {
		bases[1] = 0
	}
	if sample[len(sample)/3] == sample[2*len(sample)/3] {
		bases[2] = sample[len(sample)/2]
	}
	for index, base := range bases {
		if slices.Contains(bases[:index], base) {
			continue
		}
		widthCounts, sampledCount := sampleWidths(values[:count], base)
		widerCount := sampledCount
		for width, widthCount := range widthCounts[:min(fullWidth, maxUnalignedWidth+1)] {
			if widerCount -= int(widthCount); widthCount == 0 {
				continue
			}
			otherCount := max(widerCount*count/sampledCount, 1)
			bitCount := (count-otherCount)*width + otherCount*fullWidth + countBitmapBits(otherCount, count) + e.getLevelPenalty(count)
			if bitCount < best.bitCount {
				best = sequencePlan{bitCount: bitCount, isSplit: true, base: base, width: width}
			}
		}
	}
	return best
}

// sampleWidths counts some of the values by the bit length of their unsigned difference from base. Counting all would take half of an encoding.
func sampleWidths(values []int64, base int64) (counts [65]uint16, sampledCount int) {
	const sampleSize = 160
	// An odd stride does not resonate with the short periods of columns with few values.
	for index, stride := 0, len(values)/sampleSize|1; index < len(values); index += stride {
		counts[bits.Len64(uint64(values[index]-base))]++
		sampledCount++
	}
	return counts, sampledCount
}

func getWidth(low, high int64) int {
	if width := bits.Len64(uint64(high - low)); width <= maxUnalignedWidth {
		return width
	}
	return 64
}

func (e *Encoder) appendSequence(data []byte, values *Buffer, count int, plan sequencePlan) []byte {
	if !plan.isDelta {
		return e.appendSplit(data, values, count, plan, 1)
	}
	differences := TakeBuffer()
	defer ReleaseBuffers(differences)
	data = binary.AppendVarint(append(data, byte(deltaEncoding)), values[0])
	return e.appendSplit(data, differences, computeDifferences(values, count, differences), plan, 1)
}

func (e *Encoder) appendSplit(data []byte, values *Buffer, count int, plan sequencePlan, depth int) []byte {
	if !plan.isSplit {
		return appendPacked(data, values, count)
	}
	var typical, others Bitmap
	typical.SetFirst(count)
	others = typical
	matchSpan(values, count, plan.base, 1<<plan.width-1, &typical)
	for index := range others {
		others[index] &^= typical[index]
	}
	part := TakeBuffer()
	defer ReleaseBuffers(part)
	typicalCount := Compress(&typical, values, count, part)
	data = appendBitmap(append(data, byte(splitEncoding)), &others, count-typicalCount, count)
	for _, selection := range []*Bitmap{&typical, &others} {
		partCount, partPlan := Compress(selection, values, count, part), sequencePlan{}
		if depth < maxSplitDepth {
			partPlan = e.planSplit(part, partCount)
		}
		data = e.appendSplit(data, part, partCount, partPlan, depth+1)
	}
	return data
}

func appendPacked(data []byte, values *Buffer, count int) []byte {
	low, high := FindBounds(values, count)
	width := getWidth(low, high)
	data = append(binary.AppendVarint(append(data, byte(packedEncoding)), low), byte(width))
	if width == 0 {
		return data
	}
	start, size := len(data), countPackedBytes(count, width)
	data = append(data, make([]byte, size+8)...) // Each value stores a whole word.
	packer, remaining, shift := bitPacker{data: data[start:]}, values[:count], uint(width)%64
	// Narrow values are joined first, which shortens the chain of dependent stores.
	for ; 4*width <= maxUnalignedWidth && len(remaining) >= 4; remaining = remaining[4:] {
		packer = packer.add(((((remaining[3]-low)<<shift|(remaining[2]-low))<<shift)|(remaining[1]-low))<<shift|(remaining[0]-low), 4*width)
	}
	for ; 2*width <= maxUnalignedWidth && len(remaining) >= 2; remaining = remaining[2:] {
		packer = packer.add((remaining[1]-low)<<shift|(remaining[0]-low), 2*width)
	}
	for _, number := range remaining {
		packer = packer.add(number-low, width)
	}
	return data[:start+size]
}

// bitPacker is passed by value, so that it stays in registers.
type bitPacker struct {
	data []byte
	// bitCount bits have been added.
	bitCount uint
}

// add takes at most maxUnalignedWidth bits, or else 64 at the start of a byte.
func (p bitPacker) add(number int64, width int) bitPacker {
	word := p.data[p.bitCount/8:][:8]
	binary.LittleEndian.PutUint64(word, uint64(word[0])|uint64(number)<<(p.bitCount%8))
	return bitPacker{p.data, p.bitCount + uint(width)}
}

func markRunEnds(values *Buffer, count int, ends *Bitmap) (runCount int) {
	if count == 0 {
		return 0
	}
	markChanges(values, count-1, ends)
	ends[(count-1)/64] |= 1 << ((count - 1) % 64)
	return ends.Count()
}

func countBitmapBits(setCount, count int) int { return min(16*setCount, count) }

func appendBitmap(data []byte, bitmap *Bitmap, setCount, count int) []byte {
	if data = binary.AppendUvarint(data, uint64(setCount)); !isSparse(setCount, count) {
		return append(data, bitmap.getBytes()[:(count+7)/8]...)
	}
	for wordIndex, word := range bitmap {
		for ; word != 0; word &= word - 1 {
			data = binary.LittleEndian.AppendUint16(data, uint16(64*wordIndex+bits.TrailingZeros64(word)))
		}
	}
	return data
}
