package scan

import (
	"bytes"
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
	// selected is the number of the selected group in keys.
	selected int
	// dictionary has the column's numbers, if that is worth their decoding.
	dictionary []int64
	weights    numberReader

	matchedCodes             bitpack.Set
	codeBuffer, weightBuffer []uint32
}

func newPartitionReader(p *groupPartition, hasher keyhash.Hasher) *partitionReader {
	r := &partitionReader{groupPartition: p, keyReader: newKeyReader(p.column, p.tuples, hasher)}
	if p.weight != nil {
		r.weights = newNumberReader(p.weight, p.rows.rowCount)
	}
	if column := p.column; column != nil && !column.IsText() && column.DistinctCount <= min(segment.MaxLoadedNumbers, p.rows.rowCount) {
		r.dictionary = column.LoadNumbers()[:column.DistinctCount]
	}
	return r
}

func (r *partitionReader) release() {
	putBuffer(r.codeBuffer)
	putBuffer(r.weightBuffer)
	putBuffer(r.matchedCodes)
}

func (r *partitionReader) SelectGroup(key aggregate.GroupKey) bool {
	return r.selectGroupIn(&r.keys, key)
}

// selectGroupIn tries the successor of the selected group first, because both probes and keys usually ascend.
func (r *partitionReader) selectGroupIn(keys *keyindex.Index, key aggregate.GroupKey) bool {
	number, found := r.selected+1, true
	if number >= keys.CountKeys() || !bytes.Equal(keys.GetKey(number), key) {
		number, found = keys.Find(key)
	}
	if found {
		r.selected = number
	}
	return found
}

// locateGroup returns the selected group's rows in runs, and its range of r.codes.
func (r *partitionReader) locateGroup() (inRuns, copied segment.RowRange) {
	group := r.groups[r.selected]
	if r.runs != nil {
		inRuns = r.runs.FindClusterRows(group)
	}
	return inRuns, segment.RowRange{Start: r.starts[group], End: r.starts[group+1]}
}

func (r *partitionReader) ReadCodes(bounds bitpack.Range) (_ []uint32, belowCount int) {
	inRuns, copied := r.locateGroup()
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

func (r *partitionReader) ReadRuns() (codes, weightCodes []uint32) {
	inRuns, copied := r.locateGroup()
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

// maxKeptHashes is the most hashes of one group that are kept. Searching for a group's few candidates costs less than comparing more.
const maxKeptHashes = 1024

func (r *partitionReader) KeepHashes(keys []grouped.HashedCode) {
	const sliceBytes, keyBytes = 24, 16
	if r.hashes != nil && len(keys) <= maxKeptHashes && r.MaybeGetHashes() == nil && r.hashMemory.MaybeGrow(int64(sliceBytes+keyBytes*len(keys))) {
		kept := slices.Clone(keys)
		r.hashes[r.selected].Store(&kept)
	}
}

func (r *partitionReader) MaybeGetHashes() []grouped.HashedCode {
	if r.hashes != nil {
		if kept := r.hashes[r.selected].Load(); kept != nil {
			return *kept
		}
	}
	return nil
}

// A partition serves reads in any order, so it needs no announcement, and it thins nothing.

func (*partitionReader) AnnounceReads([]grouped.Read)                  {}
func (*partitionReader) NeedsAnnouncement(aggregate.GroupKey) bool     { return false }
func (*partitionReader) MaybeReadThinned() (_ []uint32, _ int, _ bool) { return nil, 0, false }

func (r *partitionReader) SumWeights(weightCodes []uint32) (sum value.Int128, isValid bool) {
	for codes := range slices.Chunk(weightCodes, bitpack.BlockSize) {
		sum = sum.Add(sumNumbers(r.weights.readNumbers(codes)))
	}
	return sum, slices.ContainsFunc(weightCodes, func(code uint32) bool { return code != r.weight.GetNullCode() })
}

func (r *partitionReader) GetNullCode() uint32 { return r.column.GetNullCode() }

func (r *partitionReader) FindNumber(number int64) (code int, found bool) {
	if r.dictionary != nil {
		return slices.BinarySearch(r.dictionary, number)
	}
	return r.column.FindCode(value.NewIntKey(number))
}

func (r *partitionReader) FindText(text string) (code int, found bool) {
	return r.column.FindCode(value.Key(text))
}

func (r *partitionReader) ReadNumbers(codes []uint32, numbers []int64) {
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
