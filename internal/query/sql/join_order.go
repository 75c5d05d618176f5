package sql

import (
	"errors"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// The probing side of a join determines the order of its rows, and a snapshot must always give the same answer. So a choice of
// that side that depends on a purge or on the memory is valid only if a grouping hides the order. See relation.joinOrderErr.

// findJoinOrderError returns the relation.joinOrderErr of a join of left and right for which choose has returned probing.
func (b *binder) findJoinOrderError(left, right, probing *relation, choose func(*binder) *relation) error {
	// The memory can decide whether a lookup is too large, and a purge can make it expired.
	mayDependOnMemory := errcode.Get(b.firstPassErr) == errcode.TooLarge && !errors.Is(b.firstPassErr, errExcessOverlap)
	if mayDependOnMemory || b.firstPassErr != nil && (b.isPartial(left) || b.isPartial(right)) {
		original := *b
		original.firstPassErr = nil
		if choose(&original) != probing {
			return b.firstPassErr
		}
	}
	for _, side := range []*relation{left, right} {
		if !b.isPartial(side) {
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

// avoidError reports whether to replace a choice that may cause an error with code, such as a lookup that is larger than the other
// table, or whose times no later condition can bound. It does so only after the statement has failed that way.
func (b *binder) avoidError(code errcode.Code) bool {
	if !slices.Contains(b.avoidableErrors, code) {
		b.avoidableErrors = append(b.avoidableErrors, code)
	}
	return errcode.Get(b.firstPassErr) == code
}

func (b *binder) isPartial(r *relation) bool { return r.table != nil && b.tables[r.table.ID].IsPartial }

func (b *binder) isPartlyExpired(r *relation) bool {
	return r.table != nil && b.tables[r.table.ID].Retention.CompleteSince != nil
}
