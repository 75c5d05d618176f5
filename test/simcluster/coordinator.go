package simcluster

import (
	"strconv"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv/kvtest"
	"github.com/shardstat/shardstat/internal/rpc"
)

// Coordinator is a pointer to a running coordinator, such as a *service.Service.
type Coordinator interface {
	comparable
	Close() error
}

// CoordinatorDisk is what a coordinator keeps across a restart: its Raft log and its state machine.
type CoordinatorDisk struct {
	FS    *vfstest.Memory
	State *kvtest.Memory
}

// NewCoordinatorDisk returns an empty disk.
func NewCoordinatorDisk() CoordinatorDisk {
	return CoordinatorDisk{FS: vfstest.NewMemory(), State: new(kvtest.Memory)}
}

// Clone returns an independent copy of the disk of a stopped coordinator.
func (d CoordinatorDisk) Clone() CoordinatorDisk {
	return CoordinatorDisk{FS: d.FS.Clone(), State: d.State.Clone()}
}

func formatCoordinatorName(index int) string { return "c" + strconv.Itoa(index) }

// StartCoordinator starts the stopped coordinator at index on its element of CoordinatorDisks.
func (c *Cluster[C, W]) StartCoordinator(index int) {
	c.t.Helper()
	name, disk, mux := c.Members[index].Name, c.CoordinatorDisks[index], new(rpc.Mux)
	coordinator, err := c.config.OpenCoordinator(index, consensus.Config{
		Name: name, Members: c.Members, Transport: c.Network.Listen(name, mux), FS: disk.FS, Directory: "raft", State: disk.State,
	}, mux)
	require.NoError(c.t, err)
	c.Coordinators[index] = coordinator
}

// StopCoordinator shuts down the coordinator at index, unless it is stopped.
func (c *Cluster[C, W]) StopCoordinator(index int) {
	if coordinator, isRunning := takeNode(&c.Coordinators[index]); isRunning {
		assert.NoError(c.t, coordinator.Close())
	}
}

// KillCoordinator stops the coordinator at index without letting it send another message. Its disk loses nothing.
func (c *Cluster[C, W]) KillCoordinator(index int) {
	if coordinator, isRunning := takeNode(&c.Coordinators[index]); isRunning {
		c.Network.Crash(c.Members[index].Name)
		assert.NoError(c.t, coordinator.Close())
	}
}
