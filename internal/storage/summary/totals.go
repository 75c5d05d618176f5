package summary

import (
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// Level is a division of a period into cells of time.
type Level uint8

// The levels, from the coarsest. Every time zone's offset is a multiple of the finest.
const (
	PeriodLevel Level = iota
	HourLevel
	FiveMinuteLevel
)

var cellsPerDay = [...]int{PeriodLevel: 1, HourLevel: 24, FiveMinuteLevel: slotsPerDay}

// slotsPerDay is the number of cells of the finest level.
const slotsPerDay = 288

// GetFinestLevel returns the finest level at which the period has totals of group.
func (p *Period) GetFinestLevel(group Group) Level {
	if group == AllRecords {
		return p.FinestLevel
	}
	return p.FinestClusterLevel
}

// ListCells returns the times of the cells of a level, by index. A cell outside the period has First > Last.
func (p *Period) ListCells(level Level) []TimeRange {
	if level == PeriodLevel {
		return []TimeRange{p.Times}
	}
	cells := make([]TimeRange, cellsPerDay[level])
	start, stride := getDay(p.Times.First)*calendar.Day, calendar.Day/int64(len(cells))
	for index := range cells {
		cells[index] = TimeRange{First: max(start, p.Times.First), Last: min(start+stride-1, p.Times.Last)}
		start += stride
	}
	return cells
}

// getDay returns the number of the UTC day of an instant.
func getDay(instant int64) int64 {
	if instant < 0 {
		return (instant+1)/calendar.Day - 1
	}
	return instant / calendar.Day
}

// Totals describes a set of records: their number, then for each measure the number of non-NULL values and their sum.
type Totals []int64

func (h *Header) getTotalsWidth() int { return 1 + 2*len(h.Measures) }

// CountValues returns the number of records in which metric is not NULL.
func (t Totals) CountValues(metric Metric) int64 { return t[max(2*metric-1, 0)] }

// GetSum returns the sum of metric, which is 0 if it has no value.
func (t Totals) GetSum(metric Metric) int64 { return t[2*metric] }

// Add includes the totals of other records.
func (t Totals) Add(other Totals) {
	for index, number := range other {
		t[index] += number
	}
}

// write stores the number of NULLs in place of that of values, because it is nearly always 0.
func (t Totals) write(writer *wire.Writer) {
	writer.PutUint(uint64(t[0]))
	for index := 1; index < len(t); index += 2 {
		writer.PutUint(uint64(t[0] - t[index]))
		writer.PutInt(t[index+1])
	}
}

func (t Totals) read(reader *wire.Reader) {
	t[0] = int64(reader.ReadUint())
	for index := 1; index < len(t); index += 2 {
		t[index] = t[0] - int64(reader.ReadUint())
		t[index+1] = reader.ReadInt()
	}
}

// A page of totals is a list of groups, each with its cells that have a record:
//
//	group - previous group | size of the rest | (cell index - previous cell index | Totals)...

func (s *Summary) readTotalsPage(tag pagefile.Tag, pageIndex int) ([]byte, error) {
	return readPage(s, tag, pageIndex, func(reader *wire.Reader) ([]byte, int) {
		payload := reader.ReadBytes()
		return payload, len(payload)
	})
}

// PrefetchTotals loads the first pages that ScanTotals reads into the cache. At PeriodLevel, those are usually all.
func (s *Summary) PrefetchTotals(periodIndex int, level Level, groups []Group) (err error) {
	const maxPageCount = 4
	tag := newTag(totalsSection, periodIndex, int(level))
	first, _ := s.findGroupPage(tag, groups[0])
	last, _ := s.findGroupPage(tag, groups[len(groups)-1])
	for pageIndex := first; pageIndex <= last && pageIndex < first+maxPageCount && err == nil; pageIndex++ {
		_, err = s.readTotalsPage(tag, pageIndex)
	}
	return err
}

// ScanTotals calls visit with each cell of the ascending groups that has a record, in order of group and
// then of time. The period must have that level for these groups. totals is valid only during the call.
func (s *Summary) ScanTotals(periodIndex int, level Level, groups []Group, visit func(_ Group, cellIndex int, totals Totals)) error {
	tag, totals := newTag(totalsSection, periodIndex, int(level)), make(Totals, s.getTotalsWidth())
	for len(groups) > 0 {
		pageIndex, _ := s.findGroupPage(tag, groups[0])
		payload, err := s.readTotalsPage(tag, pageIndex)
		if err != nil {
			return err
		}
		first := groups[0]
		for page, group := wire.NewReader(payload), s.firstGroups[tag][pageIndex]; page.HasMore() && len(groups) > 0; {
			group += Group(page.ReadUint())
			cells := page.ReadBytes()
			for len(groups) > 0 && groups[0] < group {
				groups = groups[1:]
			}
			if len(groups) == 0 || groups[0] != group {
				continue
			}
			groups = groups[1:]
			for reader, cellIndex := wire.NewReader(cells), 0; reader.HasMore(); {
				cellIndex += int(reader.ReadUint())
				totals.read(reader)
				visit(group, cellIndex, totals)
			}
		}
		if len(groups) > 0 && groups[0] == first { // It lies between two pages, so it has no record.
			groups = groups[1:]
		}
	}
	return nil
}
