package dispatch

import (
	"cmp"
	"context"
	"sync"

	"github.com/shardstat/shardstat/internal/collective"
	"github.com/shardstat/shardstat/internal/driver"
	"github.com/shardstat/shardstat/internal/errcode"
	"github.com/shardstat/shardstat/internal/lru"
	"github.com/shardstat/shardstat/internal/plan"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/schema"
	"github.com/shardstat/shardstat/internal/snapshot"
)

// driverTable remembers what each driver has received, so that requests carry only changes.
type driverTable struct {
	known *lru.Cache[driverKey, driverState]

	mu sync.Mutex
	// directory belongs to roster.
	roster    *snapshot.Roster
	directory *collective.Directory
}

// maxKnownStates bounds the old manifests that the table keeps alive.
const maxKnownStates = 64

type driverKey struct {
	worker snapshot.WorkerID
	table  schema.TableID
}

// driverState is what one driver has of one table.
type driverState struct {
	extents         []*snapshot.Extent
	viewDigest      uint64
	directoryDigest uint32
}

// run calls the driver, and repeats the call in full if the driver has lost its state.
// It tells beforeSend the size of the snapshot changes in each call.
func (t *driverTable) run(ctx context.Context, transport rpc.Transport, roster *snapshot.Roster, worker snapshot.WorkerID,
	request driver.Request, manifest *snapshot.Manifest, beforeSend func(byteCount int),
) (*driver.Reply, error) {
	key, directory := driverKey{worker, request.Query.Table}, t.getDirectory(roster)
	empty := new(driverState)
	for _, base := range []*driverState{cmp.Or(t.known.Find(key), empty), empty} {
		extents := selectNeededExtents(manifest.Extents, base.extents, request.Query.Window)
		request.View, request.DirectoryDigest = driver.NewViewDelta(base.extents, base.viewDigest, extents), directory.Digest
		beforeSend(len(request.View.Changes))
		if base.directoryDigest != directory.Digest {
			request.Peers = directory.Peers
		}
		reply, err := driver.Run.Call(ctx, transport, directory.Peers[worker], &request)
		if err != nil {
			return nil, err
		}
		if !reply.IsStale {
			t.known.Put(key, &driverState{extents, request.View.Result, directory.Digest})
			return reply, nil
		}
	}
	return nil, errcode.New(errcode.Internal, "driver %s refused a complete snapshot", directory.Peers[worker].Name)
}

// selectNeededExtents returns the extents of all that overlap window or are among
// known. A driver thus receives old days only once a query reads them, and then keeps them.
func selectNeededExtents(all, known []*snapshot.Extent, window *plan.Window) []*snapshot.Extent {
	if window == nil {
		return all
	}
	needed := make([]*snapshot.Extent, 0, len(known))
	for _, extent := range all {
		for len(known) > 0 && known[0].ID < extent.ID {
			known = known[1:]
		}
		if len(known) > 0 && known[0].ID == extent.ID || extent.MinTime <= window.Max && extent.MaxTime >= window.Min {
			needed = append(needed, extent)
		}
	}
	return needed
}

func (t *driverTable) getDirectory(roster *snapshot.Roster) *collective.Directory {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.roster != roster {
		peers := make([]rpc.Peer, len(roster.Workers))
		for index, worker := range roster.Workers {
			peers[index] = worker.Peer
		}
		t.roster, t.directory = roster, collective.NewDirectory(peers)
	}
	return t.directory
}
