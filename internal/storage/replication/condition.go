package replication

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
)

// ErrBrokenCondition is the error of an Append that has stored nothing, because its Condition no longer holds.
var ErrBrokenCondition = errcode.New(errcode.Overloaded, "another worker has committed some of the batch's records first")

// CommitFunc is catalog.Session.Commit.
type CommitFunc func(context.Context, *catalog.Group) (*catalog.CommitReply, error)

// Condition makes the commit of a batch depend on the position of a stream; see catalog.Advance.
// Batches with conditions have extents of their own, and those of one shard must have one type of Condition.
type Condition interface {
	// CommitGroup commits group with a catalog.Advance. conditions has an element for each batch, and begins with
	// the receiver. The status is catalog.Moved only if the group is not committed, and some of conditions are broken.
	CommitGroup(ctx context.Context, group *catalog.Group, conditions []Condition, commit CommitFunc) (*catalog.CommitReply, error)
	// IsBroken reports whether CommitGroup has found that the batch can never be committed.
	IsBroken() bool
	// Release is called once no further commit of the batch will be sent, which may be after Append has returned. It must not block.
	Release()
}

// commitGroup commits group, which summarizes batches, under their conditions if they have any.
func (n *Node) commitGroup(ctx context.Context, group *catalog.Group, batches []*pendingBatch) (*catalog.CommitReply, error) {
	commit := n.session.Load().Commit
	if batches[0].condition == nil {
		return commit(ctx, group)
	}
	conditions := make([]Condition, len(batches))
	for index, pending := range batches {
		conditions[index] = pending.condition
	}
	return conditions[0].CommitGroup(ctx, group, conditions, commit)
}

// finishBrokenBatches answers the batches of group whose conditions are broken, and returns the others.
func (n *Node) finishBrokenBatches(group []*pendingBatch) []*pendingBatch {
	return slices.DeleteFunc(group, func(pending *pendingBatch) bool {
		isBroken := pending.condition.IsBroken()
		if isBroken {
			n.finishBatch(pending, AppendResult{}, ErrBrokenCondition)
		}
		return isBroken
	})
}
