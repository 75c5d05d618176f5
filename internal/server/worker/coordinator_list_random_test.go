package worker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv/kvtest"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// coordinatorMachine is the only coordinator of a cluster, or of a copy of it.
type coordinatorMachine struct {
	address string
	fs      *vfstest.Memory
	state   *kvtest.Memory
	service *service.Service // nil while stopped
}

// forkedCluster has one worker, whose commits belong to current. The other machines are cold copies and previous processes.
type forkedCluster struct {
	*splitCluster
	random   *rand.Rand
	admin    rpc.Transport
	current  *coordinatorMachine
	machines []*coordinatorMachine
	worker   *Worker
	// join is the address with which the worker has started.
	join         string
	acknowledged []string
}

func TestRandomCopiesAndPreviousCoordinatorsGetNoCommitOfAWorker(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runForkedCluster(t, seed, func(c *forkedCluster) {
				steps := []func(){c.moveCoordinator, c.startColdCopy, func() { c.restartWorker(c.current.address) }, func() { c.restartWorker(c.join) }}
				for range 5 {
					steps[c.random.IntN(len(steps))]()
					c.checkCommits()
				}
			})
		})
	}
}

func runForkedCluster(t *testing.T, seed uint64, test func(*forkedCluster)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &forkedCluster{splitCluster: &splitCluster{t: t, network: simnet.New(seed), workerDisk: vfstest.NewMemory()}}
		defer c.network.Close()
		c.random, c.admin = rand.New(rand.NewPCG(seed, 1)), c.listen("admin", new(rpc.Mux))
		c.current = c.copyMachine(&coordinatorMachine{fs: vfstest.NewMemory(), state: new(kvtest.Memory)})
		defer func() {
			c.stopWorker()
			for _, machine := range c.machines {
				c.stopMachine(machine)
			}
		}()
		c.startMachine(c.current)
		require.NoError(t, consensus.Initialize(t.Context(), c.admin, listMembersAt(c.current.address)))
		c.restartWorker(c.current.address)
		test(c)
	})
}

// checkCommits writes during and after a restart of the current coordinator, which must then have every acknowledged table.
func (c *forkedCluster) checkCommits() {
	time.Sleep(3 * time.Second)
	c.stopMachine(c.current)
	c.createTable()
	c.startMachine(c.current)
	require.True(c.t, c.createTable())
	for _, name := range c.acknowledged {
		_, err := c.current.service.GetTable(c.t.Context(), name)
		require.NoError(c.t, err)
	}
}

func (c *forkedCluster) copyMachine(source *coordinatorMachine) *coordinatorMachine {
	machine := &coordinatorMachine{address: fmt.Sprint("a", len(c.machines)), fs: source.fs.Clone(), state: source.state.Clone()}
	c.machines = append(c.machines, machine)
	return machine
}

func (c *forkedCluster) startMachine(machine *coordinatorMachine) {
	if machine.service == nil {
		machine.service = c.startCoordinator(listMembersAt(machine.address), 0, machine.fs, machine.state)
		time.Sleep(time.Second)
	}
}

func (c *forkedCluster) stopMachine(machine *coordinatorMachine) {
	if machine.service != nil {
		c.network.Crash(machine.address)
		require.NoError(c.t, machine.service.Close())
		machine.service = nil
	}
}

func (c *forkedCluster) stopWorker() {
	if c.worker != nil {
		c.worker.Close()
		c.network.Crash("w0")
		c.worker = nil
	}
}

func (c *forkedCluster) restartWorker(join string) {
	c.stopWorker()
	worker, err := c.startWorker(join)
	require.NoError(c.t, err)
	c.worker, c.join = worker, join
}

// moveCoordinator follows the guide. All previous machines return afterwards.
func (c *forkedCluster) moveCoordinator() {
	for _, machine := range c.machines {
		c.stopMachine(machine)
	}
	c.current = c.copyMachine(c.current)
	c.startMachine(c.current)
	require.NoError(c.t, service.SetAddresses(c.t.Context(), c.admin, listMembersAt(c.current.address)))
	require.True(c.t, c.createTable())
	for _, machine := range c.machines {
		c.startMachine(machine)
	}
}

// startColdCopy starts the copy's coordinator before the original, whose worker is still in its roster.
func (c *forkedCluster) startColdCopy() {
	c.stopWorker()
	for _, machine := range c.machines {
		c.stopMachine(machine)
	}
	copied := c.copyMachine(c.current)
	c.startMachine(copied)
	require.NoError(c.t, consensus.SetAddresses(c.t.Context(), c.admin, listMembersAt(copied.address)))
	c.startMachine(c.current)
	c.restartWorker(c.join)
}

// createTable reports whether the worker has committed a new table.
func (c *forkedCluster) createTable() bool {
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
	defer cancel()
	request := &catalog.CreateTableRequest{RequestID: catalog.NewRequestID(), Name: fmt.Sprint("t", c.random.Uint32()), Columns: logformat.AccessLogColumns}
	_, err := catalog.CreateTableProcedure.Call(ctx, c.worker.GetCatalog().GetLeaderClient(), request)
	if err == nil {
		c.acknowledged = append(c.acknowledged, request.Name)
	}
	return err == nil
}
