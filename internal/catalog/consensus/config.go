// Package consensus replicates a state machine over a fixed set of members with
// Raft, and keeps it correct when a member's disk is lost or rolled back.
package consensus

import (
	"log/slog"
	"time"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/rpc"
)

// MaxCommandBytes is the size limit of one command. A command crosses the
// leader's link once per follower, and heartbeats wait behind it.
const MaxCommandBytes = 256 << 10

// StateMachine is the replicated state. Its methods must be deterministic, must
// not block, and are never called concurrently with each other or with Node.View.
// They must not retain state, nor the slices that it returns. A read of state that fails
// aborts the method by a panic, and the next call is Restore.
//
// Writes to state are buffered in memory. A checkpoint commits them to disk later,
// atomically with the applied index; the log covers the time in between.
type StateMachine interface {
	// Migrate does nothing and returns true if state needs no conversion from an earlier format.
	// Otherwise it converts a part of state, and is called again once its writes are durable.
	Migrate(state kv.Writer) (isCurrent bool)
	// Restore discards all in-memory state and rebuilds it from state, which may be
	// empty. It is called at every start, and whenever state is replaced.
	Restore(state kv.Reader) error
	// BeginEntry precedes the commands of each entry. proposer is the random ID of the process that has proposed them.
	BeginEntry(term, index, proposer uint64)
	// Apply runs one committed command, which it may retain but not modify. The
	// result is returned by Propose on the proposing member; it is never encoded.
	Apply(state kv.Writer, command []byte) any
	// Flush writes to state whatever Restore needs and Apply has only kept in memory.
	// It is called before each checkpoint, at different indexes on different members.
	Flush(state kv.Writer)
	// StartGeneration is applied like a command, after Recover may have dropped
	// committed commands. Every identifier that they can have issued is below
	// firstID, so each counter must continue from firstID.
	StartGeneration(state kv.Writer, firstID uint64)
}

// Config configures one member.
type Config struct {
	// Name is this member's name in Members.
	Name string
	// Members lists every member, in any order. A stored move overrides the earlier addresses of another member.
	// A change of the names takes effect only through Recover.
	Members   []rpc.Peer
	Transport rpc.Transport
	// FS and Directory hold the log and the addresses. Open creates Directory.
	FS        vfs.FS
	Directory string
	// State holds the checkpoint: usually a kv.Directory with the same path as Directory.
	State        kv.Disk
	StateMachine StateMachine
	// Stalls is the monitor that times the calls of State, or nil. Open adds the calls of FS.
	Stalls *vfs.StallMonitor
	// Logger may be nil.
	Logger *slog.Logger
	// CheckpointEntries is the number of log entries between checkpoints, and
	// RetainedEntries the number kept behind a checkpoint for slow members. Zero selects the default.
	CheckpointEntries, RetainedEntries uint64
}

// Role is what a member is doing.
type Role string

// The roles. Only a Follower or a Leader accepts proposals.
const (
	// Empty has no state. It waits for Initialize, or copies the state of another member.
	Empty Role = "empty"
	// Recovering has state that may be stale, so it neither votes nor acknowledges.
	Recovering Role = "recovering"
	Follower   Role = "follower"
	Leader     Role = "leader"
)

// Status describes a member at one moment.
type Status struct {
	Role Role
	// Reason says what an Empty or a Recovering member waits for.
	Reason string
	// ClusterID is chosen at random by Initialize and kept by Recover. It is 0 while the member is Empty.
	ClusterID uint64
	// Generation is 0 after Initialize, and increases with each Recover.
	Generation uint64
	// DiskFaultTime is when a failed or stalled disk made the member Recovering, or zero.
	DiskFaultTime time.Time
	// Leader is a hint, and the zero Peer if no leader is known. A member that knows a leader is ready, unless IsLagging.
	Leader             rpc.Peer
	Term, AppliedIndex uint64
	// IsLagging means that a Follower may be several seconds behind its leader. It votes and acknowledges as usual.
	IsLagging bool
}
