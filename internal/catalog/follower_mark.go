package catalog

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/leader"
)

// maxFollowerMarkBytes limits a follower's ID and its mark.
const maxFollowerMarkBytes = 128

// UpdateFollowerMarkProcedure returns the follower's mark after the update.
var UpdateFollowerMarkProcedure = leader.Procedure[FollowerMarkUpdate, string]{Method: 29}

// FollowerMarkUpdate stores Mark unless the follower has one or, with IsDeletion, deletes the mark if it equals Mark.
// A mark says where a follower without a load has started. It belongs to no table, because the first line may create that.
type FollowerMarkUpdate struct {
	FollowerID string `cbor:"1,keyasint"`
	Mark       string `cbor:"2,keyasint"`
	IsDeletion bool   `cbor:"3,keyasint,omitempty"`
}

// Validate returns errcode.InvalidInput if the update must not be proposed.
func (u *FollowerMarkUpdate) Validate() error {
	if u.FollowerID == "" || u.Mark == "" || max(len(u.FollowerID), len(u.Mark)) > maxFollowerMarkBytes {
		return errcode.New(errcode.InvalidInput, "the follower ID has %d bytes and the mark %d; expected 1 to %d each",
			len(u.FollowerID), len(u.Mark), maxFollowerMarkBytes)
	}
	return nil
}

// UpdateFollowerMark returns the follower's mark after the update.
func (c *Client) UpdateFollowerMark(ctx context.Context, update *FollowerMarkUpdate) (*string, error) {
	return UpdateFollowerMarkProcedure.Call(ctx, c.leader, update)
}
