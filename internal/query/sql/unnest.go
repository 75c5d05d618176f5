package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

// isSetReturning reports whether a select item returns a row for each element of its first argument, an array.
func (i selectItem) isSetReturning() bool {
	return i.node.isCall("unnest") && len(i.node.operands) == 1 ||
		i.node.isCall("generate_subscripts") && len(i.node.operands) == 2
}

// bindExpansion binds a query with set-returning items. It selects their arrays, and then expands those in lockstep.
func (b *binder) bindExpansion(query *Select) *relation {
	arrays := *query
	arrays.items = mapSlice(query.items, func(item selectItem) selectItem {
		if item.isSetReturning() {
			return selectItem{node: item.node.operands[0], alias: item.getColumnName()}
		}
		return item
	})
	source := b.bindQuery(&arrays)
	b.resolveUnknownColumns(source)
	source = b.computeRelation(source)
	columns := source.listColumns()
	if len(columns) != len(query.items) || query.isDistinct {
		b.Fail(newUnsupportedError("a set-returning function beside * or DISTINCT is not supported"))
		return source
	}
	for index, item := range query.items {
		switch {
		case !item.isSetReturning():
		case !columns[index].Type.IsArray():
			b.Fail(newInvalidError("the argument of %s must be an array, not %s", item.node.name, columns[index].Type))
		case item.node.name == "unnest":
			columns[index].Type = columns[index].Type.GetElementType()
		default:
			columns[index].Type = value.Integer
			const role = "the dimension of generate_subscripts"
			if dimension := b.evaluateConstant(b.Cast(b.bindConstant(item.node.operands[1], role), value.Integer), role); dimension.Valid && dimension.Key.Int() != 1 {
				b.Fail(newUnsupportedError("%s is not supported: an array has one dimension", item.node))
			}
		}
	}
	expanded := newRowRelation(columns, nil)
	expanded.origins = source.origins
	for index := 0; index < len(source.rows) && b.Err == nil; index++ {
		expanded.rows = append(expanded.rows, expandRow(query.items, source.rows[index])...)
		b.Fail(postprocess.CheckSize(len(expanded.rows), len(columns)))
	}
	return expanded
}

// expandRow returns as many rows as the longest array has elements. The shorter ones are padded with NULL.
func expandRow(items []selectItem, row []value.Value) (rows [][]value.Value) {
	template := slices.Clone(row)
	for index, item := range items {
		if item.isSetReturning() {
			template[index] = value.Value{}
		}
	}
	for index, item := range items {
		if !item.isSetReturning() {
			continue
		}
		for position, element := range row[index].Key.ListElements() {
			if position == len(rows) {
				rows = append(rows, slices.Clone(template))
			}
			if rows[position][index] = element; item.node.name != "unnest" {
				rows[position][index] = value.NewInt(int64(position + 1))
			}
		}
	}
	return rows
}
