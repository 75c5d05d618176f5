package textpack

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// encoderPaddingBytes follow the input of an encoder, which loads whole words.
	encoderPaddingBytes = 16
	longSlotBits        = 12
)

// symbol is what one code stands for.
type symbol struct {
	literal                   uint64
	literalLength, digitCount uint8
}

// match is a code and the number of bytes that it covers.
type match struct {
	code, length uint8
}

// encoder compresses suffixes with one Table.
type encoder struct {
	table     Table
	codeCount int
	// minDigitCount is the length from which a run of digits is packed, or 0 if none is.
	minDigitCount int

	// As in FSST, one probe finds a literal of 3 or more bytes, because a slot admits only one.
	longSlots [1 << longSlotBits]struct {
		literal uint64
		match
	}
	pairMatches [1 << 16]match
	byteMatches [256]match
	// digitCodes[c][n] stands for the literal of code c and n digits, or is 0. Row escapeCode is for no literal.
	digitCodes [256][maxDigitCount + 1]uint8
	// digits has a bit for each byte of the input, which is set for a digit.
	digits []byte
	// These are scratch space.
	operands []byte
	counter  symbolCounter
}

func hashLongLiteral(word uint64) uint32 {
	return uint32(word) << 8 * 0x9e3779b1 >> (32 - longSlotBits)
}

// reset makes a table of as many of symbols as fit, in order.
func (e *encoder) reset(symbols []symbol, minDigitCount int) {
	e.table, e.codeCount, e.minDigitCount = Table{}, 1, minDigitCount
	clear(e.longSlots[:])
	clear(e.digitCodes[:])
	for index := range e.byteMatches {
		e.byteMatches[index] = match{escapeCode, 1}
	}
	for digitCount := minDigitCount; 0 < digitCount && digitCount <= maxDigitCount; digitCount++ {
		e.digitCodes[escapeCode][digitCount] = e.addCode(symbol{digitCount: uint8(digitCount)})
	}
	codes := map[symbol]uint8{}
	for _, added := range symbols {
		slot := &e.longSlots[hashLongLiteral(added.literal)]
		isLong := added.literalLength >= 3 && added.digitCount == 0
		if e.codeCount == escapeCode {
			break
		} else if isLong && slot.length > 0 {
			continue
		}
		if codes[added] = e.addCode(added); isLong {
			slot.literal, slot.match = added.literal, match{codes[added], added.literalLength}
		} else if added.literalLength == 1 && added.digitCount == 0 {
			e.byteMatches[added.literal] = match{codes[added], 1}
		}
	}
	for row := range slices.Chunk(e.pairMatches[:], len(e.byteMatches)) {
		copy(row, e.byteMatches[:])
	}
	for added, code := range codes {
		if literalCode, found := codes[symbol{added.literal, added.literalLength, 0}]; added.digitCount > 0 && found {
			e.digitCodes[literalCode][added.digitCount] = code
		} else if added.literalLength == 2 && added.digitCount == 0 {
			e.pairMatches[added.literal] = match{code, 2}
		}
	}
}

func (e *encoder) addCode(added symbol) uint8 {
	code := e.codeCount
	e.table.literals[code], e.table.literalLengths[code] = added.literal, added.literalLength
	e.table.textLengths[code], e.table.operandLengths[code] = added.literalLength+added.digitCount, (added.digitCount+1)/2
	e.codeCount++
	return uint8(code)
}

// findMatch returns the longest literal that word starts with, of at most maxLength bytes.
func (e *encoder) findMatch(word uint64, maxLength int) match {
	slot := &e.longSlots[hashLongLiteral(word)]
	if (word^slot.literal)<<((64-8*uint(slot.length))&63) == 0 && uint(slot.length)-1 < uint(maxLength) {
		return slot.match
	}
	if maxLength < 2 {
		return e.byteMatches[uint8(word)]
	}
	return e.pairMatches[uint16(word)]
}

// markInput must precede the encoding of any part of input, which ends with encoderPaddingBytes.
func (e *encoder) markInput(input []byte) {
	digits := slices.Grow(e.digits[:0], len(input)/8+8)[:len(input)/8]
	for index := range digits {
		digits[index] = byte(markDigits(binary.LittleEndian.Uint64(input[8*index:])))
	}
	e.digits = digits[:len(digits)+8]
}

// findDigits returns the bounds of the first run of digits in the input's [start, end) that is packed, or end twice.
func (e *encoder) findDigits(start, end int) (runStart, runEnd int) {
	const windowSize = 56
	for ; e.minDigitCount > 0 && start+e.minDigitCount <= end; start += windowSize - maxDigitCount {
		digits := binary.LittleEndian.Uint64(e.digits[uint(start)/8:]) >> (uint(start) % 8) & (1<<(uint(min(end-start, windowSize))&63) - 1)
		runs := digits & (digits >> 1)
		runs &= runs >> 2
		runs &= runs >> (uint(e.minDigitCount-4) & 63)
		// A run that the window may have cut is left to the next one.
		if offset := bits.TrailingZeros64(runs); offset < windowSize-maxDigitCount {
			runStart, runEnd = start+offset, start+offset+min(bits.TrailingZeros64(^(digits>>(offset&63))), maxDigitCount)
			// An odd digit would take a whole byte. As a literal it rarely takes more, and nothing if it joins a symbol.
			return runStart + (runEnd-runStart)%2, runEnd
		}
	}
	return end, end
}

// markDigits returns a bit for each byte of word, which is set for a lowercase hexadecimal digit.
func markDigits(word uint64) uint64 {
	const highBits, gatherMultiplier = 0x80 * lowBits, 0x0002040810204081
	// A byte's high bit is set after adding 128-n if its low 7 bits are at least n.
	low := word &^ highBits
	isDecimal := (low + (128-'0')*lowBits) &^ (low + (127-'9')*lowBits)
	isLetter := (low + (128-'a')*lowBits) &^ (low + (127-'f')*lowBits)
	return (isDecimal | isLetter) &^ word & highBits * gatherMultiplier >> 56
}

// appendEncoded appends the codes of input[start:end] and then their operands.
func (e *encoder) appendEncoded(output, input []byte, start, end int) (_ []byte, codeCount int) {
	firstOffset, operands := len(output), e.operands[:0]
	for start < end {
		runStart, runEnd := e.findDigits(start, end)
		lastCode := uint8(escapeCode)
		for start < runStart {
			found := e.findMatch(binary.LittleEndian.Uint64(input[start:]), runStart-start)
			if found.code == escapeCode {
				operands = append(operands, input[start])
			}
			output, start, lastCode = append(output, found.code), start+int(found.length), found.code
		}
		if digitCount := runEnd - runStart; digitCount > 0 {
			if fused := e.digitCodes[lastCode][digitCount]; lastCode != escapeCode && fused != 0 {
				output[len(output)-1] = fused
			} else {
				output = append(output, e.digitCodes[escapeCode][digitCount])
			}
			low, high := binary.LittleEndian.Uint64(input[runStart:]), binary.LittleEndian.Uint64(input[runStart+8:])
			packed := uint64(parseDigits(low)) | uint64(parseDigits(high))<<32
			operands = binary.LittleEndian.AppendUint64(operands, packed)[:len(operands)+(digitCount+1)/2]
		}
		start = runEnd
	}
	e.operands = operands
	return append(output, operands...), len(output) - firstOffset
}
