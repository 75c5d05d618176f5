package dayscan

import (
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/logbucket"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// Translation is a Filter on the columns of one projection.
type Translation struct {
	// Every record of a cell that Inner selects matches the filter. Outer selects every cell that has a matching record.
	Inner, Outer projection.Condition
	// IsExact states that both select the same cells.
	IsExact bool
}

// Translate returns the filter as conditions on the cells of target. It reads at most the bounds of the zones.
func (f Filter) Translate(file *dayfile.File, target *dayfile.Projection) Translation {
	switch f.kind {
	case conjunction, disjunction:
		inner, outer, isExact := make([]projection.Condition, len(f.operands)), make([]projection.Condition, len(f.operands)), true
		for index, operand := range f.operands {
			translated := operand.Translate(file, target)
			inner[index], outer[index], isExact = translated.Inner, translated.Outer, isExact && translated.IsExact
		}
		if f.kind == conjunction {
			return Translation{projection.And(inner...), projection.And(outer...), isExact}
		}
		return Translation{projection.Or(inner...), projection.Or(outer...), isExact}
	case rangeLeaf:
		if column, grid := FindFinestColumn(file, target, f.source); column >= 0 {
			cells, null := new(cellSets), file.GetNull(target.Columns[column])
			if target.Columns[column].Kind == dayfile.ZoneKind {
				cells = f.zones
			}
			cells.once.Do(func() { cells.inner, cells.outer = f.findCells(grid, null) })
			return cells.newTranslation(column)
		}
	case textPatternLeaf:
		if column := target.FindColumn(dayfile.CodeKind, f.source.ID); column >= 0 {
			condition := newPatternCondition(f.pattern, f.source, target, column)
			return Translation{condition, condition, true}
		}
	case measureExpressionLeaf:
		if condition := f.expression.translate(target); condition != nil {
			return Translation{condition, condition, true}
		}
	case hint:
		return Translation{projection.And(), f.operands[0].Translate(file, target).Outer, true}
	case opaqueLeaf:
	}
	return Translation{Inner: projection.Or(), Outer: projection.And()}
}

// cellSets is the values of a projection's column that Translation.Inner and Translation.Outer select for a rangeLeaf.
type cellSets struct {
	once         sync.Once
	inner, outer RangeSet
}

func (s *cellSets) newTranslation(column int) Translation {
	outer := newSetCondition(column, s.outer)
	if slices.Equal(s.inner, s.outer) {
		return Translation{outer, outer, true}
	}
	return Translation{newSetCondition(column, s.inner), outer, false}
}

// newSetCondition tests many ranges of small numbers with a bitmap, which is several times faster than a search for each cell.
func newSetCondition(column int, set RangeSet) projection.Condition {
	const minRangeCount, maxBitCount = 16, 1 << 17
	if len(set) < minRangeCount || set[0].Min < 0 || set[len(set)-1].Max >= maxBitCount {
		return projection.InRanges(column, set...)
	}
	members := make(bitpack.Set, bitpack.CountSetWords(int(set[len(set)-1].Max+1)))
	for _, numbers := range set {
		members.AddRange(bitpack.Range{Min: uint32(numbers.Min), Max: uint32(numbers.Max)})
	}
	return projection.InSet(column, members)
}

func (f Filter) findCells(grid Grid, null int64) (innerSet, outerSet RangeSet) {
	if grid.isIdentity && !f.matchesNull {
		return f.values, f.values
	}
	inner, outer := make([]Range, 0, len(f.values)+1), make([]Range, 0, len(f.values)+1)
	domain, lastCell := getDomain(f.source), int64(0)
	if len(f.values) > 0 {
		lastCell = grid.FindCell(f.values[0].Min)
	}
	// The thousands of ranges of a directory are a few zones apart, and stepping there is faster than a search.
	findNextCell := func(number int64) int64 {
		const maxStepCount = 12
		for range maxStepCount {
			if grid.GetBounds(lastCell).Max >= number {
				return lastCell
			}
			lastCell++
		}
		lastCell = grid.FindCell(number)
		return lastCell
	}
	if !grid.isSearched {
		findNextCell = grid.FindCell
	}
	for _, values := range f.values {
		cells := Range{Min: findNextCell(values.Min), Max: findNextCell(values.Max)}
		outer = append(outer, cells)
		isFirstCut, isLastCut := max(grid.GetBounds(cells.Min).Min, domain.Min) < values.Min, min(grid.GetBounds(cells.Max).Max, domain.Max) > values.Max
		if isFirstCut {
			cells.Min++
		}
		if isLastCut {
			cells.Max--
		}
		inner = append(inner, cells)
	}
	if f.matchesNull {
		inner, outer = append(inner, Range{Min: null, Max: null}), append(outer, Range{Min: null, Max: null})
	}
	return NewRangeSet(inner), NewRangeSet(outer)
}

// Grid relates the non-NULL values of a column of a projection to the codes or physical values of its source.
type Grid struct {
	// FindCell returns the column's value for a code or value of the source. It is monotonic.
	FindCell func(number int64) int64
	// GetBounds returns all numbers for which FindCell returns cell.
	GetBounds func(cell int64) Range
	// isIdentity states that each cell is its only number, and isSearched that FindCell takes logarithmic time.
	isIdentity, isSearched bool
}

// FindFinestColumn returns the column of target that distinguishes the most codes or values of source, or -1 if it has none.
func FindFinestColumn(file *dayfile.File, target *dayfile.Projection, source *dayfile.Source) (column int, grid Grid) {
	for _, kind := range []dayfile.Kind{dayfile.CodeKind, dayfile.ValueKind, dayfile.TimeSlotKind, dayfile.BucketKind, dayfile.ZoneKind} {
		if column = target.FindColumn(kind, source.ID); column >= 0 {
			return column, newGrid(file, target.Columns[column], source)
		}
	}
	return -1, Grid{}
}

func newGrid(file *dayfile.File, column dayfile.Column, source *dayfile.Source) Grid {
	switch column.Kind { //nolint:exhaustive // The other kinds have the codes or values themselves.
	case dayfile.TimeSlotKind:
		return newSlotGrid(column.Width)
	case dayfile.BucketKind:
		return newBucketGrid(file.GetBucketGrid(column))
	case dayfile.ZoneKind:
		starts := file.ReadZoneStarts(source.ID)
		return Grid{
			isSearched: true,
			FindCell: func(code int64) int64 {
				return int64(sort.Search(source.ZoneCount, func(zone int) bool { return int64(starts[zone]) > code }) - 1)
			},
			GetBounds: func(zone int64) Range { return Range{Min: int64(starts[zone]), Max: int64(starts[zone+1]) - 1} },
		}
	}
	return newSlotGrid(1)
}

func newBucketGrid(buckets logbucket.Grid) Grid {
	return Grid{FindCell: buckets.GetBucket, GetBounds: func(bucket int64) Range { return buckets.GetBounds(bucket) }}
}

// newSlotGrid returns the grid whose cell n starts at n*width. The first and the last cell end at the limits of int64.
func newSlotGrid(width int64) Grid {
	findCell := func(number int64) int64 { return dayfile.GetTimeSlot(number, width) }
	return Grid{isIdentity: width == 1, FindCell: findCell, GetBounds: func(cell int64) Range {
		bounds := Range{Min: cell * width, Max: cell*width + width - 1}
		if cell == findCell(math.MinInt64) {
			bounds.Min = math.MinInt64
		}
		if cell == findCell(math.MaxInt64) {
			bounds.Max = math.MaxInt64
		}
		return bounds
	}}
}
