package driver

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/rpc"
)

var (
	// Copy makes a driver fetch extents and the directory from another driver, which spares the
	// coordinator's link. It only fills caches: each Request still names its view by digest.
	Copy = rpc.Procedure[CopyRequest, CopyReply]{Method: 114}
	// FetchExtents returns the ViewDelta.Changes that add the selected extents to a view without them.
	FetchExtents = rpc.Procedure[ExtentSelection, []byte]{Method: 115, Lane: rpc.Bulk}
)

// CopyRequest adds Extents of Source to the view with digest Base, which must give the digest Result.
type CopyRequest struct {
	Owner           ViewOwner       `cbor:"1,keyasint"`
	Source          rpc.Peer        `cbor:"2,keyasint"`
	Extents         ExtentSelection `cbor:"3,keyasint"`
	Base            uint64          `cbor:"4,keyasint"`
	Result          uint64          `cbor:"5,keyasint"`
	DirectoryDigest uint32          `cbor:"6,keyasint"`
	// Source must answer a ping within PingTimeout, so that a silent one does not use up Timeout, which bounds the whole copy.
	PingTimeout time.Duration     `cbor:"7,keyasint"`
	Timeout     time.Duration     `cbor:"8,keyasint"`
	Origin      collective.Origin `cbor:"9,keyasint"`
}

// ExtentSelection names some extents of the view with digest View.
type ExtentSelection struct {
	View uint64 `cbor:"1,keyasint"`
	// Runs follow each other from the view's first extent.
	Runs []ExtentRun `cbor:"2,keyasint"`
}

// ExtentRun skips some extents and selects the next ones.
type ExtentRun struct {
	_                           struct{} `cbor:",toarray"`
	SkippedCount, SelectedCount uint32
}

// CopyReply is the outcome of a CopyRequest. The driver has the view Result unless HasFailed or CacheMisses.View is set.
type CopyReply struct {
	CacheMisses CacheMisses `cbor:"1,keyasint,omitempty"`
	HasFailed   bool        `cbor:"2,keyasint,omitempty"`
	// Bytes counts the calls between the two drivers.
	Bytes uint64 `cbor:"3,keyasint,omitempty"`
}

func (s *Service) serveCopy(ctx context.Context, request *CopyRequest) (*CopyReply, error) {
	if s.views.findView(request.Base) == nil {
		return &CopyReply{CacheMisses: CacheMisses{View: true, Directory: s.node.FindDirectory(request.DirectoryDigest) == nil}}, nil
	}
	s.load.Add(copyLoad)
	defer s.load.Add(-copyLoad)
	ctx, cancel := context.WithTimeout(collective.WithOrigin(ctx, request.Origin), request.Timeout)
	defer cancel()
	misses, err := s.copyFromSource(ctx, request)
	return &CopyReply{CacheMisses: misses, HasFailed: err != nil, Bytes: s.node.GetLedger().TakeUnreportedBytes(request.Origin.Account)}, nil
}

func (s *Service) copyFromSource(ctx context.Context, request *CopyRequest) (CacheMisses, error) {
	if err := s.node.GetDetector().Ping(ctx, request.Source, request.PingTimeout); err != nil {
		return CacheMisses{}, err
	}
	changes, err := FetchExtents.Call(ctx, s.node.GetLedger(), request.Source, &request.Extents)
	if err != nil {
		return CacheMisses{}, err
	}
	// The extents are of use even if the source has only an older directory.
	_, directoryErr := s.node.FetchDirectory(ctx, request.DirectoryDigest, request.Source)
	result, err := s.views.resolveView(request.Owner, ViewDelta{Base: request.Base, Result: request.Result, Changes: *changes})
	return CacheMisses{View: result == nil, Directory: directoryErr != nil}, err
}

func (s *Service) serveExtents(_ context.Context, selection *ExtentSelection) (*[]byte, error) {
	source := s.views.findView(selection.View)
	if source == nil {
		return nil, errcode.New(errcode.NotFound, "worker %s has no view with digest %d", s.config.Self.Name, selection.View)
	}
	var builder deltaBuilder
	end := uint64(0)
	for _, run := range selection.Runs {
		start := end + uint64(run.SkippedCount)
		if end = start + uint64(run.SelectedCount); end > uint64(len(source.extents)) {
			return nil, errcode.New(errcode.InvalidInput, "selection ends at index %d of a view with %d extents", end, len(source.extents))
		}
		for _, extent := range source.extents[start:end] {
			builder.addChange(nil, extent)
		}
	}
	return new(builder.changes.encode()), nil
}
