package export

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// cursor selects one page of groups that no range of records divides, such as those of one customer by their counts.
// The page's query computes all of those groups, and keeps the first rowLimit that follow the previous page.
type cursor struct {
	rowLimit int
	// lastKeys has the values of plan.GroupPaging.Order in the last row of the previous page. It is nil for the first page.
	lastKeys []value.Value
}

// listCursorSteps returns the steps of the page that c selects. Its rows end with the cells of the next cursor's lastKeys.
// They include the first row of the next page, for trimRows.
func (e *exporter) listCursorSteps(c *cursor) ([]plan.Step, error) {
	var builder expression.Builder
	steps, sortStep := slices.Clone(e.pageQuery.Steps[:e.endingIndex]), plan.Step{Sort: e.GroupPaging.Order}
	if c.lastKeys != nil {
		steps = append(steps, plan.Step{Filter: matchFollowingRows(&builder, sortStep.Sort, c.lastKeys)})
	}
	columns := slices.Concat(e.pageQuery.Steps[len(e.pageQuery.Steps)-1].Project, sortStep.ListExpressions())
	return append(steps, sortStep, plan.Step{Limit: &plan.Limit{Count: c.rowLimit + 1}}, plan.Step{Project: columns}), builder.Err
}

// matchFollowingRows returns a condition that is true for the rows that order puts after one with lastKeys.
func matchFollowingRows(b *expression.Builder, order []plan.SortKey, lastKeys []value.Value) *expression.Node {
	var cases []*expression.Node
	for index, key := range order {
		last, follows := expression.NewConstant(value.Text, lastKeys[index]), expression.NewBoolean(key.NullsFirst)
		if lastKeys[index].Valid {
			operator := ">"
			if key.Descending {
				operator = "<"
			}
			follows = b.Call(expression.Coalesce, b.Call(operator, key.Expression, last), expression.NewBoolean(!key.NullsFirst))
		}
		cases = append(cases, b.Call("is distinct from", key.Expression, last), follows)
	}
	return b.Call(expression.Case, append(cases, expression.NewBoolean(false))...)
}

// trimRows returns the rows of the page of c without their last keyCount cells, and the next cursor, which is nil after the last page.
// It fails if the page ends between two rows with equal keys, because the next page would omit the second.
func (c *cursor) trimRows(rows [][]value.Value, keyCount int) (_ [][]value.Value, next *cursor, _ error) {
	getKeys := func(row []value.Value) []value.Value { return row[len(row)-keyCount:] }
	if len(rows) > c.rowLimit {
		lastKeys := getKeys(rows[c.rowLimit-1])
		if slices.Equal(lastKeys, getKeys(rows[c.rowLimit])) {
			return nil, nil, errcode.New(errcode.Internal, "two rows of the export are equal in all %d keys by which its pages are ordered", keyCount)
		}
		rows, next = rows[:c.rowLimit], &cursor{rowLimit: c.rowLimit, lastKeys: cloneRow(lastKeys)}
	}
	for index, row := range rows {
		rows[index] = row[:len(row)-keyCount]
	}
	return rows, next, nil
}
