package service

import (
	"context"
	"strconv"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// View is what one query reads. Call CheckWindow before reading the manifest.
type View struct {
	*state.View
	// Release lets retention delete the view's data. It may be called more than once.
	Release func()
}

// GetSnapshot returns the snapshot with the given ID. If id is 0, it takes a
// new one, which contains every batch that was committed before the call. Concurrent calls may share it.
func (s *Service) GetSnapshot(ctx context.Context, id snapshot.ID) (catalog.Snapshot, error) {
	if id == 0 {
		return retryWhileUnavailable(ctx, func() (catalog.Snapshot, error) {
			return submitProposal[catalog.Snapshot](ctx, s, snapshotProposal)
		})
	}
	find := func(store kv.Reader) (catalog.Snapshot, error) { return state.FindSnapshot(store, id) }
	if found, err := readLocal(s, find); err == nil {
		return found, nil // A snapshot never changes, so a stale member that has it is right.
	}
	return readLatestUrgently(ctx, s, find)
}

// ResolveSnapshot returns the ID of the snapshot that reference names, by its decimal ID or a
// pin's name. For the empty reference it returns 0, which asks other methods for a new snapshot.
func (s *Service) ResolveSnapshot(ctx context.Context, reference string) (snapshot.ID, error) {
	if reference == "" {
		return 0, nil
	}
	resolve := func(store kv.Reader) (catalog.Snapshot, error) { return s.machine.ResolveSnapshot(store, reference) }
	found, err := readLocal(s, resolve)
	// A stale member is right about an ID, but a name may have been pinned again.
	if err != nil || reference != strconv.FormatUint(uint64(found.ID), 10) {
		found, err = readLatestUrgently(ctx, s, resolve)
	}
	return found.ID, err
}

// guardSnapshot returns read, preceded by a check that the state has applied taken, which this process has taken or found.
// Node.View never goes back, so only a recovery or a restore can have dropped it.
func guardSnapshot[Value any](taken catalog.Snapshot, read func(kv.Reader) (Value, error)) func(kv.Reader) (Value, error) {
	return func(store kv.Reader) (value Value, err error) {
		if _, err := state.FindSnapshot(store, taken.ID); err != nil {
			return value, errcode.New(errcode.Expired, "snapshot %d was lost in a recovery or a restore of the catalog", taken.ID)
		}
		return read(store)
	}
}

// AcquireView returns table as of the snapshot with the given ID, or as of a new one if id is 0.
func (s *Service) AcquireView(ctx context.Context, table string, id snapshot.ID) (*View, error) {
	for {
		taken, err := s.GetSnapshot(ctx, id)
		if err != nil {
			return nil, err
		}
		acquire := guardSnapshot(taken, func(store kv.Reader) (*View, error) {
			view, err := s.machine.GetView(store, table, taken)
			if err != nil {
				return nil, err
			}
			return &View{View: view, Release: s.leases.acquire(taken.ID)}, nil
		})
		if id != 0 {
			// The replicas, and what has expired, must be current.
			return readLatestUrgently(ctx, s, acquire)
		}
		view, err := readLocal(s, acquire)
		switch code := errcode.Get(err); {
		case err == nil && view.IsPartial():
			view.Release() // Retention ran between the snapshot and the view.
		case code != errcode.Expired && code != errcode.CatalogUnavailable:
			return view, err
		}
	}
}
