package service

import (
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// maxEvictionCount permits the replacement of a running worker, and one correction of it.
	maxEvictionCount = 2
	// evictionSeriesTimeout exceeds the longest restart backoff of common service managers.
	evictionSeriesTimeout = 10 * time.Minute
)

// evictionTracker detects processes with one name that keep replacing each other, each time with a new address and an empty
// directory. One such registration equals an intended replacement, so only a series shows it. The zero evictionTracker is ready for use.
type evictionTracker struct {
	mu           sync.Mutex
	seriesByName map[string]evictionSeries
}

type evictionSeries struct {
	evictionCount int
	// lastIncarnation is the newest one that was evicted.
	lastIncarnation catalog.Revision
	// lastTime is the time of the last eviction or refusal.
	lastTime time.Time
}

// recordEviction counts a process of the worker name that sends a heartbeat after its replacement.
func (t *evictionTracker) recordEviction(name string, incarnation catalog.Revision) {
	t.mu.Lock()
	defer t.mu.Unlock()
	series := t.seriesByName[name]
	if incarnation <= series.lastIncarnation {
		return
	}
	if time.Since(series.lastTime) > evictionSeriesTimeout {
		series.evictionCount = 0
	}
	if t.seriesByName == nil {
		t.seriesByName = map[string]evictionSeries{}
	}
	t.seriesByName[name] = evictionSeries{evictionCount: series.evictionCount + 1, lastIncarnation: incarnation, lastTime: time.Now()}
}

// checkRegistration refuses a process with an empty directory that would continue a series of evictions.
func (t *evictionTracker) checkRegistration(registration catalog.Registration, roster *snapshot.Roster) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	peer := registration.Peer
	series := t.seriesByName[peer.Name]
	if registration.ClusterID != 0 || series.evictionCount < maxEvictionCount || time.Since(series.lastTime) > evictionSeriesTimeout {
		return nil
	}
	for _, worker := range roster.Workers {
		if worker.Peer.Name == peer.Name && worker.Peer != peer && !worker.Down {
			series.lastTime = time.Now()
			t.seriesByName[peer.Name] = series
			return errcode.New(errcode.ShardUnavailable, "%d running processes of worker %q were replaced in succession, and the one at %s is up; "+
				"stop it, or give this one another --name", series.evictionCount, peer.Name, worker.Peer.Address)
		}
	}
	return nil
}
