package dispatch

import (
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/lru"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc"
)

// These bound the old manifests that a driverTable keeps alive.
const (
	maxKnownTables   = 16
	maxViewsPerTable = maxDriverCount + minDriverCount
)

// driverTable remembers what each driver has received, so that requests carry only changes.
// It is advisory: a driver reports what it lacks.
type driverTable struct {
	mu     sync.Mutex
	tables *lru.Cache[schema.TableID, tableViews]
	// directoryDigests identifies the directory that each driver has.
	directoryDigests map[snapshot.WorkerID]uint32
	// directory belongs to roster.
	roster    *snapshot.Roster
	directory *collective.Directory
}

func newDriverTable() *driverTable {
	return &driverTable{tables: lru.New[schema.TableID, tableViews](maxKnownTables), directoryDigests: map[snapshot.WorkerID]uint32{}}
}

func (t *driverTable) getDirectory(roster *snapshot.Roster) *collective.Directory {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.roster != roster {
		peers := make([]rpc.Peer, len(roster.Workers))
		for index, worker := range roster.Workers {
			peers[index] = worker.Peer
		}
		t.roster, t.directory = roster, collective.NewDirectory(peers, collective.NumberZones(roster.Workers)...)
	}
	return t.directory
}

func (t *driverTable) hasDirectory(worker snapshot.WorkerID, directory *collective.Directory) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	digest, ok := t.directoryDigests[worker]
	return ok && digest == directory.Digest
}

func (t *driverTable) recordDirectory(worker snapshot.WorkerID, directory *collective.Directory, isCached bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if isCached {
		t.directoryDigests[worker] = directory.Digest
	} else {
		delete(t.directoryDigests, worker)
	}
}

func (t *driverTable) getViews(table schema.TableID) *tableViews {
	t.mu.Lock()
	defer t.mu.Unlock()
	views := t.tables.Find(table)
	if views == nil {
		views = &tableViews{owner: driver.ViewOwner(rand.Uint64()), transferring: semaphore.NewWeighted(1)}
		t.tables.Put(table, views)
	}
	return views
}

// tableViews lists the drivers' views of one table.
type tableViews struct {
	owner driver.ViewOwner
	// transferring admits one transfer at a time, so that the next can use its result.
	transferring *semaphore.Weighted

	mu sync.Mutex
	// views has at most one element per worker, the most recently confirmed first.
	views []driverView
}

// driverView is what one driver has of one table.
type driverView struct {
	worker  snapshot.WorkerID
	extents []*snapshot.Extent
	digest  uint64
}

func (t *tableViews) listViews() []driverView {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.views)
}

// findView returns the view of worker, which is empty if views lacks it.
func findView(views []driverView, worker snapshot.WorkerID) driverView {
	for _, view := range views {
		if view.worker == worker {
			return view
		}
	}
	return driverView{worker: worker}
}

// replaceView records that the driver with base now has next. If a concurrent call has replaced
// base already, the view with more extents remains, so a late reply does not undo a transfer.
func (t *tableViews) replaceView(base, next driverView) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if current := findView(t.views, base.worker); current.digest != base.digest && len(current.extents) >= len(next.extents) {
		return
	}
	t.views = slices.DeleteFunc(t.views, func(view driverView) bool { return view.worker == base.worker })
	t.views = slices.Insert(t.views[:min(len(t.views), maxViewsPerTable-1)], 0, next)
}
