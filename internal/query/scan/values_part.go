package scan

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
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

// sparseDivisor limits the rows that count as few. It is above the share of late records, and
// sorting the codes of so few rows takes less time than one scan of the column.
const sparseDivisor = 128

// maxSortedRows codes take about a millisecond to sort, which is less than a sample and a second scan.
const maxSortedRows = 1 << 17

// countSparseRows returns the number of rows of source that count as few.
func countSparseRows(source *segment.Segment) int {
	const minSparseRows = 256
	return max(source.CountRows()/sparseDivisor, minSparseRows)
}

// newValuePart ranks by the stored counts if the filter rejects few rows, by sorted codes if it selects few, and otherwise by a scan.
func newValuePart(ctx context.Context, input *Input, slice segment.Slice, definition plan.Column) valuePart {
	source, column := slice.Segment, slice.Segment.GetColumn(definition.ID)
	// A condition on the ranked column only limits the codes, however many rows it rejects.
	allowed, others := splitInterval(input.Filter, column)
	if allowed.start >= allowed.end {
		return valuePart{}
	}
	filter := compileFilter(ctx, slice, others)
	if part, isStored := maybeNewStoredPart(ctx, input.CacheMemory, filter, column, allowed); isStored {
		return part
	}
	if filter = filter.restrict(column, allowed); filter.maxRows <= countSparseRows(source) {
		codes := newSortedCodes(filter.readCodes(ctx, column), column)
		if len(codes) == 0 || input.CacheMemory.MaybeGrow(int64(countBytes(codes))) {
			return valuePart{column: column, valueCount: len(codes), index: codes}
		}
	}
	defer reserveScratch(ctx, filter.estimateScratchBytes())()
	rows := filter.storeMasks(ctx, input.Parallelism)
	part := valuePart{column: column, valueCount: rows.rowCount}
	switch {
	case rows.rowCount == 0:
		rows.release()
	case rows.rowCount <= countSparseRows(source) && input.CacheMemory.MaybeGrow(int64(getBufferBytes(4*rows.rowCount))):
		part.index = newSortedCodes(extractCodes(&column.Codes, rows.scanMasks(ctx, column), rows.rowCount), column)
		rows.release()
	default:
		compileAgain := func() *rowFilter { return compileFilter(ctx, slice, others).restrict(column, allowed) }
		part.scanned = newScannedValues(column, compileAgain, rows, input.CacheMemory)
	}
	return part
}

// maybeSortCodes replaces the scans of later rounds by sorted codes, if several cores can extract them and they are few enough to sort.
func (p *valuePart) maybeSortCodes(ctx context.Context) {
	scanned := p.scanned
	if scanned.parallelism == 1 || p.valueCount > maxSortedRows || !scanned.cacheMemory.MaybeGrow(int64(getBufferBytes(4*p.valueCount))) {
		return
	}
	p.index, p.scanned = scanned.sortAllCodes(ctx), nil
	scanned.release()
}

// maybeNewStoredPart succeeds if filter rejects few rows, apart from those of its conditions on ranked codes.
func maybeNewStoredPart(ctx context.Context, cacheMemory *memory.Reservation, filter *rowFilter, column *segment.Column, allowed codeInterval) (_ valuePart, isStored bool) {
	source, split := filter.segment, filter.splitByRankedCodes(column)
	if source.CountRows()-split.rest.minRows > countSparseRows(source) {
		return valuePart{}, false
	}
	var rejected sortedCodes
	if !split.rest.isComplete() {
		rejected = newSortedCodes(newRowFilter(source, append(split.inRowOrder, split.rest.invert().condition)).readCodes(ctx, column), column)
	}
	keptBytes := countBytes(rejected)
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
		bitmap := newRankBitmap(ctx, column, newRowFilter(source, split.inRankOrder))
		index = &rankedValues{newStoredIndex(bitmap, allowed, rejected), bitmap}
	}
	return valuePart{column: column, valueCount: index.CountRowsBelow(allowed.end), index: index}, true
}

// splitInterval divides predicate, which may be nil, into a range of the non-NULL codes of column and the other conjuncts.
func splitInterval(predicate *plan.Predicate, column *segment.Column) (codes codeInterval, others *plan.Predicate) {
	codes = codeInterval{end: column.DistinctCount}
	switch {
	case predicate == nil:
		return codes, nil
	case predicate.Operator == plan.InIntervals && predicate.Column.ID == column.GetID() && len(predicate.Intervals) == 1:
		return findInterval(column, predicate.Intervals[0]), nil
	case predicate.Operator != plan.And:
		return codes, predicate
	}
	others = &plan.Predicate{Operator: plan.And}
	for index := range predicate.Children {
		childCodes, rest := splitInterval(&predicate.Children[index], column)
		if codes = (codeInterval{max(codes.start, childCodes.start), min(codes.end, childCodes.end)}); rest != nil {
			others.Children = append(others.Children, *rest)
		}
	}
	return codes, others
}

func (p *valuePart) sampleAll(ctx context.Context, stride uint64, random *rand.Rand) rank.Section {
	// A column with few values is listed exactly, which can end the search.
	if ranked, isRanked := p.index.(*rankedValues); isRanked && stride > 1 && p.column.DistinctCount > maxListedCodes {
		return ranked.estimateSample(ctx, uint64(p.valueCount), stride, random)
	}
	if p.scanned == nil {
		return p.readProbes(ctx, []sharedProbe{{Probe: rank.Probe{Stride: stride}, allowsEstimates: true}}, random)[0]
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

// readProbes returns no section if ctx ends.
func (p *valuePart) readProbes(ctx context.Context, probes []sharedProbe, random *rand.Rand) (sections []rank.Section) {
	readers, intervals := make([]probeReader, len(probes)), make([]codeInterval, len(probes))
	for position := range probes {
		readers[position] = newProbeReader(p.column, &probes[position])
		intervals[position] = readers[position].getCodes()
	}
	read := func(indexes []rankIndex) {
		for position, index := range indexes {
			sections = append(sections, readers[position].readSection(ctx, index, random))
		}
	}
	if p.scanned == nil {
		read(slices.Repeat([]rankIndex{p.index}, len(probes)))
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
