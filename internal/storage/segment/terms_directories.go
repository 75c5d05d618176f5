package segment

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// The keys with one term, such as the small files below /css/, may all be too light for the directories of the whole segment.
// Finding the heaviest of them by their levels reads most pages of the counts and of the measure. See journal/working-set.md.
//
// termDirectoriesSection has the ID of the summed column as its variant, or 0 for counts. Its first page has the ascending
// indexes of some terms in the term index, whose firstCode is 0. A page with the directory of each follows, as in subsetsSection.
const termDirectoriesSection sectionKind = 78

const (
	// A directory has one entry per this many rows. In a segment of 4 million, that is what a top-1,000 by count or a top-100 by sum needs.
	rowsPerTermCount, rowsPerTermSum = 768, 2048
	minTermDirectoryKeys             = 64
	// Of the maxDirectoryCandidates terms with the most keys, at most maxTermDirectories get a directory.
	maxDirectoryCandidates, maxTermDirectories = 16, 8
	// A directory must lower the residual of the whole segment by 1/minGainDivisor.
	minGainDivisor = 4
)

// ReadDirectory returns the heaviest of the keys that contain the term, with their counts or, unless measure
// is 0, its positive sums. Its Residual bounds only those keys. It returns false if the segment has no such directory.
func (m TermMatches) ReadDirectory(measure schema.ColumnID) (keys Directory, isStored bool) {
	pages := m.column.segment.openSection(newVariantTag(m.column.header.id, termDirectoriesSection, uint32(measure)))
	if pages.isAbsent() {
		return keys, false
	}
	position, isStored := slices.BinarySearch(viewAs[uint32](pages.readPage(0)), uint32(m.pageIndex-1))
	switch {
	case !isStored:
	case measure == 0:
		keys.Digests, keys.Counts, keys.Residual = decodeDirectory[uint32](pages.readPage(1+position), 4)
	default:
		keys.Digests, keys.Sums, keys.Residual = decodeDirectory[uint64](pages.readPage(1+position), 8)
	}
	return keys, isStored
}

// rankedTerm is a term of the index that may get directories.
type rankedTerm struct {
	index    uint32
	keyCount int
	// encoded has the runs of its codes.
	encoded []byte
}

// chooseRankedTerms takes the terms of the index, before any is converted to a bitmap. It returns those with the most keys first.
func (b *builder) chooseRankedTerms(column *draftColumn, indexed []*termRuns) (terms []rankedTerm) {
	if b.options.IsTransient || !b.hasLevels(column) {
		return nil
	}
	for index, runs := range indexed {
		if runs.firstCode > 0 {
			continue
		}
		ranked := rankedTerm{index: uint32(index), encoded: runs.encoded}
		for run := range scanRuns(runs.encoded) {
			ranked.keyCount += int(run.Max-run.Min) + 1
		}
		terms = append(terms, ranked)
	}
	slices.SortStableFunc(terms, func(x, y rankedTerm) int { return cmp.Compare(y.keyCount, x.keyCount) })
	return slices.Clone(terms[:min(len(terms), maxDirectoryCandidates)])
}

// writeTermDirectories takes the arguments of writeLevels. It follows writeTermIndex.
func writeTermDirectories[T uint32 | uint64](b *builder, column *draftColumn, measure schema.ColumnID, weights []T, residual uint64) {
	limit := max(b.rowCount/rowsPerTermSum, minTermDirectoryKeys)
	if measure == 0 {
		limit = max(b.rowCount/rowsPerTermCount, minTermDirectoryKeys)
	}
	pagesByTerm := map[uint32][]byte{}
	for _, ranked := range column.rankedTerms {
		draft := directoryDraft{limit: limit, largest: cutoff.New(limit)}
		for run := range scanRuns(ranked.encoded) {
			addRunKeys(&draft, run, weights)
		}
		keys := draft.finish(column)
		if len(keys.Digests) == 0 || keys.Residual >= residual-residual/minGainDivisor {
			continue
		}
		if measure == 0 {
			keys.convertToCounts()
		}
		if pagesByTerm[ranked.index] = keys.encode(); len(pagesByTerm) == maxTermDirectories {
			break
		}
	}
	if len(pagesByTerm) == 0 {
		return
	}
	indexes, pages := slices.Sorted(maps.Keys(pagesByTerm)), b.output.AddSection(newVariantTag(column.id, termDirectoriesSection, uint32(measure)))
	pages.AddPage(viewBytes(indexes))
	for _, index := range indexes {
		pages.AddPage(pagesByTerm[index])
	}
	pages.Flush()
}

func addRunKeys[T uint32 | uint64](draft *directoryDraft, codes bitpack.Range, weights []T) {
	for code := codes.Min; code <= codes.Max; code++ {
		draft.addKey(code, uint64(weights[code]), false)
	}
}
