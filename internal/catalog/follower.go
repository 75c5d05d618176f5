package catalog

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/leader"
)

// UpdateFollowerProcedure lets a worker serve the heartbeats of followers.
var UpdateFollowerProcedure = leader.Procedure[FollowerUpdate, struct{}]{Method: 58}

// Follower is the last heartbeat of the commands that follow one log or bucket prefix.
type Follower struct {
	Table  string `cbor:"1,keyasint"`
	ID     string `cbor:"2,keyasint"`
	Source string `cbor:"3,keyasint"`
	// Name is the followed path or URL, for display.
	Name string `cbor:"4,keyasint"`
	// HeartbeatTime is a catalog time in Unix microseconds.
	HeartbeatTime int64 `cbor:"5,keyasint,omitempty"`
	// IsStarting is set until the first finished poll. HeartbeatTime is then that of the first start.
	IsStarting bool `cbor:"6,keyasint,omitempty"`
	// IsRestored is set from a restore until a heartbeat with the current epoch.
	IsRestored bool `cbor:"7,keyasint,omitempty"`
}

// FollowerUpdate stores Follower with the current time or, with IsDeletion, deletes it. The table need not exist.
type FollowerUpdate struct {
	Follower Follower `cbor:"1,keyasint"`
	// IsStart leaves a stored follower unchanged, so that one which fails after each start does not appear to be running.
	IsStart    bool `cbor:"2,keyasint,omitempty"`
	IsDeletion bool `cbor:"3,keyasint,omitempty"`
	// Epoch is the catalog's epoch before the follower last compared its commits with the catalog, or 0.
	Epoch Revision `cbor:"4,keyasint,omitempty"`
}

// Validate returns errcode.InvalidInput if the update must not be proposed.
func (u *FollowerUpdate) Validate() error {
	follower := &u.Follower
	if follower.ID == "" || len(follower.ID) > maxFollowerIDBytes {
		return errcode.New(errcode.InvalidInput, "the follower ID has %d bytes; expected 1 to %d", len(follower.ID), maxFollowerIDBytes)
	}
	if max(len(follower.Table), len(follower.Source), len(follower.Name)) > MaxLoadNameBytes {
		return errcode.New(errcode.InvalidInput, "the table, source or name of follower %q exceeds the limit of %d bytes", follower.ID, MaxLoadNameBytes)
	}
	return nil
}

// UpdateFollower records a heartbeat, or deletes a follower.
func (c *Client) UpdateFollower(ctx context.Context, update *FollowerUpdate) (*struct{}, error) {
	return UpdateFollowerProcedure.Call(ctx, c.leader, update)
}
