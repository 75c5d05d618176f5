package consensus

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// addressTransport routes by address, so that two processes can have one name. A suffix from a dot on is another spelling of an address.
// As in the TCP transport, a call for the name of self reaches self at any address.
type addressTransport struct {
	rpc.Transport
	self rpc.Peer
	// closedSuffix, once stored, is the spelling that reaches nothing.
	closedSuffix *atomic.Value
}

func (a addressTransport) Call(ctx context.Context, peer rpc.Peer, lane rpc.Lane, method rpc.Method, request []byte) ([]byte, error) {
	name, _, _ := strings.Cut(peer.Address, ".")
	if peer.Name != "" && peer.Name == a.self.Name {
		name = a.self.Address
	} else if a.closedSuffix.Load() == strings.TrimPrefix(peer.Address, name) {
		name = "closed"
	}
	return a.Transport.Call(ctx, rpc.Peer{Name: name}, lane, method, request)
}

// testMachine runs the processes of one member at one address.
type testMachine struct {
	rpc.Peer
	disk testDisk
	// join is the Config.Members of its next start.
	join []rpc.Peer
	node *Node // nil while crashed
}

// movingCluster is a cluster whose members change their addresses and their number.
type movingCluster struct {
	t       *testing.T
	network *simnet.Network
	admin   rpc.Transport
	random  *rand.Rand
	// members is what the operator intends. machines also has the replaced and the removed ones.
	members, machines []*testMachine
	clients           sync.WaitGroup
	commandCount      int
	closedSuffix      atomic.Value

	mu           sync.Mutex
	acknowledged map[uint64]string
}

// runMovingCluster runs test in a bubble, on an initialized cluster with a few commands.
func runMovingCluster(t *testing.T, memberCount int, seed uint64, test func(*movingCluster)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &movingCluster{t: t, network: simnet.New(seed), random: rand.New(rand.NewPCG(seed, 2)), acknowledged: map[uint64]string{}}
		defer c.network.Close()
		defer c.clients.Wait()
		defer func() { c.crash(c.machines...) }()
		c.network.SetFaults(simnet.Faults{MinDelay: 100 * time.Microsecond, MaxDelay: time.Millisecond})
		c.admin = addressTransport{Transport: c.network.Listen("admin", new(rpc.Mux)), closedSuffix: &c.closedSuffix}
		c.resizeMembers(memberCount)
		c.restartWithCurrentJoin(c.members...)
		require.NoError(t, Initialize(t.Context(), c.admin, c.listPeers()))
		c.commitCommands(c.members[0], 3)
		c.checkConvergence()
		test(c)
	})
}

func (c *movingCluster) addMachine(name string, disk testDisk) *testMachine {
	machine := &testMachine{Peer: rpc.Peer{Name: name, Address: fmt.Sprintf("%s@%d", name, len(c.machines))}, disk: disk}
	c.machines = append(c.machines, machine)
	return machine
}

// resizeMembers drops the last members, or adds machines with empty disks.
func (c *movingCluster) resizeMembers(memberCount int) {
	c.members = slices.Clone(c.members[:min(memberCount, len(c.members))])
	for len(c.members) < memberCount {
		c.members = append(c.members, c.addMachine(fmt.Sprintf("c%d", len(c.members)), newTestDisk()))
	}
}

// replaceMachine starts a member at a new address, whether or not its previous process runs.
func (c *movingCluster) replaceMachine(index int, disk testDisk) (previous *testMachine) {
	previous = c.members[index]
	c.members[index] = c.addMachine(previous.Name, disk)
	c.restartWithCurrentJoin(c.members[index])
	return previous
}

// copyMembers stops the members, and replaces the first count of them with stopped copies at new addresses. It drops the others.
func (c *movingCluster) copyMembers(count int) (original []*testMachine) {
	original, c.members = c.members, nil
	c.crash(original...)
	for _, member := range original[:count] {
		c.members = append(c.members, c.addMachine(member.Name, member.disk.clone()))
	}
	return original
}

// startCopy starts a cold copy of the first count members beside the original ones, and makes it the cluster.
func (c *movingCluster) startCopy(count int) (original []*testMachine) {
	original = c.copyMembers(count)
	c.start(original...)
	c.restartWithCurrentJoin(c.members...)
	return original
}

// spellPeers returns listPeers with suffix, which is empty or starts with a dot.
func (c *movingCluster) spellPeers(suffix string) []rpc.Peer {
	peers := c.listPeers()
	for index := range peers {
		peers[index].Address += suffix
	}
	return peers
}

// restartInTurn restarts each member with join. The next of the first runningCount members commits meanwhile.
func (c *movingCluster) restartInTurn(join []rpc.Peer, runningCount int) {
	for index, member := range c.members {
		c.crash(member)
		c.commitCommands(c.members[(index+1)%runningCount], 1)
		member.join = join
		c.start(member)
		c.checkConvergence()
	}
}

func (c *movingCluster) listPeers() (peers []rpc.Peer) {
	for _, member := range c.members {
		peers = append(peers, member.Peer)
	}
	return peers
}

func (c *movingCluster) start(machines ...*testMachine) {
	for _, machine := range machines {
		if machine.node != nil {
			continue
		}
		mux := new(rpc.Mux)
		node, err := Open(Config{
			Name: machine.Name, Members: machine.join, Transport: addressTransport{c.network.Listen(machine.Address, mux), machine.Peer, &c.closedSuffix},
			FS: machine.disk.fs, Directory: "/data", State: machine.disk.state, StateMachine: new(recorder),
			CheckpointEntries: 8, RetainedEntries: 8,
		})
		require.NoError(c.t, err)
		node.Register(mux)
		machine.node = node
	}
}

func (c *movingCluster) crash(machines ...*testMachine) {
	for _, machine := range machines {
		if machine.node != nil {
			c.network.Crash(machine.Address)
			machine.disk = testDisk{state: machine.disk.state.Crash(), fs: machine.disk.fs.Crash(c.random)}
			_ = machine.node.Close() // the crashed disk fails every operation
			machine.node = nil
		}
	}
}

func (c *movingCluster) restart(machines ...*testMachine) {
	c.crash(machines...)
	c.start(machines...)
}

func (c *movingCluster) restartWithCurrentJoin(machines ...*testMachine) {
	for _, machine := range machines {
		machine.join = c.listPeers()
	}
	c.restart(machines...)
}

// restartBehindNAT restarts a member whose own address is not the one that the others call.
func (c *movingCluster) restartBehindNAT(index int) {
	member := c.members[index]
	member.join = c.listPeers()
	member.join[index].Address = "internal"
	c.restart(member)
}

// removeAddressFiles stops the members, and leaves them the directories of release 0.4.0.
func (c *movingCluster) removeAddressFiles() {
	c.crash(c.members...)
	for _, member := range c.members {
		require.NoError(c.t, member.disk.fs.Remove("/data/"+addressFileName))
	}
}

// separateMembers partitions each member from all others, and waits until their connections have failed.
func (c *movingCluster) separateMembers() {
	for _, member := range c.members {
		c.separate(member)
	}
	time.Sleep(simnet.ConnectionTimeout)
}

// separate partitions side from the other machines. The admin reaches all.
func (c *movingCluster) separate(side ...*testMachine) {
	for _, other := range c.machines {
		for _, machine := range side {
			if !slices.Contains(side, other) {
				c.network.Partition([]string{machine.Address}, []string{other.Address})
			}
		}
	}
}

// healExcept ends every partition but that of machines, which therefore learn nothing.
func (c *movingCluster) healExcept(machines ...*testMachine) {
	c.network.Heal()
	c.separate(machines...)
}

// runInterrupted runs command, and drops the admin's calls after the first callCount.
func (c *movingCluster) runInterrupted(callCount int, command func() error) error {
	var sentCount atomic.Int64
	c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
		return simnet.Verdict{Drop: message.From == "admin" && sentCount.Add(1) > int64(callCount)}
	})
	defer c.network.SetFilter(nil)
	return command()
}

func (c *movingCluster) runSetAddresses() error {
	return SetAddresses(c.t.Context(), c.admin, c.listPeers())
}

func (c *movingCluster) runRecover() error { return c.runRecoverWithout() }

func (c *movingCluster) runRecoverWithout(lostNames ...string) error {
	_, err := Recover(c.t.Context(), c.admin, c.listPeers(), lostNames...)
	return err
}

func (c *movingCluster) runChangeMembers() error {
	_, err := ChangeMembers(c.t.Context(), c.admin, c.listPeers())
	return err
}

func (c *movingCluster) generateCommand() string {
	c.commandCount++
	return fmt.Sprint("command ", c.commandCount)
}

// proposeCommand reports whether node has acknowledged command.
func (c *movingCluster) proposeCommand(node *Node, command string) bool {
	id, err := node.Propose(c.t.Context(), []byte(command))
	if err != nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	assert.NotContains(c.t, c.acknowledged, id, "ID was issued twice")
	c.acknowledged[id.(uint64)] = command
	return true
}

// checkRead reports whether node has answered. Its answer must have every command that was acknowledged before.
func (c *movingCluster) checkRead(node *Node) bool {
	c.mu.Lock()
	missing := maps.Clone(c.acknowledged)
	c.mu.Unlock()
	if node.WaitForBarrier(c.t.Context()) != nil {
		return false
	}
	err := node.View(func(state kv.Reader) {
		for key, command := range kv.ScanPrefix(state, []byte("c")) {
			if id := binary.BigEndian.Uint64(key[1:]); missing[id] == string(command) {
				delete(missing, id)
			}
		}
	})
	if err == nil {
		assert.Empty(c.t, missing, "acknowledged commands that member %s at %s lacks", node.config.Name, node.getOwnAddress())
	}
	return err == nil
}

func (c *movingCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, machine := range c.machines {
				if machine.node != nil {
					c.t.Logf("%s: %+v", machine.Address, machine.node.GetStatus())
				}
			}
			c.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (c *movingCluster) commitCommands(machine *testMachine, count int) {
	c.t.Helper()
	for range count {
		c.waitUntil(machine.Address+" commits", func() bool { return c.proposeCommand(machine.node, c.generateCommand()) })
	}
}

// checkConvergence checks that every running member answers with every acknowledged command.
func (c *movingCluster) checkConvergence() {
	c.t.Helper()
	for _, member := range c.members {
		if member.node != nil {
			c.waitUntil(member.Address+" answers", func() bool { return c.checkRead(member.node) })
		}
	}
}

// requireNoCommit checks that none of machines commits within 10 s.
func (c *movingCluster) requireNoCommit(machines ...*testMachine) {
	c.t.Helper()
	time.Sleep(10 * time.Second)
	for _, machine := range machines {
		require.Error(c.t, machine.node.WaitForBarrier(c.t.Context()), machine.Address)
	}
}
