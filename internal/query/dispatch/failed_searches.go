package dispatch

import (
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/plan"
)

const (
	// searchRetryInterval is the minimum time between a failed search and its repetition.
	searchRetryInterval = 2 * time.Second
	// maxFailedSearches bounds the length of a failedSearchList.
	maxFailedSearches = 64
)

// failedSearch is the immutable result of a searchDriver in which every worker missed one of the lists of replicas in groups.
// It applies to each query that needs all groups. It only selects what such a query pings, so an obsolete one fails no query.
type failedSearch struct {
	groups  [][]snapshot.WorkerID
	endTime time.Time
}

func (s *failedSearch) hasReplicasOf(extent *snapshot.Extent) bool {
	return slices.ContainsFunc(s.groups, func(group []snapshot.WorkerID) bool { return slices.Equal(group, extent.Replicas) })
}

// failedSearchList remembers failed searches for silenceLifetime, oldest first. The zero failedSearchList is ready for use.
type failedSearchList struct {
	mu       sync.Mutex
	searches []*failedSearch
}

func (l *failedSearchList) add(groups [][]snapshot.WorkerID) {
	if len(groups) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.searches = slices.DeleteFunc(l.searches, func(search *failedSearch) bool { return slices.EqualFunc(search.groups, groups, slices.Equal) })
	l.searches = append(l.searches, &failedSearch{groups, time.Now()})
	l.searches = l.searches[max(0, len(l.searches)-maxFailedSearches):]
}

func (l *failedSearchList) remove(obsolete *failedSearch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.searches = slices.DeleteFunc(l.searches, func(search *failedSearch) bool { return search == obsolete })
}

func (l *failedSearchList) listCurrent() []*failedSearch {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.searches = slices.DeleteFunc(l.searches, func(search *failedSearch) bool { return time.Since(search.endTime) >= silenceLifetime })
	return slices.Clone(l.searches)
}

// findFailedSearch returns the latest failed search of which each group stores an extent in window, or nil.
func (d *Dispatcher) findFailedSearch(index manifestIndex, window *plan.Window) *failedSearch {
	searches := d.drivers.failedSearches.listCurrent()
	if len(searches) == 0 {
		return nil
	}
	extentsByFirstReplica := map[snapshot.WorkerID][]*snapshot.Extent{}
	for _, extent := range index.filterExtents(window, func(extent *snapshot.Extent) bool { return len(extent.Replicas) > 0 }) {
		extentsByFirstReplica[extent.Replicas[0]] = append(extentsByFirstReplica[extent.Replicas[0]], extent)
	}
	isUnused := func(group []snapshot.WorkerID) bool {
		return !slices.ContainsFunc(extentsByFirstReplica[group[0]], func(extent *snapshot.Extent) bool { return slices.Equal(group, extent.Replicas) })
	}
	for _, search := range slices.Backward(searches) {
		if !slices.ContainsFunc(search.groups, isUnused) {
			return search
		}
	}
	return nil
}
