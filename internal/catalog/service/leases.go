package service

import (
	"maps"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// exportLeaseLifetime is how long an export keeps its snapshot while its worker is paused or cut off.
	exportLeaseLifetime = time.Minute
	// exportLeaseWait is how long a new leader deletes nothing, so that the running exports can renew their leases with it.
	exportLeaseWait = 2 * retentionInterval
)

// exportLease keeps the snapshot of an export, which runs on a worker.
type exportLease struct {
	snapshot   snapshot.ID
	expiryTime time.Time
}

// leases counts the running queries of this coordinator by snapshot.
// They are acquired inside node.View, so no expiry falls between a view and its lease.
type leases struct {
	mu     sync.Mutex
	counts map[snapshot.ID]int
	// exports is indexed by the export's ID.
	exports map[catalog.RequestID]exportLease
	// leaderTerm is the last term in which this coordinator has led, and leaderSince when it noticed that.
	leaderTerm  uint64
	leaderSince time.Time
}

// RenewExportLease keeps the extents of a snapshot for an export, for exportLeaseLifetime. If id is 0, it ends the lease.
func (s *Service) RenewExportLease(export catalog.RequestID, id snapshot.ID) {
	s.leases.mu.Lock()
	defer s.leases.mu.Unlock()
	s.leases.removeExpiredLocked()
	if id == 0 {
		delete(s.leases.exports, export)
	} else {
		s.leases.exports[export] = exportLease{snapshot: id, expiryTime: time.Now().Add(exportLeaseLifetime)}
	}
}

func (l *leases) removeExpiredLocked() {
	maps.DeleteFunc(l.exports, func(_ catalog.RequestID, lease exportLease) bool { return time.Now().After(lease.expiryTime) })
}

// observeLeadership reports whether this coordinator has been the leader of term for exportLeaseWait.
func (l *leases) observeLeadership(term uint64) (knowsExports bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.leaderTerm != term {
		l.leaderTerm, l.leaderSince = term, time.Now()
	}
	return time.Since(l.leaderSince) >= exportLeaseWait
}

func (l *leases) acquire(id snapshot.ID) (release func()) {
	l.add(id, 1)
	return sync.OnceFunc(func() { l.add(id, -1) })
}

func (l *leases) add(id snapshot.ID, delta int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.counts[id] += delta; l.counts[id] == 0 {
		delete(l.counts, id)
	}
}

// getOldest returns the oldest leased snapshot, or limit if that is lower.
func (l *leases) getOldest(limit catalog.Revision) catalog.Revision {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id := range l.counts {
		limit = min(limit, catalog.Revision(id))
	}
	l.removeExpiredLocked()
	for _, lease := range l.exports {
		limit = min(limit, catalog.Revision(lease.snapshot))
	}
	return limit
}
