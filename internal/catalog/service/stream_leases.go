package service

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

type streamKey struct {
	definition schema.DefinitionDigest
	stream     string
}

// streamLeases serves the writers of each stream in the order of their arrival. Without it, the writer that has committed
// last would win every compare-and-set, because the others must first read its batches. A lease decides only who waits,
// so it can expire, or be lost with the leader, at any time.
type streamLeases struct {
	service *Service

	mu    sync.Mutex
	byKey map[streamKey]*streamLease
}

type streamLease struct {
	permit *semaphore.Weighted
	// holder is the Advance.To of the commit that has the permit, or 0.
	holder catalog.Position
	expiry *time.Timer
	// userCount counts the holder and the waiters.
	userCount int
}

// addUser returns the lease of key, or nil if holder has it already.
func (l *streamLeases) addUser(key streamKey, holder catalog.Position) *streamLease {
	l.mu.Lock()
	defer l.mu.Unlock()
	lease := l.byKey[key]
	if lease == nil {
		lease = &streamLease{permit: semaphore.NewWeighted(1)}
		l.byKey[key] = lease
	} else if lease.holder == holder {
		return nil
	}
	lease.userCount++
	return lease
}

func (l *streamLeases) acquire(ctx context.Context, key streamKey, holder catalog.Position) error {
	lease := l.addUser(key, holder)
	if lease == nil {
		return nil
	}
	err := lease.permit.Acquire(ctx, 1)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.removeUserLocked(key)
		return err
	}
	lease.holder, lease.expiry = holder, time.AfterFunc(catalog.StreamLeaseTimeout, func() { l.release(key, holder) })
	return nil
}

// release does nothing unless holder has the lease.
func (l *streamLeases) release(key streamKey, holder catalog.Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if lease := l.byKey[key]; lease != nil && lease.holder == holder {
		lease.holder = 0
		lease.expiry.Stop()
		lease.permit.Release(1)
		l.removeUserLocked(key)
	}
}

func (l *streamLeases) removeUserLocked(key streamKey) {
	if l.byKey[key].userCount--; l.byKey[key].userCount == 0 {
		delete(l.byKey, key)
	}
}

// commitGroup waits for the earlier writers of the group's stream, and then commits group through the Service.
func (l *streamLeases) commitGroup(ctx context.Context, group *catalog.Group) (*catalog.CommitReply, error) {
	if advance := group.Advance; advance != nil {
		key := streamKey{definition: group.Definition, stream: advance.Stream}
		if err := l.acquire(ctx, key, advance.To); err != nil {
			return nil, err
		}
		defer l.release(key, advance.To)
	}
	return l.service.commitGroup(ctx, group)
}

func (l *streamLeases) listIDs(ctx context.Context, request *catalog.IDListRequest) (*catalog.IDListing, error) {
	if request.NextPosition != 0 {
		key := streamKey{definition: request.Definition, stream: catalog.GetIDStream(request.Shard)}
		if err := l.acquire(ctx, key, request.NextPosition); err != nil {
			return nil, err
		}
	}
	return readLatest(ctx, l.service, func(store kv.Reader) (*catalog.IDListing, error) { return l.service.machine.ListIDs(store, request) })
}

func (l *streamLeases) releaseIDLease(_ context.Context, lease *catalog.IDLease) (*struct{}, error) {
	if lease.NextPosition != 0 {
		l.release(streamKey{definition: lease.Definition, stream: catalog.GetIDStream(lease.Shard)}, lease.NextPosition)
	}
	return &struct{}{}, nil
}
