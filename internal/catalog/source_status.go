package catalog

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/leader"
)

// The procedures by which a worker serves the check for missing records.
var (
	GetSourceStatusProcedure = leader.Procedure[SourceStatusRequest, Status]{Method: 59}
	AcceptRejectsProcedure   = leader.Procedure[RejectAcceptance, struct{}]{Method: 60}
)

// SourceStatusRequest asks for a Status with only the time, and the sources, followers, incomplete loads and partitions of Table.
type SourceStatusRequest struct {
	Table string `cbor:"1,keyasint"`
}

// RejectAcceptance raises the AcceptedRejectCount of loads. It ignores an unknown load.
type RejectAcceptance struct {
	Table string `cbor:"1,keyasint"`
	// CountByLoad has the RejectCount that the operator has seen, so that later rejects of a load are not accepted.
	CountByLoad map[string]uint64 `cbor:"2,keyasint"`
	// ExpiredBefore, if set, accepts that records before it, in Unix microseconds, were refused or quarantined as expired.
	ExpiredBefore *int64 `cbor:"3,keyasint,omitempty"`
}

// Validate returns errcode.InvalidInput if the acceptance must not be proposed.
func (a *RejectAcceptance) Validate() error {
	if len(a.CountByLoad) > MaxListedLoads {
		return errcode.New(errcode.InvalidInput, "rejects has %d loads; the limit is %d", len(a.CountByLoad), MaxListedLoads)
	}
	for id := range a.CountByLoad {
		if len(id) > MaxLoadIDBytes {
			return errcode.New(errcode.InvalidInput, "load ID has %d bytes; the limit is %d", len(id), MaxLoadIDBytes)
		}
	}
	return nil
}

// GetSourceStatus returns the signs that records of one table are missing. It is linearizable.
func (c *Client) GetSourceStatus(ctx context.Context, request *SourceStatusRequest) (*Status, error) {
	return GetSourceStatusProcedure.Call(ctx, c.leader, request)
}

// AcceptRejects takes quarantined records off the check for missing records.
func (c *Client) AcceptRejects(ctx context.Context, acceptance *RejectAcceptance) (*struct{}, error) {
	return AcceptRejectsProcedure.Call(ctx, c.leader, acceptance)
}
