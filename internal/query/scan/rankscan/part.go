package rankscan

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// valuePart is the selected values of one slice. Either index or scanned is set, unless there is no value.
type valuePart struct {
	column     *segment.Column
	valueCount int
	// index covers all codes.
	index   rankIndex
	scanned *scannedValues
}

// maxSortedRows codes take about a millisecond to sort, which is less than a sample and a second scan.
const maxSortedRows = 1 << 17

// newValuePart ranks by the stored counts if the filter rejects few rows, by sorted codes if it selects few, and otherwise by a scan.
func newValuePart(ctx context.Context, input *scan.Input, slice segment.Slice, definition plan.Column) valuePart {
	source, column := slice.Segment, slice.Segment.GetColumn(definition.ID)
	// A condition on the ranked column only limits the codes, however many rows it rejects.
	allowed, others := rowfilter.SplitInterval(input.Filter, column)
	if allowed.Start >= allowed.End {
		return valuePart{}
	}
	others = rowfilter.FitPredicate(ctx, source, others) // Later rounds may compile it again.
	filter, releaseMatchers := rowfilter.CompileReserved(ctx, slice, others)
	defer releaseMatchers()
	if part, isStored := maybeNewStoredPart(ctx, input.CacheMemory, filter, column, allowed); isStored {
		return part
	}
	if filter = filter.Restrict(column, allowed); filter.MaxRows <= rowfilter.CountSparseRows(source) {
		codes := newSortedCodes(filter.ReadCodes(ctx, column), column)
		if len(codes) == 0 || input.CacheMemory.MaybeGrow(int64(bufferpool.CountBytes(codes))) {
			return valuePart{column: column, valueCount: len(codes), index: codes}
		}
	}
	defer scan.ReserveScratch(ctx, filter.EstimateScratchBytes())()
	rows := filter.StoreMasks(ctx, input.Parallelism)
	part := valuePart{column: column, valueCount: rows.RowCount}
	switch {
	case rows.RowCount == 0:
		rows.Release()
	case rows.RowCount <= rowfilter.CountSparseRows(source) && input.CacheMemory.MaybeGrow(int64(bufferpool.GetAllocatedBytes(4*rows.RowCount))):
		part.index = newSortedCodes(rowfilter.ExtractCodes(&column.Codes, rows.ScanMasks(ctx, column), rows.RowCount), column)
		rows.Release()
	default:
		compileAgain := func() *rowfilter.Filter { return rowfilter.Compile(ctx, slice, others).Restrict(column, allowed) }
		part.scanned = newScannedValues(column, compileAgain, rows, input.CacheMemory)
	}
	return part
}

// maybeSortCodes replaces the scans of later rounds by sorted codes, if several cores can extract them and they are few enough to sort.
func (p *valuePart) maybeSortCodes(ctx context.Context) {
	scanned := p.scanned
	if scanned.parallelism == 1 || p.valueCount > maxSortedRows || !scanned.cacheMemory.MaybeGrow(int64(bufferpool.GetAllocatedBytes(4*p.valueCount))) {
		return
	}
	p.index, p.scanned = scanned.sortAllCodes(ctx), nil
	scanned.release()
}

// maybeNewStoredPart succeeds if filter rejects few rows, apart from those of its conditions on ranked codes.
func maybeNewStoredPart(ctx context.Context, cacheMemory *memory.Reservation, filter *rowfilter.Filter, column *segment.Column, allowed rowfilter.CodeInterval) (_ valuePart, isStored bool) {
	source, split := filter.Segment, splitByRankedCodes(filter, column)
	if source.CountRows()-split.rest.MinRows > rowfilter.CountSparseRows(source) {
		return valuePart{}, false
	}
	var rejected sortedCodes
	if !split.rest.IsComplete() {
		rejected = newSortedCodes(rowfilter.New(source, append(split.inRowOrder, split.rest.Invert().Condition)).ReadCodes(ctx, column), column)
	}
	keptBytes := bufferpool.CountBytes(rejected)
	if split.inRankOrder != nil {
		keptBytes += estimateRankBitmapBytes(source)
	}
	if keptBytes > 0 && !cacheMemory.MaybeGrow(int64(keptBytes)) {
		return valuePart{}, false
	}
	var index rankIndex
	if split.inRankOrder == nil {
		index = newStoredIndex(column, allowed, rejected)
	} else {
		bitmap := newRankBitmap(ctx, column, rowfilter.New(source, split.inRankOrder))
		index = &rankedValues{newStoredIndex(bitmap, allowed, rejected), bitmap}
	}
	return valuePart{column: column, valueCount: index.CountRowsBelow(allowed.End), index: index}, true
}

func (p *valuePart) sampleAll(ctx context.Context, stride uint64, random *rand.Rand) rank.Section {
	// A column with few values is listed exactly, which can end the search.
	if ranked, isRanked := p.index.(*rankedValues); isRanked && stride > 1 && p.column.DistinctCount > maxListedCodes {
		return ranked.estimateSample(ctx, uint64(p.valueCount), stride, random)
	}
	if p.scanned == nil {
		return p.readBrackets(ctx, []sharedRequest{{BracketRequest: rank.BracketRequest{Stride: stride}, allowsEstimates: true}}, random)[0]
	}
	// The samples are evenly spaced in a larger random draw, whose binomial error adds to that of their stride.
	const oversampling = 8
	rowStride := max(int(stride)/oversampling, 1)
	codes, step := p.scanned.drawCodes(ctx, rowStride, random), int(stride)/rowStride
	section := rank.Section{High: rank.Position{Below: uint64(p.valueCount)}, Variance: rank.GetStrideVariance(stride, uint64(p.valueCount))}
	section.Variance += float64(p.valueCount) * float64(rowStride-1) / 4
	for index := random.IntN(step); index < len(codes); index += step {
		section.Samples = append(section.Samples, rank.Sample{Key: readSampleKey(ctx, p.column, codes[index], stride > 1), Weight: uint64(step * rowStride)})
	}
	return section
}

// readBrackets returns no section if ctx ends.
func (p *valuePart) readBrackets(ctx context.Context, requests []sharedRequest, random *rand.Rand) (sections []rank.Section) {
	readers, intervals := make([]bracketReader, len(requests)), make([]rowfilter.CodeInterval, len(requests))
	for position := range requests {
		readers[position] = newBracketReader(p.column, &requests[position])
		intervals[position] = readers[position].getCodes()
	}
	read := func(indexes []rankIndex) {
		for position, index := range indexes {
			sections = append(sections, readers[position].readSection(ctx, index, random))
		}
	}
	if p.scanned == nil {
		read(slices.Repeat([]rankIndex{p.index}, len(requests)))
	} else {
		p.scanned.useIndexes(ctx, intervals, read)
	}
	return sections
}

func (p *valuePart) release() {
	if p.scanned != nil {
		p.scanned.release()
	}
}
