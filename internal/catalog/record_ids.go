package catalog

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// For each shard that is written with dedup=record, the catalog lists the batches that hold the IDs. purged_ids.go has the only exception.

// GetIDStream returns the name of the stream that orders the commits of a shard's record IDs.
func GetIDStream(shard string) string { return "ids/" + shard }

// NullTime stands for the time of a record that has none. It precedes all other times.
const NullTime = math.MinInt64

// IDRun is consecutive batches of one extent, all of whose record IDs count as seen, even after a retraction.
type IDRun struct {
	_      struct{} `cbor:",toarray"`
	Extent snapshot.ExtentID
	Span   snapshot.Span
	// IsRejects means that the batches hold quarantined records, and have their IDs in schema.RejectIDColumn.
	IsRejects bool
	IDCount   uint64
	// MinTime and MaxTime bound the times of the records that have an ID.
	MinTime, MaxTime int64
}

// NewIDRun returns the run of one batch, as yet without IDs.
func NewIDRun(id BatchID, isRejects bool) IDRun {
	span := snapshot.Span{Start: id.Sequence, End: id.Sequence + 1}
	return IDRun{Extent: id.Extent, Span: span, IsRejects: isRejects, MinTime: math.MaxInt64, MaxTime: math.MinInt64}
}

// IDRuns is sorted by extent and sequence. Its runs are disjoint, and no two are adjacent.
type IDRuns []IDRun

// findFirstEndingAfter returns the index of the first run that follows or contains the given batch.
func (r IDRuns) findFirstEndingAfter(extent snapshot.ExtentID, sequence snapshot.Sequence) int {
	index, _ := slices.BinarySearchFunc(r, sequence, func(run IDRun, sequence snapshot.Sequence) int {
		return cmp.Or(cmp.Compare(run.Extent, extent), cmp.Compare(run.Span.End-1, sequence))
	})
	return index
}

// Add adds a run that is disjoint from those of r, and merges it with its neighbors.
func (r *IDRuns) Add(run IDRun) {
	index := r.findFirstEndingAfter(run.Extent, run.Span.Start)
	runs := slices.Insert(*r, index, run)
	for second := min(index+1, len(runs)-1); second >= max(index, 1); second-- {
		if a, b := &runs[second-1], runs[second]; a.Extent == b.Extent && a.Span.End == b.Span.Start {
			a.Span.End, a.IDCount = b.Span.End, a.IDCount+b.IDCount
			a.MinTime, a.MaxTime = min(a.MinTime, b.MinTime), max(a.MaxTime, b.MaxTime)
			runs = slices.Delete(runs, second, second+1)
		}
	}
	*r = runs
}

// Subtract returns the parts of r that other lacks. A part has the ID count and the times of its whole run, which are bounds.
func (r IDRuns) Subtract(other IDRuns) (remaining IDRuns) {
	for _, run := range r {
		for _, covered := range other[other.findFirstEndingAfter(run.Extent, run.Span.Start):] {
			if covered.Extent != run.Extent || covered.Span.Start >= run.Span.End {
				break
			}
			if part := run; part.Span.Start < covered.Span.Start {
				part.Span.End = covered.Span.Start
				remaining = append(remaining, part)
			}
			run.Span.Start = covered.Span.End
		}
		if run.Span.Start < run.Span.End {
			remaining = append(remaining, run)
		}
	}
	return remaining
}

// CountIDs returns the number of IDs in all runs.
func (r IDRuns) CountIDs() (idCount uint64) {
	for _, run := range r {
		idCount += run.IDCount
	}
	return idCount
}

// IDWindow lists the batches with a shard's latest IDs, in two generations. The runs of earlier generations are archived.
type IDWindow struct {
	// Column has the IDs. It is 0 before the first commit.
	Column schema.ColumnID `cbor:"1,keyasint,omitempty"`
	// Generation is the number of Current, counted from 0.
	Generation uint64 `cbor:"2,keyasint,omitempty"`
	Current    IDRuns `cbor:"3,keyasint,omitempty"`
	Previous   IDRuns `cbor:"4,keyasint,omitempty"`
	// MaxArchivedTime is the highest MaxTime of an archived run, or nil if there is none.
	MaxArchivedTime *int64 `cbor:"5,keyasint,omitempty"`
	// PurgedIDCount is the number of IDs of the current generation that the catalog has as digests instead of runs.
	PurgedIDCount uint64 `cbor:"6,keyasint,omitempty"`
	// PurgedIDsEnd is the first Generation at which the window has no such digest.
	PurgedIDsEnd uint64 `cbor:"7,keyasint,omitempty"`
}

// HasPurgedIDs reports whether the window has IDs that only Client.FindPurgedIDs finds.
func (w *IDWindow) HasPurgedIDs() bool { return w.Generation < w.PurgedIDsEnd }

// CountCurrentIDs returns the number of IDs in the current generation.
func (w *IDWindow) CountCurrentIDs() uint64 { return w.Current.CountIDs() + w.PurgedIDCount }

// GetRuns returns nil unless generation is in the window.
func (w *IDWindow) GetRuns(generation uint64) *IDRuns {
	switch w.Generation {
	case generation:
		return &w.Current
	case generation + 1:
		return &w.Previous
	}
	return nil
}

// IDCommit is what the batches of a Group add to their shard's IDWindow.
type IDCommit struct {
	_                struct{} `cbor:",toarray"`
	Column           schema.ColumnID
	StartsGeneration bool
	Runs             IDRuns
}

// Apply returns the runs that commit moves from the window to the archive. The catalog and the committing worker both call it.
func (w *IDWindow) Apply(commit *IDCommit) (archived IDRuns) {
	if w.Column = commit.Column; commit.StartsGeneration {
		archived, w.Previous, w.Current = w.Previous, w.Current, nil
		w.Generation, w.PurgedIDCount = w.Generation+1, 0
	}
	for _, run := range archived {
		if !w.MayHaveArchived(run.MaxTime) {
			w.MaxArchivedTime = &run.MaxTime
		}
	}
	for _, run := range commit.Runs {
		w.Current.Add(run)
	}
	return archived
}

// MayHaveArchived is false if no archived record has the time recordTime or a later one.
func (w *IDWindow) MayHaveArchived(recordTime int64) bool {
	return w.MaxArchivedTime != nil && recordTime <= *w.MaxArchivedTime
}

// IDListRequest asks where the IDs of a shard are.
type IDListRequest struct {
	Table      schema.TableID          `cbor:"1,keyasint"`
	Definition schema.DefinitionDigest `cbor:"2,keyasint"`
	Shard      string                  `cbor:"3,keyasint"`
	// MinTime and MaxTime select the archived runs.
	MinTime int64 `cbor:"4,keyasint"`
	MaxTime int64 `cbor:"5,keyasint"`
	// NextPosition, if not 0, is the Advance.To of the caller's next commit. The leader delays other commits of the shard for it.
	NextPosition Position `cbor:"6,keyasint,omitempty"`
}

// IDListing is the state of a shard's IDs at Position. Its archived runs omit the purged extents.
type IDListing struct {
	Position Position `cbor:"1,keyasint,omitempty"`
	Window   IDWindow `cbor:"2,keyasint"`
	Archived IDRuns   `cbor:"3,keyasint,omitempty"`
	// Sources has an element for the extent of each run.
	Sources map[snapshot.ExtentID]IDSource `cbor:"4,keyasint,omitempty"`
}

// IDSource says where an extent can be read.
type IDSource struct {
	// Replicas has the best copy first.
	Replicas []rpc.Peer     `cbor:"1,keyasint"`
	Token    snapshot.Token `cbor:"80,keyasint,omitempty"`
}

// StreamLeaseTimeout is how long a writer may take to catch up with a stream and send its commit.
const StreamLeaseTimeout = time.Second

// IDLease names the delay of other commits that an IDListRequest with these fields has asked for.
type IDLease struct {
	Definition   schema.DefinitionDigest `cbor:"1,keyasint"`
	Shard        string                  `cbor:"2,keyasint"`
	NextPosition Position                `cbor:"3,keyasint"`
}

// ReleaseIDLeaseProcedure is the procedure of Client.ReleaseIDLease.
var ReleaseIDLeaseProcedure = leader.Procedure[IDLease, struct{}]{Method: 38}

// ReleaseIDLease tells the leader that the commit of lease will not come. It does nothing if the lease has ended.
func (c *Client) ReleaseIDLease(ctx context.Context, lease *IDLease) error {
	_, err := ReleaseIDLeaseProcedure.Call(ctx, c.leader, lease)
	return err
}

// ListIDsProcedure is the procedure of Client.ListIDs.
var ListIDsProcedure = leader.Procedure[IDListRequest, IDListing]{Method: 35}

// ListIDs is linearizable. It fails with errcode.NotFound if the table was dropped or has another definition.
func (c *Client) ListIDs(ctx context.Context, request *IDListRequest) (*IDListing, error) {
	return ListIDsProcedure.Call(ctx, c.leader, request)
}
