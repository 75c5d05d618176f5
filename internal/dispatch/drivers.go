package dispatch

import (
	"cmp"
	"context"
	"sync"

	"github.com/shardstat/shardstat/internal/collective"
	"github.com/shardstat/shardstat/internal/driver"
	"github.com/shardstat/shardstat/internal/errcode"
	"github.com/shardstat/shardstat/internal/lru"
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
	request driver.Request, index manifestIndex, beforeSend func(byteCount int),
) (*driver.Reply, error) {
	key, directory := driverKey{worker, request.Query.Table}, t.getDirectory(roster)
	empty := new(driverState)
	for _, base := range []*driverState{cmp.Or(t.known.Find(key), empty), empty} {
		extents := index.selectNeededExtents(base.extents, request.Query.Window)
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
