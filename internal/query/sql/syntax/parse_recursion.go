package syntax

import "github.com/shardstat/shardstat/internal/base/errcode"

// forbidRecursion refuses the references of a recursive query to itself between the offsets start and end, which delimit construct.
// Evaluating such a query on only the rows that its last round has added would not give the rows that it defines.
func (p *parser) forbidRecursion(start, end int, construct string) {
	for _, table := range p.commonTables {
		if self := table.recursion; self != nil && self.isReferenced && self.reference.Start >= start && self.reference.Start < end {
			p.fail(self.reference.WrapError(errcode.New(errcode.InvalidInput, "the recursive reference to %q must not be in %s", table.name, construct)))
		}
	}
}

// referenceWorkingTable returns the reference of a recursive query to itself.
func (p *parser) referenceWorkingTable(start int, table CommonTable) *FromItem {
	if table.recursion.isReferenced {
		p.fail(p.getLocationSince(start).WrapError(errcode.New(errcode.InvalidInput, "the recursive query %q must not refer to itself more than once", table.name)))
	}
	table.recursion.isReferenced, table.recursion.reference = true, p.getLocationSince(start)
	return &FromItem{Kind: WorkingTableItem, Name: table.name, Recursion: table.recursion, Alias: table.name, ColumnAliases: table.columnAliases}
}

// linkRecursion marks the UNION of a WITH query that refers to itself.
func (p *parser) linkRecursion(query *Select, self *Recursion) {
	if query.OrderBy != nil || query.Limit != nil || query.Offset != nil {
		p.failUnsupported("ORDER BY, LIMIT or OFFSET of a recursive query")
	}
	if from := query.From; from != nil && from.Kind == UnionItem && from.Branches[len(from.Branches)-1].Operator == "UNION" {
		from.Recursion = self
	}
}

// ReadsWorkingTable reports whether item, which may be nil, is the reference of a recursive query to itself or a join with it.
func (item *FromItem) ReadsWorkingTable() bool {
	return item != nil && (item.Kind == WorkingTableItem || item.Kind == JoinItem && (item.Join.Left.ReadsWorkingTable() || item.Join.Right.ReadsWorkingTable()))
}
