//go:build !purego

package bitpack

// maxShiftAVX2 keeps the sum of a step's gaps within 32 bits.
const maxShiftAVX2 = 15

// countNumbersAVX2 returns the number of leading numbers that the AVX2 kernels can code.
func countNumbersAVX2(numbers []uint64, shift int) int {
	if !hasAVX2 || shift > maxShiftAVX2 {
		return 0
	}
	return len(numbers) &^ 7
}

// continueAfter returns the sequence of the numbers that follow number.
func (s Sequence) continueAfter(number uint64) Sequence {
	if s.IsAscending {
		s.Min = number + 1
	}
	return s
}

func packRice(lowBits []byte, unary Set, numbers []uint64, sequence Sequence, shift int) (unaryBits int) {
	if count := countNumbersAVX2(numbers, shift); count > 0 {
		if unaryBits = packRiceAVX2(&lowBits[0], &unary[0], 64*(len(unary)-1), numbers[:count], sequence, shift); unaryBits < 0 {
			panic("bitpack: the numbers of an ascending Sequence do not ascend")
		}
		lowBits, numbers, sequence = lowBits[count/8*shift:], numbers[count:], sequence.continueAfter(numbers[count-1])
	}
	return packRicePortable(lowBits, unary, unaryBits, numbers, sequence, shift)
}

func unpackRice(numbers []uint64, lowBits []byte, unaryEnds []uint16, sequence Sequence, shift int) {
	count := countNumbersAVX2(numbers, shift)
	if count > 0 {
		unpackRiceAVX2(numbers[:count], &lowBits[0], &unaryEnds[0], sequence, shift)
		sequence = sequence.continueAfter(numbers[count-1])
	}
	unpackRicePortable(numbers[count:], lowBits[count/8*shift:], unaryEnds[count:], sequence, shift)
}

// packRiceAVX2 returns -1 instead of exceeding maxUnaryBits.
//
//go:noescape
func packRiceAVX2(lowBits *byte, unary *uint64, maxUnaryBits int, numbers []uint64, sequence Sequence, shift int) (unaryBits int)

//go:noescape
func unpackRiceAVX2(numbers []uint64, lowBits *byte, unaryEnds *uint16, sequence Sequence, shift int)
