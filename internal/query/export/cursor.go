package export

import (
	"slices"
	"strings"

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
func (e *exporter) listCursorSteps(c *cursor) ([]plan.Step, error) {
	var builder expression.Builder
	steps, sortStep := slices.Clone(e.pageQuery.Steps[:e.endingIndex]), plan.Step{Sort: e.GroupPaging.Order}
	if c.lastKeys != nil {
		steps = append(steps, plan.Step{Filter: matchFollowingRows(&builder, sortStep.Sort, c.lastKeys)})
	}
	columns := slices.Concat(e.pageQuery.Steps[len(e.pageQuery.Steps)-1].Project, sortStep.ListExpressions())
	return append(steps, sortStep, plan.Step{Limit: &plan.Limit{Count: c.rowLimit}}, plan.Step{Project: columns}), builder.Err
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

// trimRows removes the last keyCount cells from the rows of the page of c, and returns the next cursor, or nil after the last page.
func (c *cursor) trimRows(rows [][]value.Value, keyCount int) (next *cursor) {
	for index, row := range rows {
		if rows[index] = row[:len(row)-keyCount]; index == c.rowLimit-1 {
			next = &cursor{rowLimit: c.rowLimit}
			for _, cell := range row[len(row)-keyCount:] {
				cell.Key = value.Key(strings.Clone(string(cell.Key)))
				next.lastKeys = append(next.lastKeys, cell)
			}
		}
	}
	return next
}
