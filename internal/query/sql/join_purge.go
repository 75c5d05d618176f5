package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// The sizes of a join's tables choose its probing side, and so the order of its rows. A snapshot must always give the same answer, but a
// purge leaves only a bound on the size that a table had. If the choice differs within that bound, the earlier order is unknown.

// findPurgedSide returns a table of left or right for whose size before a purge chooseProbingSide may not have returned probing, or nil.
func (b *binder) findPurgedSide(left, right, probing *relation, choose func(*binder) *relation) *Table {
	for _, side := range []*relation{left, right} {
		if side.table == nil || !b.tables[side.table.ID].IsPartial {
			continue
		}
		other := *b
		other.resizedTable = b.tables[side.table.ID]
		if choose(&other) != probing {
			return other.resizedTable
		}
	}
	return nil
}

// dropJoinOrder precedes the grouping of r by step, whose result does not depend on the order of a join unless it collects values.
func (b *binder) dropJoinOrder(r *relation, step *plan.Grouping) {
	if slices.ContainsFunc(r.steps, dependsOnOrder) || slices.ContainsFunc(step.Calls, needsRecords) {
		b.checkJoinOrder(r)
	}
	r.purgedSide = nil
}

// checkJoinOrder fails if the order of the rows of r may differ from that before a purge.
func (b *binder) checkJoinOrder(r *relation) {
	if r.purgedSide != nil {
		b.Fail(errcode.New(errcode.Expired, "the order of the rows of a JOIN depends on the size of table %q, part of which was purged after the snapshot was taken: "+
			"use a new snapshot, and pin one that must keep its answers", r.purgedSide.Schema.Name))
	}
}
