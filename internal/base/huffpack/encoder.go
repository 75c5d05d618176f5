package huffpack

import (
	"encoding/binary"
	"errors"
	"slices"
	"unsafe"

	"github.com/klauspost/compress/huff0"

	"github.com/shardstat/shardstat/internal/base/bitpack"
)

const (
	slotBits = 12
	// maxSampleSize values are counted to find the frequent ones.
	maxSampleSize = 4096
	// minSampleCount excludes the values whose entry in the dictionary would cost more than it saves.
	minSampleCount = 3
	noValue        = bitpack.MaxValue + 1
)

// Encoder holds the scratch space for encoding pages. The zero Encoder is ready for use.
type Encoder struct {
	huffman huff0.Scratch
	// slots is a hash table without probing: of the values that share a slot, the most frequent tends to keep it.
	slots [1 << slotBits]struct {
		value uint32
		// count is replaced by the symbol, once the dictionary is chosen.
		count uint32
	}
	differences, exceptions []uint32
	symbols, tokens, sparse []byte
	packed                  bitpack.Array
}

func findSlot(value uint32) uint32 { return value * 0x9e3779b1 >> (32 - slotBits) }

// Append appends the page of 1 to MaxValues values, each at most bitpack.MaxValue.
func (e *Encoder) Append(output []byte, values []uint32, transform Transform) []byte {
	stored := header{transform: transform, firstValue: values[0]}
	if transform == Delta {
		e.differences = slices.Grow(e.differences[:0], len(values))[:len(values)]
		previous := values[0]
		for index, value := range values {
			e.differences[index], previous = (value-previous)&bitpack.MaxValue, value
		}
		values = e.differences
	}
	dictionary := e.chooseDictionary(values)
	e.splitValues(values)
	e.packed.Repack(e.exceptions)
	blocks := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(e.packed.Blocks))), len(e.packed.Blocks)*blockBytes)
	stored.symbolCount, stored.exceptionCount = uint8(len(dictionary)), uint32(len(e.exceptions))
	stored.exceptionBytes = uint32(len(blocks) + len(e.packed.Data))

	var symbols []byte
	stored.coding, symbols = e.encodeSymbols()
	output = append(append(append(output, (*[headerBytes]byte)(unsafe.Pointer(&stored))[:]...), blocks...), e.packed.Data...)
	for _, value := range dictionary {
		output = binary.AppendUvarint(output, uint64(value))
	}
	return append(output, symbols...)
}

// encodeSymbols returns bytes that are valid until the next call.
func (e *Encoder) encodeSymbols() (symbolCoding, []byte) {
	e.huffman.Reuse = huff0.ReusePolicyNone
	if sparse := e.maybeEncodeSparseSymbols(); sparse != nil {
		return sparseSymbols, sparse
	}
	symbols, _, err := huff0.Compress4X(e.symbols, &e.huffman)
	switch {
	case err == nil:
		return huffmanSymbols, symbols
	case errors.Is(err, huff0.ErrUseRLE):
		return repeatedSymbol, e.symbols[:1]
	}
	return verbatimSymbols, e.symbols
}

// chooseDictionary returns the value of each symbol, and leaves only those in slots.
func (e *Encoder) chooseDictionary(values []uint32) (dictionary []uint32) {
	clear(e.slots[:])
	// An odd step does not fall in with a period that is a power of 2.
	for index, step := 0, len(values)/maxSampleSize|1; index < len(values); index += step {
		switch slot := &e.slots[findSlot(values[index])]; {
		case slot.value == values[index]:
			slot.count++
		case slot.count > 1:
			slot.count--
		default:
			slot.value, slot.count = values[index], 1
		}
	}
	var ranked []uint64
	for index := range e.slots {
		slot := &e.slots[index]
		if slot.count >= minSampleCount {
			ranked = append(ranked, uint64(^slot.count)<<32|uint64(slot.value))
		}
		slot.value = noValue
	}
	slices.Sort(ranked)
	for symbol, candidate := range ranked[:min(len(ranked), escapeSymbol)] {
		slot := &e.slots[findSlot(uint32(candidate))]
		slot.value, slot.count, dictionary = uint32(candidate), uint32(symbol), append(dictionary, uint32(candidate))
	}
	return dictionary
}

// splitValues sets symbols and exceptions.
func (e *Encoder) splitValues(values []uint32) {
	symbols, exceptions := slices.Grow(e.symbols[:0], len(values))[:len(values)], slices.Grow(e.exceptions[:0], len(values))[:len(values)]
	exceptionCount := uint32(0)
	for index, value := range values {
		slot := e.slots[findSlot(value)]
		isException := -(slot.value ^ value) >> 31
		symbols[index], exceptions[exceptionCount] = byte(slot.count|-isException), value
		exceptionCount += isException
	}
	e.symbols, e.exceptions = symbols, exceptions[:exceptionCount]
}
