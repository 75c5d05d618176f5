package summary

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
)

// totalsPageBytes is the size before compression at which a page of totals ends. One cluster's totals cost one such page.
const totalsPageBytes = 32 << 10

// chooseClusterLevels gives the largest periods the finest levels whose cells fit the limits.
func (b *builder) chooseClusterLevels() {
	// The build holds every cell, but the file only those with a record, of which a period of late records has few.
	remainingHeldCells, remainingStoredCells := int(b.tableBytes)/(8*b.getTotalsWidth()), int(b.RecordCount)/b.options.RecordsPerCell
	var periods []*Period
	for index := range b.Periods {
		periods = append(periods, &b.Periods[index])
	}
	slices.SortStableFunc(periods, func(x, y *Period) int { return cmp.Compare(y.RecordCount, x.RecordCount) })
	for index, period := range periods {
		level := period.FinestLevel
		if index > 0 && periods[0].FinestLevel > PeriodLevel {
			level = min(level, periods[0].FinestClusterLevel)
		}
		for level > PeriodLevel && (len(b.clusters)*cellsPerDay[level] > remainingHeldCells || b.boundStoredCells(period, level) > remainingStoredCells) {
			level--
		}
		remainingHeldCells -= len(b.clusters) * cellsPerDay[level]
		remainingStoredCells -= b.boundStoredCells(period, level)
		if period.FinestClusterLevel = level; index == 0 {
			// A window that cuts a day needs the cells of its late records too, so the first period cannot take this share.
			const reserveDivisor = 4
			remainingStoredCells += int(b.RecordCount) / b.options.RecordsPerCell / reserveDivisor
		}
	}
}

// boundStoredCells returns an upper bound on the cells of all clusters that have a record.
func (b *builder) boundStoredCells(period *Period, level Level) int {
	cells := slices.DeleteFunc(period.ListCells(level), func(cell TimeRange) bool { return cell.First > cell.Last })
	return min(len(b.clusters)*len(cells), int(period.RecordCount))
}

// totalsTable counts at the finest level of each period and group. The coarser levels are sums of those cells.
type totalsTable struct {
	*builder
	allRecordsLayout, clusterLayout cellLayout
	// cells is indexed by group.
	cells [][]int64
}

func (b *builder) newTotalsTable() *totalsTable {
	b.chooseClusterLevels()
	return &totalsTable{
		builder: b, cells: make([][]int64, len(b.groupSizes)),
		allRecordsLayout: b.newCellLayout(func(period *Period) Level { return period.FinestLevel }),
		clusterLayout:    b.newCellLayout(func(period *Period) Level { return period.FinestClusterLevel }),
	}
}

func (t *totalsTable) getLayout(group Group) *cellLayout {
	if group == AllRecords {
		return &t.allRecordsLayout
	}
	return &t.clusterLayout
}

// addSegment adds the loaded rows.
func (t *totalsTable) addSegment() {
	for _, rows := range t.rows.groups {
		layout := t.getLayout(rows.group)
		if t.cells[rows.group] == nil {
			t.cells[rows.group] = layout.newCells()
		}
		for start, end := range t.scanChunks(rows.start, rows.end) {
			t.addRows(t.cells[rows.group], layout.offsets, start, end)
		}
	}
}

// sumPeriods returns the Totals of group in each period, back to back.
func (t *totalsTable) sumPeriods(group Group) []int64 {
	sums := t.newPeriodTotals()
	for periodIndex := range t.Periods {
		for cell := range slices.Chunk(t.getLayout(group).getPeriodCells(t.cells[group], periodIndex), t.getTotalsWidth()) {
			t.getTotals(sums, periodIndex).Add(cell)
		}
	}
	return sums
}

func (t *totalsTable) writeSections() {
	for periodIndex, period := range t.Periods {
		for level := range period.FinestLevel + 1 {
			t.writeLevel(periodIndex, level)
		}
	}
}

// writeLevel gives AllRecords a page of its own, so that a query without a cluster reads no more.
func (t *totalsTable) writeLevel(periodIndex int, level Level) {
	cellsByGroup := t.cells
	if level > t.Periods[periodIndex].FinestClusterLevel {
		cellsByGroup = cellsByGroup[:1]
	}
	section := t.addGroupSection(newTag(totalsSection, periodIndex, int(level)))
	var page wire.Writer
	var first, previous Group
	for index, cells := range cellsByGroup {
		t.yield()
		group := Group(index)
		if encoded := t.encodeCells(t.getLayout(group).getPeriodCells(cells, periodIndex), level); len(encoded) > 0 {
			if len(page.Buffer) == 0 {
				first, previous = group, group
			}
			page.PutUint(uint64(group - previous))
			page.PutBytes(encoded)
			previous = group
		}
		if len(page.Buffer) >= totalsPageBytes || len(page.Buffer) > 0 && (index == 0 || index == len(cellsByGroup)-1) {
			var payload wire.Writer
			payload.PutBytes(page.Buffer)
			section.addPage(first, payload.Buffer)
			page.Buffer = page.Buffer[:0]
		}
	}
	section.pages.Flush()
}

// encodeCells adds up the cells of one group to those of level, which is not finer than they are.
func (b *builder) encodeCells(cells []int64, level Level) []byte {
	var writer wire.Writer
	sum, previousIndex := make(Totals, b.getTotalsWidth()), 0
	ratio := len(cells) / len(sum) / cellsPerDay[level]
	for cellIndex := range cellsPerDay[level] {
		clear(sum)
		for offset := range ratio {
			sum.Add(b.getTotals(cells, cellIndex*ratio+offset))
		}
		if sum.CountValues(RecordMetric) > 0 {
			writer.PutUint(uint64(cellIndex - previousIndex))
			sum.write(&writer)
			previousIndex = cellIndex
		}
	}
	return writer.Buffer
}
