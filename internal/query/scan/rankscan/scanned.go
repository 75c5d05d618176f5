package rankscan

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// scannedValues ranks the values of a large selection, by histograms of the requested brackets.
type scannedValues struct {
	column *segment.Column
	// rows is nil if the node had no memory to keep them. compileFilter then gives the filter again, whose patterns have tables of their own.
	rows          *rowfilter.MaskStore
	compileFilter func() *rowfilter.Filter
	// scansComplement means that the histograms count the rows that are not selected.
	scansComplement bool
	cacheMemory     *memory.Reservation
	// parallelism exceeds 1 if the task has fewer scanned parts than cores, as it does for a short window.
	parallelism int

	// mu guards histograms, which later, narrower brackets reuse.
	mu         sync.Mutex
	histograms []*histogram
}

// newScannedValues takes over rows, which are the result of the filter.
func newScannedValues(column *segment.Column, compileFilter func() *rowfilter.Filter, rows *rowfilter.MaskStore, cacheMemory *memory.Reservation) *scannedValues {
	if !cacheMemory.MaybeGrow(int64(rows.CountBytes())) {
		rows.Release()
		rows = nil
	}
	return &scannedValues{
		column: column, compileFilter: compileFilter, rows: rows, scansComplement: rows != nil && rows.IsComplementSmaller(), cacheMemory: cacheMemory, parallelism: 1,
	}
}

// drawCodes returns the ascending codes of one random row among each stride selected rows.
func (s *scannedValues) drawCodes(ctx context.Context, stride int, random *rand.Rand) []uint32 {
	rows := s.rows
	if rows == nil {
		rows = s.compileFilter().StoreMasks(ctx, 1)
		defer rows.Release()
	}
	views, seed := rows.SplitPages(s.parallelism), random.Uint64()
	byView := make([][]uint32, len(views))
	scan.RunParallel(ctx, len(views), s.parallelism, func(index int) {
		byView[index] = s.drawUnsortedCodes(views[index], stride, rand.New(rand.NewPCG(seed, uint64(index))))
	})
	return sortCodes(slices.Concat(byView...), s.column.GetNullCode())
}

func (s *scannedValues) drawUnsortedCodes(rows *rowfilter.MaskStore, stride int, random *rand.Rand) []uint32 {
	// The rows and their pages are listed first and read afterwards, so that their cache misses overlap.
	drawn, pageIndexes := rows.DrawRows(stride, random), []int(nil)
	for _, row := range drawn {
		if pageIndex := int(row / segment.PageValues); len(pageIndexes) == 0 || pageIndexes[len(pageIndexes)-1] != pageIndex {
			pageIndexes = append(pageIndexes, pageIndex)
		}
	}
	s.column.Codes.PrefetchPages(pageIndexes)
	var pages [32]bitpack.Array
	for group := range slices.Chunk(drawn, len(pages)) {
		for index, row := range group {
			pages[index] = s.column.Codes.ReadPage(int(row / segment.PageValues))
		}
		for index, row := range group {
			group[index] = pages[index].Get(int(row % segment.PageValues))
		}
	}
	return drawn
}

// sortAllCodes needs rows. Its result is incomplete if ctx has ended.
func (s *scannedValues) sortAllCodes(ctx context.Context) sortedCodes {
	views := s.rows.SplitPages(s.parallelism)
	byView, codes := make([][]uint32, len(views)), bufferpool.Get[uint32](s.rows.RowCount)
	scan.RunParallel(ctx, len(views), s.parallelism, func(index int) {
		byView[index] = rowfilter.ExtractCodes(&s.column.Codes, views[index].ScanMasks(ctx, s.column), views[index].RowCount)
	})
	for _, extracted := range byView {
		codes = append(codes, extracted...)
		bufferpool.Put(extracted)
	}
	return newSortedCodes(codes, s.column)
}

// useIndexes calls use with an index for each of intervals, which is valid from its
// start to its end, inclusive. One scan builds all that are missing. It does not call use if ctx ends first.
func (s *scannedValues) useIndexes(ctx context.Context, intervals []rowfilter.CodeInterval, use func([]rankIndex)) {
	cpu.Lock(ctx, &s.mu)
	defer s.mu.Unlock()
	indexes, available, scratchBytes := make([]rankIndex, len(intervals)), slices.Clip(s.histograms), 0
	for position, codes := range intervals {
		found := slices.IndexFunc(available, func(each *histogram) bool { return each.codes.Contains(codes) })
		if found < 0 {
			found, available = len(available), append(available, &histogram{codes: codes})
			scratchBytes += bufferpool.GetAllocatedBytes(4 * (codes.End - codes.Start + 1))
		}
		if indexes[position] = available[found]; s.scansComplement {
			indexes[position] = complementIndex{s.column, available[found]}
		}
	}
	missing := available[len(s.histograms):]
	if len(missing) == 0 {
		use(indexes)
		return
	}
	defer scan.ReserveScratch(ctx, scratchBytes)()
	if s.fillHistograms(ctx, missing); ctx.Err() != nil {
		return
	}
	if use(indexes); s.cacheMemory.MaybeGrow(int64(scratchBytes)) {
		s.histograms = available
	}
}

func (s *scannedValues) fillHistograms(ctx context.Context, histograms []*histogram) {
	for _, each := range histograms {
		each.rowsBelow = bufferpool.GetZeroed[uint32](each.codes.End - each.codes.Start + 1)
	}
	var countsMutex sync.Mutex
	scans := s.listScans(ctx)
	scan.RunParallel(ctx, len(scans), s.parallelism, func(index int) {
		buffer, isDense := bufferpool.Get[uint32](segment.PageValues+bitpack.BlockSize), make([]bool, len(histograms))
		defer bufferpool.Put(buffer)
		for pageIndex, masks := range scans[index] {
			page := s.column.Codes.ReadPage(pageIndex)
			for position, each := range histograms {
				codes, belowCount := each.extractCodes(&page, masks, buffer[:cap(buffer)], isDense[position])
				isDense[position] = len(codes) > len(masks)*bitpack.BlockSize/100
				func() {
					countsMutex.Lock()
					defer countsMutex.Unlock()
					each.addCodes(codes, belowCount)
				}()
			}
		}
	})
	for _, each := range histograms {
		each.accumulateCounts()
	}
}

// listScans returns scans that may run at once, and together cover the rows that the histograms count.
func (s *scannedValues) listScans(ctx context.Context) (scans []rowfilter.PageScan) {
	switch {
	case s.rows == nil:
		return []rowfilter.PageScan{s.compileFilter().ScanMasks(ctx, s.column)}
	case s.scansComplement:
		return []rowfilter.PageScan{s.rows.ScanComplement(ctx, s.column)}
	}
	for _, view := range s.rows.SplitPages(s.parallelism) {
		scans = append(scans, view.ScanMasks(ctx, s.column))
	}
	return scans
}

func (s *scannedValues) release() {
	s.rows.Release()
	for _, each := range s.histograms {
		bufferpool.Put(each.rowsBelow)
	}
}
