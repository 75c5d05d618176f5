package export

import (
	"context"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// carryNeighbors sets the carries of lag and lead in parts, which divide whole in the order of those windows.
func (e *exporter) carryNeighbors(ctx context.Context, whole part, parts []part) error {
	for windowIndex, stepIndex := range e.listWindowStepIndexes() {
		window := e.pageQuery.Steps[stepIndex].Window
		offset := window.GetNeighborOffset()
		if offset == 0 || whole.carries[windowIndex] == nil {
			continue
		}
		neighbors, orderedParts := whole.carries[windowIndex].Neighbors, slices.All(parts)
		if offset > 0 {
			orderedParts = slices.Backward(parts)
		}
		for index, p := range orderedParts {
			parts[index].carries = slices.Clone(p.carries)
			parts[index].carries[windowIndex] = &plan.WindowCarry{Neighbors: neighbors}
			records, err := e.listBoundaryRecords(ctx, p, window, e.GroupPaging.Windows[windowIndex].RecordOrder)
			if err != nil {
				return err
			}
			neighbors = slices.Concat(records, neighbors)
			neighbors = neighbors[:min(len(neighbors), max(offset, -offset))]
		}
	}
	return nil
}

// listBoundaryRecords returns the source rows of p that window reads for the rows of other parts: the
// first ones in recordOrder for a positive plan.WindowCall.GetNeighborOffset, and otherwise the last ones in reverse.
func (e *exporter) listBoundaryRecords(ctx context.Context, p part, window *plan.WindowCall, recordOrder []plan.ColumnOrder) ([][]value.Value, error) {
	offset := window.GetNeighborOffset()
	records := &plan.Records{Columns: e.pageQuery.Records.Columns, Order: slices.Clone(recordOrder), Limit: max(offset, -offset)}
	if p.recordLimit > 0 {
		records.Limit = min(records.Limit, p.recordLimit)
	}
	var cells []*expression.Node
	order := slices.Clone(window.Order)
	for index, column := range records.Columns {
		cells = append(cells, expression.NewInput(column.Type, index+1))
		order = append(order, plan.SortKey{Expression: cells[index]})
	}
	if offset < 0 {
		for index, key := range order {
			order[index].Descending, order[index].NullsFirst = !key.Descending, !key.NullsFirst
		}
		for index, key := range records.Order {
			records.Order[index].Descending, records.Order[index].NullsFirst = !key.Descending, !key.NullsFirst
		}
	}
	steps := []plan.Step{{Sort: order}, {Limit: &plan.Limit{Count: records.Limit}}, {Project: cells}}
	page, err := e.runSplitQuery(ctx, p.restrict(&plan.Query{Table: e.Query.Table, Derived: e.Query.Derived, Records: records, Steps: steps}))
	if err != nil {
		return nil, err
	}
	defer page.Release()
	rows := make([][]value.Value, len(page.Rows))
	for index, row := range page.Rows {
		rows[index] = cloneRow(row)
	}
	return rows, nil
}

// cloneRow returns a copy of row that shares no memory with its page.
func cloneRow(row []value.Value) []value.Value {
	row = slices.Clone(row)
	for index := range row {
		row[index].Key = value.Key(strings.Clone(string(row[index].Key)))
	}
	return row
}
