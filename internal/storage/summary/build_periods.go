package summary

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

const (
	// maxDayPeriods is the number of days with a period of their own. With the gaps around them and NULL, the periods fit a PeriodSet.
	maxDayPeriods = 16
	// maxDayDistance is how far from the median a time is told apart by day. It bounds the work for nonsensical times.
	maxDayDistance = 1024
	// maxMedianDay keeps the start of every day that is told apart within an int64.
	maxMedianDay = math.MaxInt64 / calendar.Day / 2
)

// choosePeriods gives a period to each of the days with the most records, and one to each run of other days.
func (b *builder) choosePeriods() {
	medianDay := int64(0)
	if times := b.largest.GetColumn(b.TimeColumn); times.DistinctCount > 0 {
		medianDay = min(max(getDay(times.GetNumber(uint32(times.DistinctCount/2))), -maxMedianDay), maxMedianDay)
	}
	days, nullCount := map[int64]Period{}, 0
	for _, each := range b.segments {
		b.yield()
		times := each.GetColumn(b.TimeColumn)
		addDays(days, times, medianDay)
		nullCount += times.NullCount
	}
	ascending := slices.Sorted(maps.Keys(days))
	largest := slices.DeleteFunc(slices.Clone(ascending), func(day int64) bool { return max(day-medianDay, medianDay-day) == maxDayDistance })
	slices.SortStableFunc(largest, func(x, y int64) int { return cmp.Compare(days[y].RecordCount, days[x].RecordCount) })
	largest = largest[:min(len(largest), maxDayPeriods)]
	for _, day := range ascending {
		period, last := days[day], len(b.Periods)-1
		if slices.Contains(largest, day) {
			period.FinestLevel = FiveMinuteLevel
		} else if last >= 0 && b.Periods[last].FinestLevel == PeriodLevel {
			b.Periods[last] = b.Periods[last].merge(period)
			continue
		}
		b.Periods = append(b.Periods, period)
	}
	if nullCount > 0 {
		b.Periods = append(b.Periods, Period{Times: TimeRange{IsNull: true}, RecordCount: uint64(nullCount)})
	}
}

// addDays adds the rows of a time column to days. The two days at maxDayDistance stand for all beyond them too.
func addDays(days map[int64]Period, times *segment.Column, medianDay int64) {
	for start, end := 0, 0; start < times.DistinctCount; start = end {
		first := times.GetNumber(uint32(start))
		day := min(max(getDay(first), medianDay-maxDayDistance), medianDay+maxDayDistance)
		if end = times.DistinctCount; day < medianDay+maxDayDistance {
			end, _ = times.FindCode(value.NewIntKey((day + 1) * calendar.Day))
		}
		days[day] = days[day].merge(Period{
			Times:       TimeRange{First: first, Last: times.GetNumber(uint32(end - 1))},
			RecordCount: uint64(times.CountRowsBelow(end) - times.CountRowsBelow(start)),
		})
	}
}

// merge returns the period of the records of both. p may be the zero Period.
func (p Period) merge(other Period) Period {
	if p.RecordCount > 0 {
		other.Times.First, other.Times.Last = min(p.Times.First, other.Times.First), max(p.Times.Last, other.Times.Last)
	}
	other.RecordCount += p.RecordCount
	return other
}

// timeSlot is a period's index times slotsPerDay, plus the index of a cell of its finest level.
type timeSlot uint16

func (s timeSlot) getPeriodIndex() int { return int(s / slotsPerDay) }

// slotTable maps the codes of a time column to slots. A table with an element per code would miss the processor's cache at each row.
type slotTable struct {
	// slots[i] is the slot of the codes from endCodes[i-1] up to endCodes[i].
	slots    []timeSlot
	endCodes []uint32
	// firstIndexes[code>>slotTableShift] is at most the index of the slot of code.
	firstIndexes []uint16
}

const slotTableShift = 8

func (b *builder) newSlotTable(times *segment.Column) *slotTable {
	t := &slotTable{}
	addSlot := func(slot, endCode int) {
		for len(t.firstIndexes)<<slotTableShift < endCode {
			t.firstIndexes = append(t.firstIndexes, uint16(len(t.slots)))
		}
		t.slots, t.endCodes = append(t.slots, timeSlot(slot)), append(t.endCodes, uint32(endCode))
	}
	for periodIndex, period := range b.Periods {
		if period.Times.IsNull {
			addSlot(periodIndex*slotsPerDay, times.DistinctCount+1)
			break
		}
		for cellIndex, cell := range period.ListCells(period.FinestLevel) {
			if b.yield(); cell.First > cell.Last {
				continue
			}
			endCode, isFound := times.FindCode(value.NewIntKey(cell.Last))
			if isFound {
				endCode++
			}
			addSlot(periodIndex*slotsPerDay+cellIndex, endCode)
		}
	}
	return t
}

func (t *slotTable) translateCodes(slots []timeSlot, codes []uint32) {
	for row, code := range codes {
		index := t.firstIndexes[code>>slotTableShift]
		for t.endCodes[index] <= code {
			index++
		}
		slots[row] = t.slots[index]
	}
}

// cellLayout locates the Totals of some cells of all periods, which are back to back in one slice.
type cellLayout struct {
	// offsets has the start of the cell of each timeSlot. periodOffsets has that of each period's cells, and then their end.
	offsets       []uint32
	periodOffsets []int
}

func (b *builder) newCellLayout(getLevel func(*Period) Level) (layout cellLayout) {
	start := 0
	for index := range b.Periods {
		cellCount := cellsPerDay[getLevel(&b.Periods[index])]
		for slot := range slotsPerDay {
			layout.offsets = append(layout.offsets, uint32(start+slot*cellCount/slotsPerDay*b.getTotalsWidth()))
		}
		layout.periodOffsets, start = append(layout.periodOffsets, start), start+cellCount*b.getTotalsWidth()
	}
	layout.periodOffsets = append(layout.periodOffsets, start)
	return layout
}

func (l *cellLayout) newCells() []int64 {
	return make([]int64, l.periodOffsets[len(l.periodOffsets)-1])
}

func (l *cellLayout) getPeriodCells(cells []int64, periodIndex int) []int64 {
	return cells[l.periodOffsets[periodIndex]:l.periodOffsets[periodIndex+1]]
}
