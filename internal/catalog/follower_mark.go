package catalog

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/leader"
)

// The limits of a follower's ID and of its mark, which lists up to 1,000 files.
const (
	maxFollowerIDBytes   = 128
	maxFollowerMarkBytes = 128 << 10
)

// UpdateFollowerMarkProcedure returns the follower's mark after the update.
var UpdateFollowerMarkProcedure = leader.Procedure[FollowerMarkUpdate, string]{Method: 29}

// FollowerMarkUpdate stores Mark if the follower's mark equals Previous or, with IsDeletion, deletes the mark if it equals Mark.
// A mark says which files a follower has seen. It belongs to no table, because the log's first line may create that.
type FollowerMarkUpdate struct {
	FollowerID string `cbor:"1,keyasint"`
	Mark       string `cbor:"2,keyasint"`
	IsDeletion bool   `cbor:"3,keyasint,omitempty"`
	// Previous is empty to store a follower's first mark.
	Previous string `cbor:"4,keyasint,omitempty"`
	// IsRead only returns the mark. Such an update is never proposed.
	IsRead bool `cbor:"5,keyasint,omitempty"`
}

// Validate returns errcode.InvalidInput if the update must not be proposed.
func (u *FollowerMarkUpdate) Validate() error {
	switch {
	case u.FollowerID == "" || len(u.FollowerID) > maxFollowerIDBytes:
		return errcode.New(errcode.InvalidInput, "the follower ID has %d bytes; expected 1 to %d", len(u.FollowerID), maxFollowerIDBytes)
	case (u.Mark == "" && !u.IsRead) || max(len(u.Mark), len(u.Previous)) > maxFollowerMarkBytes:
		return errcode.New(errcode.InvalidInput, "mark has %d bytes and previous %d; expected 1 to %d and at most %[3]d",
			len(u.Mark), len(u.Previous), maxFollowerMarkBytes)
	}
	return nil
}

// UpdateFollowerMark returns the follower's mark after the update.
func (c *Client) UpdateFollowerMark(ctx context.Context, update *FollowerMarkUpdate) (*string, error) {
	return UpdateFollowerMarkProcedure.Call(ctx, c.leader, update)
}
