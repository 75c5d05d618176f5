package catalog

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// OfferCopiesProcedure asks the catalog what to do with unassigned copies.
var OfferCopiesProcedure = leader.Procedure[OfferRequest, OfferReply]{Method: 45}

// OfferRequest lists extents that a worker holds without an assignment.
// The catalog may have lost the commands that moved them there, and then assigns them again.
type OfferRequest struct {
	Incarnation Incarnation         `cbor:"1,keyasint"`
	Extents     []snapshot.ExtentID `cbor:"2,keyasint"`
}

// OfferReply answers an OfferRequest. The worker keeps the extents that are in neither list.
type OfferReply struct {
	// Obsolete lists the extents to delete, and Deferred those to offer again later.
	Obsolete []snapshot.ExtentID `cbor:"1,keyasint,omitempty"`
	Deferred []snapshot.ExtentID `cbor:"2,keyasint,omitempty"`
}

// offerCopies deletes those of the unoffered extents for which the catalog has no use.
func (r *reconciler) offerCopies(ctx context.Context, incarnation Incarnation) {
	if len(r.unoffered) == 0 || time.Now().Before(r.nextOfferTime) {
		return
	}
	var deferred []snapshot.ExtentID
	for chunk := range slices.Chunk(r.unoffered, maxReportCount) {
		reply, err := OfferCopiesProcedure.Call(ctx, r.session.client.leader, &OfferRequest{Incarnation: incarnation, Extents: chunk})
		if err != nil {
			break // The catalog refuses only an old incarnation, or during a restore. A full list follows both.
		}
		for _, extent := range reply.Obsolete {
			r.applyAssignment(Assignment{Extent: extent, State: CopyRemoved})
		}
		deferred = append(deferred, reply.Deferred...)
	}
	r.unoffered, r.nextOfferTime = deferred, time.Now().Add(retryInterval)
}
