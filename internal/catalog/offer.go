package catalog

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// OfferCopiesProcedure returns the offered extents that the worker must delete.
var OfferCopiesProcedure = leader.Procedure[OfferRequest, []snapshot.ExtentID]{Method: 45}

// OfferRequest lists extents that a worker holds without an assignment.
// The catalog may have lost the commands that moved them there, and then assigns them again.
type OfferRequest struct {
	Incarnation Incarnation         `cbor:"1,keyasint"`
	Extents     []snapshot.ExtentID `cbor:"2,keyasint"`
}

// offerCopies deletes those of the unoffered extents for which the catalog has no use.
func (r *reconciler) offerCopies(ctx context.Context, incarnation Incarnation) {
	for chunk := range slices.Chunk(r.unoffered, maxReportCount) {
		obsolete, err := OfferCopiesProcedure.Call(ctx, r.session.client.leader, &OfferRequest{Incarnation: incarnation, Extents: chunk})
		if err != nil {
			break // The catalog refuses only an old incarnation, or during a restore. A full list follows both.
		}
		for _, extent := range *obsolete {
			r.applyAssignment(Assignment{Extent: extent, State: CopyRemoved})
		}
	}
	r.unoffered = nil
}
