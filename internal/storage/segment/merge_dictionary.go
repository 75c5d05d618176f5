package segment

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/textpack"
	"github.com/shardstat/shardstat/internal/model/value"
)

// dictionaryCursor reads one input's values in ascending order.
type dictionaryCursor struct {
	// The current value is text, or number in a number column.
	number int64
	text   []byte
	code   int
	isText bool

	column *Column
	// texts reads at random, after the merge. page and block hold the current text, and block has the texts of one bucket.
	texts TextReader
	page  textPage
	block TextBlock
	// numbers holds the page of the dictionary with index numberPage.
	numbers    []int64
	numberPage int
	// usedCodes is nil if every code is in a row of the input.
	usedCodes bitpack.Set
	// newCodes holds the merged code of each code that the cursor has passed.
	newCodes []uint32
}

func newDictionaryCursor(column *Column) *dictionaryCursor {
	return &dictionaryCursor{code: -1, isText: column.IsText(), column: column, texts: column.NewTextReader(), numberPage: -1}
}

func (c *dictionaryCursor) keepOnly(codes []uint32) {
	c.usedCodes = make(bitpack.Set, bitpack.CountSetWords(c.column.DistinctCount+1))
	for _, code := range codes {
		c.usedCodes.Add(code)
	}
}

func (c *dictionaryCursor) isFinished() bool { return c.code == c.column.DistinctCount }

// advance moves to the next value, if there is one.
func (c *dictionaryCursor) advance() {
	for c.code++; c.usedCodes != nil && c.code < c.column.DistinctCount && c.usedCodes.GetBit(uint32(c.code)) == 0; {
		c.code++
	}
	switch {
	case c.isFinished():
		return
	case c.isText:
		c.text = c.readText()
		return
	case c.code/numberPageSize != c.numberPage:
		c.numberPage = c.code / numberPageSize
		size := min(c.column.DistinctCount-c.numberPage*numberPageSize, numberPageSize)
		if c.numbers == nil {
			c.numbers = make([]int64, size)
		}
		c.column.DecodeNumbers(c.numberPage*numberPageSize, c.numbers[:size])
	}
	c.number = c.numbers[c.code%numberPageSize]
}

// readText decodes a bucket at a time. A text that is compared right after it was written would wait for those stores.
func (c *dictionaryCursor) readText() []byte {
	block := &c.block
	if isInBlock := c.code < block.FirstCode+len(block.Ends); !isInBlock && c.column.external != nil {
		block.FirstCode, block.Ends = c.code, slices.Grow(block.Ends[:0], textpack.BucketSize)[:min(textpack.BucketSize, c.column.DistinctCount-c.code)]
		c.texts.getExternalReader().fillBlock(block)
	} else if !isInBlock {
		if c.code >= c.page.endCode {
			c.page = c.column.readTextPage(c.code)
		}
		block.FirstCode = c.code &^ (textpack.BucketSize - 1)
		block.Ends = slices.Grow(block.Ends[:0], textpack.BucketSize)[:min(textpack.BucketSize, c.page.endCode-block.FirstCode)]
		block.Bytes = c.page.AppendTexts(block.Bytes[:0], (block.FirstCode-c.page.firstCode)/textpack.BucketSize, block.Ends)
	}
	index, start := c.code-block.FirstCode, uint32(0)
	if index > 0 {
		start = block.Ends[index-1]
	}
	return block.Bytes[start:block.Ends[index]]
}

// mergeDictionaries gives merged the union of the cursors' values, and fills their newCodes.
func mergeDictionaries(ctx context.Context, merged *draftColumn, cursors []*dictionaryCursor) {
	maxCount, isText := 0, merged.valueType == value.Text
	for _, cursor := range cursors {
		maxCount += cursor.column.DistinctCount
		cursor.newCodes = make([]uint32, cursor.column.DistinctCount+1)
	}
	if isText {
		merged.beginTexts(ctx, maxCount)
	} else {
		merged.numbers = make([]int64, 0, maxCount)
	}
	var lastText []byte
	for tree, step := newLoserTree(cursors), 1; step%valuesPerYield != 0 || cpu.Yield(ctx) == nil; step++ {
		winner := tree.nodes[0]
		cursor := cursors[winner.cursorIndex]
		switch {
		case cursor.isFinished():
			return
		case isText && winner.sortKey != duplicateKey:
			merged.addText(cursor.text, keyhash.Hasher{}.HashText(cursor.text))
			lastText = merged.texts.GetLastText()
		case !isText && (merged.distinctCount == 0 || cursor.number != merged.numbers[merged.distinctCount-1]):
			merged.setNumbers(append(merged.numbers, cursor.number))
		}
		cursor.newCodes[cursor.code] = merged.distinctCount - 1
		tree.advanceWinner(lastText)
	}
}
