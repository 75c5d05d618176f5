package dayscan

import (
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// Measure reads the counts and the sums of the cells of one projection, which stores either sums or the values themselves.
// The slices that it returns describe the selected cells of a page. They are read-only, and valid until the next call of the same method.
type Measure struct {
	// The columns are -1 where the projection lacks them.
	countColumn, valueCountColumn, sumColumn, valueColumn int
	// nullValue is in valueColumn for NULL, if hasNulls is set.
	nullValue         int64
	hasNulls          bool
	valueCounts, sums []int64
}

// NewMeasure returns false unless target has the exact sums of source. Without a source, each record has the value 1.
func NewMeasure(file *dayfile.File, target *dayfile.Projection, source *dayfile.Source) (_ Measure, isStored bool) {
	m := Measure{countColumn: target.FindColumn(dayfile.CountKind, 0), valueCountColumn: -1, sumColumn: -1, valueColumn: -1}
	if m.countColumn < 0 {
		return m, false
	}
	if source == nil {
		m.sumColumn = m.countColumn
		return m, true
	}
	m.valueCountColumn, m.hasNulls = target.FindColumn(dayfile.ValueCountKind, source.ID), source.HasNulls
	if m.sumColumn = target.FindColumn(dayfile.SumKind, source.ID); m.sumColumn >= 0 && (m.valueCountColumn >= 0 || !m.hasNulls) {
		return m, source.HasSums
	}
	if m.sumColumn, m.valueColumn = -1, target.FindColumn(dayfile.ValueKind, source.ID); m.valueColumn < 0 {
		return m, false
	}
	m.nullValue = file.GetNull(target.Columns[m.valueColumn])
	return m, source.HasSums
}

// ReadCounts returns the number of records.
func (m *Measure) ReadCounts(page *projection.Page) []int64 { return page.ReadColumn(m.countColumn) }

// ReadValueCounts returns the number of records whose value is not NULL.
func (m *Measure) ReadValueCounts(page *projection.Page) []int64 {
	switch {
	case !m.hasNulls:
		return m.ReadCounts(page)
	case m.valueColumn < 0:
		return page.ReadColumn(m.valueCountColumn)
	}
	m.valueCounts = append(m.valueCounts[:0], m.ReadCounts(page)...)
	for index, number := range page.ReadColumn(m.valueColumn) {
		if number == m.nullValue {
			m.valueCounts[index] = 0
		}
	}
	return m.valueCounts
}

// ReadSums returns the sum of the values. The sums of any cells of one file can be added without an overflow.
func (m *Measure) ReadSums(page *projection.Page) []int64 {
	if m.sumColumn >= 0 {
		return page.ReadColumn(m.sumColumn)
	}
	m.sums = append(m.sums[:0], m.ReadValueCounts(page)...)
	for index, number := range page.ReadColumn(m.valueColumn) {
		m.sums[index] *= number
	}
	return m.sums
}

// SumNumbers returns the sum of counts or of sums of one file.
func SumNumbers(numbers []int64) (sum int64) {
	// Four accumulators keep the additions from waiting for each other.
	var second, third, fourth int64
	for ; len(numbers) >= 4; numbers = numbers[4:] {
		sum, second, third, fourth = sum+numbers[0], second+numbers[1], third+numbers[2], fourth+numbers[3]
	}
	for _, number := range numbers {
		sum += number
	}
	return sum + second + third + fourth
}
