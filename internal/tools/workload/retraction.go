package workload

// A retracted batch has 1/retractedBatchDivisor of its shard's day, which is 50,000 records at 10^8 a day.
const retractedBatchDivisor = 2000

// RowRange is rows [StartRow, EndRow) of a shard.
type RowRange struct{ StartRow, EndRow int }

// ListRetractedRows returns the batches of shard that are stored and then retracted, in order.
// With Spec.Retracts, each day has one, and the shards take turns.
func (d *Dataset) ListRetractedRows(shard int) (batches []RowRange) {
	dailyRows := d.rowCounts[shard] / d.Spec.Days
	for day := shard; d.Spec.Retracts && dailyRows > 0 && day < d.Spec.Days; day += d.Spec.ShardCount {
		rowCount := max(1, dailyRows/retractedBatchDivisor)
		startRow := day*dailyRows + int(drawBits(scramble(d.Spec.Seed+4), uint64(day))%uint64(dailyRows-rowCount+1))
		batches = append(batches, RowRange{startRow, startRow + rowCount})
	}
	return batches
}

// CountRetractedRows returns the number of rows in ListRetractedRows.
func (d *Dataset) CountRetractedRows(shard int) (rowCount int) {
	for _, rows := range d.ListRetractedRows(shard) {
		rowCount += rows.EndRow - rows.StartRow
	}
	return rowCount
}

// SplitLiveRows returns the part of rows that is not retracted, in order, as ranges of at most maxRowCount rows.
func (d *Dataset) SplitLiveRows(shard int, rows RowRange, maxRowCount int) (chunks []RowRange) {
	for _, retracted := range append(d.ListRetractedRows(shard), RowRange{rows.EndRow, rows.EndRow}) {
		endRow := min(retracted.StartRow, rows.EndRow)
		for startRow := rows.StartRow; startRow < endRow; startRow += maxRowCount {
			chunks = append(chunks, RowRange{startRow, min(startRow+maxRowCount, endRow)})
		}
		rows.StartRow = max(rows.StartRow, retracted.EndRow)
	}
	return chunks
}
