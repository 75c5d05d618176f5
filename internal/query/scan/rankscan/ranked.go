package rankscan

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// rankedSplit is a filter, divided by whether a condition can be evaluated in the order of a measure.
type rankedSplit struct {
	// inRowOrder and inRankOrder are the same conditions. The latter matches ranks instead of rows.
	inRowOrder, inRankOrder []rowfilter.Condition
	rest                    *rowfilter.Filter
}

func splitByRankedCodes(f *rowfilter.Filter, measure *segment.Column) (split rankedSplit) {
	var rest []rowfilter.Condition
	for _, operand := range f.ListOperands() {
		if original, isRange := operand.Matcher.(*rowfilter.RangeMatcher); isRange {
			if codes := original.Column.OpenRankedCodes(measure); codes != nil {
				split.inRowOrder = append(split.inRowOrder, operand)
				operand.Matcher = &rowfilter.RangeMatcher{Column: original.Column, Codes: &codes.Array, Ranges: original.Ranges}
				split.inRankOrder = append(split.inRankOrder, operand)
				continue
			}
		}
		rest = append(rest, operand)
	}
	if split.rest = f; split.inRankOrder != nil {
		split.rest = rowfilter.New(f.Segment, rest)
	}
	return split
}

// rankBitmap is the rankIndex of the rows that conditions in rank order select. It evaluates only the pages that it is asked about.
type rankBitmap struct {
	column *segment.Column
	ranks  *rowfilter.Filter
	// selectedBefore[i] counts the selected ranks before page i. Its last element counts all.
	selectedBefore []int
	pages          []atomic.Pointer[rankPage]
}

type rankPage struct {
	masks [segment.PageBlocks]bitpack.Mask
	// selectedBefore[i] counts the ranks that masks[:i] select.
	selectedBefore [segment.PageBlocks]uint16
}

// estimateRankBitmapBytes assumes that every page is evaluated.
func estimateRankBitmapBytes(source *segment.Segment) int {
	return source.CountPages() * int(unsafe.Sizeof(rankPage{})+16)
}

// newRankBitmap reads stored counts for one condition, and scans the copies for several. Its result is incomplete if ctx ends.
func newRankBitmap(ctx context.Context, column *segment.Column, ranks *rowfilter.Filter) *rankBitmap {
	pageCount := ranks.Segment.CountPages()
	index := &rankBitmap{column, ranks, make([]int, pageCount+1), make([]atomic.Pointer[rankPage], pageCount)}
	if only, isRange := ranks.Matcher.(*rowfilter.RangeMatcher); isRange {
		codes := only.Column.OpenRankedCodes(column)
		for pageIndex := range index.selectedBefore {
			for _, bounds := range only.Ranges {
				index.selectedBefore[pageIndex] += codes.CountRowsBefore(pageIndex, bounds)
			}
		}
		return index
	}
	for pageIndex, masks := range ranks.ScanMasks(ctx) {
		index.selectedBefore[pageIndex+1] = bitpack.CountSelected(masks)
	}
	for pageIndex := range pageCount {
		index.selectedBefore[pageIndex+1] += index.selectedBefore[pageIndex]
	}
	return index
}

func (r *rankBitmap) getPage(pageIndex int) *rankPage {
	page := r.pages[pageIndex].Load()
	if page == nil {
		page = new(rankPage)
		r.ranks.MatchBlocks(pageIndex*segment.PageBlocks, rowfilter.AppendFullMasks(page.masks[:0], r.ranks.Segment, pageIndex))
		for block := 1; block < len(page.masks); block++ {
			page.selectedBefore[block] = page.selectedBefore[block-1] + uint16(page.masks[block-1].Count())
		}
		r.pages[pageIndex].Store(page)
	}
	return page
}

func (r *rankBitmap) CountRowsBelow(code int) int {
	rank := uint(r.column.CountRowsBelow(code))
	pageIndex, block, word := int(rank/segment.PageValues), rank%segment.PageValues/bitpack.BlockSize, rank%bitpack.BlockSize/64
	if int(rank) == r.ranks.Segment.CountRows() {
		return r.selectedBefore[len(r.pages)]
	}
	if rank%segment.PageValues == 0 || r.selectedBefore[pageIndex] == r.selectedBefore[pageIndex+1] {
		return r.selectedBefore[pageIndex]
	}
	page := r.getPage(pageIndex)
	count := r.selectedBefore[pageIndex] + int(page.selectedBefore[block]) + bits.OnesCount64(page.masks[block][word]&(1<<(rank%64)-1))
	for _, selected := range page.masks[block][:word] {
		count += bits.OnesCount64(selected)
	}
	return count
}

func (r *rankBitmap) findPage(rank int) int {
	nextPage, _ := slices.BinarySearch(r.selectedBefore, rank+1)
	return nextPage - 1
}

func (r *rankBitmap) FindCodeAtRank(rank int) int {
	pageIndex := r.findPage(rank)
	page, rank := r.getPage(pageIndex), rank-r.selectedBefore[pageIndex]
	nextBlock, _ := slices.BinarySearch(page.selectedBefore[:], uint16(rank+1))
	block := nextBlock - 1
	offset := block*bitpack.BlockSize + page.masks[block].FindSelected(rank-int(page.selectedBefore[block]))
	return r.column.FindCodeAtRank(pageIndex*segment.PageValues + offset)
}

// estimateCodeAtRank interpolates within a page that has about as many selected ranks as its neighbours. A sample then reads
// only the pages where the filter's share changes, which are the same for every query. Any other page is rarely cached.
func (r *rankBitmap) estimateCodeAtRank(rank int) int {
	const maxDensityRatio = 2
	pageIndex := r.findPage(rank)
	// The last page may be short, and NULLs follow the last value.
	if pageIndex == 0 || (pageIndex+2)*segment.PageValues > r.column.CountRowsBelow(r.column.DistinctCount) {
		return r.FindCodeAtRank(rank)
	}
	bounds := r.selectedBefore[pageIndex-1:]
	before, count, after := bounds[1]-bounds[0], bounds[2]-bounds[1], bounds[3]-bounds[2]
	if max(before, count, after) > maxDensityRatio*min(before, count, after) {
		return r.FindCodeAtRank(rank)
	}
	return r.column.FindCodeAtRank(pageIndex*segment.PageValues + (rank-bounds[1])*segment.PageValues/count)
}

// rankedValues is a storedIndex whose base is a rankBitmap.
type rankedValues struct {
	*storedIndex
	bitmap *rankBitmap
}

// estimateSample returns a section with about every stride-th of the valueCount values. stride is above 1.
// It spreads the samples over the rejected rows too, which are few.
func (v *rankedValues) estimateSample(ctx context.Context, valueCount, stride uint64, random *rand.Rand) rank.Section {
	section := rank.Section{High: rank.Position{Below: valueCount}, Variance: rank.GetStrideVariance(stride, valueCount)}
	baseCount := valueCount + uint64(len(v.rejected))
	for next := random.Uint64N(stride); next < valueCount; next += stride {
		code := v.bitmap.estimateCodeAtRank(v.skippedCount + int(next*baseCount/valueCount))
		section.Samples = append(section.Samples, rank.Sample{Key: readSampleKey(ctx, v.bitmap.column, uint32(code), true), Weight: stride})
	}
	return section
}
