package sql

// forbidRecursion refuses the references of a recursive query to itself between the offsets start and end, which delimit construct.
// Evaluating such a query on only the rows that its last round has added would not give the rows that it defines.
func (p *parser) forbidRecursion(start, end int, construct string) {
	for _, table := range p.commonTables {
		if self := table.recursion; self != nil && self.isReferenced && self.reference.start >= start && self.reference.start < end {
			p.fail(self.reference.wrapError(newInvalidError("the recursive reference to %q must not be in %s", table.name, construct)))
		}
	}
}

// referenceWorkingTable returns the reference of a recursive query to itself.
func (p *parser) referenceWorkingTable(start int, table commonTable) *fromItem {
	if table.recursion.isReferenced {
		p.fail(p.getLocationSince(start).wrapError(newInvalidError("the recursive query %q must not refer to itself more than once", table.name)))
	}
	table.recursion.isReferenced, table.recursion.reference = true, p.getLocationSince(start)
	return &fromItem{kind: workingTableItem, name: table.name, recursion: table.recursion, alias: table.name, columnAliases: table.columnAliases}
}

// linkRecursion marks the UNION of a WITH query that refers to itself.
func (p *parser) linkRecursion(query *Select, self *recursion) {
	if query.orderBy != nil || query.limit != nil || query.offset != nil {
		p.failUnsupported("ORDER BY, LIMIT or OFFSET of a recursive query")
	}
	if from := query.from; from != nil && from.kind == unionItem && from.branches[len(from.branches)-1].operator == "UNION" {
		from.recursion = self
	}
}

// readsWorkingTable reports whether item, which may be nil, is the reference of a recursive query to itself or a join with it.
func (item *fromItem) readsWorkingTable() bool {
	return item != nil && (item.kind == workingTableItem || item.kind == joinItem && (item.join.left.readsWorkingTable() || item.join.right.readsWorkingTable()))
}
