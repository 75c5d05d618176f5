package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// OfferCopiesProcedure asks the catalog what to do with unassigned copies.
var OfferCopiesProcedure = leader.Procedure[OfferRequest, OfferReply]{Method: 45}

// OfferRequest lists copies that a worker holds without an assignment for their token.
// The catalog may have lost the commands that moved them there, and then assigns them again.
type OfferRequest struct {
	Incarnation Incarnation `cbor:"1,keyasint"`
	// Version3Extents replaces Copies in the logged commands of release 0.3.0.
	Version3Extents []snapshot.ExtentID       `cbor:"2,keyasint,omitempty"`
	Copies          []snapshot.ExtentIdentity `cbor:"80,keyasint,omitempty"`
}

// OfferReply answers an OfferRequest. The worker keeps the copies that are in neither list.
type OfferReply struct {
	// Obsolete lists the copies to delete, and Deferred those to offer again later.
	Obsolete []snapshot.ExtentIdentity `cbor:"1,keyasint,omitempty"`
	Deferred []snapshot.ExtentIdentity `cbor:"2,keyasint,omitempty"`
}

func (l *AssignmentList) findAssignment(extent snapshot.ExtentID) *Assignment {
	index, isListed := slices.BinarySearchFunc(l.Assignments, extent, func(assignment Assignment, extent snapshot.ExtentID) int {
		return cmp.Compare(assignment.Extent, extent)
	})
	if !isListed {
		return nil
	}
	return &l.Assignments[index]
}

// queueOffers selects the copies that list does not account for: those of a listed extent that
// are CopyUnlisted or have another token and, if the list is full, those of the unlisted extents.
func (r *reconciler) queueOffers(list *AssignmentList) {
	if list.IsFull {
		r.unoffered = nil
		for _, extent := range r.fetches.listExtents() {
			if list.findAssignment(extent) == nil {
				r.fetches.remove(extent)
			}
		}
	} else if len(list.Assignments) == 0 {
		return
	}
	isQueued := map[snapshot.ExtentIdentity]bool{}
	for _, identity := range r.unoffered {
		isQueued[identity] = true
	}
	for _, identity := range r.session.storage.ListCopies() {
		assignment := list.findAssignment(identity.Extent)
		isUnlisted := assignment == nil && list.IsFull && identity.Extent < max(list.MinExtent, list.NextExtent)
		if (isUnlisted || assignment != nil && (assignment.State == CopyUnlisted || assignment.Token != identity.Token)) && !isQueued[identity] {
			r.unoffered = append(r.unoffered, identity)
		}
	}
}

// offerCopies deletes those of the unoffered copies for which the catalog has no use.
func (r *reconciler) offerCopies(ctx context.Context, incarnation Incarnation) {
	if len(r.unoffered) == 0 || time.Now().Before(r.nextOfferTime) {
		return
	}
	var offered, deferred []snapshot.ExtentIdentity
	for _, identity := range r.unoffered {
		if r.detached.isRunning(identity.Extent) { // The catalog could adopt a copy that is being deleted.
			deferred = append(deferred, identity)
		} else {
			offered = append(offered, identity)
		}
	}
	for chunk := range slices.Chunk(offered, maxReportCount) {
		reply, err := OfferCopiesProcedure.Call(ctx, r.session.client.leader, &OfferRequest{Incarnation: incarnation, Copies: chunk})
		if err != nil {
			break // The catalog refuses only an old incarnation, or during a restore. A full list follows both.
		}
		for _, identity := range reply.Obsolete {
			if f := r.fetches.fetches[identity.Extent]; f != nil && f.Token == identity.Token {
				r.fetches.remove(identity.Extent)
			}
			r.detached.deleteCopy(r.session.storage, identity)
		}
		deferred = append(deferred, reply.Deferred...)
	}
	r.unoffered, r.nextOfferTime = deferred, time.Now().Add(retryInterval)
}
