package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// The probing side of a join determines the order of its rows, and a snapshot must always give the same answer. So a choice of
// that side that depends on a purge or on the memory is valid only if a grouping hides the order. See relation.joinOrderErr.

// findJoinOrderError returns the relation.joinOrderErr of a join of left and right for which choose has returned probing.
func (b *binder) findJoinOrderError(left, right, probing *relation, choose func(*binder) *relation) error {
	if b.largerLookupErr != nil {
		original := *b
		original.largerLookupErr = nil
		if choose(&original) != probing {
			return b.largerLookupErr
		}
	}
	for _, side := range []*relation{left, right} {
		if side.table == nil || !b.tables[side.table.ID].IsPartial {
			continue
		}
		// A purge leaves only a bound on the size that the table had.
		resized := *b
		resized.resizedTable = b.tables[side.table.ID]
		if choose(&resized) != probing {
			return errcode.New(errcode.Expired, "the order of the rows of a JOIN depends on the size of table %q, part of which was purged after the snapshot was taken: "+
				"use a new snapshot, and pin one that must keep its answers", side.table.Name)
		}
	}
	return nil
}

// dropJoinOrder precedes the grouping of r by step, whose result does not depend on the order of a join unless it collects values.
func (b *binder) dropJoinOrder(r *relation, step *plan.Grouping) {
	if slices.ContainsFunc(r.steps, dependsOnOrder) || slices.ContainsFunc(step.Calls, needsRecords) {
		b.Fail(r.joinOrderErr)
	}
	r.joinOrderErr = nil
}
