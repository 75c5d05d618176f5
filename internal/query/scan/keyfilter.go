package scan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// keyFilter is a range of a text key, such as a URL prefix, that is tested on the
// totals. Testing it on the rows costs more than counting all of them.
type keyFilter struct {
	key      *segment.Column
	ordinals bitpack.Range
	// rowCount is the number of the segment's rows that match.
	rowCount int
}

// minKeyFilterShare is the share of the rows below which too many totals would be discarded.
const minKeyFilterShare = 1.0 / 16

// splitKeyFilter returns a keyFilter and the remainder of filter, or nil and filter.
func splitKeyFilter(ctx context.Context, source *segment.Segment, filter *plan.Predicate, key plan.Column) (*keyFilter, *plan.Predicate) {
	if filter == nil || key.Type != value.Text {
		return nil, filter
	}
	operands := []plan.Predicate{*filter}
	if filter.Operator == plan.And {
		operands = filter.Children
	}
	index := slices.IndexFunc(operands, func(operand plan.Predicate) bool {
		return operand.Operator == plan.InIntervals && operand.Column == key && len(operand.Intervals) == 1
	})
	if index < 0 {
		return nil, filter
	}
	column := source.GetColumn(key.ID)
	ordinals := listMatchingOrdinals(ctx, column, &operands[index])
	rowCount := countOrdinalRows(column, ordinals)
	if rowCount == 0 || float64(rowCount) < minKeyFilterShare*float64(source.CountRows()) {
		return nil, filter
	}
	remainder := &plan.Predicate{Operator: plan.And, Children: slices.Delete(slices.Clone(operands), index, index+1)}
	return &keyFilter{column, ordinals[0], rowCount}, remainder
}

// keyFilteredTable is the totals of a table that pass a keyFilter.
type keyFilteredTable struct {
	table
	filter *keyFilter
}

func (t *keyFilteredTable) appendTotals(output []keyTotal, codes codeRange, minWeight uint64) []keyTotal {
	count, bounds := len(output), t.filter.ordinals
	output = t.table.appendTotals(output, codes, minWeight)
	for index := count; index < len(output); index++ {
		if t.filter.key.GetTextOrdinal(output[index].code)-bounds.Min <= bounds.Max-bounds.Min {
			output[count] = output[index]
			count++
		}
	}
	return output[:count]
}
