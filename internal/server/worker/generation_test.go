package worker

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv/kvtest"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/replication"
)

// addressTransport routes by address, so that two nodes can have one name.
// A suffix ".private" is another spelling of an address, which only the coordinators and the admin can use.
type addressTransport struct {
	rpc.Transport
	isWorker bool
}

func (a addressTransport) Call(ctx context.Context, peer rpc.Peer, lane rpc.Lane, method rpc.Method, request []byte) ([]byte, error) {
	if !a.isWorker {
		peer.Address = strings.TrimSuffix(peer.Address, ".private")
	}
	return a.Transport.Call(ctx, rpc.Peer{Name: peer.Address}, lane, method, request)
}

// splitCluster has a coordinator at the address "old", and one at "new" that was recovered from a copy of its disk.
type splitCluster struct {
	t          *testing.T
	network    *simnet.Network
	replaced   *service.Service
	workerDisk *vfstest.Memory
}

func listMembersAt(address string) []rpc.Peer { return []rpc.Peer{{Name: "c0", Address: address}} }

func (c *splitCluster) listen(address string, mux *rpc.Mux) rpc.Transport {
	return addressTransport{Transport: c.network.Listen(address, mux), isWorker: address == "w0"}
}

func (c *splitCluster) startCoordinator(members []rpc.Peer, index int, fs *vfstest.Memory, state *kvtest.Memory) *service.Service {
	mux := new(rpc.Mux)
	coordinator, err := service.Open(service.Config{Consensus: consensus.Config{
		Name: members[index].Name, Members: members, Transport: c.listen(strings.TrimSuffix(members[index].Address, ".private"), mux), FS: fs, Directory: "raft", State: state,
	}})
	require.NoError(c.t, err)
	time.Sleep(time.Millisecond) // The coordinator runs before it has its handlers.
	coordinator.Register(mux)
	return coordinator
}

func (c *splitCluster) startWorker(coordinatorAddress string) (*Worker, error) {
	return c.startNamedWorker("w0", c.workerDisk, coordinatorAddress)
}

func (c *splitCluster) startNamedWorker(name string, disk *vfstest.Memory, coordinatorAddress string) (*Worker, error) {
	return c.startWorkerWithJoin(name, disk, listMembersAt(coordinatorAddress))
}

func (c *splitCluster) startWorkerWithJoin(name string, disk *vfstest.Memory, coordinators []rpc.Peer) (*Worker, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	mux := new(rpc.Mux)
	transport := c.listen(name, mux)
	return Start(ctx, Config{Mux: mux, Parallelism: 1, Storage: replication.Config{
		FS: disk, Directory: "data", Self: rpc.Peer{Name: name, Address: name}, Transport: transport,
		Catalog: catalog.NewClient(transport, coordinators),
	}})
}

// runSplitCluster passes a worker that has moved to the new coordinator. The old one cannot ask it for its generation.
func runSplitCluster(t *testing.T, run func(*splitCluster, *Worker)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &splitCluster{t: t, network: simnet.New(1), workerDisk: vfstest.NewMemory()}
		defer c.network.Close()
		admin, fs, state := c.listen("admin", new(rpc.Mux)), vfstest.NewMemory(), new(kvtest.Memory)
		c.replaced = c.startCoordinator(listMembersAt("old"), 0, fs, state)
		defer c.replaced.Close()
		require.NoError(t, consensus.Initialize(t.Context(), admin, listMembersAt("old")))
		worker, err := c.startWorker("old")
		require.NoError(t, err)
		worker.Close()

		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			return simnet.Verdict{Drop: message.Method == catalog.GetGenerationProcedure.Method}
		})
		members := append(listMembersAt("new"), rpc.Peer{Name: "c1", Address: "added"})
		defer c.startCoordinator(members, 0, fs.Clone(), state.Clone()).Close()
		defer c.startCoordinator(members, 1, vfstest.NewMemory(), new(kvtest.Memory)).Close()
		_, err = consensus.Recover(t.Context(), admin, members)
		require.NoError(t, err)
		worker, err = c.startWorker("new")
		require.NoError(t, err)
		require.Equal(t, consensus.Leader, c.replaced.GetConsensusStatus().Role)
		run(c, worker)
	})
}

func TestRestartedWorkerDoesNotReturnToAReplacedCoordinator(t *testing.T) {
	runSplitCluster(t, func(c *splitCluster, worker *Worker) {
		worker.Close()
		worker, err := c.startWorker("old")
		if err == nil {
			worker.Close()
		}
		require.Equal(c.t, errcode.CatalogUnavailable, errcode.Get(err))
		require.Contains(c.t, c.replaced.GetConsensusStatus().Reason, "a recovery has replaced")
	})
}

func TestWorkerRunsNoQueryOfAReplacedCoordinator(t *testing.T) {
	runSplitCluster(t, func(c *splitCluster, worker *Worker) {
		defer worker.Close()
		request := &driver.Request{Generation: c.replaced.GetConsensusStatus().Generation}
		_, err := driver.Run.Call(c.t.Context(), c.listen("client", new(rpc.Mux)), rpc.Peer{Address: "w0"}, request)
		require.ErrorContains(c.t, err, "a recovery has replaced")
	})
}

func TestReplacedCoordinatorThatNoNodeCallsStops(t *testing.T) {
	runSplitCluster(t, func(c *splitCluster, worker *Worker) {
		defer worker.Close()
		c.network.SetFilter(nil)
		time.Sleep(10 * time.Second)
		require.Contains(c.t, c.replaced.GetConsensusStatus().Reason, "a recovery has replaced")
	})
}
