package simcluster

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/rpc"
)

// Worker is a pointer to a running worker, such as a *replication.Node.
type Worker interface {
	comparable
	Close()
}

// NoWorker is the worker type of a cluster that has only coordinators.
type NoWorker interface{ Close() }

// WorkerConfig is the identity, the disk and the connections of one incarnation of a worker.
type WorkerConfig struct {
	Self      rpc.Peer
	Zone      string
	Disk      vfs.FS
	Mux       *rpc.Mux
	Transport rpc.Transport
	Catalog   *catalog.Client
}

// FormatWorkerName returns the name of the worker at index.
func FormatWorkerName(index int) string { return "w" + strconv.Itoa(index) }

// AddWorkers starts workerCount more workers on empty disks. They register in turn, so a worker's ID is its index.
func (c *Cluster[C, W]) AddWorkers(workerCount int) {
	c.t.Helper()
	for range workerCount {
		var stopped W
		c.Workers, c.Disks = append(c.Workers, stopped), append(c.Disks, vfstest.NewMemory())
		c.StartWorker(len(c.Workers) - 1)
	}
}

// GetDisk returns the disk of the worker called name.
func (c *Cluster[C, W]) GetDisk(name string) *vfstest.Memory {
	index, err := strconv.Atoi(strings.TrimPrefix(name, "w"))
	require.NoError(c.t, err)
	return c.Disks[index]
}

// StartWorker starts the stopped worker at index on its element of Disks.
func (c *Cluster[C, W]) StartWorker(index int) {
	c.t.Helper()
	worker, err := c.OpenWorker(FormatWorkerName(index), c.Disks[index])
	require.NoError(c.t, err)
	c.Workers[index] = worker
}

// OpenWorker starts a worker that is not added to Workers, so the caller must close it. It suits a start that is expected to fail.
func (c *Cluster[C, W]) OpenWorker(name string, disk vfs.FS) (W, error) {
	mux := new(rpc.Mux)
	transport := c.Network.Listen(name, mux)
	return c.config.OpenWorker(WorkerConfig{
		Self: NewPeer(name), Zone: cmp.Or(c.Zones[name], name), Disk: disk, Mux: mux, Transport: transport, Catalog: catalog.NewClient(transport, c.Members),
	})
}

// StopWorker shuts down the worker at index, unless it is stopped.
func (c *Cluster[C, W]) StopWorker(index int) {
	if worker, isRunning := takeNode(&c.Workers[index]); isRunning {
		worker.Close()
	}
}

// CrashWorker cuts the power of the worker at index, unless it is stopped. Its disk loses a random part of the unsynced writes.
func (c *Cluster[C, W]) CrashWorker(index int) {
	if worker, isRunning := takeNode(&c.Workers[index]); isRunning {
		c.Network.Crash(FormatWorkerName(index))
		c.Disks[index] = c.Disks[index].Crash(c.Random)
		worker.Close()
	}
}
