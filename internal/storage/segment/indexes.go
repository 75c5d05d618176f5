package segment

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
)

// dictionaryIndexWriters run in order for each column, on several columns at once. They may read the column's
// codes (in source order), counts, numbers and getHash, and, unless it is one itself, the packedCodes and numbers of builder.measures.
// Those of the key column may also read the packedCodes and subsets of builder.filteredColumns.
var dictionaryIndexWriters = []func(*builder, *draftColumn){
	(*builder).writeFrequentValues,
	skipIfTransient((*builder).writeLeadingValues),
	(*builder).writeHashIndex,
	skipIfTransient((*builder).writeHashes),
	skipIfTransient((*builder).writeHashOrder),
	(*builder).chooseLateCodes,
	(*builder).writeSumsBelow,
	skipIfTransient((*builder).writeRankedCodes),
	(*builder).writeTrigramFilters,
	(*builder).writeTermIndex,
	(*builder).writeHeavyValues,
	skipIfTransient((*builder).writeHistograms),
	(*builder).writeHotKeys,
	(*builder).chooseStrideCodes,
	(*builder).chooseSubsets,
	(*builder).writeSubsets,
}

func skipIfTransient(write func(*builder, *draftColumn)) func(*builder, *draftColumn) {
	return func(b *builder, column *draftColumn) {
		if !b.options.IsTransient {
			write(b, column)
		}
	}
}

// rowIndexWriters run in order for each column, on several columns at once, with its codes
// in stored order. They may read its header, and its numbers if it is a bigint column.
var rowIndexWriters = []func(b *builder, column *draftColumn, codes []uint32){
	(*builder).writeBlockSums,
	(*builder).writeLateCodes,
	(*builder).writeStrideCounts,
}

// writeBlockSums also sets the header's sum.
func (b *builder) writeBlockSums(column *draftColumn, codes []uint32) {
	if column.valueType != value.Bigint || column.distinctCount == 0 {
		return
	}
	lows, highs := make([]int64, 0, bitpack.CountBlocks(len(codes))), make([]int64, 0, bitpack.CountBlocks(len(codes)))
	var total value.Int128
	needsHighs, numbers := false, column.numbers
	for block := range slices.Chunk(codes, bitpack.BlockSize) {
		sum := sumBlock(block, numbers)
		lows, highs, total = append(lows, int64(sum.Low)), append(highs, sum.High), total.Add(sum)
		needsHighs = needsHighs || sum.High != int64(sum.Low)>>63
	}
	column.sumHigh, column.sumLow = total.High, total.Low
	if writeVector(b.output, newTag(column.id, blockSumLowsSection), lows); needsHighs {
		writeVector(b.output, newTag(column.id, blockSumHighsSection), highs)
	}
}

// sumBlock adds the halves of the numbers apart, which needs no carry. The code of NULL is len(numbers).
func sumBlock(codes []uint32, numbers []int64) value.Int128 {
	var high, low int64
	for _, code := range codes {
		if int(code) < len(numbers) {
			high, low = high+numbers[code]>>32, low+int64(uint32(numbers[code]))
		}
	}
	return value.JoinHalves(high, low)
}
