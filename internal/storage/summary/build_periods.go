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

// listTimeSlots returns the slot of each code of a time column, NULL included.
func (b *builder) listTimeSlots(times *segment.Column) []timeSlot {
	slots, code := make([]timeSlot, times.DistinctCount+1), 0
	for periodIndex, period := range b.Periods {
		if period.Times.IsNull {
			slots[times.DistinctCount] = timeSlot(periodIndex * slotsPerDay)
			break
		}
		for cellIndex, cell := range period.ListCells(period.FinestLevel) {
			end, isFound := times.FindCode(value.NewIntKey(cell.Last))
			if isFound {
				end++
			}
			for ; code < end && cell.First <= cell.Last; code++ {
				slots[code] = timeSlot(periodIndex*slotsPerDay + cellIndex)
			}
		}
	}
	return slots
}
