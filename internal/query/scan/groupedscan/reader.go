package groupedscan

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// partitionReader implements grouped.Part for one goroutine and one round.
type partitionReader struct {
	*groupPartition
	keyReader
	// foundGroup is the latest result of FindGroup.
	foundGroup int
	weights    scan.NumberReader

	matchedCodes             bitpack.Set
	codeRanges, weightRanges rangeReader
}

func newPartitionReader(p *groupPartition, hasher keyhash.Hasher) *partitionReader {
	r := &partitionReader{groupPartition: p, keyReader: newKeyReader(p.column, p.tuples, hasher)}
	if p.column != nil {
		r.codeRanges = rangeReader{rows: p.rows, codes: &p.column.Codes}
	}
	if p.weight != nil {
		r.weights, r.weightRanges = scan.NewNumberReader(p.weight, p.rows.RowCount), rangeReader{rows: p.rows, codes: &p.weight.Codes}
	}
	return r
}

func (r *partitionReader) release() {
	bufferpool.Put(r.codeRanges.output)
	bufferpool.Put(r.weightRanges.output)
	bufferpool.Put(r.matchedCodes)
}

func (r *partitionReader) FindGroup(key aggregate.GroupKey) (group int, found bool) {
	return r.findGroupIn(&r.keys, key)
}

// findGroupIn tries the successor of the latest group first, because both subrequests and keys usually ascend.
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
	if r.runStarts != nil {
		inRuns = segment.RowRange{Start: r.runStarts[group], End: r.runStarts[group+1]}
	}
	return inRuns, segment.RowRange{Start: r.starts[group], End: r.starts[group+1]}
}

func (r *partitionReader) ReadCodes(group int, bounds bitpack.Range) (_ []uint32, belowCount int) {
	inRuns, copied := r.locateGroup(group)
	codes := r.codes[copied.Start:copied.End]
	if inRuns.Start == inRuns.End && bounds.Min == 0 && bounds.Max+1 >= r.column.GetNullCode() && r.column.NullCount == 0 {
		return codes, 0
	}
	output, belowCount := r.codeRanges.extract(inRuns, bounds, len(codes))
	copiedCount, copiedBelowCount := extractUnpacked(codes, bounds, output[len(output):cap(output)])
	return output[:len(output)+copiedCount], belowCount + copiedBelowCount
}

func (r *partitionReader) ReadRuns(group int) (codes, weightCodes []uint32) {
	return r.readRuns(group, nil)
}

func (r *partitionReader) ReadMatchedRuns(group int) (codes, weightCodes []uint32) {
	if r.weight != nil { // The weights of a skipped block would have to be skipped too.
		return r.readRuns(group, nil)
	}
	return r.readRuns(group, r.matchedCodes)
}

// readRuns skips the blocks of runs that have none of neededCodes, unless that is nil.
func (r *partitionReader) readRuns(group int, neededCodes bitpack.Set) (codes, weightCodes []uint32) {
	r.codeRanges.neededCodes = neededCodes
	inRuns, copied := r.locateGroup(group)
	read := func(ranges *rangeReader, all []uint32) []uint32 {
		rest := all[copied.Start:copied.End]
		if inRuns.Start == inRuns.End {
			return rest
		}
		// A key is either in runs or outside them, so equal codes stay adjacent.
		output, _ := ranges.extract(inRuns, bitpack.AllValues, len(rest))
		return append(output, rest...)
	}
	if r.weight != nil {
		weightCodes = read(&r.weightRanges, r.weightCodes)
	}
	return read(&r.codeRanges, r.codes), weightCodes
}

func (r *partitionReader) MatchHashes(hashes grouped.HashList) bitpack.Set {
	codeLimit := 0
	if r.tuples != nil {
		codeLimit = r.tuples.GroupLimit
	}
	bufferpool.Put(r.matchedCodes)
	r.matchedCodes = nil // matchHashes may raise an error.
	r.matchedCodes = r.matchHashes(hashes, codeLimit)
	return r.matchedCodes
}

func (r *partitionReader) IsHashingCheaper(group, hashCount int, isShort bool) bool {
	// A search of the hash index takes several cache misses, and hashes a bucket of values.
	const cheapHashesPerSearch, textHashesPerSearch = 128, 8
	inRuns, copied := r.locateGroup(group)
	rowCount := int(inRuns.End - inRuns.Start + copied.End - copied.Start)
	if isShort { // Its search finds this many other values.
		hashCount *= 1 + r.column.DistinctCount>>grouped.ShortHashBits
	}
	if r.tuples == nil && r.column.HasCheapHashes() {
		return rowCount <= cheapHashesPerSearch*hashCount
	}
	return rowCount <= textHashesPerSearch*hashCount
}

// AnnounceReads does nothing, because a partition serves reads in any order.
func (*partitionReader) AnnounceReads(grouped.ReadPlan) {}

// MaybeSample reads single rows of a group whose rows are all in runs, selected and not NULL.
func (r *partitionReader) MaybeSample(sample []uint32, group int, sampler grouped.Sampler) (_ []uint32, valueCount int, isSampled bool) {
	// Reading a row by itself costs about as much as unpacking this many.
	const minStride = 16
	inRuns, copied := r.locateGroup(group)
	if sampler.Stride < minStride || copied.Start < copied.End || r.column.NullCount > 0 || !r.codeRanges.areAllSelected(inRuns) {
		return sample, 0, false
	}
	valueCount = int(inRuns.End - inRuns.Start)
	for index := range sampler.ScanIndexes(valueCount) {
		sample = append(sample, r.codeRanges.getCode(int(inRuns.Start)+index))
	}
	return sample, valueCount, true
}

func (r *partitionReader) SumWeights(weightCodes []uint32) (sum value.Int128, isValid bool) {
	for codes := range slices.Chunk(weightCodes, bitpack.BlockSize) {
		sum = sum.Add(scan.SumNumbers(r.weights.ReadNumbers(codes)))
	}
	return sum, slices.ContainsFunc(weightCodes, func(code uint32) bool { return code != r.weight.GetNullCode() })
}

func (r *partitionReader) GetNullCode() uint32 { return r.column.GetNullCode() }

// maybeLoadNumbers returns the column's dictionary, if that is worth its decoding. The page cache keeps it.
func (r *partitionReader) maybeLoadNumbers() []int64 {
	const maxNumbersPerRow = 8
	if r.column.DistinctCount > min(segment.MaxLoadedNumbers, maxNumbersPerRow*r.rows.RowCount) {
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

func (r *partitionReader) ReadText(code uint32) []byte { return r.Texts.ReadText(code) }
