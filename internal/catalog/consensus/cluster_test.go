package consensus

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/kv/kvtest"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// recorder is a state machine that numbers its commands. It keeps the counter in
// memory until Flush, and the commands in the store.
type recorder struct{ nextID uint64 }

var counterKey = []byte("next")

func (r *recorder) Restore(state kv.Reader) error {
	if r.nextID = 0; state.Get(counterKey) != nil {
		r.nextID = binary.BigEndian.Uint64(state.Get(counterKey))
	}
	return nil
}

func (r *recorder) Apply(state kv.Writer, command []byte) any {
	key := binary.BigEndian.AppendUint64([]byte("c"), r.nextID)
	if state.Get(key) != nil {
		panic(fmt.Sprintf("ID %d is in use", r.nextID))
	}
	state.Put(key, command)
	r.nextID++
	return r.nextID - 1
}

func (r *recorder) Flush(state kv.Writer) {
	state.Put(counterKey, binary.BigEndian.AppendUint64(nil, r.nextID))
}

func (*recorder) Migrate(kv.Writer) (isCurrent bool) { return true }

func (r *recorder) BeginEntry(_, _, _ uint64) {}

func (r *recorder) StartGeneration(_ kv.Writer, firstID uint64) { r.nextID = firstID }

type testDisk struct {
	fs    *vfstest.Memory
	state *kvtest.Memory
}

func newTestDisk() testDisk { return testDisk{vfstest.NewMemory(), new(kvtest.Memory)} }

func (d testDisk) clone() testDisk { return testDisk{d.fs.Clone(), d.state.Clone()} }

type testMember struct {
	name string
	disk testDisk
	node *Node // nil while crashed
	// failing, if set, wraps disk.state at each start.
	failing *failingDisk
}

type testCluster struct {
	t       *testing.T
	network *simnet.Network
	admin   rpc.Transport
	random  *rand.Rand
	peers   []rpc.Peer
	members []*testMember
	// acknowledged maps the ID that Propose returned to its command.
	acknowledged map[uint64]string
	// retainedEntries, unless 0, is Config.RetainedEntries of the members that start later.
	retainedEntries uint64
}

// runCluster runs test in a bubble, on started members with empty directories.
func runCluster(t *testing.T, memberCount int, seed uint64, test func(*testCluster)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := &testCluster{t: t, network: simnet.New(seed), random: rand.New(rand.NewPCG(seed, 1)), acknowledged: map[uint64]string{}}
		defer c.network.Close()
		c.network.SetFaults(simnet.Faults{MinDelay: 100 * time.Microsecond, MaxDelay: time.Millisecond})
		c.admin = c.network.Listen("admin", new(rpc.Mux))
		for range memberCount {
			c.addMember()
		}
		defer func() { c.crash(c.members...) }()
		c.start(c.members...)
		test(c)
	})
}

// runInitializedCluster is runCluster after Initialize and a few commands.
func runInitializedCluster(t *testing.T, memberCount int, test func(*testCluster)) {
	runCluster(t, memberCount, 1, func(c *testCluster) {
		require.NoError(c.t, Initialize(c.t.Context(), c.admin, c.peers))
		c.commitCommands(3)
		test(c)
	})
}

func (c *testCluster) addMember() {
	name := fmt.Sprintf("c%d", len(c.members))
	c.members = append(c.members, &testMember{name: name, disk: newTestDisk()})
	c.peers = append(c.peers, rpc.Peer{Name: name})
}

func (c *testCluster) start(members ...*testMember) {
	for _, member := range members {
		mux := new(rpc.Mux)
		var state kv.Disk = member.disk.state
		if member.failing != nil {
			member.failing.Disk, state = state, member.failing
		}
		node, err := Open(Config{
			Name: member.name, Members: c.peers, Transport: c.network.Listen(member.name, mux),
			FS: member.disk.fs, Directory: "/data", State: state, StateMachine: new(recorder),
			CheckpointEntries: 8, RetainedEntries: cmp.Or(c.retainedEntries, 8),
		})
		require.NoError(c.t, err)
		node.Register(mux)
		member.node = node
	}
}

// crash cuts the power of members.
func (c *testCluster) crash(members ...*testMember) {
	for _, member := range members {
		if member.node != nil {
			c.network.Crash(member.name)
			member.disk = testDisk{state: member.disk.state.Crash(), fs: member.disk.fs.Crash(c.random)}
			_ = member.node.Close() // the crashed disk fails every operation
			member.node = nil
		}
	}
}

func (c *testCluster) restartOn(member *testMember, disk testDisk) {
	c.crash(member)
	member.disk = disk
	c.start(member)
}

func (c *testCluster) isolate(member *testMember) {
	for _, other := range c.members {
		if other != member {
			c.network.Partition([]string{member.name}, []string{other.name})
		}
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, member := range c.members {
				if member.node != nil {
					c.t.Logf("%s: %+v", member.name, member.node.GetStatus())
				}
			}
			c.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// waitForLeader returns a leader that can commit, and the other members.
func (c *testCluster) waitForLeader() (leader *testMember, followers []*testMember) {
	c.t.Helper()
	c.waitUntil("a leader commits", func() bool {
		leader, followers = nil, nil
		for _, member := range c.members {
			if leader == nil && member.node != nil && member.node.GetStatus().Role == Leader && member.node.WaitForBarrier(c.t.Context()) == nil {
				leader = member
			} else {
				followers = append(followers, member)
			}
		}
		return leader != nil
	})
	return leader, followers
}

func (c *testCluster) commitCommands(count int) {
	c.t.Helper()
	leader, _ := c.waitForLeader()
	for range count {
		command := fmt.Sprintf("command %x", c.random.Uint64())
		id, err := leader.node.Propose(c.t.Context(), []byte(command))
		require.NoError(c.t, err)
		c.recordAcknowledgement(id, command)
	}
}

func (c *testCluster) recordAcknowledgement(id any, command string) {
	require.NotContains(c.t, c.acknowledged, id, "ID was issued twice")
	c.acknowledged[id.(uint64)] = command
}

// readCommands returns the member's commands by ID, after a barrier.
func (c *testCluster) readCommands(member *testMember) map[uint64]string {
	c.t.Helper()
	c.waitUntil(member.name+" commits", func() bool { return member.node.WaitForBarrier(context.Background()) == nil })
	commands := map[uint64]string{}
	require.NoError(c.t, member.node.View(func(state kv.Reader) {
		for key, command := range kv.ScanPrefix(state, []byte("c")) {
			commands[binary.BigEndian.Uint64(key[1:])] = string(command)
		}
	}))
	return commands
}

// checkConvergence checks that all running members hold every acknowledged command, and no command twice.
func (c *testCluster) checkConvergence() {
	c.t.Helper()
	for _, member := range c.members {
		if member.node == nil {
			continue
		}
		commands, seen := c.readCommands(member), map[string]bool{}
		for id, command := range c.acknowledged {
			require.Equal(c.t, command, commands[id], "command %d on %s", id, member.name)
		}
		for _, command := range commands {
			require.False(c.t, seen[command], "%s was applied twice", command)
			seen[command] = true
		}
	}
}

// requireNoCommit checks that no running member commits within 10 s.
func (c *testCluster) requireNoCommit(members ...*testMember) {
	c.t.Helper()
	time.Sleep(10 * time.Second)
	for _, member := range members {
		require.Error(c.t, member.node.WaitForBarrier(c.t.Context()), member.name)
	}
}
