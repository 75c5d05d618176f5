package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/defects"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/server/coordinator"
)

// healthyNetwork has delays, so that messages are reordered, and no other fault.
var healthyNetwork = simnet.Faults{MinDelay: 50 * time.Microsecond, MaxDelay: 2 * time.Millisecond}

// progressTimeout is the virtual time within which a healthy cluster must do what is asked of it.
const progressTimeout = 3 * time.Minute

// treeWorkerCount is enough workers for queries to use aggregators.
const treeWorkerCount = 10

// cluster is one simulated cluster, with the history of its clients.
type cluster struct {
	t                     *testing.T
	seed                  uint64
	trace                 *trace
	network               *simnet.Network
	coordinators, workers []*machine
	history               history
	expiry                expiryHistory
	// queries are those that the readers draw from.
	queries []*query
	// extraFaults are part of every random schedule, and doubleLossCount counts those that have lost two disks at once.
	extraFaults     []fault
	doubleLossCount atomic.Int64
	// client is the transport of all clients.
	client rpc.Transport
	// filter, if set, decides the fate of messages.
	filter atomic.Pointer[simnet.Filter]
	// random belongs to the test's own goroutine.
	random    *rand.Rand
	processes sync.WaitGroup
	// tasks run clients and faults until ctx ends.
	ctx   context.Context
	tasks sync.WaitGroup
}

// runCluster starts a cluster with an empty table, runs test, and returns the digest of the trace.
func runCluster(t *testing.T, seed uint64, coordinatorCount, workerCount int, test func(*cluster)) (digest uint64) {
	cryptotest.SetGlobalRandom(t, seed) // Raft draws its election timeouts from crypto/rand
	prepareRuntime(t)
	initialDefectCount := defects.GetCount()
	defer func() {
		if count := defects.GetCount() - initialDefectCount; count > 0 {
			t.Errorf("violation of no defects: the nodes have survived %d panics or unexpected fallbacks", count)
		}
	}()
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &cluster{t: t, seed: seed, trace: &trace{start: time.Now()}, network: simnet.New(seed), random: rand.New(rand.NewPCG(seed, 0))}
		c.history.cluster, c.queries = c, queries
		c.client = c.network.Listen("client", new(rpc.Mux))
		c.network.SetFaults(healthyNetwork)
		c.network.SetFilter(c.filterMessage)
		c.coordinators = c.newMachines("c", coordinatorCount, c.startCoordinator)
		c.workers = c.newMachines("w", workerCount, c.startWorker)
		var cancel context.CancelFunc
		c.ctx, cancel = context.WithCancel(context.Background())
		defer func() {
			cancel()
			c.tasks.Wait()
			c.crash(c.listMachines()...)
			c.processes.Wait()
			c.network.Close()
		}()
		c.initialize()
		test(c)
		digest = c.trace.getDigest()
	})
	return digest
}

func (c *cluster) newMachines(prefix string, count int, role role) []*machine {
	machines := make([]*machine, count)
	for index := range machines {
		machines[index] = &machine{cluster: c, name: fmt.Sprint(prefix, index), role: role, random: c.forkRandom(), disk: newDisk()}
	}
	return machines
}

// forkRandom returns a generator for another goroutine.
func (c *cluster) forkRandom() *rand.Rand { return rand.New(rand.NewPCG(c.seed, c.random.Uint64())) }

func (c *cluster) initialize() {
	c.start(c.coordinators...)
	c.waitUntilStarted(c.coordinators...)
	require.NoError(c.t, consensus.Initialize(c.ctx, c.client, c.listCoordinatorPeers()))
	_, err := queryProcedure.Call(c.ctx, c.client, newPeer(c.coordinators[0].name), &queryRequest{SQL: createTableSQL})
	require.NoError(c.t, err)
	c.start(c.workers...)
	c.waitUntilStarted(c.workers...)
	c.createExpiringTable()
}

func (c *cluster) filterMessage(message simnet.Message) simnet.Verdict {
	c.trace.recordMessage(message)
	if filter := c.filter.Load(); filter != nil {
		return (*filter)(message)
	}
	return simnet.Verdict{}
}

func (c *cluster) setFilter(filter simnet.Filter) { c.filter.Store(&filter) }

func (c *cluster) listMachines() []*machine { return slices.Concat(c.coordinators, c.workers) }

func (c *cluster) findMachine(name string) *machine {
	machines := c.listMachines()
	return machines[slices.IndexFunc(machines, func(m *machine) bool { return m.name == name })]
}

func (c *cluster) listCoordinatorPeers() []rpc.Peer {
	var peers []rpc.Peer
	for _, m := range c.coordinators {
		peers = append(peers, newPeer(m.name))
	}
	return peers
}

func listOthers(machines []*machine, excluded ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return slices.Contains(excluded, m) })
}

func (c *cluster) start(machines ...*machine) {
	for _, m := range machines {
		m.start()
	}
}

func (c *cluster) crash(machines ...*machine) {
	for _, m := range machines {
		m.crash()
	}
}

// block holds the messages from each of senders to each of receivers.
func (c *cluster) block(senders, receivers []*machine) {
	for _, from := range senders {
		for _, to := range listOthers(receivers, from) {
			c.network.Block(from.name, to.name)
		}
		c.trace.record("block %s to %d machines", from.name, len(receivers))
	}
}

// isolate cuts machines off from all others. Clients still reach them.
func (c *cluster) isolate(machines ...*machine) {
	others := listOthers(c.listMachines(), machines...)
	c.block(machines, others)
	c.block(others, machines)
}

// heal ends every fault.
func (c *cluster) heal() {
	c.trace.record("heal everything")
	c.filter.Store(nil)
	c.network.Heal()
	c.network.SetFaults(healthyNetwork)
	for _, m := range c.listMachines() {
		m.setDiskFaults(diskFaults{})
		m.setClockSkew(0)
		c.network.Resume(m.name)
		m.start()
	}
}

// waitUntil polls attempt, and ends the test unless it succeeds within progressTimeout.
func (c *cluster) waitUntil(check check, description string, attempt func() error) {
	c.t.Helper()
	deadline := time.Now().Add(progressTimeout)
	for interval := 10 * time.Millisecond; ; interval = min(2*interval, time.Second) {
		err := attempt()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			c.reportViolation(check, "waited %v until %s: %v", progressTimeout, description, err)
			c.t.FailNow()
		}
		time.Sleep(interval)
	}
}

func (c *cluster) waitUntilStarted(machines ...*machine) {
	for _, m := range machines {
		c.waitUntil(checkAvailability, "a process starts", func() error {
			if m.getNode() == nil {
				return fmt.Errorf("%s is still starting", m.name)
			}
			return nil
		})
	}
}

// getConsensusStatus returns the zero Status for a coordinator that is off.
func getConsensusStatus(m *machine) consensus.Status {
	if node, ok := m.getNode().(*coordinator.Coordinator); ok {
		return node.GetCatalog().GetConsensusStatus()
	}
	return consensus.Status{}
}

// findLeader returns the coordinator that leads in the highest term, or nil.
func (c *cluster) findLeader() (leader *machine) {
	var term uint64
	for _, m := range c.coordinators {
		if status := getConsensusStatus(m); status.Role == consensus.Leader && status.Term > term {
			leader, term = m, status.Term
		}
	}
	return leader
}
