package catalog

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/leader"
)

// ClaimTimeout is how long after its last renewal a claim can be revoked by a loader that waits for it.
// Only progress depends on it: the commits of a revoked claim are refused.
const ClaimTimeout = 6 * time.Second

// ClaimID identifies a claim. It is the revision that has granted it, so a revoked claim never returns.
type ClaimID uint64

// The procedures by which a worker serves claims and time ranges to loaders.
var (
	UpdateClaimProcedure  = leader.Procedure[ClaimUpdate, ClaimResult]{Method: 55}
	SetLoadTimesProcedure = leader.Procedure[LoadTimesUpdate, struct{}]{Method: 56}
)

// Claim reserves a time range of one source for one load. While it lasts, no load that may
// have the same records commits one in that range, so its holder can compare its file with those loads.
type Claim struct {
	LoadID string `cbor:"1,keyasint"`
	// Attributes are those that the load will have. Only Source, Replaces and Provenance matter.
	Attributes LoadAttributes `cbor:"2,keyasint"`
	Times      TimeRange      `cbor:"3,keyasint"`
}

// ClaimUpdate requests the claim Requested or, if that is nil, renews or releases the claim ID.
type ClaimUpdate struct {
	Table     string  `cbor:"1,keyasint"`
	Requested *Claim  `cbor:"2,keyasint,omitempty"`
	ID        ClaimID `cbor:"3,keyasint,omitempty"`
	IsRelease bool    `cbor:"4,keyasint,omitempty"`
}

// Validate returns errcode.InvalidInput if the update must not be proposed.
func (u *ClaimUpdate) Validate() error {
	switch claim := u.Requested; {
	case claim == nil:
	case claim.LoadID == "" || len(claim.LoadID) > MaxLoadIDBytes:
		return errcode.New(errcode.InvalidInput, "load ID has %d bytes; expected 1 to %d", len(claim.LoadID), MaxLoadIDBytes)
	case claim.Attributes.Log == "" || !claim.Attributes.isValid(claim.LoadID):
		return errcode.New(errcode.InvalidInput, "the attributes of the claim of load %q have no log, have an unknown state, "+
			"replace the load itself, or exceed %d bytes", claim.LoadID, maxLoadAttributeBytes)
	case claim.Times.Oldest > claim.Times.Newest:
		return errcode.New(errcode.InvalidInput, "the claim's oldest time %d is after its newest time %d", claim.Times.Oldest, claim.Times.Newest)
	}
	return nil
}

// ClaimResult answers a ClaimUpdate.
type ClaimResult struct {
	// ID is 0 if the caller does not hold the claim.
	ID ClaimID `cbor:"1,keyasint,omitempty"`
	// BlockingLoad is the ID of a load whose claim a request has to wait for. If both
	// fields are zero, the request has indexed some loads of earlier releases, and can be repeated at once.
	BlockingLoad string `cbor:"2,keyasint,omitempty"`
}

// LoadTimesUpdate replaces the bound on the times of a load by their exact range, if the load is still at Offset.
type LoadTimesUpdate struct {
	Table  string `cbor:"1,keyasint"`
	LoadID string `cbor:"2,keyasint"`
	Offset uint64 `cbor:"3,keyasint"`
	// Times is nil if none of the load's records remains.
	Times *TimeRange `cbor:"4,keyasint,omitempty"`
}

// Validate returns errcode.InvalidInput if the update must not be proposed.
func (u *LoadTimesUpdate) Validate() error {
	if len(u.LoadID) > MaxLoadIDBytes || u.Times != nil && u.Times.Oldest > u.Times.Newest {
		return errcode.New(errcode.InvalidInput, "the load ID exceeds %d bytes, or the oldest time is after the newest", MaxLoadIDBytes)
	}
	return nil
}

// UpdateClaim requests, renews or releases a claim.
func (c *Client) UpdateClaim(ctx context.Context, update *ClaimUpdate) (*ClaimResult, error) {
	return UpdateClaimProcedure.Call(ctx, c.leader, update)
}

// SetLoadTimes stores the measured times of a load of an earlier release.
func (c *Client) SetLoadTimes(ctx context.Context, update *LoadTimesUpdate) (*struct{}, error) {
	return SetLoadTimesProcedure.Call(ctx, c.leader, update)
}
