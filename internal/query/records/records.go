// Package records keeps the first records of a query that returns single records, as tasks and subtrees merge them.
package records

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/rowcodec"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

// CellBytes is the memory of a cell apart from its key.
const CellBytes = 24

// List holds the first Limit of the records that were added to it, or of each partition of them.
//
// Order includes every requested column, so records that tie in it are identical. Any
// choice among them gives the same list, whichever replicas and merges produced it.
type List struct {
	// Order has a key for each cell of a row: those of the request's Order, and then its other Columns.
	Order []plan.ColumnOrder
	Limit int
	// PartitionKeyCount, if positive, applies Limit to each set of records that are equal in that many leading sort keys.
	PartitionKeyCount int

	request *plan.Records
	// rows is sorted if isSorted.
	rows     [][]value.Value
	isSorted bool
	// keptCount is the number of rows after the last truncation.
	keptCount int
	byteCount int
	allowance *memory.Allowance
}

// NewList returns an empty list whose memory allowance covers.
func NewList(request *plan.Records, allowance *memory.Allowance) *List {
	l := &List{Order: slices.Clone(request.Order), request: request, allowance: allowance}
	l.Limit = l.GetMaxCount()
	if l.isLimited() {
		l.Limit, l.PartitionKeyCount = request.Limit, request.PartitionKeyCount
	}
	for _, column := range request.Columns {
		if l.findCell(column) < 0 {
			l.Order = append(l.Order, plan.ColumnOrder{Column: column})
		}
	}
	return l
}

// GetMaxCount returns the most records that the query may select.
func (l *List) GetMaxCount() int {
	if l.request.IsLookup {
		return plan.MaxLookupRows
	}
	return plan.MaxResultRows
}

func (l *List) isLimited() bool { return l.request.Limit > 0 && l.request.Limit <= l.GetMaxCount() }

// NewCountError returns the error of a query that needs more than GetMaxCount records.
func (l *List) NewCountError() error {
	if l.request.IsLookup {
		return errcode.New(errcode.TooLarge, "a JOIN of two large tables is not supported: one side may have at most %d records, "+
			"so filter it or group it in a subquery; in an outer join, that is the side that can be NULL", plan.MaxLookupRows)
	}
	return errcode.New(errcode.TooLarge, "the query selects more than %d records: add a LIMIT of at most that, or use shardstat export", plan.MaxResultRows)
}

func (l *List) findCell(column plan.Column) int {
	return slices.IndexFunc(l.Order, func(key plan.ColumnOrder) bool { return key.Column == column })
}

// CheckCount returns an error if the query needs all of recordCount records, and those are too many.
func (l *List) CheckCount(recordCount int) error {
	if !l.isLimited() && recordCount > l.Limit {
		return l.NewCountError()
	}
	return nil
}

// Add adds rows, which have a cell for each key of Order.
func (l *List) Add(rows [][]value.Value) error {
	l.rows, l.isSorted = append(l.rows, rows...), l.isSorted && len(rows) == 0
	if err := l.CheckCount(len(l.rows)); err != nil {
		return err
	}
	if l.byteCount += countBytes(rows); len(l.rows) >= l.Limit && !l.isSorted {
		// A sort of many partitions waits until the rows have doubled.
		if l.PartitionKeyCount == 0 || len(l.rows) > min(2*l.keptCount, l.GetMaxCount()) {
			l.truncate()
		}
	}
	if len(l.rows) > l.GetMaxCount() {
		return l.NewCountError()
	}
	return l.allowance.Cover(int64(l.byteCount))
}

// truncate copies the rows that it keeps, because those of one Add share an allocation.
func (l *List) truncate() {
	slices.SortFunc(l.rows, func(a, b []value.Value) int {
		for index, key := range l.Order {
			if order := postprocess.CompareCells(a[index], b[index], key.Descending, key.NullsFirst); order != 0 {
				return order
			}
		}
		return 0
	})
	kept := l.rows[:0]
	for _, row := range l.rows {
		if len(kept) < l.Limit || !slices.Equal(kept[len(kept)-l.Limit][:l.PartitionKeyCount], row[:l.PartitionKeyCount]) {
			kept = append(kept, row)
		}
	}
	l.rows, l.isSorted = slices.Collect(slices.Chunk(slices.Concat(kept...), len(l.Order))), true
	l.byteCount, l.keptCount = countBytes(l.rows), len(kept)
}

func countBytes(rows [][]value.Value) (byteCount int) {
	for _, row := range rows {
		for _, cell := range row {
			byteCount += CellBytes + len(cell.Key)
		}
	}
	return byteCount
}

// FindLast returns the row that another must precede to matter, or nil if the list is not full.
func (l *List) FindLast() []value.Value {
	if !l.isLimited() || len(l.rows) < l.Limit || l.PartitionKeyCount > 0 {
		return nil
	}
	return l.rows[l.Limit-1]
}

// Encode returns the list as a partial result.
func (l *List) Encode() ([]byte, error) {
	if l.PartitionKeyCount > 0 && !l.isSorted {
		l.truncate()
	}
	return rowcodec.Rows(l.rows).MarshalBinary()
}

// AddEncoded adds a result of Encode for the same request.
func (l *List) AddEncoded(encoded []byte) error {
	var rows rowcodec.Rows
	if err := rows.UnmarshalBinary(encoded); err != nil {
		return err
	}
	return l.Add(rows)
}

// ListSourceRows returns the request's Columns of each record, in no particular order.
func (l *List) ListSourceRows() [][]value.Value {
	width, cellIndexes := len(l.request.Columns), []int(nil)
	for _, column := range l.request.Columns {
		cellIndexes = append(cellIndexes, l.findCell(column))
	}
	if width == len(l.Order) && slices.IsSorted(cellIndexes) {
		return l.rows
	}
	cells := make([]value.Value, 0, len(l.rows)*width)
	for _, row := range l.rows {
		for _, cellIndex := range cellIndexes {
			cells = append(cells, row[cellIndex])
		}
	}
	return slices.Collect(slices.Chunk(cells, width))
}
