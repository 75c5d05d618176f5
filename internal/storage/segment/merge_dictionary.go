package segment

import (
	"bytes"
	"context"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
)

// dictionaryCursor reads one input's values in ascending order.
type dictionaryCursor struct {
	// The current value is text, or number in a number column.
	number int64
	text   []byte
	code   int

	column *Column
	texts  TextReader
	// numbers holds the page of the dictionary with index numberPage.
	numbers    []int64
	numberPage int
	// usedCodes is nil if every code is in a row of the input.
	usedCodes bitpack.Set
	// newCodes holds the merged code of each code that the cursor has passed.
	newCodes []uint32
}

func newDictionaryCursor(column *Column) *dictionaryCursor {
	return &dictionaryCursor{code: -1, column: column, texts: column.NewTextReader(), numberPage: -1, newCodes: make([]uint32, column.DistinctCount+1)}
}

func (c *dictionaryCursor) keepOnly(codes []uint32) {
	c.usedCodes = make(bitpack.Set, bitpack.CountSetWords(c.column.DistinctCount+1))
	for _, code := range codes {
		c.usedCodes.Add(code)
	}
}

// advance moves to the next value, and returns false if there is none.
func (c *dictionaryCursor) advance() bool {
	for c.code++; c.usedCodes != nil && c.code < c.column.DistinctCount && c.usedCodes.GetBit(uint32(c.code)) == 0; {
		c.code++
	}
	switch {
	case c.code == c.column.DistinctCount:
		return false
	case c.column.IsText():
		c.text = c.texts.ReadText(uint32(c.code))
		return true
	case c.code/numberPageSize != c.numberPage:
		c.numberPage = c.code / numberPageSize
		size := min(c.column.DistinctCount-c.numberPage*numberPageSize, numberPageSize)
		if c.numbers == nil {
			c.numbers = make([]int64, size)
		}
		c.column.DecodeNumbers(c.numberPage*numberPageSize, c.numbers[:size])
	}
	c.number = c.numbers[c.code%numberPageSize]
	return true
}

func (c *dictionaryCursor) isBefore(other *dictionaryCursor) bool {
	return c.number < other.number || c.number == other.number && bytes.Compare(c.text, other.text) < 0
}

// cursorHeap is a binary heap with the smallest current value first.
type cursorHeap []*dictionaryCursor

func (h cursorHeap) siftDown(index int) {
	moved := h[index]
	for child := 2*index + 1; child < len(h); index, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].isBefore(h[child]) {
			child++
		}
		if !h[child].isBefore(moved) {
			break
		}
		h[index] = h[child]
	}
	h[index] = moved
}

// mergeDictionaries gives merged the union of the cursors' values, and fills their newCodes.
func mergeDictionaries(ctx context.Context, merged *draftColumn, cursors []*dictionaryCursor) {
	var heap cursorHeap
	maxCount := 0
	for _, cursor := range cursors {
		if maxCount += cursor.column.DistinctCount; cursor.advance() {
			heap = append(heap, cursor)
		}
	}
	for index := len(heap)/2 - 1; index >= 0; index-- {
		heap.siftDown(index)
	}
	isText := merged.valueType == value.Text
	if isText {
		merged.beginTexts(maxCount)
	} else {
		merged.numbers = make([]int64, 0, maxCount)
	}
	for step := 1; len(heap) > 0 && (step%valuesPerYield != 0 || cpu.Yield(ctx) == nil); step++ {
		cursor, isFirst := heap[0], merged.distinctCount == 0
		if isText && (isFirst || !bytes.Equal(cursor.text, merged.texts.GetLastText())) {
			merged.addText(cursor.text, keyhash.Hasher{}.HashText(cursor.text))
		} else if !isText && (isFirst || cursor.number != merged.numbers[merged.distinctCount-1]) {
			merged.setNumbers(append(merged.numbers, cursor.number))
		}
		if cursor.newCodes[cursor.code] = merged.distinctCount - 1; !cursor.advance() {
			heap[0], heap = heap[len(heap)-1], heap[:len(heap)-1]
		}
		if len(heap) > 1 {
			heap.siftDown(0)
		}
	}
}
