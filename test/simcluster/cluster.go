// Package simcluster runs coordinators and workers inside a test's process, on a simulated network and in-memory disks.
//
// The package owns the names, disks, transports and lifetimes of the nodes. The test supplies the functions that open
// them, and so chooses the layer that it runs: a catalog service or a whole coordinator, a replication node or a whole
// worker. Importing those layers here would also be an import cycle for their own tests.
package simcluster

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// Config describes a cluster whose coordinators have the type C, and whose workers have the type W.
type Config[C Coordinator, W Worker] struct {
	// Seed determines the network's faults and Cluster.Random.
	Seed             uint64
	Faults           simnet.Faults
	CoordinatorCount int
	// IsUninitialized leaves the coordinators as they are before `shardstat init`.
	IsUninitialized bool
	// OpenCoordinator starts the coordinator at index, and registers its procedures with mux.
	OpenCoordinator func(index int, config consensus.Config, mux *rpc.Mux) (C, error)
	// OpenWorker starts a worker, and registers its procedures with config.Mux. Only a cluster with workers needs it.
	OpenWorker func(config WorkerConfig) (W, error)
}

// Cluster is a set of coordinators named c0, c1, ... and workers named w0, w1, ... A node's address is its name.
type Cluster[C Coordinator, W Worker] struct {
	Network *simnet.Network
	// Random decides which unsynced writes survive a crash. Tests may draw from it too.
	Random *rand.Rand

	// Members, Coordinators and CoordinatorDisks have one element per coordinator. A stopped coordinator is nil,
	// and a test may replace its disk.
	Members          []rpc.Peer
	Coordinators     []C
	CoordinatorDisks []CoordinatorDisk

	// Workers and Disks have one element per worker. A stopped worker is nil, and a test may replace its disk.
	Workers []W
	Disks   []*vfstest.Memory
	// Zones has the zone in which a worker starts, by name. A worker without an entry is in a zone of its own.
	Zones map[string]string

	t      testing.TB
	config Config[C, W]
}

// Start starts the coordinators of a cluster without workers, and stops all nodes when the test ends.
// A test must call it within clocktest.RunInBubble.
func Start[C Coordinator, W Worker](t testing.TB, config Config[C, W]) *Cluster[C, W] {
	t.Helper()
	c := &Cluster[C, W]{
		Network:      simnet.New(config.Seed),
		Random:       rand.New(rand.NewPCG(config.Seed, 0)),
		Coordinators: make([]C, config.CoordinatorCount),
		Zones:        map[string]string{},
		t:            t,
		config:       config,
	}
	t.Cleanup(c.close)
	c.Network.SetFaults(config.Faults)
	for index := range config.CoordinatorCount {
		c.Members = append(c.Members, NewPeer(formatCoordinatorName(index)))
		c.CoordinatorDisks = append(c.CoordinatorDisks, NewCoordinatorDisk())
	}
	for index := range c.Members {
		c.StartCoordinator(index)
	}
	if !config.IsUninitialized {
		require.NoError(t, consensus.Initialize(t.Context(), c.Network.Listen("admin", new(rpc.Mux)), c.Members))
	}
	return c
}

// NewPeer returns the peer of the node called name.
func NewPeer(name string) rpc.Peer { return rpc.Peer{Name: name, Address: name} }

func (c *Cluster[C, W]) close() {
	defer c.Network.Close()
	for index := range c.Workers {
		c.StopWorker(index)
	}
	for index := range c.Coordinators {
		c.StopCoordinator(index)
	}
}

// takeNode sets a running node's element to nil, and returns the node. isRunning is false if it was nil already.
func takeNode[N comparable](element *N) (node N, isRunning bool) {
	var stopped N
	node, *element = *element, stopped
	return node, node != stopped
}
