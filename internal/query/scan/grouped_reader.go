package scan

import (
	"bytes"
	"math/bits"
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// partitionReader implements grouped.Part for one goroutine and one round.
type partitionReader struct {
	*groupPartition
	keyReader
	// foundGroup is the latest result of FindGroup.
	foundGroup int
	weights    numberReader

	matchedCodes             bitpack.Set
	codeBuffer, weightBuffer []uint32
}

func newPartitionReader(p *groupPartition, hasher keyhash.Hasher) *partitionReader {
	r := &partitionReader{groupPartition: p, keyReader: newKeyReader(p.column, p.tuples, hasher)}
	if p.weight != nil {
		r.weights = newNumberReader(p.weight, p.rows.rowCount)
	}
	return r
}

func (r *partitionReader) release() {
	putBuffer(r.codeBuffer)
	putBuffer(r.weightBuffer)
	putBuffer(r.matchedCodes)
}

func (r *partitionReader) FindGroup(key aggregate.GroupKey) (group int, found bool) {
	return r.findGroupIn(&r.keys, key)
}

// findGroupIn tries the successor of the latest group first, because both probes and keys usually ascend.
func (r *partitionReader) findGroupIn(keys *keyindex.Index, key aggregate.GroupKey) (group int, found bool) {
	if group, found = r.foundGroup+1, true; group >= keys.CountKeys() || !bytes.Equal(keys.GetKey(group), key) {
		group, found = keys.Find(key)
	}
	if found {
		r.foundGroup = group
	}
	return group, found
}

// locateGroup returns the rows in runs and the range of r.codes of the group with the given number in r.keys.
func (r *partitionReader) locateGroup(number int) (inRuns, copied segment.RowRange) {
	group := r.groups[number]
	if r.runs != nil {
		inRuns = r.runs.FindClusterRows(group)
	}
	return inRuns, segment.RowRange{Start: r.starts[group], End: r.starts[group+1]}
}

func (r *partitionReader) ReadCodes(group int, bounds bitpack.Range) (_ []uint32, belowCount int) {
	inRuns, copied := r.locateGroup(group)
	codes := r.codes[copied.Start:copied.End]
	if inRuns.Start == inRuns.End && bounds.Min == 0 && bounds.Max+1 >= r.column.GetNullCode() && r.column.NullCount == 0 {
		return codes, 0
	}
	r.codeBuffer = growBuffer(r.codeBuffer[:0], r.maxGroupRows+bitpack.BlockSize)
	output := r.codeBuffer[:cap(r.codeBuffer)]
	count, belowCount := r.rows.extractRange(r.column, inRuns, bounds, output)
	copiedCount, copiedBelowCount := extractUnpacked(codes, bounds, output[count:])
	return output[:count+copiedCount], belowCount + copiedBelowCount
}

func (r *partitionReader) ReadRuns(group int) (codes, weightCodes []uint32) {
	inRuns, copied := r.locateGroup(group)
	read := func(column *segment.Column, all []uint32, buffer *[]uint32) []uint32 {
		rest := all[copied.Start:copied.End]
		if inRuns.Start == inRuns.End {
			return rest
		}
		// A key is either in runs or outside them, so equal codes stay adjacent.
		*buffer = growBuffer((*buffer)[:0], r.maxGroupRows+bitpack.BlockSize)
		count, _ := r.rows.extractRange(column, inRuns, bitpack.AllValues, (*buffer)[:cap(*buffer)])
		return append((*buffer)[:count], rest...)
	}
	if r.weight != nil {
		weightCodes = read(r.weight, r.weightCodes, &r.weightBuffer)
	}
	return read(r.column, r.codes, &r.codeBuffer), weightCodes
}

func (r *partitionReader) MatchHashes(hashes []uint64) bitpack.Set {
	codeLimit := 0
	if r.tuples != nil {
		codeLimit = r.tuples.groupLimit
	}
	r.matchedCodes = r.matchHashes(hashes, codeLimit)
	return r.matchedCodes
}

func (r *partitionReader) IsHashingCheaper(group, hashCount int) bool {
	// A search of the hash index takes several cache misses, and hashes a bucket of values.
	const cheapHashesPerSearch, textHashesPerSearch = 128, 8
	inRuns, copied := r.locateGroup(group)
	rowCount := int(inRuns.End - inRuns.Start + copied.End - copied.Start)
	if r.tuples == nil && r.column.HasCheapHashes() {
		return rowCount <= cheapHashesPerSearch*hashCount
	}
	return rowCount <= textHashesPerSearch*hashCount
}

// A partition serves reads in any order, so it needs no announcement, and it thins nothing.

func (*partitionReader) AnnounceReads([]grouped.Read)                     {}
func (*partitionReader) MaybeReadThinned(int) (_ []uint32, _ int, _ bool) { return nil, 0, false }

func (r *partitionReader) SumWeights(weightCodes []uint32) (sum value.Int128, isValid bool) {
	for codes := range slices.Chunk(weightCodes, bitpack.BlockSize) {
		sum = sum.Add(sumNumbers(r.weights.readNumbers(codes)))
	}
	return sum, slices.ContainsFunc(weightCodes, func(code uint32) bool { return code != r.weight.GetNullCode() })
}

func (r *partitionReader) GetNullCode() uint32 { return r.column.GetNullCode() }

// maybeLoadNumbers returns the column's dictionary, if that is worth its decoding. The page cache keeps it.
func (r *partitionReader) maybeLoadNumbers() []int64 {
	const maxNumbersPerRow = 8
	if r.column.DistinctCount > min(segment.MaxLoadedNumbers, maxNumbersPerRow*r.rows.rowCount) {
		return nil
	}
	return r.column.LoadNumbers()[:r.column.DistinctCount]
}

func (r *partitionReader) FindNumbers(numbers []int64, positions []grouped.Position) {
	if len(numbers) == 0 {
		return
	}
	if dictionary := r.maybeLoadNumbers(); len(dictionary) > 0 {
		searchNumbers(dictionary, numbers, positions)
		return
	}
	for index, number := range numbers {
		code, found := r.column.FindCode(value.NewIntKey(number))
		positions[index] = grouped.Position{Code: uint32(code), IsFound: found}
	}
}

// searchNumbers advances many binary searches by one step each in turn, so that their cache misses overlap. dictionary is not empty.
func searchNumbers(dictionary, numbers []int64, positions []grouped.Position) {
	const batchSize = 64
	for ; len(numbers) > 0; numbers, positions = numbers[min(batchSize, len(numbers)):], positions[min(batchSize, len(numbers)):] {
		var starts [batchSize]int
		batch := numbers[:min(batchSize, len(numbers))]
		for size := len(dictionary); size > 1; size -= size / 2 {
			half := size / 2
			for index, number := range batch {
				// A borrow selects the half, because the compiler would use a branch for a condition that decides an address.
				_, isBelow := bits.Sub64(uint64(dictionary[starts[index]+half-1])^1<<63, uint64(number)^1<<63, 0)
				starts[index] += half & -int(isBelow)
			}
		}
		for index, number := range batch {
			code := starts[index]
			if positions[index].IsFound = dictionary[code] == number; dictionary[code] < number {
				code++
			}
			positions[index].Code = uint32(code)
		}
	}
}

func (r *partitionReader) FindText(text string) grouped.Position {
	code, found := r.column.FindCode(value.Key(text))
	return grouped.Position{Code: uint32(code), IsFound: found}
}

func (r *partitionReader) ReadNumbers(codes []uint32, numbers []int64) {
	r.maybeLoadNumbers() // The column reads a dictionary that is loaded.
	r.column.ReadNumbers(codes, numbers)
}

func (r *partitionReader) ReadText(code uint32) []byte { return r.texts.ReadText(code) }

// scanRange calls visit with each block that has selected rows within bounds, and with the mask of those.
func (s *selection) scanRange(bounds segment.RowRange, visit func(block int, mask *bitpack.Mask)) {
	if bounds.Start >= bounds.End {
		return
	}
	first, last := int(bounds.Start/bitpack.BlockSize), int((bounds.End-1)/bitpack.BlockSize)
	index := sort.Search(len(s.spans), func(index int) bool { return int(s.spans[index].endBlock) > first })
	for ; index < len(s.spans) && int(s.spans[index].startBlock) <= last; index++ {
		current := &s.spans[index]
		for block := max(int(current.startBlock), first); block < min(int(current.endBlock), last+1); block++ {
			if block != first && block != last {
				visit(block, &current.mask)
				continue
			}
			mask := bitpack.NewMask(int(bounds.End) - block*bitpack.BlockSize)
			earlier := bitpack.NewMask(max(int(bounds.Start)-block*bitpack.BlockSize, 0))
			for word := range mask {
				mask[word] &= current.mask[word] &^ earlier[word]
			}
			visit(block, &mask)
		}
	}
}

// extractRange is bitpack.Array.Extract for the selected rows within rows.
func (s *selection) extractRange(column *segment.Column, rows segment.RowRange, bounds bitpack.Range, output []uint32) (count, belowCount int) {
	s.scanRange(rows, func(block int, mask *bitpack.Mask) {
		blockCount, blockBelowCount := column.Codes.Extract(block, bounds, mask, output[count:])
		count, belowCount = count+blockCount, belowCount+blockBelowCount
	})
	return count, belowCount
}

// selectFrom returns the selected rows from firstRow on, as a new selection.
func (s *selection) selectFrom(firstRow int) *selection {
	rest := &selection{segment: s.segment}
	s.scanRange(segment.RowRange{Start: uint32(firstRow), End: uint32(s.segment.CountRows())}, func(block int, mask *bitpack.Mask) {
		rest.addBlocks(block, block+1, mask)
	})
	return rest
}
