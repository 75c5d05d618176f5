package service

import (
	"sync"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// leases counts the running queries of this coordinator by snapshot.
// They are acquired inside node.View, so no expiry falls between a view and its lease.
type leases struct {
	mu     sync.Mutex
	counts map[snapshot.ID]int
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
	return limit
}
