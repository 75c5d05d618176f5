package daytopk

import (
	"context"
	"math"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// weightSketch tells which keys of some cells may weigh more than maxWeight. A table of all their totals would miss the
// processor's cache twice for each cell, so reading the cells a second time, for only those keys, takes a fraction of that time.
type weightSketch struct {
	// The keys of a counter that is not saturated weigh at most maxWeight together.
	counters  []uint8
	maxWeight uint64
	// matched adds up all cells, with only the positive sums, and runCount is at least the number of their keys.
	matched  cellTotal
	runCount int
}

const (
	saturated      = math.MaxUint8
	maxSketchBytes = 4 << 20
)

// newWeightSketch requires maxWeight > 0. The counters are from bufferpool.
func (d *day) newWeightSketch(ctx context.Context, scans []dayscan.Scan, maxWeight uint64) *weightSketch {
	s := &weightSketch{counters: bufferpool.GetZeroed[uint8](min(2<<bits.Len(uint(countCells(scans))), maxSketchBytes)), maxWeight: maxWeight}
	for _, scan := range scans {
		d.scanRuns(ctx, scan, s.addRuns)
	}
	return s
}

func (s *weightSketch) findCounter(code uint32) *uint8 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return &s.counters[int(uint64(code)*goldenRatio>>32)&(len(s.counters)-1)]
}

func (s *weightSketch) addRuns(runs []keyTotal) {
	// Each step is rounded up, and limit*unit <= maxWeight. A count up to saturated-1 has the unit 1, and stays exact.
	limit := min(s.maxWeight, saturated-1)
	unit := s.maxWeight / limit
	for index := range runs {
		weight, counter := runs[index].getWeight(), s.findCounter(runs[index].code)
		sum := uint64(*counter) + (weight+unit-1)/unit
		if sum > limit {
			sum = saturated
		}
		*counter = uint8(sum)
		s.matched.add(cellTotal{recordCount: runs[index].recordCount, sum: int64(weight)})
	}
	s.runCount += len(runs)
}

// restrictScans returns the cells of scans whose keys may weigh more than maxWeight.
func (s *weightSketch) restrictScans(scans []dayscan.Scan, key *dayfile.Source) (restricted []dayscan.Scan) {
	for _, scan := range scans {
		scan.Pages = scan.Pages.Restrict(sketchCondition{s, scan.Projection.FindColumn(dayfile.CodeKind, key.ID)})
		restricted = append(restricted, scan)
	}
	return restricted
}

type sketchCondition struct {
	sketch *weightSketch
	column int
}

func (sketchCondition) Classify([]projection.Range) projection.Verdict { return projection.SomeCells }

func (c sketchCondition) Filter(page *projection.Page, selection *intpack.Bitmap) {
	filterCells(page.DecodeColumn(c.column), selection, func(code int64) bool { return *c.sketch.findCounter(uint32(code)) == saturated })
}

// filterCells clears the bits of the cells whose values fail isKept.
func filterCells(values *intpack.Buffer, selection *intpack.Bitmap, isKept func(int64) bool) {
	for wordIndex, word := range selection {
		for ; word != 0; word &= word - 1 {
			if bit := bits.TrailingZeros64(word); !isKept(values[64*wordIndex+bit]) {
				selection[wordIndex] &^= 1 << bit
			}
		}
	}
}
