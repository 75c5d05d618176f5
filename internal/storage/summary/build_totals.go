package summary

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/wire"
)

// totalsPageBytes is the size before compression at which a page of totals ends. One cluster's totals cost one such page.
const totalsPageBytes = 32 << 10

// chooseClusterLevels gives the largest periods the finest levels whose cells fit the limits.
func (b *builder) chooseClusterLevels() {
	cellBytes := int64(8 * b.getTotalsWidth())
	remainingCells := min(int(b.RecordCount)/b.options.RecordsPerCell, int(b.tableBytes/cellBytes))
	var periods []*Period
	for index := range b.Periods {
		periods = append(periods, &b.Periods[index])
	}
	slices.SortStableFunc(periods, func(x, y *Period) int { return cmp.Compare(y.RecordCount, x.RecordCount) })
	for _, period := range periods {
		level := period.FinestLevel
		for level > PeriodLevel && len(b.clusters)*cellsPerDay[level] > remainingCells {
			level--
		}
		period.FinestClusterLevel, remainingCells = level, remainingCells-len(b.clusters)*cellsPerDay[level]
	}
}

// writeTotals counts at the finest level of each period and group, and adds up the coarser ones.
func (b *builder) writeTotals() error {
	b.chooseClusterLevels()
	// cells[periodIndex][group] holds the Totals of each cell back to back, or is nil without a record.
	cells := make([][][]int64, len(b.Periods))
	for periodIndex := range cells {
		cells[periodIndex] = make([][]int64, len(b.groupSizes))
	}
	findTotals := func(slot timeSlot, group Group) Totals {
		period, groupCells := &b.Periods[slot.getPeriodIndex()], &cells[slot.getPeriodIndex()][group]
		cellCount := cellsPerDay[period.GetFinestLevel(group)]
		if *groupCells == nil {
			*groupCells = make([]int64, cellCount*b.getTotalsWidth())
		}
		return b.getTotals(*groupCells, int(slot%slotsPerDay)*cellCount/slotsPerDay)
	}
	for _, source := range b.segments {
		err := b.scanPages(source, nil, func(rows *rowReader, rowCount int) {
			for row := range rowCount {
				slot := rows.getSlot(row)
				rows.addToTotals(findTotals(slot, AllRecords), row)
				if group := rows.getGroup(row); group != AllRecords {
					rows.addToTotals(findTotals(slot, group), row)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	for periodIndex, period := range b.Periods {
		for level := range period.FinestLevel + 1 {
			if err := b.writeLevel(periodIndex, level, cells[periodIndex]); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeLevel gives AllRecords a page of its own, so that a query without a cluster reads no more.
func (b *builder) writeLevel(periodIndex int, level Level, cellsByGroup [][]int64) error {
	if level > b.Periods[periodIndex].FinestClusterLevel {
		cellsByGroup = cellsByGroup[:1]
	}
	section := b.addGroupSection(newTag(totalsSection, periodIndex, int(level)))
	var page wire.Writer
	var first, previous Group
	for index, cells := range cellsByGroup {
		if group := Group(index); cells != nil {
			if len(page.Buffer) == 0 {
				first, previous = group, group
			}
			page.PutUint(uint64(group - previous))
			page.PutBytes(b.encodeCells(cells, level))
			previous = group
		}
		if len(page.Buffer) >= totalsPageBytes || len(page.Buffer) > 0 && (index == 0 || index == len(cellsByGroup)-1) {
			var payload wire.Writer
			payload.PutBytes(page.Buffer)
			section.addPage(first, payload.Buffer)
			page.Buffer = page.Buffer[:0]
			if err := cpu.Yield(b.ctx); err != nil {
				return err
			}
		}
	}
	section.pages.Flush()
	return nil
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
